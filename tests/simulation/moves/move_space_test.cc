// A move needs no space in its source pool.
#include <gtest/gtest.h>

#include "base/test_hooks.h"
#include "protocol/host_protocol.h"
#include "protocol/move_rules.h"
#include "simulation/moves/move_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

struct FullSourceCase {
  uint64_t seed;
  bool is_reserved;
  uint64_t free_bytes;
};

std::ostream& operator<<(std::ostream& stream, const FullSourceCase& parameters) {
  return stream << "Seed" << parameters.seed << (parameters.is_reserved ? "Reserved" : "Thin")
                << "Free" << parameters.free_bytes / kKiB;
}

// The last pair is small, and is the source.
class FullSourceTest : public testing::TestWithParam<FullSourceCase>, public MoveCluster {
 protected:
  static constexpr size_t kSourceIndex = 2;

  FullSourceTest() : MoveCluster(GetParam().seed, /*last_pair_capacity=*/16 * kMiB) {
    get_test_hooks().probe_counts.clear();
  }

  VolumeId add_source_volume(const std::string& name, uint64_t size_bytes, bool is_reserved) {
    proto::Command command;
    command.mutable_create_volume()->set_name(name);
    command.mutable_create_volume()->set_size_bytes(size_bytes);
    command.mutable_create_volume()->set_is_reserved(is_reserved);
    EXPECT_TRUE(execute_command(kSourceIndex, command));
    return list_volumes(kSourceIndex, name).volumes(0).id();
  }

  void fill_source() {
    PoolClient& client = *pairs[kSourceIndex].administrator;
    const VolumeId id = add_source_volume("filler", kGiB, /*is_reserved=*/false);
    uint64_t offset = 0;
    for (const uint64_t size : {uint64_t{kMaxTransferSize}, uint64_t{kBlockSize}}) {
      while (world.run_task(write_volume(client, id, offset, Bytes(size)))) offset += size;
    }
    if (GetParam().free_bytes == 0) return;
    ASSERT_TRUE(world.run_task(zero_volume(client, id, 0, GetParam().free_bytes)));
  }

  void write_whole_volume(uint64_t value) {
    ASSERT_TRUE(world.run_task(write_sectors(host_, {volume_id_, 0, kSectorCount}, value)));
  }

  VolumeId volume_id_ =
      add_source_volume("data", kSectorCount* kSectorSize, GetParam().is_reserved);
  PoolClient& host_ = add_host(volume_id_, {}, kSourceIndex);
};

TEST_P(FullSourceTest, OverwritesSucceedAndTheHistoryIsLinearizable) {
  write_whole_volume(1);
  ASSERT_TRUE(take_snapshot(kSourceIndex, "data", "old"));
  write_whole_volume(0);
  // The load zeroes and rewrites blocks, so the pool is filled around a fully allocated volume.
  const Bytes zeroes(kSectorCount * kSectorSize);
  ASSERT_TRUE(world.run_task(write_volume(host_, volume_id_, 0, zeroes)));
  fill_source();
  start_load(host_, volume_id_, 3ms);

  const Move move = begin_move(kSourceIndex, 0, {"data"}, /*max_bytes_per_second=*/512 * kKiB);
  Task<Result<proto::MoveProgress>> first_attempt = run_move(operator_process, move);
  const uint64_t& step_count = get_test_hooks().probe_counts["move.live_changes_submitted"];
  ASSERT_TRUE(world.run_until([&] { return step_count >= 2; }, 1min));
  if (GetParam().seed % 2 == 0) pairs[kSourceIndex].get_owner().kill();
  std::ignore = world.run_task(std::move(first_attempt));
  ASSERT_TRUE(complete_move(move));

  stop_load_and_check_history();
  EXPECT_GT(get_test_hooks().probe_counts["move.snapshots_released"], 0);
  EXPECT_EQ(read_contents(0, "data@old"), SectorValues(kSectorCount, 1));
  EXPECT_EQ(list_volumes(0, "data").volumes(0).limits().is_reserved(), GetParam().is_reserved);
}

using LateReleaseTest = FullSourceTest;

