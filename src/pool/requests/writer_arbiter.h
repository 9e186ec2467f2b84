#pragma once

#include "base/logger.h"
#include "pool/requests/gateway_write_history.h"
#include "pool/requests/host_sessions.h"

namespace pairstore {

// A holder that has been unreachable for this many detection.host_timeout periods loses its claims
// to another boot of its machine.
inline constexpr int kHostTimeoutsBeforeBootReplacement = 5;

// The owner's decisions about writers that depend on time and connections, which a replay does not
// have. It journals their results as WriterRecords, at feature level 3.
class WriterArbiter {
 public:
  WriterArbiter(PoolLocator pool, const PoolState& state, const HostSessions& sessions,
                JournalWriter& writer, const Logger& logger);

  // For an open session that asks to write the volume. If other boots of its machine, or its
  // rivals, hold the claim and are unreachable, journals their replacement and returns true. Fails
  // with kClaimPending while it is unknown whether they run. Records an event if another writer
  // excludes the session. Requires journal space for a small record.
  Result<bool> arbitrate_claim(ClientId client_id, VolumeId volume_id);
  // Call before the command is journaled. Keeps the activity times of the sessions that it ends,
  // and of the writers that it imports. Journals the sessions that a detaching client supersedes.
  void record_ending_sessions(const proto::Command& command, ClientId client_id);
  // For a keepalive. Journals the address unless the session has it already, and that a superseded
  // session runs. Does nothing if the journal takes no record now.
  void record_peer_address(ClientId client_id, std::string_view peer_address);

  // For a write that access control permits. See GatewayWriteHistory. Fails with kWritesSuspended,
  // which must be journaled, or with kUnavailable, which must not.
  Status check_gateway_write(const HostRequest& request);
  // Requires that check_gateway_write() has just succeeded.
  void record_gateway_write(const HostRequest& request);

 private:
  // Returns null unless the request is that of a gateway, beside which others may have written.
  GatewayWriteHistory* find_gateway_history(const HostRequest& request);
  [[nodiscard]] GatewayWriteHistory::Write describe_write(const HostRequest& request) const;
  [[nodiscard]] Duration get_replacement_timeout() const;
  // Not earlier than the time at which this owner began to serve.
  [[nodiscard]] TimePoint find_last_activity(VolumeId volume_id, const WriterSession& successor,
                                             std::span<const WriterIdentity> holders) const;
  // Returns true if it has released a claim that only superseded, unreachable sessions held.
  bool try_release_claim(const Volume& volume, const WriterSession& session);
  void supersede_silent_sessions(ClientId client_id);
  void record_activation(uint64_t move_id);
  void report_refusal(const Volume& volume, const WriterSession& session);
  void append_record(const proto::WriterRecord& record);

  PoolLocator pool_;
  const PoolState& state_;
  const AccessControl& access_;
  const HostSessions& sessions_;
  JournalWriter& writer_;
  Logger logger_;
  // The last activity of each volume's writer sessions that have ended.
  std::map<VolumeId, TimePoint> ended_session_activity_;
  // When each moved volume with gateways or library clients was activated. They follow it later.
  std::map<VolumeId, TimePoint> activation_times_;
  std::map<std::pair<VolumeId, WriterIdentity>, TimePoint> refusal_event_times_;
  ClientId last_inherited_client_id_;  // Later sessions were opened by this owner.
  std::map<VolumeId, GatewayWriteHistory> gateway_histories_;
};

}  // namespace pairstore
