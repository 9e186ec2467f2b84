// The space of compressed volumes, through a real pair with encryption and threads.
#include "cli/bench/sector_pattern.h"
#include "simulation/admission/admission_fixture.h"
#include "store/store.h"

namespace pairstore::simulation {
namespace {

class CompressedSpaceTest : public AdmissionFixture {
 protected:
  static constexpr uint64_t kCapacity = 32 * kMiB;
  static constexpr uint64_t kWriteSize = 64 * kKiB;
  static constexpr uint32_t kRedundancy = 40;  // About 2.7 times.
  static constexpr uint32_t kIncompressible = 0;

  CompressedSpaceTest()
      : AdmissionFixture(
            {.config = make_cluster_config(kCapacity), .master_key = "key", .core_count = 24}) {}

  VolumeId add_compressed_volume(const std::string& name, uint64_t size_bytes) {
    return world_.run_task(create_volume(client_, name, size_bytes, /*is_compressed=*/true))
        .value();
  }

  static Bytes make_data(uint64_t offset, uint32_t redundancy, size_t size = kWriteSize) {
    Bytes data(size);
    fill_sectors({.sector = offset / kSectorSize, .value = 1}, data, redundancy);
    return data;
  }

  // Returns the offset of the first write that is refused, or end_offset.
  uint64_t write_data(VolumeId volume_id, uint64_t offset, uint64_t end_offset,
                      uint32_t redundancy) {
    for (; offset < end_offset; offset += kWriteSize) {
      const Status status =
          world_.run_task(write_volume(client_, volume_id, offset, make_data(offset, redundancy)));
      if (status) continue;
      EXPECT_EQ(status.error().code, ErrorCode::kNoSpace);
      break;
    }
    return offset;
  }

  void expect_data(VolumeId volume_id, uint64_t offset, uint64_t end_offset, uint32_t redundancy) {
    for (; offset < end_offset; offset += kWriteSize) {
      ASSERT_TRUE(world_.run_task(read_volume(client_, volume_id, offset, kWriteSize)) ==
                  make_data(offset, redundancy));
    }
  }

  proto::PoolStatus get_settled_status() {
    run_for(std::chrono::seconds(3));
    return cluster_.get_controller(cluster_.find_owner().value()).get_status();
  }

  ErrorCode reserve_volume(const std::string& name) {
    return execute_command([&](proto::Command& command) {
      command.mutable_set_volume_limits()->set_name(name);
      command.mutable_set_volume_limits()->mutable_limits()->set_is_reserved(true);
    });
  }

  void create_snapshot(const std::string& volume_name) {
    ASSERT_EQ(execute_command([&](proto::Command& command) {
                command.mutable_create_snapshot()->set_name("hourly");
                command.mutable_create_snapshot()->add_volume_names(volume_name);
              }),
              ErrorCode::kOk);
  }

