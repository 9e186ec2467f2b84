#include "frontend/nvme/io_commands.h"

#include "frontend/nvme/persistent_reservation_commands.h"
#include "frontend/pool_session.h"

namespace pairstore::nvme {
namespace {

constexpr uint64_t kMaxSectorCount = kMaxVolumeSize / kSectorSize;

using Translation = std::expected<RequestList, StatusCode>;

Translation translate_to_one_request(const Command& command, HostOpcode opcode) {
  const auto request = translate_block_command(command, opcode);
  if (!request) return std::unexpected(request.error());
  return RequestList{*request};
}

Translation translate_deallocate(const Command& command, ByteSpan data, size_t max_request_count,
                                 Bytes& remaining_data) {
  RequestList requests;
  bool is_complete = true;
  for (size_t index = 0; index <= (command.dword10 & 0xffU); ++index) {
    auto range = consume_struct<DatasetRange>(data);
    if (!range) return std::unexpected(StatusCode::kInvalidDataLength);
    if (range->first_sector >= kMaxSectorCount) return std::unexpected(StatusCode::kLbaOutOfRange);
    while (range->sector_count > 0 && requests.size() < max_request_count) {
      const auto sector_count = std::min<uint32_t>(range->sector_count, kMaxZeroSize / kSectorSize);
      requests.push_back({.offset = range->first_sector * kSectorSize,
                          .length = static_cast<uint32_t>(sector_count * kSectorSize),
                          .volume_id = command.namespace_id,
                          .opcode = HostOpcode::kZero});
      range->first_sector += sector_count;
      range->sector_count -= sector_count;
    }
    if (range->sector_count == 0) range->first_sector = 0;
    is_complete &= range->sector_count == 0;
    append_bytes(remaining_data, view_struct_bytes(*range));
  }
  if (is_complete) remaining_data.clear();
  return requests;
}

}  // namespace

std::expected<HostRequest, StatusCode> translate_block_command(const Command& command,
                                                               HostOpcode opcode) {
  const uint64_t first_sector = join_dwords(command.dword10, command.dword11);
  const auto length = static_cast<uint32_t>(((command.dword12 & 0xffffU) + 1) * kSectorSize);
  if (first_sector >= kMaxSectorCount) return std::unexpected(StatusCode::kLbaOutOfRange);
  if (opcode != HostOpcode::kZero && length != command.data_length) {
    return std::unexpected(StatusCode::kInvalidDataLength);
  }
  return HostRequest{.offset = first_sector * kSectorSize,
                     .length = length,
                     .volume_id = command.namespace_id,
                     .opcode = opcode};
}

Translation translate_io_command(const Command& command, ByteSpan data, size_t max_request_count,
                                 Bytes& remaining_data) {
  switch (command.opcode) {
    case Opcode::kFlush:  // A write is durable when it completes.
      return RequestList();
    case Opcode::kRead:
      return translate_to_one_request(command, HostOpcode::kRead);
    case Opcode::kWrite:
      return translate_to_one_request(command, HostOpcode::kWrite);
    case Opcode::kWriteZeroes:
      return translate_to_one_request(command, HostOpcode::kZero);
    case Opcode::kDatasetManagement:
      if ((command.dword11 & kDeallocateFlag) == 0) return RequestList();  // Only access hints.
      return translate_deallocate(command, data, max_request_count, remaining_data);
    default:
      return std::unexpected(StatusCode::kInvalidOpcode);
  }
}

uint64_t get_command_bytes(const Command& command) {
  const uint32_t length = std::min(command.data_length, kMaxTransferSize);
  if (command.is_fused()) {  // Either half can be the one that completes the pair.
    return get_request_bytes({.length = kMaxFusedSize, .opcode = HostOpcode::kCompareAndWrite}) +
           length;
  }
  if (is_reservation_opcode(command.opcode))
    return kRequestOverheadBytes + kMaxCommandSize + length;
  switch (command.opcode) {
    case Opcode::kCompare:
    case Opcode::kRead:
      return get_request_bytes({.offset = (command.dword10 % kSectorsPerBlock) * kSectorSize,
                                .length = length,
                                .opcode = HostOpcode::kRead});
    case Opcode::kDatasetManagement:  // Only its data tells how many requests it needs.
      return std::max<uint64_t>(length, PoolSession::kMaxBatchSize * kRequestOverheadBytes);
    default:
      return kRequestOverheadBytes + length;
  }
}

StatusCode translate_error(const Command& command, const Error& error) {
  switch (error.code) {
    case ErrorCode::kNotOwner:
    case ErrorCode::kMoved:
      return StatusCode::kAnaInaccessible;
    case ErrorCode::kNotFound:
      return StatusCode::kInvalidNamespace;
    case ErrorCode::kOutOfRange:
      return StatusCode::kLbaOutOfRange;
    case ErrorCode::kNoSpace:
      return StatusCode::kCapacityExceeded;
    case ErrorCode::kReadOnly:
      return StatusCode::kWriteProtected;
    case ErrorCode::kReservationConflict:
      return StatusCode::kReservationConflict;
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kFailedPrecondition:
      return StatusCode::kInvalidField;
    case ErrorCode::kClaimPending:
      return StatusCode::kInternalPathError;
    case ErrorCode::kPermissionDenied:
      return StatusCode::kAccessDenied;
    case ErrorCode::kIoError:
    case ErrorCode::kCorruption:
      return command.opcode == Opcode::kRead || command.opcode == Opcode::kCompare
                 ? StatusCode::kUnrecoveredReadError
                 : StatusCode::kWriteFault;
    default:
      // Linux retries a path error without limit, and any other error five times at once.
      return error.is_retryable() ? StatusCode::kInternalPathError : StatusCode::kInternalError;
  }
}

}  // namespace pairstore::nvme
