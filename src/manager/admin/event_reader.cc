#include "manager/admin/event_reader.h"

#include <absl/time/time.h>

#include <map>

#include "manager/admin/admin_client.h"
#include "manager/admin/pool_view.h"

namespace pairstore {
namespace {

int64_t get_clock_nanoseconds(const proto::Event& event) {
  return event.unix_nanoseconds() - event.clock_offset_nanoseconds();
}

Json describe_event(const PoolLocator& pool, const std::string& controller_name,
                    const proto::Event& event) {
  Json phases = Json::array();
  for (const proto::Event::Phase& phase : event.phases()) {
    phases.push_back(
        {{"name", phase.name()}, {"duration_ms", to_milliseconds(Duration(phase.nanoseconds()))}});
  }
  const absl::Time time = absl::FromUnixNanos(get_clock_nanoseconds(event));
  return {{"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", time, absl::UTCTimeZone())},
          {"type", event.type()},
          {"level", event.level()},
          {"pair", pool.get_pair().name},
          {"controller", controller_name},
          {"pool", pool.get_pool().name},
          {"message", event.message()},
          {"phases", phases}};
}

}  // namespace

struct EventReader::Batch {
  uint64_t limit;
  std::multimap<int64_t, Json> events;  // By time.
  Json errors = Json::object();         // By controller name.
};

EventReader::EventReader(const std::vector<PoolLocator>& pools,
                         std::vector<std::string> event_types)
    : event_types_(std::move(event_types)) {
  for (const PoolLocator& pool : pools) {
    for (size_t index = 0; index < kControllerCount; ++index) sources_.push_back({pool, index});
  }
}

const std::vector<std::string>& EventReader::list_event_types() {
  static const std::vector<std::string> types{
      "takeover", "giveback", "recovery", "ownership", "mirror", "alert",      "shelf",      "disk",
      "loss",     "fence",    "writer",   "space",     "memory", "protection", "replication"};
  return types;
}

Task<Json> EventReader::fetch_new_events(Runtime& runtime, uint64_t limit) {
  Batch batch{.limit = limit};
  std::vector<Task<>> fetches;
  fetches.reserve(sources_.size());
  for (Source& source : sources_) fetches.push_back(fetch_source_events(runtime, source, batch));
  for (const Task<>& fetch : fetches) co_await fetch;
  Json report{{"events", Json::array()}, {"errors", batch.errors}};
  for (auto& [time, event] : batch.events) report["events"].push_back(std::move(event));
  co_return report;
}

Task<> EventReader::fetch_source_events(Runtime& runtime, Source& source, Batch& batch) const {
  const std::string& name = source.pool.get_pair().controllers[source.controller_index].name;
  proto::AdminRequest request;
  request.mutable_get_events()->set_after_unix_nanoseconds(source.last_unix_nanoseconds);
  const auto reply = co_await send_admin_request(runtime, source.pool, source.controller_index,
                                                 request, kDefaultStatusTimeout);
  if (!reply) {
    batch.errors[name] = reply.error().message;
    co_return;
  }
  for (const proto::Event& event : reply->events()) {
    source.last_unix_nanoseconds = std::max(source.last_unix_nanoseconds, event.unix_nanoseconds());
    if (!event_types_.empty() && std::ranges::count(event_types_, event.type()) == 0) continue;
    batch.events.emplace(get_clock_nanoseconds(event), describe_event(source.pool, name, event));
    if (batch.events.size() > batch.limit) batch.events.erase(batch.events.begin());
  }
}

}  // namespace pairstore
