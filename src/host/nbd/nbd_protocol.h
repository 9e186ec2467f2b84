// The part of the NBD wire format that the gateway uses, from doc/proto.md in
// https://github.com/NetworkBlockDevice/nbd.
#pragma once

#include <array>
#include <bit>

#include "base/bytes.h"
#include "base/types.h"

namespace pairstore::nbd {

// An integer or enum in network byte order, without alignment.
template <typename T>
class BigEndian {
 public:
  BigEndian() = default;
  // NOLINTNEXTLINE(google-explicit-constructor)
  BigEndian(T value) : bytes_(std::bit_cast<Storage>(std::byteswap(static_cast<Integer>(value)))) {}

  [[nodiscard]] T get() const {
    return static_cast<T>(std::byteswap(std::bit_cast<Integer>(bytes_)));
  }

 private:
  using Integer = std::make_unsigned_t<T>;
  using Storage = std::array<std::byte, sizeof(T)>;
  Storage bytes_{};
};

inline constexpr uint32_t kMaxPayloadSize = 32 * kMiB;
inline constexpr size_t kMaxStringSize = 4096;

// Handshake phase.

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;

// The client's flags use the same bits.
inline constexpr uint16_t kHandshakeFixedNewstyle = 1U << 0U;
inline constexpr uint16_t kHandshakeNoZeroes = 1U << 1U;
inline constexpr size_t kExportNamePaddingSize = 124;

inline constexpr uint16_t kExportHasFlags = 1U << 0U;
inline constexpr uint16_t kExportReadOnly = 1U << 1U;
inline constexpr uint16_t kExportSendFlush = 1U << 2U;
inline constexpr uint16_t kExportSendFua = 1U << 3U;
inline constexpr uint16_t kExportSendTrim = 1U << 5U;
inline constexpr uint16_t kExportSendWriteZeroes = 1U << 6U;
inline constexpr uint16_t kExportSendDontFragment = 1U << 7U;
inline constexpr uint16_t kExportCanMultiConn = 1U << 8U;
inline constexpr uint16_t kExportSendFastZero = 1U << 11U;

// The wire format fixes the size of each enum.
// NOLINTBEGIN(performance-enum-size)
enum class Option : uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReplyType : uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kErrorUnsupported = 0x80000001,
  kErrorInvalid = 0x80000003,
  kErrorUnknownExport = 0x80000006,
  kErrorTooBig = 0x80000009,
};

enum class InfoType : uint16_t { kExport = 0, kName = 1, kBlockSize = 3 };

struct Greeting {
  BigEndian<uint64_t> magic = kGreetingMagic;
  BigEndian<uint64_t> option_magic = kOptionMagic;
  BigEndian<uint16_t> flags;
};
static_assert(FixedLayout<Greeting> && sizeof(Greeting) == 18);

struct OptionHeader {
  BigEndian<uint64_t> magic = kOptionMagic;
  BigEndian<Option> option;
  BigEndian<uint32_t> length;
};
static_assert(FixedLayout<OptionHeader> && sizeof(OptionHeader) == 16);

struct OptionReplyHeader {
  BigEndian<uint64_t> magic = kOptionReplyMagic;
  BigEndian<Option> option;
  BigEndian<OptionReplyType> type;
  BigEndian<uint32_t> length;
};
static_assert(FixedLayout<OptionReplyHeader> && sizeof(OptionReplyHeader) == 20);

struct ExportInfo {
  BigEndian<uint64_t> size;
  BigEndian<uint16_t> flags;
};
static_assert(FixedLayout<ExportInfo> && sizeof(ExportInfo) == 10);

struct BlockSizeInfo {
  BigEndian<uint32_t> minimum;
  BigEndian<uint32_t> preferred;
  BigEndian<uint32_t> maximum_payload;
};
static_assert(FixedLayout<BlockSizeInfo> && sizeof(BlockSizeInfo) == 12);

// Transmission phase.

inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kChunkMagic = 0x668e33ef;

inline constexpr uint16_t kCommandFua = 1U << 0U;
inline constexpr uint16_t kCommandNoHole = 1U << 1U;
inline constexpr uint16_t kCommandDontFragment = 1U << 2U;
inline constexpr uint16_t kCommandRequestOne = 1U << 3U;
inline constexpr uint16_t kCommandFastZero = 1U << 4U;

inline constexpr uint16_t kChunkDone = 1U << 0U;

inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 0;  // The server's choice.
inline constexpr uint32_t kStateHole = 1U << 0U;
inline constexpr uint32_t kStateZero = 1U << 1U;
// The convention of QEMU, whose context is this prefix and the bitmap's name.
inline constexpr std::string_view kDirtyBitmapNamespace = "qemu:dirty-bitmap:";
inline constexpr uint32_t kDirtyBitmapContextId = 1;
inline constexpr uint32_t kStateDirty = 1U << 0U;

enum class Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

enum class ChunkType : uint16_t { kOffsetData = 1, kBlockStatus = 5, kError = 0x8001 };

enum class ErrorNumber : uint32_t {
  kSuccess = 0,
  kNotPermitted = 1,
  kIoError = 5,
  kInvalid = 22,
  kNoSpace = 28
};
// NOLINTEND(performance-enum-size)

struct RequestHeader {
  BigEndian<uint32_t> magic = kRequestMagic;
  BigEndian<uint16_t> flags;
  BigEndian<Command> command;
  BigEndian<uint64_t> cookie;
  BigEndian<uint64_t> offset;
  BigEndian<uint32_t> length;
};
static_assert(FixedLayout<RequestHeader> && sizeof(RequestHeader) == 28);

struct SimpleReply {
  BigEndian<uint32_t> magic = kSimpleReplyMagic;
  BigEndian<ErrorNumber> error;
  BigEndian<uint64_t> cookie;
};
static_assert(FixedLayout<SimpleReply> && sizeof(SimpleReply) == 16);

// Starts one chunk of a structured reply.
struct ChunkHeader {
  BigEndian<uint32_t> magic = kChunkMagic;
  BigEndian<uint16_t> flags;
  BigEndian<ChunkType> type;
  BigEndian<uint64_t> cookie;
  BigEndian<uint32_t> length;
};
static_assert(FixedLayout<ChunkHeader> && sizeof(ChunkHeader) == 20);

struct BlockDescriptor {
  BigEndian<uint32_t> length;
  BigEndian<uint32_t> state;
};
static_assert(FixedLayout<BlockDescriptor> && sizeof(BlockDescriptor) == 8);

// Followed by the message.
struct ErrorChunk {
  BigEndian<ErrorNumber> error;
  BigEndian<uint16_t> message_length;
};
static_assert(FixedLayout<ErrorChunk> && sizeof(ErrorChunk) == 6);

}  // namespace pairstore::nbd
