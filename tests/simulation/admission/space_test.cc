#include "protocol/host_protocol.h"
#include "protocol/host_rules.h"
#include "runtime/condition.h"
#include "simulation/admission/admission_fixture.h"
#include "store/store.h"

namespace pairstore::simulation {
namespace {

using enum ErrorCode;

constexpr uint64_t kSpaceCapacity = 16 * kMiB;
constexpr uint64_t kDatabaseSize = 4 * kMiB;

class SpaceTest : public AdmissionFixture {
 protected:
  SpaceTest() : AdmissionFixture({.config = make_cluster_config(kSpaceCapacity)}) {}

  // Writes new blocks of the filler volume until not one more fits. Returns how much has fit.
  uint64_t fill_pool() {
    const uint64_t start_offset = filler_offset_;
    for (const uint64_t size : {uint64_t{kMaxTransferSize}, uint64_t{kBlockSize}}) {
      ErrorCode code = kOk;
      while ((code = write_range(filler_id_, filler_offset_, size)) == kOk) filler_offset_ += size;
      EXPECT_EQ(code, kNoSpace);
    }
    return filler_offset_ - start_offset;
  }

  ErrorCode write_database() { return write_range(database_id_, 0, kDatabaseSize); }

  ErrorCode zero_range(VolumeId volume_id, uint64_t offset, uint64_t length) {
    return get_code(world_.run_task(zero_volume(client_, volume_id, offset, length)));
  }

  ErrorCode create_snapshot(const std::string& name) {
    return execute_command([&](proto::Command& command) {
      command.mutable_create_snapshot()->set_name(name);
      command.mutable_create_snapshot()->add_volume_names("database");
    });
  }

  VolumeId clone_volume(const std::string& name, const std::string& source_name) {
    EXPECT_EQ(execute_command([&](proto::Command& command) {
                command.mutable_clone_volume()->set_name(name);
                command.mutable_clone_volume()->set_source_name(source_name);
              }),
              kOk);
    return query_volume(name).id();
  }

  ErrorCode delete_volume(const std::string& name) {
    return execute_command([&](proto::Command& command) {
      command.mutable_delete_volume()->set_name(name);
      command.set_is_forced(true);
    });
  }

  ErrorCode set_reserved(bool is_reserved) {
    return execute_command([&](proto::Command& command) {
      command.mutable_set_volume_limits()->set_name("database");
      command.mutable_set_volume_limits()->mutable_limits()->set_is_reserved(is_reserved);
    });
  }

  ErrorCode create_reserved_volume(const std::string& name, uint64_t size_bytes) {
    return execute_command([&](proto::Command& command) {
      command.mutable_create_volume()->set_name(name);
      command.mutable_create_volume()->set_size_bytes(size_bytes);
      command.mutable_create_volume()->set_is_reserved(true);
    });
  }

  proto::VolumeInfo query_volume(const std::string& name) {
    return world_.run_task(client_.query_volumes(name)).value().volumes(0);
  }

