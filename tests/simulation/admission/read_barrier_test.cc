// A read that succeeds because of an uncommitted record must wait for that record's commit, since a
// takeover could drop it.
#include "simulation/admission/admission_fixture.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSourceVolumeSize = kMiB;
constexpr Duration kCommitLatency = 200ms;

ClusterOptions make_sync_options() {
  ClusterOptions options;
  options.config.settings.journal.sync = true;
  return options;
}

class ReadBarrierTest : public AdmissionFixture {
 protected:
  ReadBarrierTest() : AdmissionFixture(make_sync_options()) {
    EXPECT_EQ(execute_command([](proto::Command& command) {
                select_snapshot(*command.mutable_create_snapshot(), "empty");
              }),
              ErrorCode::kOk);
    // The IDs of volumes and snapshots are consecutive.
    next_id_ = add_volume("last", kSourceVolumeSize) + 1;
    EXPECT_EQ(write_range(source_id_, 0, kBlockSize), ErrorCode::kOk);
    EXPECT_TRUE(world_.run_task(reader_.open_session()));
    // Reads come from the journal or from holes, so only commits are slow.
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster_.get_shelf(index).get_storage().get_conditions().latency = {kCommitLatency,
                                                                          kCommitLatency};
    }
  }

  static void select_snapshot(proto::Command::SnapshotSet& snapshots, const std::string& name) {
    snapshots.set_name(name);
    snapshots.add_volume_names("source");
  }

  void expect_read_after_commit(Task<Status> change, VolumeId volume_id, uint64_t offset,
                                std::byte expected_value) {
    const Duration start_time = world_.get_elapsed_time();
    run_for(5ms);
    const Result<Bytes> data = world_.run_task(read_volume(reader_, volume_id, offset, kBlockSize));
    ASSERT_TRUE(data) << data.error().message;
    EXPECT_TRUE(*data == Bytes(kBlockSize, expected_value));
    EXPECT_GE(to_seconds(world_.get_elapsed_time() - start_time), to_seconds(kCommitLatency));
    EXPECT_TRUE(world_.run_task(std::move(change)));
  }

  PoolClient& reader_ = cluster_.add_client("reader");
  VolumeId source_id_ = add_volume("source", kSourceVolumeSize);
  VolumeId next_id_ = 0;
  proto::Command command_;
};

TEST_F(ReadBarrierTest, ReadOfANewVolumeWaits) {
  command_.mutable_create_volume()->set_name("new");
  command_.mutable_create_volume()->set_size_bytes(kSourceVolumeSize);
  expect_read_after_commit(client_.execute_command(command_), next_id_, 0, std::byte{0});
}

TEST_F(ReadBarrierTest, ReadOfANewCloneWaits) {
  command_.mutable_clone_volume()->set_name("clone");
  command_.mutable_clone_volume()->set_source_name("source");
  expect_read_after_commit(client_.execute_command(command_), next_id_, 0, std::byte{1});
}

TEST_F(ReadBarrierTest, ReadOfANewSnapshotWaits) {
  select_snapshot(*command_.mutable_create_snapshot(), "hourly");
  expect_read_after_commit(client_.execute_command(command_), next_id_, 0, std::byte{1});
}

TEST_F(ReadBarrierTest, ReadOfARestoredVolumeWaits) {
  select_snapshot(*command_.mutable_restore_snapshot(), "empty");
  command_.set_is_forced(true);
  expect_read_after_commit(client_.execute_command(command_), source_id_, 0, std::byte{0});
}

TEST_F(ReadBarrierTest, ReadBeyondThePreviousSizeWaits) {
  command_.mutable_resize_volume()->set_name("source");
  command_.mutable_resize_volume()->set_size_bytes(2 * kSourceVolumeSize);
  expect_read_after_commit(client_.execute_command(command_), source_id_, kSourceVolumeSize,
                           std::byte{0});
}

}  // namespace
}  // namespace pairstore::simulation
