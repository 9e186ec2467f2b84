#pragma once

#include "base/task.h"
#include "config/cluster_config.h"
#include "protocol/api/json.h"
#include "runtime/runtime.h"

namespace pairstore {

inline constexpr uint64_t kDefaultEventLimit = 200;

// Merges the event logs that both controllers keep for each of a set of pools.
class EventReader {
 public:
  // An empty event_types selects every type.
  EventReader(const std::vector<PoolLocator>& pools, std::vector<std::string> event_types);

  static const std::vector<std::string>& list_event_types();

  // Returns an object with "events", the newest limit of those that no earlier call has seen, in
  // chronological order, and "errors", the reason for each controller that did not answer.
  Task<Json> fetch_new_events(Runtime& runtime, uint64_t limit);

 private:
  struct Source {
    PoolLocator pool;
    size_t controller_index;
    int64_t last_unix_nanoseconds = 0;  // Per source, because the controllers' clocks differ.
  };
  struct Batch;

  Task<> fetch_source_events(Runtime& runtime, Source& source, Batch& batch) const;

  std::vector<Source> sources_;
  std::vector<std::string> event_types_;
};

}  // namespace pairstore
