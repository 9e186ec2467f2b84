#pragma once

#include "base/bytes.h"
#include "base/error.h"
#include "base/types.h"

namespace pairstore {

// Covers every frame and message. Peers exchange it in the handshake.
inline constexpr uint32_t kProtocolVersion = 1;

inline constexpr size_t kMaxFrameBodySize = 8 * kMiB;
// From a registered host to a controller.
inline constexpr size_t kMaxHostFrameBodySize = 257 * kKiB;

// What a connection is for. The connecting side names it in the handshake.
enum class Service : uint8_t {
  kHost = 1,              // Host to controller: host_protocol.h.
  kRelay = 2,             // Host to controller, which forwards every frame to and from its partner.
  kAdmin = 3,             // Operator to controller: admin.proto.
  kWatchdog = 4,          // Watchdog to its controller's partner: watchdog.proto.
  kHeartbeat = 5,         // Controller to partner: pair.proto.
  kMirror = 6,            // Owner to partner: pair.proto and mirror_protocol.h.
  kShelf = 7,             // Controller to shelf: shelf_protocol.h.
  kJournalRead = 8,       // Controller to partner: mirror_protocol.h.
  kPortal = 9,            // Watchdog to the partner's watchdog: portal.proto.
  kSecondaryMirror = 10,  // Owner to partner: mirror_protocol.h.
};

enum class FrameType : uint32_t {
  // 1 to 15 belong to the handshake.
  kHostRequest = 16,
  kHostReply = 17,
  kOwnerAnnouncement = 18,
  kAdminRequest = 32,
  kAdminReply = 33,
  kWatchdogReport = 48,
  kWatchdogReply = 49,
  kPortalListRequest = 50,  // Empty.
  kPortalList = 51,
  kPeerStatus = 64,
  kPeerStatusAck = 65,  // Empty.
  kMirrorStart = 80,
  kMirrorAppend = 81,
  kMirrorAck = 82,
  kMirrorMetadata = 83,
  kJournalReadRequest = 84,
  kJournalReadReply = 85,
  kShelfRequest = 96,
  kShelfReply = 97,
};

struct FrameHeader {
  uint32_t body_size;
  FrameType type;
};
static_assert(FixedLayout<FrameHeader> && sizeof(FrameHeader) == 8);

inline Error make_malformed_frame_error(FrameType type) {
  return {.code = ErrorCode::kProtocolError,
          .message =
              fmt::format("frame type {} is unexpected on this connection, or its body is invalid",
                          std::to_underlying(type))};
}

// Returns nullopt if body is not a valid encoding of the protobuf type Message.
template <typename Message>
std::optional<Message> parse_message(ByteSpan body) {
  Message message;
  if (!message.ParseFromArray(body.data(), static_cast<int>(body.size()))) return std::nullopt;
  return message;
}

}  // namespace pairstore
