#pragma once

#include <functional>
#include <map>
#include <tuple>

#include "config/cluster_config.h"
#include "pool/journal_writer.h"
#include "pool/requests/reply_queue.h"
#include "runtime/clock.h"

namespace pairstore {

// Executes the requests that read and change persistent reservations, and applies those to writes.
//
// A write is checked in the same step that gives it a journal record. So it is either ahead of a
// preemption's record, and committed before that is acknowledged, or refused.
class PersistentReservationHandler {
 public:
  // Bounds the fields about its host that a command gains in its journal record.
  static constexpr size_t kMaxSenderSize = 512;

  PersistentReservationHandler(const Clock& clock, PoolLocator pool, const PoolState& state,
                               JournalWriter& writer, ReplyQueue& replies)
      : clock_(clock), pool_(pool), state_(state), writer_(writer), replies_(replies) {}

  // Requires journal space for twice the sum of the payload and kMaxSenderSize.
  void execute_request(const RequestContext& context, ByteSpan payload);
  [[nodiscard]] Status check_write(const RequestContext& context) const;
  // is_unit_reserved tells whether a SCSI session of this owner holds a RESERVE(6) of the volume.
  void set_unit_reservation_query(std::function<bool(VolumeId)> is_unit_reserved) {
    is_unit_reserved_ = std::move(is_unit_reserved);
  }

 private:
  using InitiatorKey = std::tuple<VolumeId, CredentialId, InitiatorId>;

  // Returns the command with the host of its sender, if that may send it.
  [[nodiscard]] Result<proto::PersistentReservationCommand> authorize_command(
      const RequestContext& context, ByteSpan payload) const;
  Status change_reservation(const proto::PersistentReservationCommand& command);
  void remove_obsolete_preemptions();
  void record_preemption(const PersistentReservationEvent& event);

  const Clock& clock_;
  PoolLocator pool_;
  const PoolState& state_;
  JournalWriter& writer_;
  ReplyQueue& replies_;
  std::function<bool(VolumeId)> is_unit_reserved_;  // May be empty.
  // The writes that have arrived by then stay refused, also if their initiator registers again.
  std::map<InitiatorKey, TimePoint> preemption_times_;
};

}  // namespace pairstore
