#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/audit.h"
#include "telemetry/audit/audit_log.h"

namespace pairstore {

// The audit sink of the process while it exists. Its own thread writes the events, so a slow disk
// delays no event loop. Events beyond the limits are counted, and the count is written instead.
class AuditWriter final : public AuditSink {
 public:
  static constexpr std::chrono::seconds kLimitPeriod{10};
  // For each principal and kLimitPeriod, so that one host cannot displace the events of others.
  static constexpr uint64_t kMaxRefusalCount = 100;
  static constexpr uint64_t kMaxChangeCount = 10'000;

  explicit AuditWriter(AuditLog log);
  ~AuditWriter() override;

  void add_event(AuditEvent event) override;

 private:
  struct EventCounts {
    uint64_t refusal_count = 0;
    uint64_t change_count = 0;
    uint64_t omitted_count = 0;
  };

  void write_events(const std::stop_token& stop_token);

  AuditLog log_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<AuditEvent> events_;
  std::map<std::string, EventCounts> counts_;  // By principal, in the current period.
  std::jthread thread_;
};

}  // namespace pairstore