  VolumeId database_id_ = add_volume("database", kDatabaseSize);
  VolumeId filler_id_ = add_volume("filler", kGiB);
  uint64_t filler_offset_ = 0;
};

TEST_F(SpaceTest, FullPoolCanBeOverwrittenManyTimesAlsoAfterATakeover) {
  ASSERT_EQ(write_database(), kOk);
  EXPECT_EQ(fill_pool(), kSpaceCapacity - kDatabaseSize);
  for (int round = 0; round < 6; ++round) {
    if (round == 3) cluster_.get_controller(0).kill();
    ASSERT_EQ(write_database(), kOk);
    ASSERT_EQ(write_range(filler_id_, 0, filler_offset_), kOk);
    ASSERT_EQ(write_range(database_id_, kBlockSize - kSectorSize, 2 * kSectorSize), kOk);
  }
  EXPECT_EQ(fill_pool(), 0);
}

TEST_F(SpaceTest, OverwritesContinueWhileANeighbourIsRefused) {
  ASSERT_EQ(write_database(), kOk);
  std::vector<Task<Status>> writes(16);
  for (Task<Status>& write : writes) {
    write = write_volume(client_, database_id_, 0, Bytes(kDatabaseSize, std::byte{2}));
  }
  EXPECT_EQ(fill_pool(), kSpaceCapacity - kDatabaseSize);
  for (Task<Status>& write : writes) EXPECT_TRUE(world_.run_task(std::move(write)));
}

TEST_F(SpaceTest, BlocksThatASnapshotSharesNeedSpaceUntilItIsDeleted) {
  ASSERT_EQ(write_database(), kOk);
  ASSERT_EQ(create_snapshot("first"), kOk);
  ASSERT_EQ(write_range(database_id_, 0, kBlockSize), kOk);
  fill_pool();
  EXPECT_EQ(write_range(database_id_, 0, kBlockSize), kOk);
  EXPECT_EQ(write_range(database_id_, kBlockSize, kBlockSize), kNoSpace);
  ASSERT_EQ(delete_volume("database@first"), kOk);
  EXPECT_EQ(write_database(), kOk);
}

TEST_F(SpaceTest, SnapshotThatIsOnlyInTheJournalAlreadySharesBlocks) {
  ASSERT_EQ(write_database(), kOk);
  fill_pool();
  ASSERT_EQ(write_range(database_id_, 0, kBlockSize), kOk);
  ASSERT_EQ(create_snapshot("first"), kOk);
  EXPECT_EQ(write_range(database_id_, 0, kBlockSize), kNoSpace);
}

TEST_F(SpaceTest, BlockThatEveryOtherCopyHasOverwrittenNeedsNoSpace) {
  ASSERT_EQ(write_database(), kOk);
  ASSERT_EQ(execute_command([](proto::Command& command) {
              command.mutable_clone_volume()->set_name("clone");
              command.mutable_clone_volume()->set_source_name("database");
            }),
            kOk);
  ASSERT_EQ(write_range(query_volume("clone").id(), 0, kMiB), kOk);
  fill_pool();
  EXPECT_EQ(write_range(database_id_, 0, kMiB), kOk);
  EXPECT_EQ(write_range(database_id_, kMiB, kBlockSize), kNoSpace);
}

TEST_F(SpaceTest, UnalignedTrimsOfAFullPoolSucceedAndFreeSpace) {
  fill_pool();
  for (uint64_t offset = 0; offset < kDatabaseSize; offset += kBlockSize) {
    ASSERT_EQ(zero_range(database_id_, offset + kSectorSize, kSectorSize), kOk);
  }
  ASSERT_EQ(zero_range(filler_id_, kSectorSize, kMiB), kOk);
  EXPECT_EQ(world_.run_task(read_volume(client_, filler_id_, 0, kSectorSize)).value(),
            Bytes(kSectorSize, std::byte{1}));
  EXPECT_EQ(fill_pool(), kMiB - kBlockSize);
}

TEST_F(SpaceTest, BlocksThatAreRewrittenAfterPartialTrimsKeepTheirSpace) {
  constexpr uint64_t kTrimmedSize = 64 * kBlockSize;
  const auto write_first_sectors = [this] {
    for (uint64_t offset = 0; offset < kTrimmedSize; offset += kBlockSize) {
      ASSERT_EQ(write_range(database_id_, offset, kSectorSize), kOk);
    }
  };
  write_first_sectors();
  fill_pool();
  run_for(std::chrono::minutes(1));
  limit_checkpoints(kKiB);
  for (uint64_t offset = 0; offset < kTrimmedSize; offset += kBlockSize) {
    ASSERT_EQ(zero_range(database_id_, offset, kSectorSize), kOk);
  }
  // This write lacks space, so it seals the generation of the trims and awaits its checkpoint.
  PoolClient& other_client = cluster_.add_client("other-host");
  Task<Status> new_write =
      write_volume(other_client, filler_id_, filler_offset_, Bytes(kBlockSize, std::byte{1}));
  run_for(std::chrono::milliseconds(100));
  write_first_sectors();
  ASSERT_TRUE(new_write.is_running());
  limit_checkpoints(0);
  EXPECT_EQ(get_code(world_.run_task(std::move(new_write))), kNoSpace);
  EXPECT_EQ(fill_pool(), 0);
}

TEST_F(SpaceTest, NeighbourCannotTakeReservedSpace) {
  ASSERT_EQ(set_reserved(true), kOk);
  ASSERT_EQ(write_range(database_id_, 0, kMiB), kOk);
  EXPECT_EQ(fill_pool(), kSpaceCapacity - kDatabaseSize);
  cluster_.get_controller(0).kill();
  EXPECT_EQ(write_database(), kOk);
  ASSERT_EQ(zero_range(database_id_, 0, kDatabaseSize), kOk);
  EXPECT_EQ(fill_pool(), 0);
  EXPECT_EQ(write_database(), kOk);
  ASSERT_EQ(zero_range(database_id_, 0, kMiB), kOk);
  ASSERT_EQ(set_reserved(false), kOk);
  EXPECT_EQ(fill_pool(), kMiB);
  EXPECT_EQ(set_reserved(true), kNoSpace);
}

TEST_F(SpaceTest, SnapshotsCannotTakeReservedSpace) {
  ASSERT_EQ(set_reserved(true), kOk);
  for (const char* name : {"first", "second", "third"}) {
    ASSERT_EQ(write_database(), kOk);
    ASSERT_EQ(create_snapshot(name), kOk);
  }
  EXPECT_EQ(fill_pool(), 0);
  // Only the journal has this block.
  ASSERT_EQ(write_range(database_id_, 0, kBlockSize), kOk);
  EXPECT_EQ(create_snapshot("fourth"), kNoSpace);
  EXPECT_EQ(write_database(), kOk);

  ASSERT_EQ(execute_command([](proto::Command& command) {
              command.mutable_restore_snapshot()->set_name("first");
              command.mutable_restore_snapshot()->add_volume_names("database");
              command.set_is_forced(true);
            }),
            kOk);
  PoolClient& writer = cluster_.add_client("writer");
  ASSERT_TRUE(world_.run_task(writer.attach_volume(database_id_, /*is_forced=*/true)));
  EXPECT_TRUE(world_.run_task(write_volume(writer, database_id_, 0, Bytes(kDatabaseSize))));
  EXPECT_EQ(fill_pool(), 0);
  ASSERT_EQ(delete_volume("database@second"), kOk);
  EXPECT_EQ(create_snapshot("fourth"), kOk);
}

TEST_F(SpaceTest, BlocksThatACloneHasTrimmedAreNotReservedAgain) {
  ASSERT_EQ(set_reserved(true), kOk);
  ASSERT_EQ(write_database(), kOk);
  const VolumeId clone_id = clone_volume("clone", "database");
  ASSERT_EQ(zero_range(clone_id, 0, kDatabaseSize - kMiB), kOk);
  EXPECT_EQ(fill_pool(), kSpaceCapacity - kDatabaseSize - kMiB);
  cluster_.get_controller(0).kill();
  ASSERT_EQ(zero_range(filler_id_, 0, kMiB), kOk);
  EXPECT_EQ(fill_pool(), kMiB);

  // A snapshot shares all of the blocks again.
  EXPECT_EQ(create_snapshot("first"), kNoSpace);
  ASSERT_EQ(zero_range(filler_id_, kMiB, kDatabaseSize), kOk);
  ASSERT_EQ(create_snapshot("first"), kOk);
  EXPECT_EQ(fill_pool(), kMiB);
  EXPECT_EQ(write_database(), kOk);
  EXPECT_EQ(fill_pool(), 0);
}

TEST_F(SpaceTest, HolesOfTrimmedClonesCannotFillTheDisks) {
  constexpr uint64_t kStride = 256 * kKiB;
  constexpr uint64_t kSparseSize = kSpaceCapacity * 2 / 3 / kBlockSize * kStride;
  ASSERT_EQ(set_reserved(true), kOk);
  for (uint64_t offset = 0; offset < kSparseSize; offset += kStride) {
    ASSERT_EQ(write_range(filler_id_, offset, kBlockSize), kOk);
  }
  ErrorCode code = kOk;
  int clone_count = 0;
  while (code == kOk && ++clone_count < 200) {
    code = zero_range(clone_volume(fmt::format("clone{}", clone_count), "filler"), 0, kSparseSize);
  }
  ASSERT_EQ(code, kNoSpace);
  for (int round = 0; round < 8; ++round) ASSERT_EQ(write_database(), kOk);
  for (int index = 1; index < clone_count; ++index) {
    ASSERT_EQ(delete_volume(fmt::format("clone{}", index)), kOk);
  }
  run_for(std::chrono::seconds(10));
  EXPECT_EQ(zero_range(query_volume(fmt::format("clone{}", clone_count)).id(), 0, kSparseSize),
            kOk);
}

TEST_F(SpaceTest, ReservationsCannotExceedTheFreeSpace) {
  ASSERT_EQ(write_database(), kOk);
  constexpr uint64_t kFreeBytes = kSpaceCapacity - kDatabaseSize;
  EXPECT_EQ(create_reserved_volume("large", kFreeBytes + kSectorSize), kNoSpace);
  ASSERT_EQ(create_reserved_volume("large", kFreeBytes - kMiB), kOk);
  const auto resize_volume = [this](uint64_t size_bytes) {
    return execute_command([=](proto::Command& command) {
      command.mutable_resize_volume()->set_name("large");
      command.mutable_resize_volume()->set_size_bytes(size_bytes);
    });
  };
  EXPECT_EQ(resize_volume(kFreeBytes + kSectorSize), kNoSpace);
  EXPECT_EQ(resize_volume(kFreeBytes), kOk);
  EXPECT_EQ(set_reserved(true), kOk);
  EXPECT_EQ(create_reserved_volume("small", kBlockSize), kNoSpace);
  ASSERT_EQ(delete_volume("large"), kOk);
  EXPECT_EQ(fill_pool(), kFreeBytes);
}

TEST_F(SpaceTest, ReportsTheSpaceThatEachSnapshotAloneHolds) {
  ASSERT_EQ(write_database(), kOk);
  ASSERT_EQ(create_snapshot("first"), kOk);
  ASSERT_EQ(write_range(database_id_, 0, kMiB), kOk);
  ASSERT_EQ(create_snapshot("second"), kOk);
  ASSERT_EQ(write_range(database_id_, kMiB / 2, kMiB), kOk);
  run_for(std::chrono::minutes(1));
  EXPECT_EQ(query_volume("database@first").exclusive_bytes(), kMiB);
  EXPECT_EQ(query_volume("database@second").exclusive_bytes(), kMiB / 2);
  EXPECT_EQ(query_volume("database").exclusive_bytes(), kMiB);
  ASSERT_EQ(delete_volume("database@first"), kOk);
  run_for(std::chrono::minutes(1));
  EXPECT_EQ(query_volume("database@second").exclusive_bytes(), kMiB);
}

// The shelves are slow, so that the journal holds records for seconds.
class SlowSpaceTest : public SpaceTest {
 protected:
  void start_overwrites() {
    for (uint64_t block = 0; block < 16; ++block) overwrites_.push_back(overwrite_blocks(block));
  }

