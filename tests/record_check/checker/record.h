// The requests of all clients of one run, and the events of its operator.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <iosfwd>
#include <map>
#include <string>
#include <vector>

#include "linearizability/history.h"
#include "record_check/checker/record_format.h"

namespace pairstore::record_check {

using linearizability::kUnknownOutcome;

struct Client {
  uint32_t id = 0;
  std::string history;
  std::string protocol;
  std::string snapshot;  // Empty unless the client reads a snapshot.
  std::vector<std::string> failures;
};

struct ValueRun {
  uint64_t end_sector = 0;
  uint64_t value = 0;
};

// One attempt of a request. Times are microseconds.
struct Attempt {
  uint64_t id = 0;
  const Client* client = nullptr;
  RequestKind kind = RequestKind::kRead;
  Outcome outcome = Outcome::kUnanswered;
  uint32_t sector_count = 0;
  uint64_t first_sector = 0;
  int64_t intended_time = 0;
  int64_t start_time = 0;
  // The time of the reply, or of the success of a lost attempt's retry.
  int64_t end_time = kUnknownOutcome;
  std::vector<ValueRun> runs;  // What it has read or compared.

  [[nodiscard]] uint64_t get_end_sector() const { return first_sector + sector_count; }
  [[nodiscard]] uint64_t get_value(uint64_t sector) const;
  [[nodiscard]] std::string to_string() const;
};

struct Interval {
  int64_t start_time = 0;
  int64_t end_time = kUnknownOutcome;
};

// A history is a volume from its creation, cloning or restore until its next restore.
struct Parent {
  std::string history;
  std::string snapshot;
};

struct Record {
  int64_t origin_time = 0;  // All other times are relative to it.
  bool accepts_no_space = false;
  std::map<std::string, Interval> snapshot_commands;
  std::map<std::string, Parent> parents;  // By history.
  // By the ID of a killed client: when its successor had opened the volume.
  absl::flat_hash_map<uint32_t, int64_t> fence_times;
  std::deque<Client> clients;
  std::deque<Attempt> attempts;  // Each client's are contiguous.
  absl::flat_hash_map<uint64_t, Attempt*> attempts_by_id;

  // Precedes add_client().
  void add_events(std::istream& input);
  // Ignores a last line without a newline, which a killed client can leave.
  void add_client(std::istream& input);
  [[nodiscard]] const Attempt* find_attempt(uint64_t id) const;
};

}  // namespace pairstore::record_check
