#include "telemetry/events/event_log.h"

namespace pairstore {

void EventLog::append_event(const LogRecord& record) {
  const std::scoped_lock lock(mutex_);
  std::deque<proto::Event>& events = events_by_type_[record.event_type];
  if (events.size() == kMaxEventsPerType) events.pop_front();
  last_unix_time_ = std::max(get_unix_time_(), last_unix_time_ + Duration(1));
  proto::Event& event = events.emplace_back();
  event.set_unix_nanoseconds(last_unix_time_.count());
  event.set_type(std::string(record.event_type));
  event.set_level(std::string(record.level));
  event.set_message(record.message.substr(0, kMaxMessageLength));
  for (const Phase& phase : record.phases) {
    proto::Event::Phase& encoded = *event.add_phases();
    encoded.set_name(std::string(phase.name));
    encoded.set_nanoseconds(phase.duration.count());
  }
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
