#pragma once

#include "base/logger.h"
#include "pool/state/pool_state.h"
#include "runtime/clock.h"

namespace pairstore {

// The part of a pool's replications that exists only in the owner's memory: the reports of their
// senders. It answers queries, computes the lag, and logs the events.
class ReplicationMonitor {
 public:
  ReplicationMonitor(const Clock& clock, const PoolState& state, Logger logger)
      : clock_(clock), state_(state), logger_(std::move(logger)) {}

  Result<proto::ReplicationQueryResult> answer_query(const proto::ReplicationQuery& query,
                                                     CredentialId credential_id);
  // For a command that has succeeded.
  void record_command(const proto::ReplicationCommand& command);
  void describe_replications(proto::ProtectionStatus& status) const;

 private:
  // Has the report and the lag instead of the points.
  [[nodiscard]] std::optional<proto::ReplicationState> summarize_replication(
      const std::string& name) const;
  [[nodiscard]] Result<proto::ReplicationQueryResult> describe_for_sender(
      const proto::ReplicationQuery::Describe& query, CredentialId credential_id) const;
  void record_report(const proto::ReplicationReport& report);
  // Returns the time since the first call with this recovery_time. Unlike the difference of wall
  // clocks, that bounds the lag from below after a step of either.
  Duration observe_point(const std::string& name, int64_t recovery_time) const;

  const Clock& clock_;
  const PoolState& state_;
  Logger logger_;
  std::map<std::string, proto::ReplicationReport> reports_;  // By name.
  // By name: the time of the newest recovery point, and when this owner first saw it.
  mutable std::map<std::string, std::pair<int64_t, TimePoint>> observations_;
};

}  // namespace pairstore
