#include "frontend/iscsi/pdu_transport.h"

#include "frontend/iscsi/command_pdu.h"
#include "frontend/scsi/block_commands.h"
#include "frontend/scsi/command_table.h"

namespace pairstore::iscsi {

void PduTransport::finish_login(Digests digests, bool is_normal_session) {
  digests_ = digests;
  is_normal_session_ = is_normal_session;
}

void PduTransport::set_volumes(const MappedVolumes& volumes) {
  volume_ids_.clear();
  for (const auto& [volume_id, volume] : volumes) {
    if (volume.lun) volume_ids_[*volume.lun] = volume_id;
  }
}

void PduTransport::send_output(const Header& header, ByteSpan data) {
  if (is_closed()) return;
  if (header.get_opcode() == Opcode::kReadyToTransfer) {
    requested_sizes_[header.transfer_tag] = header.residual_count;
  }
  send_pdu(get_stream(), header, data, digests_);
}

RequestPayload PduTransport::prepare_data(const Pdu& pdu, WritePreparer& preparer) const {
  if (pdu.header.get_opcode() == Opcode::kScsiCommand && !pdu.data.empty()) {
    const scsi::Command command = parse_command(pdu.header);
    std::optional<HostRequest> request = scsi::find_single_write(command, pdu.data.size());
    const std::optional<uint16_t> lun = scsi::decode_lun(command.lun_field);
    if (const auto entry = lun ? volume_ids_.find(*lun) : volume_ids_.end();
        request && entry != volume_ids_.end()) {
      request->volume_id = entry->second;
      return preparer.prepare_payload(*request, pdu.data);
    }
  }
  return copy_bytes(pdu.data);
}

bool PduTransport::receive_pdu(ByteSpan& input) {
  const auto peeked =
      peek_header(input, digests_, is_normal_session_ ? kMaxTransferSize : kDefaultSegmentSize);
  if (!peeked) report_close(peeked.error().message);
  const std::optional<Header> header = peeked.value_or(std::nullopt);
  if (!header) return false;
  const uint64_t reserved_bytes = is_normal_session_ ? get_pdu_bytes(*header) : 0;
  if (!try_reserve(reserved_bytes)) return false;
  const std::optional<Pdu> pdu = consume_pdu(input, *header, digests_);
  if (!pdu) return false;
  if (header->get_opcode() == Opcode::kDataOut) record_data_out(*header);
  callbacks_.on_pdu(*pdu, reserved_bytes);
  return true;
}

uint64_t PduTransport::get_pdu_bytes(const Header& header) const {
  if (header.get_opcode() == Opcode::kDataOut) {
    const auto burst = requested_sizes_.find(header.transfer_tag);
    if (burst != requested_sizes_.end() && header.data_size <= burst->second) return 0;
  }
  const uint64_t own_bytes = kRequestOverheadBytes + header.data_size;
  if (header.get_opcode() != Opcode::kScsiCommand || needs_transfer(header)) return own_bytes;
  return std::max(own_bytes, scsi::get_command_bytes(parse_command(header)));
}

void PduTransport::record_data_out(const Header& header) {
  const auto burst = requested_sizes_.find(header.transfer_tag);
  if (burst == requested_sizes_.end()) return;
  // A minimum for each PDU bounds the number of those that pass to the loop without a reservation.
  burst->second -= std::min(burst->second, std::max<uint64_t>(header.data_size, kSectorSize));
  if (burst->second == 0 || header.has_flag(kFinalFlag)) requested_sizes_.erase(burst);
}

}  // namespace pairstore::iscsi
