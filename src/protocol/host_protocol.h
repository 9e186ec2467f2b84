// The native protocol between a host and one pool on one controller.
//
// The controller sends a proto::OwnerAnnouncement after the handshake, whenever it starts or stops
// serving the pool, and in answer to each kKeepalive. When it stops serving, it drops unanswered
// requests: the host resends them, with the same IDs, to whichever controller announces a higher
// epoch. Replies can arrive in any order.
#pragma once

#include "base/bytes.h"
#include "base/types.h"
#include "pairstore/error.h"

namespace pairstore {

inline constexpr uint32_t kMaxTransferSize = 256 * kKiB;  // Of one kRead or kWrite.
inline constexpr uint32_t kMaxZeroSize = 1 * kGiB;        // Of one kZero.
inline constexpr uint32_t kMaxCompareSize = 128 * kKiB;   // Of one kCompareAndWrite.
inline constexpr uint32_t kMaxMapSize = 256 * kMiB;       // Of one kMapAllocation.
inline constexpr uint32_t kMaxCommandSize = 16 * kKiB;    // Of any other request's payload.
// Upper bound (exclusive) of sequence_number - first_unanswered.
inline constexpr uint64_t kSequenceWindowSize = 16384;
// In a session's results, stands for a request that has no ErrorCode yet.
inline constexpr uint8_t kNotExecuted = 255;

enum class HostOpcode : uint32_t {
  kRead = 1,           // The reply's payload is the data.
  kWrite = 2,          // The payload is the data. Durable when acknowledged, so there is no flush.
  kZero = 3,           // Deallocates the range, which then reads as zeros.
  kOpenSession = 4,    // proto::OpenSession, answered with proto::SessionGrant. client_id is 0.
  kCommand = 5,        // proto::Command. Applied once per request ID, like kWrite and kZero.
  kQuery = 6,          // proto::Query, answered with proto::QueryResult. Needs no session.
  kKeepalive = 7,      // Postpones the expiry of client_id, if it is not 0. Has no HostReply.
  kMapAllocation = 8,  // Answered with proto::AllocationMap.
  kMoveQuery = 9,      // proto::MoveQuery, answered with proto::MoveQueryResult.
  kBindConnection = 10,  // proto::ConnectionBinding. Only at feature level 3.
  // The payload is the expected data, followed by as much new data. If the range has the former,
  // the latter replaces it atomically, and the reply is empty. Otherwise the reply is the uint32_t
  // index of the first byte that differs. Only for a PoolSession, which sends no request twice.
  kCompareAndWrite = 40,
  // Both have a proto::PersistentReservationCommand, and a volume_id of 0. The first is answered
  // with proto::PersistentReservation. Only for a PoolSession, and for the partner, which relays
  // them without a session.
  kReadPersistentReservation = 41,
  kChangePersistentReservation = 42,
  // The payload is a TaskSetRequest. Only for the partner. A front end executes it, not the pool.
  kClearTaskSets = 43,
  // Has no payload, and needs no session. Its empty reply proves that the volumes and mappings that
  // the owner had at its arrival are committed, and that no later epoch had begun.
  kConfirmState = 44,
};

constexpr bool is_persistent_reservation_request(HostOpcode opcode) {
  return opcode == HostOpcode::kReadPersistentReservation ||
         opcode == HostOpcode::kChangePersistentReservation;
}
constexpr bool has_write_data(HostOpcode opcode) {
  return opcode == HostOpcode::kWrite || opcode == HostOpcode::kCompareAndWrite;
}
// True if the request can change the sectors of its range.
constexpr bool is_block_change(HostOpcode opcode) {
  return has_write_data(opcode) || opcode == HostOpcode::kZero;
}

// Instead of holding the request for its volume's limit, the pool may refuse it with kDeferred. The
// message is then the decimal number of microseconds after which to send it again, under a new
// sequence number. Only the first transmission of a request ID may have this flag.
inline constexpr uint32_t kAcceptsDeferralFlag = 1;
// The other bits of HostRequest::flags: those of the client's clock, in nanoseconds, at the first
// transmission. They tell apart the requests of two copies of one process. A PoolSession's request
// has its InitiatorId there instead.
inline constexpr uint32_t kTimestampMask = ~kAcceptsDeferralFlag;

// The body of a kHostRequest frame, followed by the payload.
struct HostRequest {
  ClientId client_id;
  uint64_t sequence_number;
  // The client has the reply to every kWrite, kZero and kCommand with a lower sequence number.
  uint64_t first_unanswered;
  uint64_t offset;  // In bytes, a multiple of kSectorSize.
  uint32_t length;  // In bytes, a positive multiple of kSectorSize.
  VolumeId volume_id;
  HostOpcode opcode;
  uint32_t flags;  // Release 0.1.0 sends 0 and ignores it.
};
static_assert(FixedLayout<HostRequest> && sizeof(HostRequest) == 48);

struct SessionRequestId {
  ClientId client_id;
  uint64_t sequence_number;

  auto operator<=>(const SessionRequestId&) const = default;
};

constexpr bool have_overlap(const HostRequest& first, const HostRequest& second) {
  return first.volume_id == second.volume_id && first.offset < second.offset + second.length &&
         second.offset < first.offset + first.length;
}

// A SCSI host's task management function for all initiators, which it has sent to the standby port.
struct TaskSetRequest {
  uint64_t credential_id;  // Of that host.
  VolumeId volume_id;      // 0 for all volumes of the host.
  uint32_t is_reset;       // Not 0 to also reset the logical units.
};
static_assert(FixedLayout<TaskSetRequest> && sizeof(TaskSetRequest) == 16);

// The body of a kHostReply frame, followed by the payload, or by the message of an error.
struct HostReply {
  ClientId client_id;
  uint64_t sequence_number;
  Lsn committed_lsn;  // Every later owner of the pool has at least this LSN.
  ErrorCode status;
  std::array<uint8_t, 7> reserved;
};
static_assert(FixedLayout<HostReply> && sizeof(HostReply) == 32);

}  // namespace pairstore
