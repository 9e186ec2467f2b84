// The SCSI Command PDU of RFC 7143, section 11.3.
#pragma once

#include "frontend/iscsi/pdu.h"
#include "frontend/scsi/task.h"

namespace pairstore::iscsi {

inline constexpr uint8_t kImmediateCommandFlag = 0x01;  // Of scsi::Command::transport_flags.

inline scsi::Command parse_command(const Header& header) {
  constexpr uint8_t kAttributeMask = 0x07;
  constexpr uint8_t kOrderedAttribute = 2;
  scsi::Command command{
      .tag = header.task_tag,
      .lun_field = header.lun,
      .expected_size = header.transfer_tag,
      .is_ordered = (header.flags & kAttributeMask) == kOrderedAttribute,
      .transport_flags = static_cast<uint8_t>((header.flags & (kReadFlag | kWriteFlag)) |
                                              (header.is_immediate() ? kImmediateCommandFlag : 0))};
  copy_into(command.cdb.bytes, view_struct_bytes(header).last(command.cdb.bytes.size()));
  return command;
}

// The SCSI layer refuses a command with more data than it can use, so that is not requested.
inline bool needs_transfer(const Header& header) {
  return header.has_flag(kWriteFlag) && header.data_size < header.transfer_tag &&
         header.transfer_tag <= scsi::kMaxCommandDataSize;
}

}  // namespace pairstore::iscsi
