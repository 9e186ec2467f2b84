// The protocol data units of NVMe/TCP.
#pragma once

#include "frontend/nvme/nvme_protocol.h"
#include "runtime/network.h"

namespace pairstore::nvme {

enum class PduType : uint8_t {
  kInitializeRequest = 0,
  kInitializeResponse = 1,
  kHostTermination = 2,
  kControllerTermination = 3,
  kCommand = 4,
  kResponse = 5,
  kHostData = 6,
  kControllerData = 7,
  kReadyToTransfer = 9,
};

// The first two are also the bits of InitializeHeader::digests.
inline constexpr uint8_t kHeaderDigestFlag = 1;
inline constexpr uint8_t kDataDigestFlag = 2;
inline constexpr uint8_t kLastDataFlag = 4;

// Followed by the type's own header, the header digest, the data and the data digest.
struct CommonHeader {
  PduType type;
  uint8_t flags;
  uint8_t header_length;
  uint8_t data_offset;
  uint32_t total_length;
};
static_assert(FixedLayout<CommonHeader> && sizeof(CommonHeader) == 8);

struct InitializeHeader {
  uint16_t format_version;
  uint8_t data_alignment;  // In dwords, minus 1.
  uint8_t digests;
  uint32_t max_data_length;  // Of a kHostData PDU. Only in the response.
  std::array<uint8_t, 112> reserved;
};
static_assert(FixedLayout<InitializeHeader> && sizeof(InitializeHeader) == 120);

// Of kHostData, kControllerData and kReadyToTransfer.
struct TransferHeader {
  uint16_t command_id;
  uint16_t transfer_tag;
  uint32_t offset;
  uint32_t length;
  uint32_t reserved;
};
static_assert(FixedLayout<TransferHeader> && sizeof(TransferHeader) == 16);

enum class FatalError : uint16_t {
  kInvalidHeader = 1,
  kSequenceError = 2,
  kHeaderDigestError = 3,
  kDataOutOfRange = 4,
  kDataLimitExceeded = 5,
  kUnsupportedParameter = 6,
};

struct TerminationHeader {
  FatalError error;
  std::array<uint8_t, 14> reserved;
};
static_assert(FixedLayout<TerminationHeader> && sizeof(TerminationHeader) == 16);

struct Pdu {
  PduType type{};
  ByteSpan header;  // Without the CommonHeader.
  ByteSpan data;
  bool is_data_corrupt = false;
};

// Removes a PDU from the front of input. Returns nullopt if input holds only a part of one.
// digests is the negotiated InitializeHeader::digests.
std::expected<std::optional<Pdu>, FatalError> consume_pdu(ByteSpan& input, uint8_t digests,
                                                          uint32_t max_data_size);

void send_pdu(Stream& stream, const Pdu& pdu, uint8_t digests);

}  // namespace pairstore::nvme
