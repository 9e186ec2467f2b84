// The constants and encodings of SAM-5, SPC-4 and SBC-3 that all commands share.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "base/error.h"
#include "protocol/host_protocol.h"

namespace pairstore::scsi {

// The advertised limit of a read or write, which is one request and so is atomic.
inline constexpr uint32_t kMaxTransferSectorCount = kMaxTransferSize / kSectorSize;
// Not every initiator heeds that limit. A read or write up to this size runs in parts.
inline constexpr uint32_t kMaxCommandDataSize = 4 * kMiB;
inline constexpr uint32_t kMaxCompareSectorCount = 255;
inline constexpr uint32_t kMaxWriteSameSectorCount = 16 * kMiB / kSectorSize;
inline constexpr uint32_t kMaxUnmapSectorCount = 512 * kMiB / kSectorSize;
inline constexpr uint32_t kMaxUnmapDescriptorCount = 256;
// The range that one GET LBA STATUS examines.
inline constexpr uint32_t kAllocationMapSize = 64 * kMiB;

// Requires that bytes has the field.
inline uint64_t read_big_endian(ByteSpan bytes, size_t offset, size_t size) {
  uint64_t value = 0;
  for (const std::byte byte : bytes.subspan(offset, size)) {
    value = (value << 8U) | std::to_integer<uint64_t>(byte);
  }
  return value;
}

// A command descriptor block, padded to 16 bytes.
struct Cdb {
  [[nodiscard]] uint8_t get_byte(size_t offset) const {
    return std::to_integer<uint8_t>(bytes[offset]);
  }
  [[nodiscard]] bool has_bits(size_t offset, uint8_t mask) const {
    return (get_byte(offset) & mask) != 0;
  }
  [[nodiscard]] uint64_t get_field(size_t offset, size_t size) const {
    return read_big_endian(bytes, offset, size);
  }
  // The size follows from the group of the operation code.
  [[nodiscard]] size_t get_size() const {
    constexpr std::array<uint8_t, 8> kSizes{6, 10, 10, 16, 16, 12, 16, 16};
    return kSizes[get_byte(0) >> 5U];
  }

  std::array<std::byte, 16> bytes{};
};

// Builds parameter data. A field extends the data to its end, and gaps are zero.
class DataBuilder {
 public:
  explicit DataBuilder(size_t size = 0) : bytes_(size) {}

  DataBuilder& set_field(size_t offset, size_t size, uint64_t value);
  DataBuilder& append_field(size_t size, uint64_t value) {
    return set_field(bytes_.size(), size, value);
  }
  DataBuilder& append_data(ByteSpan data);
  // Sets a field to the number of bytes that follow it.
  DataBuilder& set_length_field(size_t offset, size_t size) {
    return set_field(offset, size, bytes_.size() - offset - size);
  }

  [[nodiscard]] ByteSpan get_bytes() const { return bytes_; }

 private:
  Bytes bytes_;
};

enum class StatusCode : uint8_t {
  kGood = 0x00,
  kCheckCondition = 0x02,
  kBusy = 0x08,
  kReservationConflict = 0x18,
  kTaskSetFull = 0x28,
  kTaskAborted = 0x40,
};

// The sense key, the additional sense code and its qualifier.
enum class SenseCode : uint32_t {
  kNone = 0,
  kStateTransition = 0x02'04'0a,
  kStandbyState = 0x02'04'0b,
  kUnrecoveredReadError = 0x03'11'00,
  kInternalFailure = 0x04'44'00,
  kInvalidInformationUnit = 0x05'0e'03,
  kParameterListLengthError = 0x05'1a'00,
  kInvalidOpcode = 0x05'20'00,
  kLbaOutOfRange = 0x05'21'00,
  kInvalidCdbField = 0x05'24'00,
  kLunNotSupported = 0x05'25'00,
  kInvalidParameterField = 0x05'26'00,
  kInvalidRelease = 0x05'26'04,
  kSavingNotSupported = 0x05'39'00,
  kNoRegistrationResources = 0x05'55'04,
  kResetOccurred = 0x06'29'00,
  kLogicalUnitWasReset = 0x06'29'03,
  kModeParametersChanged = 0x06'2a'01,
  kReservationsPreempted = 0x06'2a'03,
  kReservationsReleased = 0x06'2a'04,
  kRegistrationsPreempted = 0x06'2a'05,
  kAccessStateChanged = 0x06'2a'06,
  kCapacityChanged = 0x06'2a'09,
  kReportedLunsChanged = 0x06'3f'0e,
  kAccessDenied = 0x07'20'02,
  kWriteProtected = 0x07'27'00,
  kSpaceAllocationFailed = 0x07'27'07,
  kProtocolCrcError = 0x0b'47'05,
  kMiscompare = 0x0e'1d'00,
};

struct Response {
  StatusCode status = StatusCode::kGood;
  SenseCode sense_code = SenseCode::kNone;
  std::optional<uint32_t> information;   // Of kMiscompare: the offset of the first difference.
  std::optional<uint16_t> field_offset;  // Of kInvalidCdbField.
  ByteSpan data;
};

inline Response make_sense_response(SenseCode code) {
  return {.status = StatusCode::kCheckCondition, .sense_code = code};
}
inline Response make_invalid_field_response(uint16_t cdb_offset) {
  return {.status = StatusCode::kCheckCondition,
          .sense_code = SenseCode::kInvalidCdbField,
          .field_offset = cdb_offset};
}
Response translate_error(const Error& error);

// Returns the sense data in the fixed format.
DataBuilder encode_sense(const Response& response);

// Converts between a LUN and its eight bytes, in peripheral or flat space addressing.
uint64_t encode_lun(uint16_t lun);
std::optional<uint16_t> decode_lun(uint64_t field);

}  // namespace pairstore::scsi
