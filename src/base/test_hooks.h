// Probes and mutations for the simulator. Without PAIRSTORE_TEST_HOOKS they compile to nothing.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>

namespace pairstore {

// Each mutation removes one safety mechanism, to show that the checks detect its absence.
enum class Mutation : uint8_t {
  kNone,
  kSkipShelfEpochCheck,
  kSkipMirrorWait,
  kSkipDuplicateTable,
  kSkipStaleMailboxWrite,
  kSkipMailboxWriteBack,
  kSkipReadOwnershipCheck,
};

#ifdef PAIRSTORE_TEST_HOOKS

struct TestHooks {
  Mutation mutation = Mutation::kNone;
  std::map<std::string_view, uint64_t> probe_counts;
};

inline TestHooks& get_test_hooks() {
  thread_local TestHooks hooks;
  return hooks;
}

inline bool is_mutation_enabled(Mutation mutation) { return get_test_hooks().mutation == mutation; }

// Counts one execution of a rare branch. name must be a string literal.
inline void record_probe(std::string_view name) { ++get_test_hooks().probe_counts[name]; }

#else

constexpr bool is_mutation_enabled(Mutation /*mutation*/) { return false; }
constexpr void record_probe(std::string_view /*name*/) {}

#endif

}  // namespace pairstore