  Task<Status> start_reservation(uint64_t size_bytes) {
    proto::Command command;
    command.mutable_create_volume()->set_name("reserved");
    command.mutable_create_volume()->set_size_bytes(size_bytes);
    command.mutable_create_volume()->set_is_reserved(true);
    return second_client_.execute_command(command);
  }

  uint64_t overwrite_count_ = 0;

 private:
  Task<> overwrite_blocks(uint64_t block) {
    for (;; block += 16, ++overwrite_count_) {
      const Status status = co_await write_volume(
          client_, database_id_, block * kBlockSize % kDatabaseSize, Bytes(kBlockSize));
      EXPECT_TRUE(status);
      co_await sleep_for(cluster_.get_operator_process(), std::chrono::milliseconds(5));
    }
  }

  PoolClient& second_client_ = cluster_.add_client("second");
  std::vector<Task<>> overwrites_;
};

TEST_F(SlowSpaceTest, CommandThatWaitsForSpaceDelaysNoOtherWriteSessionOrCommand) {
  limit_checkpoints(256 * kKiB);
  ASSERT_EQ(write_range(filler_id_, 0, 2 * kMiB), kOk);
  ASSERT_EQ(zero_range(filler_id_, 0, kBlockSize), kOk);
  Task<Status> reservation = start_reservation(kSpaceCapacity - kMiB);
  run_for(std::chrono::milliseconds(100));
  EXPECT_EQ(write_range(database_id_, 0, kBlockSize), kOk);
  EXPECT_TRUE(world_.run_task(create_volume(cluster_.add_client("new"), "other", kMiB)));
  EXPECT_TRUE(reservation.is_running());
  EXPECT_EQ(get_code(world_.run_task(std::move(reservation))), kNoSpace);
}

TEST_F(SlowSpaceTest, ReservationOfAllFreeSpaceSucceedsBesideOverwrites) {
  ASSERT_EQ(write_database(), kOk);
  limit_checkpoints(4 * kMiB);
  start_overwrites();
  run_for(std::chrono::seconds(1));
  EXPECT_EQ(get_code(world_.run_task(start_reservation(kSpaceCapacity - kDatabaseSize))), kOk);
}

// The first pass over the empty database appends to it.
TEST_F(SlowSpaceTest, ReservationThatJustFitsSucceedsWhileItsVolumeIsAppendedTo) {
  filler_offset_ = kSpaceCapacity - kDatabaseSize;
  ASSERT_EQ(write_range(filler_id_, 0, filler_offset_), kOk);
  run_for(std::chrono::seconds(3));
  limit_checkpoints(kMiB);
  start_overwrites();
  run_for(std::chrono::milliseconds(20));
  EXPECT_EQ(set_reserved(true), kOk);
  EXPECT_EQ(fill_pool(), 0);
}

TEST_F(SlowSpaceTest, SnapshotThatJustFitsSucceedsWhileAnotherReservedVolumeIsAppendedTo) {
  ASSERT_EQ(set_reserved(true), kOk);
  ASSERT_EQ(create_reserved_volume("archive", kMiB), kOk);
  ASSERT_EQ(write_range(query_volume("archive").id(), 0, kMiB), kOk);
  filler_offset_ = kSpaceCapacity - kDatabaseSize - (2 * kMiB);
  ASSERT_EQ(write_range(filler_id_, 0, filler_offset_), kOk);
  run_for(std::chrono::seconds(3));
  limit_checkpoints(kMiB);
  start_overwrites();
  run_for(std::chrono::milliseconds(20));
  EXPECT_EQ(execute_command([](proto::Command& command) {
              command.mutable_create_snapshot()->set_name("first");
              command.mutable_create_snapshot()->add_volume_names("archive");
            }),
            kOk);
  EXPECT_EQ(fill_pool(), 0);
}

TEST_F(SlowSpaceTest, SnapshotOfAReservedVolumeThatJustFitsSucceedsBesideItsOverwrites) {
  ASSERT_EQ(set_reserved(true), kOk);
  ASSERT_EQ(write_database(), kOk);
  ASSERT_EQ(write_range(filler_id_, 0, kSpaceCapacity - (2 * kDatabaseSize)), kOk);
  run_for(std::chrono::seconds(3));
  limit_checkpoints(4 * kMiB);
  start_overwrites();
  run_for(std::chrono::seconds(1));
  EXPECT_EQ(create_snapshot("first"), kOk);
}

TEST_F(SlowSpaceTest, WriteThatNeedsTheLastFreeBlockSucceedsBesideOverwrites) {
  ASSERT_EQ(write_database(), kOk);
  fill_pool();
  ASSERT_EQ(zero_range(filler_id_, 0, kBlockSize), kOk);
  run_for(std::chrono::seconds(3));
  limit_checkpoints(kMiB);
  start_overwrites();
  run_for(std::chrono::seconds(1));
  const uint64_t initial_count = overwrite_count_;
  Task<Status> write =
      write_volume(client_, filler_id_, filler_offset_ - kSectorSize, Bytes(2 * kSectorSize));
  // About twice what the journal of a full pool holds.
  world_.run_until([&] { return !write.is_running() || overwrite_count_ > initial_count + 1000; },
                   std::chrono::minutes(1));
  ASSERT_FALSE(write.is_running());
  EXPECT_TRUE(world_.run_task(std::move(write)));
}

TEST_F(SpaceTest, PoolThatOpensWithExcessPromisesEndsThemAtItsAllocationLimit) {
  constexpr uint64_t kReducedCapacity = kSpaceCapacity / 2;
  ASSERT_EQ(write_database(), kOk);
  ASSERT_EQ(create_reserved_volume("reserved", kSpaceCapacity - kDatabaseSize), kOk);
  const VolumeId volume_id = query_volume("reserved").id();
  cluster_.set_capacity(kReducedCapacity);
  cluster_.get_controller(0).kill();
  ASSERT_EQ(write_range(volume_id, 0, kDatabaseSize), kOk);
  EXPECT_TRUE(query_volume("reserved").limits().is_reserved());

  uint64_t offset = kDatabaseSize;
  while (write_range(volume_id, offset, kMaxTransferSize) == kOk) offset += kMaxTransferSize;
  EXPECT_LE(kDatabaseSize + offset, get_allocation_limit(kReducedCapacity) + kMiB);
  EXPECT_FALSE(query_volume("reserved").limits().is_reserved());
  EXPECT_EQ(write_range(volume_id, 0, offset), kOk);
  EXPECT_EQ(write_database(), kOk);
  ASSERT_EQ(delete_volume("database"), kOk);
  EXPECT_EQ(write_range(volume_id, offset, kMiB), kOk);
}

TEST_F(SpaceTest, HostRecordsAreLimitedByTheCapacity) {
  const auto put_host = [this](uint64_t index, uint64_t version, int iqn_count) {
    return execute_command([&](proto::Command& command) {
      proto::HostRecord& host = *command.mutable_access()->mutable_put_host();
      host.set_name(fmt::format("host{}", index));
      host.set_version(version);
      host.set_registration_id(index + 1);
      host.set_credential_id((version << 32U) + index);
      for (int port = 0; port < iqn_count; ++port) {
        host.add_iqns(fmt::format("iqn.2027-01.test:{:0200}-{}", index, port));
      }
    });
  };
  ASSERT_EQ(write_database(), kOk);
  fill_pool();
  uint64_t host_count = 0;
  while (host_count < 1000 && put_host(host_count, 1, kMaxIqnCount) == kOk) ++host_count;
  EXPECT_GT(host_count, 800);
  EXPECT_EQ(put_host(host_count, 1, kMaxIqnCount), kLimitExceeded);
  EXPECT_EQ(put_host(0, 2, kMaxIqnCount), kOk);  // A rotation of the credential.
  EXPECT_EQ(write_range(filler_id_, 0, filler_offset_), kOk);
  ASSERT_EQ(put_host(0, 3, 0), kOk);
  ASSERT_EQ(put_host(1, 3, 0), kOk);
  EXPECT_EQ(put_host(host_count, 1, kMaxIqnCount), kOk);
}

TEST_F(SpaceTest, FencesOfUnmappingsLimitNewMappings) {
  constexpr uint64_t kVolumeCount = 128;
  constexpr uint64_t kHostCount = 128;
  const auto map_and_unmap = [this](uint64_t host_index, uint64_t volume_index) {
    proto::Command command;
    command.mutable_access()->set_volume_name(fmt::format("volume{}", volume_index));
    proto::HostRecord& host = *command.mutable_access()->mutable_map_volume()->mutable_host();
    host.set_name(fmt::format("host{}", host_index));
    host.set_version(1);
    host.set_registration_id(host_index + 1);
    host.set_credential_id(host_index + 1);
    const Status status = world_.run_task(client_.execute_command(command));
    if (!status) return get_code(status);
    command.mutable_access()->set_unmap_host_name(fmt::format("host{}", host_index));
    return get_code(world_.run_task(client_.execute_command(command)));
  };
  for (uint64_t volume_index = 0; volume_index < kVolumeCount; ++volume_index) {
    add_volume(fmt::format("volume{}", volume_index), kBlockSize);
    for (uint64_t host_index = 0; host_index < kHostCount; ++host_index) {
      ASSERT_EQ(map_and_unmap(host_index, volume_index), kOk);
    }
  }
  EXPECT_EQ(map_and_unmap(kHostCount, 0), kLimitExceeded);
  EXPECT_EQ(map_and_unmap(0, 0), kOk);
  ASSERT_EQ(delete_volume("volume1"), kOk);
  EXPECT_EQ(map_and_unmap(kHostCount, 0), kOk);
}

}  // namespace
}  // namespace pairstore::simulation
