#include "frontend/nvme/queue_transport.h"

#include "frontend/nvme/io_commands.h"

namespace pairstore::nvme {
namespace {

// Of the commands whose data has been requested. While memory is short, it is 1.
constexpr size_t kMaxTransferCount = 8;

template <FixedLayout Header>
std::optional<Header> parse_header(const Pdu& pdu) {
  ByteSpan bytes = pdu.header;
  return bytes.size() == sizeof(Header) ? consume_struct<Header>(bytes) : std::nullopt;
}

constexpr auto kGetTransferTag = [](const auto& transfer) { return transfer.command.id; };

}  // namespace

QueueTransport::QueueTransport(std::unique_ptr<Stream> stream, MemoryBudget& budget)
    : HostTransport(std::move(stream), budget),
      fused_commands_(
          {.on_pair = [this](const Command& compare, const Command& write,
                             ByteSpan data) { callbacks_.on_fused_commands(compare, write, data); },
           .on_failure = [this](uint16_t command_id,
                                StatusCode status) { send_response(command_id, status); }}) {}

void QueueTransport::set_queue(uint16_t queue_id, uint16_t queue_size) {
  queue_id_ = queue_id;
  queue_size_ = queue_size;
}

void QueueTransport::send_response(uint16_t command_id, StatusCode status, ByteSpan data,
                                   uint64_t result) {
  if (is_closed()) return;
  ++completed_count_;
  if (!data.empty()) {
    const TransferHeader header{.command_id = command_id,
                                .length = static_cast<uint32_t>(data.size())};
    send_pdu(get_stream(),
             {.type = PduType::kControllerData, .header = view_struct_bytes(header), .data = data},
             digests_);
  }
  const CompletionEntry entry{.result = result,
                              .queue_head = static_cast<uint16_t>(received_count_ % queue_size_),
                              .queue_id = queue_id_,
                              .command_id = command_id,
                              .status = static_cast<uint16_t>(std::to_underlying(status) << 1U)};
  send_pdu(get_stream(), {.type = PduType::kResponse, .header = view_struct_bytes(entry)},
           digests_);
  response_bytes_ += sizeof(CommonHeader) + sizeof(entry) + data.size();
  const auto tracked = tracked_requests_.extract(command_id);
  if (tracked.empty() || (status != StatusCode::kSuccess && !is_final_error(status))) return;
  for (const SessionRequestId& id : tracked.mapped()) {
    undelivered_replies_.emplace_back(response_bytes_, id);
  }
}

std::vector<SessionRequestId> QueueTransport::take_tracked_requests(uint16_t command_id) {
  auto entry = tracked_requests_.extract(command_id);
  return entry ? std::move(entry.mapped()) : std::vector<SessionRequestId>();
}

bool QueueTransport::take_delivered_replies(std::vector<SessionRequestId>& ids) {
  if (!undelivered_replies_.empty() && has_stream()) {
    const size_t unacknowledged_bytes = get_stream().find_unacknowledged_bytes().value_or(SIZE_MAX);
    std::erase_if(undelivered_replies_, [&](const auto& reply) {
      if (reply.first > confirmed_response_bytes_ ||
          response_bytes_ - reply.first < unacknowledged_bytes) {
        return false;
      }
      ids.push_back(reply.second);
      return true;
    });
  }
  return !undelivered_replies_.empty() || !tracked_requests_.empty();
}

void QueueTransport::abort_incomplete_writes(uint32_t namespace_id) {
  const auto abort_write = [namespace_id](Transfer& transfer) {
    const Command& command = transfer.command;
    if (command.namespace_id == namespace_id && is_abortable_write(command)) {
      transfer.status = StatusCode::kReservationConflict;
    }
  };
  std::ranges::for_each(waiting_transfers_, abort_write);
  std::ranges::for_each(transfers_, abort_write);
  fused_commands_.abort_operations(namespace_id);
}

void QueueTransport::set_reading_paused(bool is_paused) {
  is_paused_by_caller_ = is_paused;
  has_held_pdu_ &= is_paused;
  update_reading();
}

bool QueueTransport::admit_pdu(ByteSpan input) {
  const auto header = consume_struct<CommonHeader>(input);
  // An incomplete header needs no memory, and does not tell how much its PDU needs.
  if (!is_io_queue_ || !header || sizeof(CommonHeader) + input.size() < header->header_length)
    return true;
  if (is_paused_by_caller_) {
    ByteSpan rest = input;
    const auto command = consume_struct<Command>(rest);
    has_held_pdu_ =
        header->type != PduType::kCommand || !command || command->opcode != Opcode::kFabrics;
  }
  if (!has_held_pdu_) return try_reserve(get_pdu_bytes(*header, input));
  update_reading();
  return false;
}

uint64_t QueueTransport::get_pdu_bytes(const CommonHeader& header, ByteSpan rest) const {
  const uint64_t own_bytes =
      kRequestOverheadBytes + std::min(header.total_length, kMaxTransferSize);
  if (header.type == PduType::kCommand) {
    const auto command = consume_struct<Command>(rest);
    if (command && !needs_transfer(*command))
      return std::max(own_bytes, get_command_bytes(*command));
  } else if (header.type == PduType::kHostData) {
    const auto part = consume_struct<TransferHeader>(rest);
    const auto transfer = part ? std::ranges::find(transfers_, part->transfer_tag, kGetTransferTag)
                               : transfers_.end();
    // The first part has reserved the memory of the later ones.
    if (transfer != transfers_.end())
      return transfer->charged_bytes > 0 ? 0 : get_command_bytes(transfer->command);
  }
  return own_bytes;
}

bool QueueTransport::receive_pdu(ByteSpan& input) {
  if (!admit_pdu(input)) return false;
  const auto parsed = consume_pdu(input, digests_, get_max_data_size());
  if (!parsed) terminate(parsed.error());
  const std::optional<Pdu> pdu = parsed.value_or(std::nullopt);
  if (!pdu) return false;
  callbacks_.on_pdu();
  if (const auto error = is_closed() ? std::nullopt : handle_pdu(*pdu)) terminate(*error);
  return true;
}

std::optional<FatalError> QueueTransport::handle_pdu(const Pdu& pdu) {
  if (is_initialized_ == (pdu.type == PduType::kInitializeRequest)) {
    return FatalError::kSequenceError;
  }
  switch (pdu.type) {
    case PduType::kInitializeRequest:
      return handle_initialize_request(pdu);
    case PduType::kCommand:
      return handle_command(pdu);
    case PduType::kHostData:
      return handle_host_data(pdu);
    case PduType::kHostTermination:
      report_close("the host sent H2CTermReq");
      return std::nullopt;
    default:
      return FatalError::kInvalidHeader;
  }
}

std::optional<FatalError> QueueTransport::handle_initialize_request(const Pdu& pdu) {
  const auto request = parse_header<InitializeHeader>(pdu);
  if (!request || !pdu.data.empty()) return FatalError::kInvalidHeader;
  if (request->format_version != 0 || request->data_alignment != 0) {
    return FatalError::kUnsupportedParameter;
  }
  is_initialized_ = true;
  digests_ = request->digests & uint8_t{kHeaderDigestFlag | kDataDigestFlag};
  const InitializeHeader response{.digests = digests_, .max_data_length = kMaxTransferSize};
  send_pdu(get_stream(),
           {.type = PduType::kInitializeResponse, .header = view_struct_bytes(response)},
           /*digests=*/0);
  return std::nullopt;
}

std::optional<FatalError> QueueTransport::handle_command(const Pdu& pdu) {
  const auto command = parse_header<Command>(pdu);
  if (!command) return FatalError::kInvalidHeader;
  if (++received_count_ - completed_count_ > kMaxQueueSize) return FatalError::kSequenceError;
  if (is_io_queue_) fused_commands_.record_arrival(*command);

  const bool has_transfer = needs_transfer(*command);
  const size_t capsule_data_size =
      command->has_host_data() && !has_transfer ? command->data_length : 0;
  if (pdu.is_data_corrupt) {
    deliver_command(*command, StatusCode::kTransientTransportError);
  } else if (pdu.data.size() != capsule_data_size ||
             (capsule_data_size > 0 && command->data_offset != 0) ||
             command->data_length > (has_transfer ? get_max_data_size() : kMaxTransferSize)) {
    deliver_command(*command, StatusCode::kInvalidDataLength);
  } else if (has_transfer) {
    waiting_transfers_.push_back({.command = *command});
    request_transfers();
  } else {
    deliver_command(*command, StatusCode::kSuccess, pdu.data);
  }
  return std::nullopt;
}

std::optional<FatalError> QueueTransport::handle_host_data(const Pdu& pdu) {
  const auto header = parse_header<TransferHeader>(pdu);
  if (!header || header->length != pdu.data.size()) return FatalError::kInvalidHeader;
  const auto entry = std::ranges::find(transfers_, header->transfer_tag, kGetTransferTag);
  if (entry == transfers_.end()) return FatalError::kSequenceError;
  const size_t missing_size = entry->command.data_length - entry->data.size();
  if (header->offset != entry->data.size() || header->length > missing_size) {
    return FatalError::kDataOutOfRange;
  }
  if (pdu.is_data_corrupt && entry->status == StatusCode::kSuccess) {
    entry->status = StatusCode::kTransientTransportError;
  }
  const bool is_only_pdu = header->length == entry->command.data_length;
  if (!is_only_pdu && entry->charged_bytes == 0) {
    entry->charged_bytes = get_command_bytes(entry->command);
    get_account().add_transfer(entry->charged_bytes);
    entry->data.reserve(entry->command.data_length);
  }
  if (!is_only_pdu) append_bytes(entry->data, pdu.data);
  if (header->length < missing_size) return std::nullopt;

  const Transfer transfer = std::move(*entry);
  transfers_.erase(entry);
  request_transfers();
  deliver_command(transfer.command, transfer.status, is_only_pdu ? pdu.data : transfer.data);
  get_account().remove_transfer(transfer.charged_bytes);
  return std::nullopt;
}

void QueueTransport::deliver_command(const Command& command, StatusCode status, ByteSpan data) {
  if (command.is_fused() && fused_commands_.complete_transfer(command, status, data)) return;
  if (status != StatusCode::kSuccess) {
    send_response(command.id, status);
  } else if (command.is_fused()) {
    send_response(command.id, StatusCode::kInvalidField);
  } else {
    callbacks_.on_command(command, data);
  }
}

void QueueTransport::request_transfers() {
  const size_t max_count =
      is_io_queue_ && get_account().has_full_allowance() ? kMaxTransferCount : 1;
  while (!waiting_transfers_.empty() && transfers_.size() < max_count) {
    const Command& command = transfers_.emplace_back(std::move(waiting_transfers_.front())).command;
    waiting_transfers_.pop_front();
    const TransferHeader header{
        .command_id = command.id, .transfer_tag = command.id, .length = command.data_length};
    send_pdu(get_stream(), {.type = PduType::kReadyToTransfer, .header = view_struct_bytes(header)},
             digests_);
  }
}

void QueueTransport::terminate(FatalError error) {
  const TerminationHeader header{.error = error};
  send_pdu(get_stream(),
           {.type = PduType::kControllerTermination, .header = view_struct_bytes(header)},
           /*digests=*/0);
  report_close(
      fmt::format("invalid PDU: NVMe/TCP fatal error status {}", std::to_underlying(error)));
}

}  // namespace pairstore::nvme
