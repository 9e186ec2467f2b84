// The messages of DH-HMAC-CHAP (NVMe 2.0, section 8.13), with the field sizes of SHA-256.
#pragma once

#include "frontend/nvme/chap_crypto.h"

namespace pairstore::nvme {

// Dword 10 of Authentication Send and Authentication Receive, without its reserved low byte.
inline constexpr uint32_t kChapSecurityProtocol = 0xe90101;
inline constexpr uint8_t kChapProtocolId = 1;
inline constexpr uint8_t kSha256HashId = 1;

// The authentication type in the low byte, and the message ID in the high byte.
enum class ChapMessageType : uint16_t {
  kNegotiate = 0x0000,
  kChallenge = 0x0101,
  kReply = 0x0201,
  kControllerSuccess = 0x0301,
  kHostSuccess = 0x0401,
  kControllerFailure = 0xf100,
};

enum class ChapFailure : uint8_t {
  kWrongResponse = 1,
  kProtocolUnusable = 2,
  kSecureChannelMismatch = 3,
  kHashUnusable = 4,
  kGroupUnusable = 5,
  kIncorrectPayload = 6,
  kIncorrectMessage = 7,
};

// Precedes each of the structs below.
struct ChapHeader {
  ChapMessageType type;
  uint16_t reserved;
  uint16_t transaction_id;
  // kNegotiate: the secure channel, and the number of ChapProtocol entries. kControllerFailure: 1
  // and the ChapFailure. Otherwise the hash length and 0.
  std::array<uint8_t, 2> parameters;
};
static_assert(FixedLayout<ChapHeader> && sizeof(ChapHeader) == 8);

struct ChapProtocol {
  uint8_t protocol_id;
  uint8_t reserved;
  uint8_t hash_count;
  uint8_t group_count;
  std::array<uint8_t, 30> hash_ids;
  std::array<DhGroup, 30> groups;
};
static_assert(FixedLayout<ChapProtocol> && sizeof(ChapProtocol) == 64);

// Followed by the controller's public value.
struct ChapChallenge {
  uint8_t hash_id;
  DhGroup group;
  uint16_t public_value_size;
  uint32_t sequence_number;
  Digest challenge;
};
static_assert(FixedLayout<ChapChallenge> && sizeof(ChapChallenge) == 40);

// Followed by the host's public value.
struct ChapReply {
  uint8_t has_challenge;
  uint8_t reserved;
  uint16_t public_value_size;
  uint32_t sequence_number;
  Digest response;
  Digest challenge;
};
static_assert(FixedLayout<ChapReply> && sizeof(ChapReply) == 72);

struct ChapSuccess {
  uint8_t has_response;
  std::array<uint8_t, 7> reserved;
  Digest response;
};
static_assert(FixedLayout<ChapSuccess> && sizeof(ChapSuccess) == 40);

}  // namespace pairstore::nvme
