// Probes and mutations for the simulator. Without PAIRSTORE_TEST_HOOKS they compile to nothing.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string_view>

namespace pairstore {

// The name of a safety mechanism that is removed, to show that the checks detect its absence.
// tests/simulation/simulator/mutations.h lists the names.
using Mutation = std::string_view;
inline constexpr Mutation kNoMutation;

struct CommittedRequest {
  std::string_view pool_name;
  uint64_t client_id;  // 0 if the record is not a host's request.
  uint64_t sequence_number;
  uint64_t epoch;
  uint64_t lsn;
};

#ifdef PAIRSTORE_TEST_HOOKS

inline constexpr bool kHasTestHooks = true;

struct TestHooks {
  Mutation mutation = kNoMutation;
  std::map<std::string_view, uint64_t> probe_counts;
  // Called for each committed journal record. A later owner may repeat a record.
  std::function<void(const CommittedRequest&)> on_request_committed;
  std::function<void(std::string_view name)> on_probe;
  // A shelf is about to write a request of this epoch to a disk file.
  std::function<void(uint64_t epoch)> on_shelf_write;
  // A shelf is about to confirm a reservation.
  std::function<void(uint64_t epoch)> on_reservation_granted;
};

inline TestHooks& get_test_hooks() {
  thread_local TestHooks hooks;
  return hooks;
}

inline bool is_mutation_enabled(Mutation mutation) { return get_test_hooks().mutation == mutation; }

// Counts one execution of a rare branch. name must be a string literal.
inline void record_probe(std::string_view name) {
  ++get_test_hooks().probe_counts[name];
  if (get_test_hooks().on_probe) get_test_hooks().on_probe(name);
}

inline void report_shelf_write(uint64_t epoch) {
  if (get_test_hooks().on_shelf_write) get_test_hooks().on_shelf_write(epoch);
}

inline void report_granted_reservation(uint64_t epoch) {
  if (get_test_hooks().on_reservation_granted) get_test_hooks().on_reservation_granted(epoch);
}

inline void report_committed_request(const CommittedRequest& request) {
  if (get_test_hooks().on_request_committed) get_test_hooks().on_request_committed(request);
}

#else

inline constexpr bool kHasTestHooks = false;

constexpr bool is_mutation_enabled(Mutation /*mutation*/) { return false; }
constexpr void record_probe(std::string_view /*name*/) {}
constexpr void report_shelf_write(uint64_t /*epoch*/) {}
constexpr void report_granted_reservation(uint64_t /*epoch*/) {}
constexpr void report_committed_request(const CommittedRequest& /*request*/) {}

#endif

}  // namespace pairstore
