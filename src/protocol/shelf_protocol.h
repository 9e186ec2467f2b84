// The protocol between a controller and the disks that one pool has in one shelf.
//
// Control requests (kInspect, kReserve, kWriteMailbox and opcodes 10 to 12) execute
// one at a time, in order of arrival, and report only durable state. Other requests complete in any
// order.
#pragma once

#include "base/bytes.h"
#include "base/types.h"
#include "pairstore/error.h"

namespace pairstore {

inline constexpr uint16_t kMailboxDiskIndex = 0;
inline constexpr uint16_t kLogDiskIndex = 1;
inline constexpr uint16_t kFirstDataDiskIndex = 2;

inline constexpr uint32_t kMaxDiskTransferSize = 1 * kMiB;
inline constexpr uint32_t kMaxKeepaliveReplySize = 64 * kKiB;
// What a controller has outstanding on one log disk.
inline constexpr size_t kMaxPendingLogWriteCount = 32;
inline constexpr uint32_t kMaxMailboxRecordSize = 60 * kKiB;

enum class ShelfOpcode : uint16_t {
  // kKeepalive, kInspect and kReserve need no reservation.
  // Answered at once, without disk I/O, with length zeros, up to kMaxKeepaliveReplySize.
  kKeepalive = 1,
  kInspect = 2,  // Answered with proto::ShelfState.
  // proto::Reservation, answered with proto::ShelfState. Succeeds for a higher epoch, or for the
  // reserved epoch and its holder_incarnation. Issues a new session token, and replies once the
  // reservation is durable and all I/O admitted under earlier tokens has finished. Fails with
  // kFailedPrecondition, and writes nothing, if the disks do not match expected_identity.
  kReserve = 3,

  // Opcodes 4 to 9 fail with kReservationConflict unless epoch is the reserved one, and then with
  // kSessionExpired unless session_token is the latest. A shelf restart invalidates the token. So a
  // write that a controller has abandoned cannot land after it has reserved again.
  kCheckReservation = 4,  // Increments ShelfState.heartbeat_count, without disk I/O.
  kWriteMailbox = 5,      // Atomically and durably replaces the mailbox record with the payload.
  kRead = 6,
  kWrite = 7,
  kWriteDurable = 8,
  // Success means that every kWrite to the disk acknowledged under this token is durable.
  // Answered with the disk's new write generation, as a uint64_t.
  kSync = 9,

  // Opens the file of a data disk again, or that of the first unused slot, creating it if it is
  // missing, extends it to offset bytes, and gives the disk a new ID. Invalidates the session
  // token. Answered with proto::ShelfState. Needs the reservation unless epoch is 0.
  kInstallDisk = 10,
  // Stores the payload, a proto::Membership, in the label of each working disk. Needs the
  // reservation.
  kAssignMembership = 11,
  // From an operator, without a reservation. Extends each working data disk to offset bytes, and
  // invalidates the session token. Answered with proto::ShelfState.
  kGrowDisks = 12,
  // Only checks the epoch and the session token. It is not a control request.
  kCheckSession = 13,
  // Removes the pool's spare file if the file system is full. Needs the reservation, and is not a
  // control request.
  kReleaseSpareSpace = 14,
  // A kRead whose payload is an LsnRange. The reply ends with the last block that may have a record
  // header with an LSN in that range, and is empty if there is none.
  kSearchLog = 15,

  // These three let one shelf supply the data of another's log write. They need the reservation.
  // A kWriteDurable whose payload starts with a ForwardTarget, to which the shelf sends the rest.
  kWriteAndForward = 130,
  // A kWriteDurable of length bytes whose payload is only a uint64_t transfer ID. It executes once
  // its data has arrived. A session's transfer IDs increase.
  kWriteForwarded = 131,
  // A transfer ID and its data, from a shelf or from the controller itself. Answered at once. Data
  // that no kWriteForwarded asks for is never written.
  kSupplyData = 132,

  // A kInstallDisk that needs the reservation and a spare device of at least offset bytes. Without
  // one it fails with kNotFound, and changes nothing.
  kInstallSpare = 280,
  // From an operator, without a reservation. Answered with proto::ShelfState.
  kListDevices = 281,
  // From an operator, without a reservation. See ProcessControl::begin_restart(). Answered with an
  // empty proto::ShelfState.
  kRestart = 530,
};

// Where kSearchLog expects LSNs: at this offset within each aligned unit of this size.
inline constexpr size_t kSearchedLsnOffset = 8;
inline constexpr size_t kSearchedHeaderSize = 64;

struct LsnRange {
  Lsn min_lsn;
  Lsn max_lsn;  // Inclusive.
};
static_assert(FixedLayout<LsnRange> && sizeof(LsnRange) == 16);

struct ForwardTarget {
  uint64_t shelf_index;
  uint64_t session_token;  // The controller's, at that shelf.
  uint64_t transfer_id;
};
static_assert(FixedLayout<ForwardTarget> && sizeof(ForwardTarget) == 24);

// The body of a kShelfRequest frame, followed by the payload.
struct ShelfRequest {
  uint64_t request_id;
  Epoch epoch;
  uint64_t session_token;
  uint64_t offset;  // In bytes after the disk's label, a multiple of kBlockSize.
  uint32_t length;  // Of a kRead, kSearchLog or kWriteForwarded, a multiple of kBlockSize.
  uint16_t disk_index;
  ShelfOpcode opcode;
};
static_assert(FixedLayout<ShelfRequest> && sizeof(ShelfRequest) == 40);

// A ShelfReply with this request_id answers nothing. Its payload is the uint64_t ID of the
// connection's oldest request, which waits for a slow but working device. Its timeout starts again.
inline constexpr uint64_t kProgressNoticeId = 0;

// The body of a kShelfReply frame, followed by the payload, or by the message of an error.
struct ShelfReply {
  uint64_t request_id;
  Epoch reserved_epoch;
  ErrorCode status;
  std::array<uint8_t, 7> reserved;
};
static_assert(FixedLayout<ShelfReply> && sizeof(ShelfReply) == 24);

}  // namespace pairstore