  VolumeId filler_id_ = add_compressed_volume("filler", kGiB);
};

TEST_F(CompressedSpaceTest, FullPoolHoldsMoreThanItsCapacityAndCanBeOverwritten) {
  const uint64_t size = write_data(filler_id_, 0, kGiB, kRedundancy);
  EXPECT_GT(size, 2 * kCapacity);
  const proto::PoolStatus status = get_settled_status();
  EXPECT_EQ(status.used_bytes() + status.space().saved_bytes(), size);
  EXPECT_EQ(status.space().headroom_bytes(), kCapacity / 8);
  const proto::VolumeInfo info =
      world_.run_task(client_.query_volumes("filler")).value().volumes(0);
  EXPECT_EQ(info.used_bytes(), size);
  EXPECT_EQ(info.saved_bytes(), status.space().saved_bytes());

  Random random(1);
  for (int count = 0; count < 1000; ++count) {
    if (count == 500) cluster_.get_controller(0).kill();
    const uint64_t offset = random.draw_below(size / kWriteSize) * kWriteSize;
    ASSERT_GT(write_data(filler_id_, offset, offset + 1, kRedundancy), offset);
  }
  // Single blocks leave the most replaced entries in the map.
  for (int count = 1; count <= 12'000; ++count) {
    const uint64_t offset = random.draw_below(size / kBlockSize) * kBlockSize;
    ASSERT_TRUE(world_.run_task(
        write_volume(client_, filler_id_, offset, make_data(offset, kRedundancy, kBlockSize))));
    if (count % 2000 == 0) {
      EXPECT_FALSE(get_settled_status().space().is_headroom_low());
    }
  }
  expect_data(filler_id_, 0, size, kRedundancy);
}

TEST_F(CompressedSpaceTest, HeadroomEndsAfterItsAlertAndOnlyForCompressedThinVolumes) {
  constexpr uint64_t kSize = 2 * kMiB;
  const VolumeId plain_id = add_volume("plain", kSize);
  const VolumeId reserved_id = add_compressed_volume("reserved", 2 * kSize);
  ASSERT_EQ(write_data(plain_id, 0, kSize, kRedundancy), kSize);
  ASSERT_EQ(write_data(reserved_id, 0, kSize, kRedundancy), kSize);
  ASSERT_EQ(reserve_volume("reserved"), ErrorCode::kOk);
  const uint64_t size = write_data(filler_id_, 0, kGiB, kRedundancy);
  EXPECT_FALSE(get_settled_status().space().is_headroom_low());

  ASSERT_EQ(write_data(filler_id_, 0, 5 * kMiB, kIncompressible), 5 * kMiB);
  EXPECT_TRUE(get_settled_status().space().is_headroom_low());
  const uint64_t expanded_size = write_data(filler_id_, 5 * kMiB, size, kIncompressible);
  EXPECT_LT(expanded_size, size);
  EXPECT_EQ(get_settled_status().space().headroom_bytes(), 0);

  EXPECT_EQ(write_data(plain_id, 0, kSize, kIncompressible), kSize);
  EXPECT_EQ(write_data(reserved_id, 0, 2 * kSize, kIncompressible), 2 * kSize);
  const proto::PoolStatus status = get_settled_status();
  EXPECT_EQ(status.journal_used_bytes(), 0);
  EXPECT_LE(status.used_bytes(), get_allocation_limit(kCapacity));
  expect_data(filler_id_, 0, expanded_size, kIncompressible);
  expect_data(filler_id_, expanded_size, size, kRedundancy);

  ASSERT_TRUE(world_.run_task(zero_volume(client_, filler_id_, kSectorSize, kSize)));
  EXPECT_EQ(write_data(filler_id_, expanded_size, expanded_size + kMiB, kIncompressible),
            expanded_size + kMiB);
}

TEST_F(CompressedSpaceTest, SavingsBelowTheHeadroomLeaveEveryOverwritePossible) {
  ASSERT_EQ(write_data(filler_id_, 0, 2 * kMiB, kRedundancy), 2 * kMiB);
  EXPECT_EQ(write_data(filler_id_, 2 * kMiB, kGiB, kIncompressible), kCapacity);
  EXPECT_EQ(write_data(filler_id_, 0, kCapacity, kIncompressible), kCapacity);
  EXPECT_FALSE(get_settled_status().space().is_headroom_low());
}

TEST_F(CompressedSpaceTest, ReservationNeedsTheSpaceThatCompressionHasSaved) {
  const VolumeId volume_id = add_compressed_volume("database", kCapacity / 2);
  ASSERT_EQ(write_data(volume_id, 0, kCapacity / 2, kRedundancy), kCapacity / 2);
  ASSERT_EQ(write_data(filler_id_, 0, kCapacity / 2, kIncompressible), kCapacity / 2);
  ASSERT_EQ(write_data(filler_id_, kCapacity / 2, (kCapacity / 2) + kMiB, kIncompressible),
            (kCapacity / 2) + kMiB);
  EXPECT_EQ(reserve_volume("database"), ErrorCode::kNoSpace);
  ASSERT_TRUE(world_.run_task(zero_volume(client_, filler_id_, 0, kMiB)));
  EXPECT_EQ(reserve_volume("database"), ErrorCode::kOk);
  EXPECT_EQ(write_data(filler_id_, 0, kMiB, kIncompressible), 0);
  EXPECT_EQ(write_data(volume_id, 0, kCapacity / 2, kIncompressible), kCapacity / 2);
}

TEST_F(CompressedSpaceTest, ReservedClonesCoverTheSavingOfTheirFamilyOnlyOnce) {
  constexpr uint64_t kSize = kMiB;
  const VolumeId original_id = add_compressed_volume("original", kSize);
  ASSERT_EQ(write_data(original_id, 0, kSize, kRedundancy), kSize);
  ASSERT_EQ(execute_command([](proto::Command& command) {
              command.mutable_clone_volume()->set_name("clone");
              command.mutable_clone_volume()->set_source_name("original");
            }),
            ErrorCode::kOk);
  const VolumeId clone_id = world_.run_task(client_.query_volumes("clone")).value().volumes(0).id();
  for (const VolumeId volume_id : {original_id, clone_id}) {
    ASSERT_EQ(write_data(volume_id, 0, kSize, kRedundancy), kSize);
  }
  ASSERT_EQ(reserve_volume("original"), ErrorCode::kOk);
  ASSERT_EQ(reserve_volume("clone"), ErrorCode::kOk);
  ASSERT_EQ(write_data(filler_id_, 0, 4 * kMiB, kRedundancy), 4 * kMiB);
  const uint64_t headroom_bytes = get_settled_status().space().headroom_bytes();
  EXPECT_EQ(headroom_bytes,
            world_.run_task(client_.query_volumes("filler")).value().volumes(0).saved_bytes());

  const uint64_t size = write_data(filler_id_, 4 * kMiB, kGiB, kIncompressible);
  EXPECT_EQ(write_data(filler_id_, 0, size, kIncompressible), size);
}

TEST_F(CompressedSpaceTest, PartialTrimsOfSharedBlocksLeaveTheHeadroom) {
  constexpr uint64_t kSize = 2 * kMiB;
  const VolumeId trimmed_id = add_volume("trimmed", kSize);
  ASSERT_EQ(write_data(trimmed_id, 0, kSize, kIncompressible), kSize);
  create_snapshot("trimmed");
  ASSERT_EQ(write_data(filler_id_, 0, 4 * kWriteSize, kRedundancy), 4 * kWriteSize);
  const uint64_t size = write_data(filler_id_, 4 * kWriteSize, kGiB, kIncompressible);
  uint64_t offset = 0;
  while (world_.run_task(zero_volume(client_, trimmed_id, offset, kSectorSize))) {
    offset += kBlockSize;
  }
  ASSERT_LT(offset, kSize);
  EXPECT_FALSE(get_settled_status().space().is_headroom_low());
  EXPECT_EQ(write_data(filler_id_, 0, size, kIncompressible), size);
  EXPECT_LE(get_settled_status().used_bytes(), get_allocation_limit(kCapacity));
}

TEST_F(CompressedSpaceTest, DeletionOfASnapshotFreesItsScatteredBlocks) {
  constexpr uint64_t kSize = 32 * kMiB;
  ASSERT_EQ(write_data(filler_id_, 0, kSize, kRedundancy), kSize);
  const uint64_t used_bytes = get_settled_status().used_bytes();
  create_snapshot("filler");
  for (uint64_t offset = 0; offset < kSize; offset += 100 * kBlockSize) {
    ASSERT_TRUE(world_.run_task(
        write_volume(client_, filler_id_, offset, make_data(offset, kRedundancy, kBlockSize))));
  }
  ASSERT_GT(get_settled_status().used_bytes(), used_bytes + (64 * kKiB));
  ASSERT_EQ(execute_command([](proto::Command& command) {
              command.mutable_delete_volume()->set_name("filler@hourly");
            }),
            ErrorCode::kOk);
  EXPECT_LE(get_settled_status().used_bytes(), used_bytes + kBlockSize);
  expect_data(filler_id_, 0, kSize, kRedundancy);
}

}  // namespace
}  // namespace pairstore::simulation
