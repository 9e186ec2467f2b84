#include "host/nbd/requests.h"

#include "protocol/volume_rules.h"

namespace pairstore::nbd {
namespace {

// Returns nullopt for an unsupported command.
std::optional<uint16_t> get_allowed_flags(Command command, const NegotiatedExport& negotiated) {
  switch (command) {
    case Command::kRead:
      return kCommandFua | (negotiated.has_structured_replies ? kCommandDontFragment : 0);
    case Command::kBlockStatus:
      if (!negotiated.has_allocation_context && !negotiated.has_dirty_bitmap_context) break;
      return kCommandFua | kCommandRequestOne;
    case Command::kWriteZeroes:
      return kCommandFua | kCommandNoHole | kCommandFastZero;
    case Command::kWrite:
    case Command::kDisconnect:
    case Command::kFlush:
    case Command::kTrim:
      return kCommandFua;
  }
  return std::nullopt;
}

ErrorNumber get_error_number(Command command, ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return ErrorNumber::kInvalid;
    case ErrorCode::kOutOfRange:
      return command == Command::kWrite || command == Command::kWriteZeroes ? ErrorNumber::kNoSpace
                                                                            : ErrorNumber::kInvalid;
    case ErrorCode::kReadOnly:
    case ErrorCode::kPermissionDenied:
    case ErrorCode::kReservationConflict:
      return ErrorNumber::kNotPermitted;
    case ErrorCode::kNoSpace:
      return ErrorNumber::kNoSpace;
    default:
      return ErrorNumber::kIoError;
  }
}

void send_chunk(Stream& stream, const RequestHeader& request, ChunkType type, ByteSpan prefix,
                ByteSpan data, uint16_t flags = kChunkDone) {
  const ChunkHeader header{.flags = flags,
                           .type = type,
                           .cookie = request.cookie,
                           .length = prefix.size() + data.size()};
  stream.send(std::array{view_struct_bytes(header), prefix, data});
}

}  // namespace

Status validate_request(const RequestHeader& request, const NegotiatedExport& negotiated) {
  const Command command = request.command.get();
  const uint64_t offset = request.offset.get();
  const uint32_t length = request.length.get();
  const auto allowed_flags = get_allowed_flags(command, negotiated);
  if (!allowed_flags || (request.flags.get() | *allowed_flags) != *allowed_flags) {
    return make_error(ErrorCode::kInvalidArgument, "command {} with flags {:#x} is not supported",
                      std::to_underlying(command), request.flags.get());
  }
  if (command == Command::kFlush) return {};
  const bool is_write = command != Command::kRead && command != Command::kBlockStatus;
  if (is_write && negotiated.is_read_only) {
    return make_error(ErrorCode::kReadOnly,
                      "the export is read-only; attach a volume or a clone for writing");
  }
  if ((command == Command::kRead || command == Command::kWrite) && length > kMaxPayloadSize) {
    return make_error(ErrorCode::kInvalidArgument, "length {} exceeds the limit of {} bytes",
                      length, kMaxPayloadSize);
  }
  uint64_t size_bytes = negotiated.size_bytes;
  if (negotiated.current_size_bytes != nullptr) {
    size_bytes = std::max(size_bytes, negotiated.current_size_bytes->load());
  }
  return validate_volume_range(offset, length, size_bytes);
}

void send_reply(Stream& stream, const RequestHeader& request, const NegotiatedExport& negotiated,
                const Result<ByteSpan>& result) {
  const Command command = request.command.get();
  const ErrorNumber error =
      result ? ErrorNumber::kSuccess : get_error_number(command, result.error().code);
  if (negotiated.has_structured_replies && !result) {
    const auto message = std::string_view(result.error().message).substr(0, kMaxStringSize);
    const ErrorChunk chunk{.error = error, .message_length = message.size()};
    send_chunk(stream, request, ChunkType::kError, view_struct_bytes(chunk),
               view_as_bytes(message));
  } else if (negotiated.has_structured_replies && command == Command::kRead) {
    send_chunk(stream, request, ChunkType::kOffsetData, view_struct_bytes(request.offset), *result);
  } else if (result && command == Command::kBlockStatus) {
    send_chunk(
        stream, request, ChunkType::kBlockStatus,
        view_struct_bytes(BigEndian(negotiated.has_allocation_context ? kAllocationContextId
                                                                      : kDirtyBitmapContextId)),
        *result);
  } else {
    const SimpleReply reply{.error = error, .cookie = request.cookie};
    stream.send(std::array{view_struct_bytes(reply), result.value_or(ByteSpan())});
  }
}

void send_dirty_bitmap_chunk(Stream& stream, const RequestHeader& request, ByteSpan descriptors) {
  send_chunk(stream, request, ChunkType::kBlockStatus,
             view_struct_bytes(BigEndian(kDirtyBitmapContextId)), descriptors, /*flags=*/0);
}

}  // namespace pairstore::nbd
