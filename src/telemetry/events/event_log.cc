#include "telemetry/events/event_log.h"

namespace pairstore {

void EventLog::append_event(const LogRecord& record) {
  const std::scoped_lock lock(mutex_);
  has_changed_ = true;
  change_condition_.notify_one();
  const Duration unix_time = get_unix_time_();
  last_unix_time_ = std::max(unix_time, last_unix_time_ + Duration(1));
  proto::Event& event = add_event(std::string(record.event_type));
  event.set_unix_nanoseconds(last_unix_time_.count());
  event.set_clock_offset_nanoseconds((last_unix_time_ - unix_time).count());
  event.set_type(std::string(record.event_type));
  event.set_level(std::string(record.level));
  event.set_message(record.message.substr(0, kMaxMessageLength));
  for (const Phase& phase : record.phases) {
    proto::Event::Phase& encoded = *event.add_phases();
    encoded.set_name(std::string(phase.name));
    encoded.set_nanoseconds(phase.duration.count());
  }
}

proto::Event& EventLog::add_event(const std::string& type) {
  std::deque<proto::Event>& events = events_by_type_[type];
  if (events.size() == kMaxEventsPerType) events.pop_front();
  return events.emplace_back();
}

void EventLog::restore_events(const proto::EventList& saved) {
  const std::scoped_lock lock(mutex_);
  for (const proto::Event& event : saved.events()) {
    last_unix_time_ = std::max(last_unix_time_, Duration(event.unix_nanoseconds()));
    add_event(event.type()) = event;
  }
}

bool EventLog::wait_for_change(const std::stop_token& stop_token, TimePoint earliest_time) {
  std::unique_lock lock(mutex_);
  change_condition_.wait_until(lock, stop_token, earliest_time, [] { return false; });
  change_condition_.wait(lock, stop_token, [this] { return has_changed_; });
  return std::exchange(has_changed_, false);
}

std::vector<proto::Event> EventLog::list_events_after(Duration unix_time) const {
  const std::scoped_lock lock(mutex_);
  std::vector<proto::Event> selected;
  for (const auto& [type, events] : events_by_type_) {
    for (const proto::Event& event : events) {
      if (event.unix_nanoseconds() > unix_time.count()) selected.push_back(event);
    }
  }
  return selected;
}

}  // namespace pairstore
