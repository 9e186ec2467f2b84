// The commands and completions of NVMe 1.4 and NVMe over Fabrics, and this target's limits.
#pragma once

#include <array>
#include <utility>

#include "protocol/host_protocol.h"

namespace pairstore::nvme {

inline constexpr uint32_t kVersion = 0x00010400;
inline constexpr uint16_t kMaxIoQueueCount = 1024;  // Per association.
inline constexpr uint16_t kMaxQueueSize = 128;      // In commands.
inline constexpr uint32_t kMaxAdminDataSize = 8 * kKiB;
inline constexpr uint32_t kMaxInCapsuleDataSize = 64 * kKiB;
// Of a fused Compare and Write, whose halves wait for each other outside the memory budget.
inline constexpr uint32_t kMaxFusedSize = 4 * kKiB;
inline constexpr uint32_t kAllNamespaces = UINT32_MAX;
inline constexpr uint16_t kAnyControllerId = UINT16_MAX;

enum class Opcode : uint8_t {
  kFabrics = 0x7f,
  // On the admin queue.
  kGetLogPage = 0x02,
  kIdentify = 0x06,
  kAbort = 0x08,
  kSetFeatures = 0x09,
  kGetFeatures = 0x0a,
  kAsyncEventRequest = 0x0c,
  kKeepAlive = 0x18,
  // On an I/O queue.
  kFlush = 0x00,
  kWrite = 0x01,
  kRead = 0x02,
  kCompare = 0x05,
  kWriteZeroes = 0x08,
  kDatasetManagement = 0x09,
  kReservationRegister = 0x0d,
  kReservationReport = 0x0e,
  kReservationAcquire = 0x11,
  kReservationRelease = 0x15,
};

enum class FabricsType : uint8_t {
  kPropertySet = 0,
  kConnect = 1,
  kPropertyGet = 4,
  kAuthenticationSend = 5,
  kAuthenticationReceive = 6,
};

enum class Property : uint32_t {
  kCapabilities = 0x00,
  kVersionNumber = 0x08,
  kConfiguration = 0x14,
  kStatus = 0x1c,
};

enum class IdentifyType : uint8_t {
  kNamespace = 0,
  kController = 1,
  kActiveNamespaces = 2,
  kNamespaceIdentifiers = 3,
  kCommandSetLimits = 6,
};

enum class LogPage : uint8_t {
  kErrors = 0x01,
  kHealth = 0x02,
  kFirmwareSlots = 0x03,
  kChangedNamespaces = 0x04,
  kAna = 0x0c,
  kDiscovery = 0x70,
  kReservationNotification = 0x80,
};

enum class Feature : uint8_t {
  kTemperatureThreshold = 0x04,
  kQueueCount = 0x07,
  kEventMask = 0x0b,
  kKeepAliveTimeout = 0x0f,
  kHostIdentifier = 0x81,
  kReservationMask = 0x82,
  kReservationPersistence = 0x83,
};

// The status code type in bits 8 to 10, the status code below it, and Do Not Retry in bit 14.
enum class StatusCode : uint16_t {
  kSuccess = 0,
  // Status codes that the host retries.
  // kInvalidField for an absent property or feature. nvme-cli 2.3 skips one only without Do Not
  // Retry, and otherwise lists no feature and prints freed memory as the properties.
  kUnsupportedField = 0x0002,
  kTransientTransportError = 0x0022,
  kControllerBusy = 0x0181,
  kInternalPathError = 0x0300,
  kAnaInaccessible = 0x0302,
  // Status codes with Do Not Retry set.
  kInvalidOpcode = 0x4001,
  kInvalidField = 0x4002,
  kInternalError = 0x4006,
  kFailedFusedCommand = 0x4009,
  kMissingFusedCommand = 0x400a,
  kInvalidNamespace = 0x400b,
  kCommandSequenceError = 0x400c,
  kInvalidDataLength = 0x400f,
  kAtomicUnitExceeded = 0x4014,
  kInconsistentHostIdentifier = 0x4018,
  kWriteProtected = 0x4020,
  kLbaOutOfRange = 0x4080,
  kCapacityExceeded = 0x4081,
  kReservationConflict = 0x4083,
  kEventLimitExceeded = 0x4105,
  kInvalidLogPage = 0x4109,
  kFeatureNotChangeable = 0x410e,
  kInvalidConnectParameters = 0x4182,
  kInvalidHost = 0x4184,
  kAuthenticationRequired = 0x4191,
  kWriteFault = 0x4280,
  kUnrecoveredReadError = 0x4281,
  kCompareFailure = 0x4285,
  kAccessDenied = 0x4286,
};

// True if Do Not Retry is set.
constexpr bool is_final_error(StatusCode status) {
  return (std::to_underlying(status) & 0x4000U) != 0;
}

// An asynchronous event: its bit in Feature::kEventMask, and the result that reports it.
struct Event {
  uint32_t mask;
  uint32_t result;
};
inline constexpr Event kNamespaceEvent{.mask = 1U << 8U, .result = 0x040002};
inline constexpr Event kAnaEvent{.mask = 1U << 11U, .result = 0x0c0302};
inline constexpr Event kDiscoveryEvent{.mask = 1U << 31U, .result = 0x70f002};
// No bit of Feature::kEventMask applies to it, so it has a reserved one, and is always enabled.
inline constexpr Event kReservationEvent{.mask = 1U << 30U, .result = 0x800006};

enum class AnaState : uint8_t { kOptimized = 1, kNonOptimized = 2, kInaccessible = 3 };

inline constexpr uint8_t kInCapsuleSgl = 0x01;
inline constexpr uint8_t kTransportSgl = 0x5a;

// A submission queue entry.
struct Command {
  Opcode opcode;
  uint8_t flags;
  uint16_t id;
  uint32_t namespace_id;  // Or the FabricsType.
  std::array<uint32_t, 4> reserved;
  uint64_t data_offset;
  uint32_t data_length;
  std::array<uint8_t, 3> reserved_sgl;
  uint8_t sgl_type;
  uint32_t dword10, dword11, dword12, dword13, dword14, dword15;

