#pragma once

#include "journal/record.h"
#include "protocol/mailbox.pb.h"

namespace pairstore {

inline JournalPosition decode_position(const proto::JournalPosition& message) {
  return {.epoch = message.epoch(),
          .lsn = message.lsn(),
          .offset = message.offset(),
          .crc = message.crc()};
}

inline proto::JournalPosition encode_position(const JournalPosition& position) {
  proto::JournalPosition message;
  message.set_epoch(position.epoch);
  message.set_lsn(position.lsn);
  message.set_offset(position.offset);
  message.set_crc(static_cast<uint32_t>(position.crc));
  return message;
}

}  // namespace pairstore
