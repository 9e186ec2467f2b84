// Whenever degraded_bytes is 0, any one shelf can be lost, whatever the previous rebuild has met.
#include <gmock/gmock.h>

#include "protocol/disk_health.h"
#include "store/stripes/stripe_header.h"
#include "unit/store/log/damage_fixture.h"

namespace pairstore {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// PAIRSTORE_STORE_SEEDS sets the number of seeds.
auto list_shelf_loss_seeds() {
  const char* count = std::getenv("PAIRSTORE_STORE_SEEDS");
  return testing::Range<uint64_t>(0, count == nullptr ? 6 : std::stoull(count));
}

class ShelfLossTest : public testing::WithParamInterface<uint64_t>, public DamageFixture {
 protected:
  static constexpr BlockRange kRange{1, 0, kCapacityBlocks / 2};

  ShelfLossTest() : DamageFixture(GetParam()) {
    cluster_.settings.rebuild.bytes_per_second = 4 * kMiB;
  }

  uint64_t get_reported_degraded_bytes() {
    proto::RedundancyStatus status = store_->get_disk_manager().get_redundancy_status();
    return add_pending_repairs(status, store_->get_usage().degraded_bytes, 0,
                               [](size_t /*shelf_index*/) { return true; });
  }

  DiskAddress choose_other_disk(size_t lost_shelf_index) {
    const std::vector<DiskAddress> disks =
        disks_.list_shelf_disks((lost_shelf_index + 1 + (random_() % 2)) % kQuorumShelfCount);
    return disks[random_() % disks.size()];
  }

  // Keeps garbage collection busy.
  void overwrite_blocks() {
    Batch batch;
    for (const auto& [volume_id, block_index] : choose_blocks(kRange, 1 + (random_() % 64))) {
      batch.writes.push_back({volume_id, block_index});
    }
    commit_batch(batch);
  }

  void start_read_errors(DiskAddress address, Duration duration) {
    const Runtime& runtime = bed_.get_runtime();
    disks_.get_options().is_block_unreadable =
        [&runtime, address, end_time = runtime.get_time() + duration, stride = 1 + (random_() % 8)](
            DiskAddress disk, uint64_t block_index) {
          return disk == address && block_index % stride == 0 && runtime.get_time() < end_time;
        };
  }

  void stall_shelf(size_t shelf_index) {
    disks_.set_shelf_frozen(shelf_index, true);
    const auto timer = bed_.get_runtime().create_timer(
        [this, shelf_index] { disks_.set_shelf_frozen(shelf_index, false); });
    timer->start(milliseconds(1 + (random_() % 4000)));
    EXPECT_EQ(find_unreadable_sectors(kRange.volume_id, random_() % kRange.block_count), 0);
    bed_.run_until([&] { return !timer->is_pending(); });
  }

  void damage_data_stripe_header(DiskAddress disk) {
    std::vector<uint64_t> block_indexes;
    for (const auto& [block_index, block] : disks_.get_disk_image(disk)) {
      const auto header = std::bit_cast<stripes::StripeHeader>(*block);
      if (view_as_text(view_struct_bytes(header.magic)) == "STRP" && header.entry_count > 4 &&
          header.entries[0].tag[0] == std::to_underlying(BlockKind::kData)) {
        block_indexes.push_back(block_index);
      }
    }
    if (block_indexes.empty()) return;
    disks_.corrupt_block(disk, block_indexes[random_() % block_indexes.size()]);
  }

  // A header and a shelf are three columns of one row, so up to two blocks of that row are lost.
  void overwrite_lost_blocks() {
    Batch batch;
    for (const auto& [volume_id, block_index] : list_blocks(kRange)) {
      if (find_unreadable_sectors(volume_id, block_index) == 0) continue;
      batch.writes.push_back({volume_id, block_index});
    }
    EXPECT_LE(batch.writes.size(), 2);
    commit_batch(batch);
  }

  void take_over() {
    disks_.get_options().is_block_unreadable = nullptr;  // The manifest must be readable.
    reopen_store();
  }

  void inject_fault(DiskAddress disk) {
    const Duration duration = random_() % 2 == 0 ? seconds(70) : milliseconds(random_() % 3000);
    switch (random_() % 4) {
      case 0:
        start_read_errors(disk, duration);
        bed_.run_for(duration * static_cast<int>(random_() % 10) / 9);
        overwrite_blocks();
        if (random_() % 2 == 0) take_over();
        disks_.get_options().is_block_unreadable = nullptr;
        run_background_work();
        break;
      case 1:
        stall_shelf(disk.shelf_index);
        break;
      case 2:
        take_over();
        break;
      default:
        overwrite_blocks();
    }
  }

  void wait_for_reported_redundancy() {
    for (int count = 0; get_reported_degraded_bytes() > 0; ++count) {
      ASSERT_LT(count, 10'000);
      if (bed_.take_checkpoint_request()) commit_batch({});
      if (get_reported_degraded_bytes() > 0) bed_.run_for(milliseconds(20));
    }
  }
};

TEST_P(ShelfLossTest, AnyShelfCanBeLostOnceNothingIsDegraded) {
  write_range(kRange);
  for (int round = 0; round < 6 && !HasFailure(); ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    for (int count = 0; count < 10; ++count) overwrite_blocks();
    wait_for_reported_redundancy();

    const size_t shelf_index = random_() % kQuorumShelfCount;
    disks_.set_shelf_available(shelf_index, false);
    if (random_() % 2 == 0) take_over();
    ASSERT_EQ(count_unreadable_blocks(kRange), 0);

    if (random_() % 2 == 0) overwrite_blocks();
    const bool has_damaged_header = round == 2 || round == 4;
    if (has_damaged_header) damage_data_stripe_header(choose_other_disk(shelf_index));
    for (const DiskAddress disk : disks_.list_shelf_disks(shelf_index)) disks_.replace_disk(disk);
    if (has_damaged_header) overwrite_lost_blocks();
    for (int count = 0; count < 4; ++count) {
      inject_fault(choose_other_disk(shelf_index));
      bed_.run_for(milliseconds(random_() % 200));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShelfLossTest, list_shelf_loss_seeds());

}  // namespace
}  // namespace pairstore