  [[nodiscard]] bool is_fabrics(FabricsType type) const {
    return opcode == Opcode::kFabrics && static_cast<FabricsType>(namespace_id) == type;
  }
  [[nodiscard]] uint8_t get_fuse_bits() const { return flags & 0b11U; }
  // True for either half of a fused operation.
  [[nodiscard]] bool is_fused() const { return get_fuse_bits() != 0; }
  [[nodiscard]] bool has_host_data() const {
    const uint32_t code = opcode == Opcode::kFabrics ? namespace_id : static_cast<uint32_t>(opcode);
    return (code & 1U) != 0 && data_length > 0;
  }
};
static_assert(FixedLayout<Command> && sizeof(Command) == 64);

struct CompletionEntry {
  uint64_t result;
  uint16_t queue_head;
  uint16_t queue_id;
  uint16_t command_id;
  uint16_t status;  // A StatusCode, shifted left by one bit.
};
static_assert(FixedLayout<CompletionEntry> && sizeof(CompletionEntry) == 16);

using NqnField = std::array<char, 256>;

struct ConnectData {
  std::array<uint8_t, 16> host_id;
  uint16_t controller_id;
  std::array<uint8_t, 238> reserved;
  NqnField subsystem_nqn;
  NqnField host_nqn;
  std::array<uint8_t, 256> padding;

  [[nodiscard]] std::string get_host_identifier() const { return {host_id.begin(), host_id.end()}; }
};
static_assert(FixedLayout<ConnectData> && sizeof(ConnectData) == 1024);

// In the result of Connect.
inline constexpr uint32_t kAuthenticationRequiredFlag = 1U << 17U;
// In dword 11 of Dataset Management.
inline constexpr uint32_t kDeallocateFlag = 1U << 2U;

struct DatasetRange {
  uint32_t attributes;
  uint32_t sector_count;
  uint64_t first_sector;
};
static_assert(FixedLayout<DatasetRange> && sizeof(DatasetRange) == 16);

// The outcome of a command that does not reach the pool.
struct Response {
  StatusCode status = StatusCode::kSuccess;
  uint64_t result = 0;
  Bytes data;
};

constexpr uint64_t join_dwords(uint32_t low, uint32_t high) { return uint64_t{high} << 32U | low; }

}  // namespace pairstore::nvme
