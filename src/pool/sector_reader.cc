#include "pool/sector_reader.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// The store read and the journal repairs that one request awaits.
struct PendingRead {
  void finish_part(const Status& part_status) {
    if (!part_status) status = part_status;
    if (--part_count > 0) return;
    assembler.restore_saved_sectors();
    on_complete(status);
  }

  Callback<Status> on_complete;
  SectorAssembler assembler;
  size_t part_count = 1;
  Status status;
};

void await_repair(JournalRing& ring, SectorRef ref, const SectorRead& read, std::byte* destination,
                  const std::shared_ptr<PendingRead>& pending) {
  record_probe("read.waits_for_journal_repair");
  ++pending->part_count;
  const ChecksummedRange sector = ring.get_sector_range(get_journal_offset(ring, ref));
  ring.get_damage_table().report_damage(sector, [=](const Result<ByteSpan>& repaired) {
    const auto read_offset = static_cast<uint64_t>(destination - read.blocks.data());
    if (repaired) {
      pending->assembler.save_sector(destination, *repaired);
      pending->finish_part({});
    } else if (read.lost_sectors != nullptr) {
      *read.lost_sectors |= 1U << (read_offset / kSectorSize);
      pending->finish_part({});
    } else {
      pending->finish_part(make_error(repaired.error().code,
                                      "cannot read offset {} of volume {}: {}",
                                      align_down(read.offset, kBlockSize) + read_offset,
                                      read.volume_id, repaired.error().message));
    }
  });
}

}  // namespace

uint64_t read_sectors(const PoolState& state, Store& store, const SectorRead& read,
                      Callback<Status> on_complete) {
  const SectorSources sources =
      find_sector_sources(state, read.volume_id, read.offset, read.length, read.generation_count);
  const auto pending = std::make_shared<PendingRead>(std::move(on_complete));
  JournalRing& ring = state.get_ring();
  StoreRead store_read = pending->assembler.copy_journal_sectors(
      ring, sources, read.blocks, [&](SectorRef ref, std::byte* destination) {
        await_repair(ring, ref, read, destination, pending);
      });
  if (store_read.range.block_count == 0) {
    pending->finish_part({});
  } else {
    store_read.is_for_checkpoint = read.lost_sectors != nullptr;
    store_read.on_complete = [pending](const Status& status) { pending->finish_part(status); };
    store.start_read(std::move(store_read));
  }
  return sources.required_offset;
}

}  // namespace pairstore
