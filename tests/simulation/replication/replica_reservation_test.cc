// A replica's reservation takes no space until its volume returns to service.
#include "simulation/replication/replication_fixture.h"

namespace pairstore::simulation {
namespace {

class ReplicaReservationTest : public FullPoolReplicationTest {
 protected:
  // Another volume leaves free_bytes. Each reservation needs a little over 1 MiB.
  void prepare_replicas(uint64_t free_bytes) {
    start_replication();
    for (const char* name : kReplicatedNames) {
      proto::Command command;
      command.mutable_set_volume_limits()->set_name(name);
      command.mutable_set_volume_limits()->mutable_limits()->set_is_reserved(true);
      ASSERT_TRUE(west.execute_command(command));
    }
    cut_sites();
    other_id_ = world.run_task(create_volume(west.get_client(), "other", kGiB)).value();
    while (write_other_volume()) other_size_ += kBlockSize;
    ASSERT_TRUE(world.run_task(zero_volume(west.get_client(), other_id_, 0, free_bytes)));
    world.run_for(std::chrono::seconds(3));
  }

  bool write_other_volume() {
    const Bytes data(kBlockSize, std::byte{1});
    return world.run_task(write_volume(west.get_client(), other_id_, other_size_, data))
        .has_value();
  }

  // Checks that the reserved volumes can be written, and returns their number.
  int count_reserved_volumes() {
    int count = 0;
    for (const char* name : kReplicatedNames) {
      if (!query_volume(west, name).limits().is_reserved()) continue;
      ++count;
      const Bytes data(kReplicatedSectorCount * kSectorSize, std::byte{1});
      EXPECT_TRUE(
          world.run_task(write_volume(west.get_client(), west.find_volume_id(name), 0, data)));
    }
    return count;
  }

  VolumeId other_id_ = 0;
  uint64_t other_size_ = 0;
};

TEST_F(ReplicaReservationTest, PromotionKeepsReservationsThatFit) {
  prepare_replicas(/*free_bytes=*/3 * kMiB);
  ASSERT_TRUE(west.promote_replica());
  EXPECT_EQ(count_reserved_volumes(), 2);
}

TEST_F(ReplicaReservationTest, PromotionEndsOnlyTheReservationThatDoesNotFit) {
  prepare_replicas(/*free_bytes=*/3 * kMiB / 2);
  ASSERT_TRUE(west.promote_replica());
  EXPECT_EQ(count_reserved_volumes(), 1);
}

TEST_F(ReplicaReservationTest, DeletionOfTheReplicationEndsReservationsInAFullPool) {
  prepare_replicas(/*free_bytes=*/kBlockSize);
  ASSERT_TRUE(dissolve_replication(west));
  EXPECT_EQ(count_reserved_volumes(), 0);
}

}  // namespace
}  // namespace pairstore::simulation
