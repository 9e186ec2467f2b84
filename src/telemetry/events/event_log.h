#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>

#include "base/logger.h"
#include "protocol/events.pb.h"

namespace pairstore {

// The recent events of one pool on one controller, in memory. Each type has its own limit, so that
// a shelf that fails repeatedly does not evict the takeovers.
class EventLog final : public EventSink {
 public:
  static constexpr size_t kMaxEventsPerType = 64;
  static constexpr size_t kMaxMessageLength = 512;

  explicit EventLog(std::function<Duration()> get_unix_time)
      : get_unix_time_(std::move(get_unix_time)) {}

  void append_event(const LogRecord& record) override;
  // Call before append_event().
  void restore_events(const proto::EventList& saved);
  // Blocks until earliest_time has passed and an event has been appended since the last call.
  // After a stop request it returns at once, with false if there is no such event.
  bool wait_for_change(const std::stop_token& stop_token, TimePoint earliest_time);
  // Returns the events that are later than unix_time, grouped by type.
  [[nodiscard]] std::vector<proto::Event> list_events_after(Duration unix_time) const;

 private:
  // Requires mutex_.
  proto::Event& add_event(const std::string& type);

  std::function<Duration()> get_unix_time_;
  mutable std::mutex mutex_;  // The store's worker appends too.
  std::condition_variable_any change_condition_;
  bool has_changed_ = false;
  Duration last_unix_time_{};
  std::map<std::string, std::deque<proto::Event>> events_by_type_;
};

}  // namespace pairstore
