#include "simulation/simulator/log_damage.h"

#include <climits>

#include "journal/journal_ring.h"
#include "journal/position_encoding.h"
#include "shelf/server/shelf_disk.h"
#include "simulation/simulator/stored_records.h"

namespace pairstore::simulation {
namespace {

// The last record of the chain on a log disk.
struct LastLogRecord {
  uint64_t offset;
  uint64_t end_offset;
};

LastLogRecord find_last_log_record(Bytes log, const JournalPosition& start) {
  JournalRing ring(log);
  ring.reset(start);
  uint64_t offset = start.offset;
  while (const auto record = ring.extend_chain(ring.get_offset_limit())) {
    offset = record->payload_offset - sizeof(RecordHeader);
  }
  return {.offset = offset, .end_offset = ring.get_head().offset};
}

}  // namespace

void damage_log_disk(RunContext& context, size_t shelf_index) {
  SimulatedShelf& shelf = context.cluster.get_shelf(shelf_index);
  const std::string path = shelf.get_disk_path("log");
  const proto::MailboxRecord record = read_newest_record(context.cluster);
  if (std::ranges::count(shelf.get_storage().list_paths(), path) == 0 || record.epoch() == 0)
    return;
  SimulatedFile& file = shelf.get_storage().get_file(path);
  // A blank disk holds no record, and a shelf rightly refuses to label a file that is not blank.
  if (is_all_zero(file.read_bytes(0, kDiskLabelSize))) return;
  const uint64_t capacity = record.journal_capacity_bytes();
  const LastLogRecord last = find_last_log_record(file.read_bytes(kDiskLabelSize, capacity),
                                                  decode_position(record.committed()));
  Random& random = context.random;
  for (int count = random.choose_value({1, 1, 3}); count > 0; --count) {
    // The mailbox does not show the loss of a record after its committed position.
    const uint64_t begin_offset =
        (random.draw_bool(0.7) ? record.committed() : record.checkpoint()).offset();
    if (begin_offset >= last.end_offset) continue;
    const uint64_t offset = random.draw_between(begin_offset, last.end_offset - 1);
    if (random.draw_bool()) {
      context.logger.log_info("flips a bit at journal offset {} of {}", offset, path);
      Bytes bytes = file.read_bytes(kDiskLabelSize + (offset % capacity), 1);
      bytes[0] ^= std::byte{1} << random.draw_below(CHAR_BIT);
      file.overwrite_bytes(kDiskLabelSize + (offset % capacity), bytes);
      continue;
    }
    const uint64_t size = random.choose_value<uint64_t>({kSectorSize, kBlockSize, 256 * kKiB});
    const uint64_t end_offset = align_down(std::min(offset + size, last.offset), kSectorSize);
    const Bytes sector(kSectorSize, random.choose_value({std::byte{0}, std::byte{0xa5}}));
    context.logger.log_info("overwrites journal offsets {} to {} of {}", offset, end_offset, path);
    for (uint64_t start = align_down(offset, kSectorSize); start < end_offset;
         start += kSectorSize) {
      file.overwrite_bytes(kDiskLabelSize + (start % capacity), sector);
    }
  }
}

}  // namespace pairstore::simulation