TEST_P(LateReleaseTest, DestinationNeedsSpaceForOnlyOneCopy) {
  write_whole_volume(1);
  fill_source();
  proto::Command command;
  command.mutable_create_volume()->set_name("reserved");
  command.mutable_create_volume()->set_size_bytes(61 * kMiB);
  command.mutable_create_volume()->set_is_reserved(true);
  ASSERT_TRUE(execute_command(0, command));

  const Move move = begin_move(kSourceIndex, 0, {"data"}, /*max_bytes_per_second=*/512 * kKiB);
  Task<Result<proto::MoveProgress>> task = run_move(operator_process, move);
  world.run_for(3500ms);
  EXPECT_EQ(get_test_hooks().probe_counts["move.snapshots_released"], 0);
  write_whole_volume(2);
  ASSERT_TRUE(world.run_task(std::move(task)));
  EXPECT_EQ(read_contents(0, "data"), SectorValues(kSectorCount, 2));
}

// find_changes reports the range as zeroed until the write is checkpointed.
TEST_P(LateReleaseTest, LiveCopyKeepsAWriteToARangeThatWasTrimmedAfterASnapshot) {
  PoolClient& client = *pairs[kSourceIndex].administrator;
  const VolumeId trimmed_id =
      add_source_volume("trimmed", kSectorCount * kSectorSize, /*is_reserved=*/false);
  write_whole_volume(1);
  ASSERT_TRUE(world.run_task(write_sectors(client, {trimmed_id, 0, kSectorCount}, 1)));
  ASSERT_TRUE(take_snapshot(kSourceIndex, "trimmed", "old"));
  ASSERT_TRUE(world.run_task(zero_volume(client, trimmed_id, 0, kSectorCount * kSectorSize)));
  fill_source();

  const Move move =
      begin_move(kSourceIndex, 0, {"data", "trimmed"}, /*max_bytes_per_second=*/512 * kKiB);
  Task<Result<proto::MoveProgress>> task = run_move(operator_process, move);
  world.run_for(1s);
  write_whole_volume(2);
  const VolumeId filler_id = list_volumes(kSourceIndex, "filler").volumes(0).id();
  ASSERT_TRUE(world.run_task(zero_volume(client, filler_id, 0, 4 * kMiB)));
  // The last steps of "data" precede the comparison of "trimmed" with its snapshot.
  const uint64_t& step_count = get_test_hooks().probe_counts["move.live_changes_submitted"];
  ASSERT_TRUE(world.run_until([&] { return step_count >= 4; }, 1min));
  ASSERT_TRUE(world.run_task(write_sectors(client, {trimmed_id, 0, kSectorsPerBlock}, 3)));
  ASSERT_TRUE(world.run_task(std::move(task)));

  SectorValues expected_values(kSectorCount, 0);
  std::fill_n(expected_values.begin(), kSectorsPerBlock, 3);
  EXPECT_EQ(read_contents(0, "trimmed"), expected_values);
}

// It would take the volume's last snapshot for the volume's contents at the start of the round.
TEST_P(LateReleaseTest, MoverOfVersion2NeverGetsARoundWithoutSnapshots) {
  write_whole_volume(1);
  fill_source();
  const Move move = begin_move(kSourceIndex, 0, {"data"});
  uint64_t round = 0;
  const auto start_round = [&](uint32_t protocol_version) {
    proto::Command command;
    command.mutable_move()->set_move_id(move.id);
    command.mutable_move()->set_round(++round);
    command.mutable_move()->set_protocol_version(protocol_version);
    command.mutable_move()->mutable_start_round();
    ASSERT_TRUE(execute_command(kSourceIndex, command));
  };
  const auto count_snapshots = [&] {
    PoolClient& client = *pairs[kSourceIndex].administrator;
    const auto listing = world.run_task(client.query_move(make_list_moves_query()));
    return listing.value().exports(0).temporary_snapshots_size();
  };
  start_round(kLiveCopyProtocolVersion);
  write_whole_volume(2);
  start_round(kLiveCopyProtocolVersion);
  EXPECT_EQ(count_snapshots(), 0);
  start_round(2);
  EXPECT_FALSE(world.run_task(write_sectors(host_, {volume_id_, 0, 1}, 3)));
  EXPECT_EQ(count_snapshots(), 1);
}

INSTANTIATE_TEST_SUITE_P(Volumes, LateReleaseTest, testing::Values(FullSourceCase{1, false, 0}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Volumes, FullSourceTest,
                         testing::Values(FullSourceCase{1, false, 0}, FullSourceCase{2, false, 0},
                                         FullSourceCase{3, true, 0}, FullSourceCase{4, true, 0},
                                         FullSourceCase{5, false, 256 * kKiB}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace pairstore::simulation
