#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "pool/moves/export_tracker.h"
#include "pool/moves/import_table.h"
#include "protocol/host_rules.h"
#include "simulation/runtime/world.h"

namespace pairstore {
namespace {

using proto::MoveCommand;

template <typename T>
ErrorCode get_code(const Result<T>& result) {
  return result ? ErrorCode::kOk : result.error().code;
}

class MoveTablesTest : public testing::Test {
 protected:
  VolumeId create_volume() {
    proto::Command::CreateVolume command;
    command.set_name("data");
    command.set_size_bytes(kMiB);
    EXPECT_TRUE(catalog_.create_volume(command));
    return catalog_.find_by_name("data")->id();
  }

  ErrorCode begin_export(uint64_t move_id) {
    command_.set_move_id(move_id);
    command_.set_round(1);
    MoveCommand::BeginExport& begin = *command_.mutable_begin_export();
    begin.add_volume_names("data");
    begin.mutable_destination()->add_controllers();
    begin.mutable_destination()->add_controllers();
    const ErrorCode code = get_code(exports_.apply_command(command_));
    command_.mutable_start_round();
    return code == ErrorCode::kOk ? get_code(exports_.apply_command(command_)) : code;
  }

  ErrorCode commit_export() {
    command_.mutable_commit_export()->mutable_destination_ids()->Resize(
        static_cast<int>(catalog_.get_volumes().size()), 1);
    return get_code(exports_.apply_command(command_));
  }

