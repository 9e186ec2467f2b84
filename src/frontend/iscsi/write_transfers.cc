#include "frontend/iscsi/write_transfers.h"

#include "frontend/scsi/command_table.h"

namespace pairstore::iscsi {
namespace {

// While memory is short, it is 1.
constexpr size_t kMaxActiveTransferCount = 16;

}  // namespace

void WriteTransfers::add_command(const scsi::Command& command, ByteSpan immediate_data) {
  waiting_.push_back({.command = command,
                      .data = copy_bytes(immediate_data),
                      .charged_bytes = immediate_data.size()});
  connection_.get_account().add_transfer(immediate_data.size());
  start_transfers();
}

std::optional<scsi::Command> WriteTransfers::handle_data_out(const Pdu& pdu) {
  const Header& header = pdu.header;
  const auto transfer =
      std::ranges::find(active_, header.transfer_tag.value(), &Transfer::transfer_tag);
  if (transfer == active_.end()) return std::nullopt;
  const size_t end_offset = transfer->data.size() + pdu.data.size();
  const uint32_t tag = transfer->command.tag;
  transfer->has_failed |= header.task_tag != tag || header.buffer_offset != transfer->data.size() ||
                          header.data_number != transfer->next_data_number ||
                          end_offset > transfer->burst_end ||
                          (header.has_flag(kFinalFlag) && end_offset < transfer->burst_end);
  if (transfer->has_failed) {
    if (!header.has_flag(kFinalFlag)) return std::nullopt;
    return remove_commands([tag](const scsi::Command& other) { return other.tag == tag; }).front();
  }
  ++transfer->next_data_number;
  const bool is_only_pdu = pdu.data.size() == transfer->command.expected_size;
  if (!is_only_pdu) {
    transfer->data.reserve(transfer->command.expected_size);
    append_bytes(transfer->data, pdu.data);
  }
  if (end_offset < transfer->command.expected_size) {
    if (end_offset == transfer->burst_end) request_burst(*transfer);
    return std::nullopt;
  }
  const Transfer complete = std::move(*transfer);
  active_.erase(transfer);
  start_transfers();
  on_complete_(complete.command, is_only_pdu ? pdu.data : complete.data);
  connection_.get_account().remove_transfer(complete.charged_bytes);
  return std::nullopt;
}

std::vector<scsi::Command> WriteTransfers::remove_commands(
    absl::FunctionRef<bool(const scsi::Command&)> is_removed) {
  std::vector<scsi::Command> commands;
  for (std::list<Transfer>* transfers : {&active_, &waiting_}) {
    transfers->remove_if([&](const Transfer& transfer) {
      if (!is_removed(transfer.command)) return false;
      commands.push_back(transfer.command);
      if (transfer.request_count > 0) connection_.cancel_burst(transfer.transfer_tag);
      connection_.get_account().remove_transfer(transfer.charged_bytes);
      return true;
    });
  }
  start_transfers();
  return commands;
}

std::vector<scsi::Command*> WriteTransfers::list_commands() {
  std::vector<scsi::Command*> commands;
  for (std::list<Transfer>* transfers : {&active_, &waiting_}) {
    for (Transfer& transfer : *transfers) commands.push_back(&transfer.command);
  }
  return commands;
}

bool WriteTransfers::has_command(uint32_t tag) const {
  const auto has_tag = [tag](const Transfer& transfer) { return transfer.command.tag == tag; };
  return std::ranges::any_of(active_, has_tag) || std::ranges::any_of(waiting_, has_tag);
}

void WriteTransfers::start_transfers() {
  const size_t max_count =
      connection_.get_account().has_full_allowance() ? kMaxActiveTransferCount : 1;
  while (!waiting_.empty() && active_.size() < max_count) {
    active_.splice(active_.end(), waiting_, waiting_.begin());
    Transfer& transfer = active_.back();
    const uint64_t total_bytes = std::max<uint64_t>(scsi::get_command_bytes(transfer.command),
                                                    transfer.command.expected_size);
    transfer.lease = std::make_unique<BufferLease>(connection_.get_account(), /*flow_id=*/0,
                                                   total_bytes - transfer.charged_bytes,
                                                   [this, &transfer] { request_burst(transfer); });
    if (transfer.lease->is_granted()) request_burst(transfer);
  }
}

void WriteTransfers::request_burst(Transfer& transfer) {
  const auto offset = static_cast<uint32_t>(transfer.data.size());
  last_transfer_tag_ = (last_transfer_tag_ + 1) % kReservedTag;
  transfer.transfer_tag = last_transfer_tag_;
  transfer.burst_end = std::min(transfer.command.expected_size,
                                offset + connection_.get_parameters().max_burst_size);
  transfer.next_data_number = 0;
  connection_.send_pdu({.opcode_field = Opcode::kReadyToTransfer,
                        .flags = kFinalFlag,
                        .lun = transfer.command.lun_field,
                        .task_tag = transfer.command.tag,
                        .transfer_tag = transfer.transfer_tag,
                        .sequence_number = connection_.get_next_status_number(),
                        .data_number = transfer.request_count++,
                        .buffer_offset = offset,
                        .residual_count = transfer.burst_end - offset});
}

}  // namespace pairstore::iscsi
