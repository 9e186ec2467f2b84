#include "ha/recovery/retained_commits.h"

#include <optional>

namespace pairstore {
namespace {

// Returns the header of the intact record that follows position in the same epoch.
std::optional<RecordHeader> find_retained_successor(const JournalRing& ring,
                                                    const JournalPosition& position) {
  ByteSpan rest = ring.get_contiguous_bytes(position.offset, position.offset + ring.get_capacity());
  const std::optional<RecordHeader> header = consume_struct<RecordHeader>(rest);
  if (!header || !is_successor(*header, position) || header->epoch != position.epoch ||
      header->get_payload_size() > rest.size() ||
      compute_record_crc(*header, rest.first(header->get_payload_size()),
                         compute_prefix_crc(*header)) != header->crc) {
    return std::nullopt;
  }
  return header;
}

bool has_unadopted_commit(const JournalRing& ring, const proto::ServedEpoch& served) {
  if (served.last_offset() == 0 || !served.are_logged_records_adopted()) return false;
  JournalPosition position{.epoch = served.epoch(),
                           .lsn = served.last_lsn(),
                           .offset = served.last_offset(),
                           .crc = served.last_crc()};
  while (const std::optional<RecordHeader> header = find_retained_successor(ring, position)) {
    if (served.are_mirrored_records_committed() ||
        header->get_durable_offset() > served.last_offset()) {
      return true;
    }
    position = get_record_end(*header, position.offset);
  }
  return false;
}

}  // namespace

CommitReceipt find_retained_commit(const JournalRing& ring, const proto::MailboxRecord& record) {
  for (const proto::ServedEpoch& served : record.served_epochs()) {
    if (has_unadopted_commit(ring, served)) {
      return {.epoch = served.epoch(), .epoch_id = served.epoch_id(), .lsn = served.last_lsn() + 1};
    }
  }
  return {};
}

}  // namespace pairstore