  VolumeCatalog catalog_;
  HostSessionTable sessions_;
  AccessControl access_{catalog_, sessions_};
  ExportTable exports_{catalog_, access_};
  ImportTable imports_{catalog_, access_};
  MoveCommand command_;
};

TEST_F(MoveTablesTest, OnlyTheOldestFinishedTombstonesAreDisplaced) {
  constexpr int kItemsPerMove = 2048;
  std::vector<VolumeId> ids;
  proto::Command::SnapshotSet snapshot;
  snapshot.add_volume_names("data");
  for (uint64_t move_id = 1; move_id <= (16384 / kItemsPerMove) + 2; ++move_id) {
    ids.push_back(create_volume());
    for (int index = 1; index < kItemsPerMove; ++index) {
      snapshot.set_name(std::to_string(index));
      ASSERT_TRUE(catalog_.create_snapshot(snapshot));
    }
    ASSERT_EQ(begin_export(move_id), ErrorCode::kOk);
    ASSERT_EQ(commit_export(), ErrorCode::kOk);
    command_.mutable_finish_export();
    ASSERT_TRUE(move_id == 1 || exports_.apply_command(command_));
  }
  EXPECT_EQ(get_code(catalog_.check_read_range(ids[0], 0, kSectorSize)), ErrorCode::kMoved);
  EXPECT_EQ(get_code(catalog_.check_read_range(ids[1], 0, kSectorSize)), ErrorCode::kNotFound);
  EXPECT_EQ(get_code(catalog_.check_read_range(ids[2], 0, kSectorSize)), ErrorCode::kMoved);
}

TEST_F(MoveTablesTest, OnlyLaterMovesDisplaceTombstones) {
  constexpr int kItemsPerMove = 2500;
  catalog_.begin_strict_rules();
  std::vector<VolumeId> ids;
  proto::Command::SnapshotSet snapshot;
  snapshot.add_volume_names("data");
  for (uint64_t move_id = 1; move_id <= 8; ++move_id) {
    // At most 15,000 further items have left the pool.
    EXPECT_TRUE(ids.empty() ||
                get_code(catalog_.check_read_range(ids[0], 0, kSectorSize)) == ErrorCode::kMoved)
        << move_id;
    ids.push_back(create_volume());
    for (int index = 1; index < kItemsPerMove; ++index) {
      snapshot.set_name(std::to_string(index));
      ASSERT_TRUE(catalog_.create_snapshot(snapshot));
    }
    ASSERT_EQ(begin_export(move_id), ErrorCode::kOk);
    ASSERT_EQ(commit_export(), ErrorCode::kOk);
    command_.mutable_finish_export();
    ASSERT_TRUE(exports_.apply_command(command_));
  }
  EXPECT_EQ(get_code(catalog_.check_read_range(ids[0], 0, kSectorSize)), ErrorCode::kNotFound);
  EXPECT_EQ(get_code(catalog_.check_read_range(ids[1], 0, kSectorSize)), ErrorCode::kMoved);
}

TEST_F(MoveTablesTest, PagedCommitNeedsExactlyTheCurrentItemsAndDoesNotListThem) {
#ifdef PAIRSTORE_TEST_HOOKS
  get_test_hooks().probe_counts.clear();
#endif
  const VolumeId volume_id = create_volume();
  proto::Command::SnapshotSet snapshot;
  snapshot.add_volume_names("data");
  for (const char* name : {"first", "second", "third", "deleted"}) {
    snapshot.set_name(name);
    ASSERT_TRUE(catalog_.create_snapshot(snapshot));
  }
  catalog_.remove_volume(volume_id + 4);
  uint64_t move_id = 0;
  const auto commit_items = [&](const std::vector<VolumeId>& id_offsets, uint32_t item_count) {
    command_.mutable_cancel_export();
    std::ignore = exports_.apply_command(command_);
    EXPECT_EQ(begin_export(++move_id), ErrorCode::kOk);
    for (const VolumeId offset : id_offsets) {
      command_.mutable_add_destination_ids()->add_source_ids(volume_id + offset);
      command_.mutable_add_destination_ids()->add_destination_ids(1 + offset);
    }
    EXPECT_TRUE(exports_.apply_command(command_));
    command_.mutable_commit_export()->set_item_count(item_count);
    return get_code(exports_.apply_command(command_));
  };
  EXPECT_EQ(commit_items({0, 1, 2}, 3), ErrorCode::kNotFound);
  EXPECT_EQ(commit_items({0, 2, 2, 2}, 4), ErrorCode::kNotFound);
  EXPECT_EQ(commit_items({0, 1, 2, 4}, 4), ErrorCode::kNotFound);
  EXPECT_EQ(commit_items({0, 1, 2, 3, 4}, 4), ErrorCode::kOk);
#ifdef PAIRSTORE_TEST_HOOKS
  EXPECT_EQ(get_test_hooks().probe_counts["move.all_snapshots_listed"], 0);
#endif
}

TEST_F(MoveTablesTest, NvmeHostPreventsTheBeginAndTheCommit) {
  create_volume();
  proto::AccessCommand mapping;
  mapping.set_volume_name("data");
  proto::HostRecord& host = *mapping.mutable_map_volume()->mutable_host();
  host.set_name("database");
  host.set_version(1);
  host.set_credential_id(7);
  ASSERT_TRUE(access_.apply_command(mapping, /*client_id=*/0, /*sequence_number=*/0));
  ASSERT_EQ(begin_export(1), ErrorCode::kOk);

  proto::OpenSession session;
  session.set_instance_name(kStockInstanceName);
  session.set_credential_id(7);
  ASSERT_TRUE(sessions_.open_session(session, /*epoch=*/1));
  EXPECT_EQ(commit_export(), ErrorCode::kReservationConflict);
  command_.mutable_cancel_export();
  ASSERT_TRUE(exports_.apply_command(command_));
  EXPECT_EQ(begin_export(2), ErrorCode::kReservationConflict);
}

TEST_F(MoveTablesTest, OverflowedWriteLogPreventsTheCommit) {
  simulation::World world;
  const ComparisonHistory comparisons;
  ExportTracker tracker(world.add_process("owner"), exports_, comparisons);
  const HostRequest write{.length = kBlockSize, .volume_id = create_volume()};
  ASSERT_EQ(begin_export(1), ErrorCode::kOk);
  proto::Command command;
  *command.mutable_move() = command_;
  tracker.record_command(command, /*client_id=*/1);
  MoveCommand::CommitExport& commit = *command.mutable_move()->mutable_commit_export();
  constexpr uint64_t kLogSize = 1U << 19U;
  for (uint64_t count = 0; count < kLogSize; ++count) tracker.record_write(write);
  EXPECT_FALSE(tracker.check_command(command));
  commit.set_log_position(kLogSize);
  EXPECT_TRUE(tracker.check_command(command));
  tracker.record_write(write);
  for (const uint64_t position : {uint64_t{0}, kLogSize, kLogSize + 1}) {
    commit.set_log_position(position);
    EXPECT_FALSE(tracker.check_command(command));
  }
}

TEST_F(MoveTablesTest, ImportRefusesInvalidImagesAndEarlierRounds) {
  command_.set_round(2);
  command_.mutable_open_import()->add_volume_names("data");
  ASSERT_TRUE(imports_.apply_command(command_));
  const auto put_image = [this](VolumeId item_id, const char* name, VolumeId base_item_id = 0) {
    proto::MoveImage& image = *command_.mutable_put_image();
    image.mutable_item()->set_id(item_id);
    image.mutable_item()->set_name(name);
    image.mutable_item()->set_size_bytes(kMiB);
    image.set_base_item_id(base_item_id);
    return get_code(imports_.apply_command(command_));
  };
  EXPECT_EQ(put_image(1, "data"), ErrorCode::kOk);
  EXPECT_EQ(put_image(2, "data"), ErrorCode::kInvalidArgument);
  EXPECT_EQ(put_image(2, "other"), ErrorCode::kInvalidArgument);
  EXPECT_EQ(put_image(2, "data@old", /*base_item_id=*/9), ErrorCode::kInvalidArgument);
  command_.set_round(1);
  EXPECT_EQ(put_image(2, "data@old"), ErrorCode::kStaleRequest);
}

}  // namespace
}  // namespace pairstore
