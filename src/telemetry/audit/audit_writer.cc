#include "telemetry/audit/audit_writer.h"

namespace pairstore {
namespace {

constexpr size_t kMaxQueuedEventCount = 65'536;

Json describe_event(const AuditEvent& event) {
  Json record{{"principal", event.user_name}, {"pool", event.pool_name}, {"action", event.action}};
  if (!event.client_user.empty()) record["user"] = event.client_user;
  if (!event.command.empty()) record["command"] = event.command;
  if (!event.result) record["error"] = event.result.error().message;
  return record;
}

}  // namespace

AuditWriter::AuditWriter(AuditLog log)
    : log_(std::move(log)), thread_(std::bind_front(&AuditWriter::write_events, this)) {
  set_audit_sink(this);
}

AuditWriter::~AuditWriter() { set_audit_sink(nullptr); }

void AuditWriter::add_event(AuditEvent event) {
  const std::scoped_lock lock(mutex_);
  EventCounts& counts = counts_[event.user_name];
  const bool is_over_limit = event.result ? ++counts.change_count > kMaxChangeCount
                                          : ++counts.refusal_count > kMaxRefusalCount;
  if (is_over_limit || events_.size() == kMaxQueuedEventCount) {
    ++counts.omitted_count;
    return;
  }
  events_.push_back(std::move(event));
  condition_.notify_one();
}

void AuditWriter::write_events(const std::stop_token& stop_token) {
  auto period_end = std::chrono::steady_clock::now() + kLimitPeriod;
  for (bool is_stopping = false; !is_stopping;) {
    std::unique_lock lock(mutex_);
    condition_.wait_until(lock, stop_token, period_end, [this] { return !events_.empty(); });
    is_stopping = stop_token.stop_requested();
    const std::vector<AuditEvent> events = std::exchange(events_, {});
    std::map<std::string, EventCounts> final_counts;
    if (const auto now = std::chrono::steady_clock::now(); now >= period_end || is_stopping) {
      period_end = now + kLimitPeriod;
      final_counts.swap(counts_);
    }
    lock.unlock();
    for (const AuditEvent& event : events) log_.append_record(describe_event(event));
    for (const auto& [user_name, counts] : final_counts) {
      if (counts.omitted_count == 0) continue;
      log_.append_record({{"principal", user_name}, {"omitted_count", counts.omitted_count}});
    }
  }
}

}  // namespace pairstore
