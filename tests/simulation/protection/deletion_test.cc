#include "simulation/protection/protection_fixture.h"

namespace pairstore::simulation {
namespace {

using enum ErrorCode;
using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class DeletionTest : public ProtectionFixture {
 protected:
  void add_deleted_volume(const std::string& name, uint64_t used_bytes) {
    const VolumeId volume_id = add_volume(name, 4 * kMiB);
    if (used_bytes > 0) {
      ASSERT_EQ(write_range(volume_id, 0, used_bytes), kOk);
    }
    ASSERT_EQ(run_command(make_deletion(name)), kOk);
  }
  ErrorCode set_reserved(const std::string& name) {
    return execute_command([&](proto::Command& command) {
      command.mutable_set_volume_limits()->set_name(name);
      command.mutable_set_volume_limits()->mutable_limits()->set_is_reserved(true);
    });
  }
  ErrorCode map_volume(uint64_t registration_id) {
    return execute_command([&](proto::Command& command) {
      command.mutable_access()->set_volume_name("data");
      *command.mutable_access()->mutable_map_volume()->mutable_host() = make_host(registration_id);
    });
  }
  static proto::HostRecord make_host(uint64_t registration_id) {
    proto::HostRecord host;
    host.set_name("db1");
    host.set_version(registration_id);
    host.set_registration_id(registration_id);
    host.set_credential_id(100 + registration_id);
    return host;
  }
};

TEST_F(DeletionTest, UndeletionRestoresDataIdentityLimitsAndMappingsAfterARestart) {
  ASSERT_EQ(write_range(data_id_, kBlockSize, kSectorSize), kOk);
  ASSERT_EQ(set_reserved("data"), kOk);
  ASSERT_EQ(map_volume(1), kOk);
  ASSERT_EQ(run_command(make_snapshot("data", "first")), kOk);
  const proto::VolumeInfo original = query_volume("data");
  ASSERT_EQ(run_command(make_deletion("data")), kOk);
  EXPECT_THAT(list_names(""), ElementsAre("data@first"));
  run_for(3s);
  EXPECT_EQ(get_owner_status().space().reserved_bytes(), 0);
  stop_pool_for(1s);

  EXPECT_EQ(write_range(query_volume("/deleted/data").id(), 0, kSectorSize), kNotFound);
  ASSERT_EQ(run_command(make_undeletion(data_uuid_, "data")), kOk);
  const proto::VolumeInfo restored = query_volume("data");
  EXPECT_EQ(restored.identity().SerializeAsString(), original.identity().SerializeAsString());
  EXPECT_TRUE(restored.limits().is_reserved());
  EXPECT_EQ(restored.access().mappings_size(), 1);
  EXPECT_EQ(world_.run_task(read_volume(client_, restored.id(), kBlockSize, kSectorSize)),
            Bytes(kSectorSize, std::byte{1}));
  // A write that its writer sent before the deletion cannot land now.
  EXPECT_EQ(write_range(data_id_, 0, kSectorSize), kNotFound);
  EXPECT_EQ(write_range(restored.id(), 0, kSectorSize), kOk);
  EXPECT_EQ(restore_snapshot("data", "first"), kOk);
  EXPECT_THAT(list_names(kDeletedVolumeSelector), IsEmpty());
}

TEST_F(DeletionTest, NewHostOfTheSameNameInheritsNoMapping) {
  ASSERT_EQ(map_volume(1), kOk);
  ASSERT_EQ(run_command(make_deletion("data")), kOk);
  ASSERT_EQ(execute_command([](proto::Command& command) {
              *command.mutable_access()->mutable_put_host() = make_host(2);
            }),
            kOk);
  ASSERT_EQ(run_command(make_undeletion(data_uuid_, "data")), kOk);
  EXPECT_EQ(query_volume("data").access().mappings_size(), 0);
}

TEST_F(DeletionTest, AgeIgnoresStepsOfTheClockAndIncludesOutages) {
  const auto get_age_seconds = [this] {
    return query_volume("/deleted/data").protection().deletion().age_milliseconds() / 1000;
  };
  run_for(1s);
  ASSERT_EQ(run_command(make_deletion("data")), kOk);
  for (const Duration offset : {-1h, 1h, 0h}) {
    const uint64_t age_seconds = get_age_seconds();
    set_wall_clock_offset(offset);
    run_for(2s);
    EXPECT_EQ(get_age_seconds(), age_seconds + 2);
  }
  stop_pool_for(20s);
  EXPECT_GE(get_age_seconds(), 26);
}

TEST_F(DeletionTest, NameIsFreeAtOnce) {
  ASSERT_EQ(run_command(make_deletion("data")), kOk);
  add_volume("data", kMiB);
  EXPECT_EQ(run_command(make_undeletion(data_uuid_, "data")), kAlreadyExists);
  EXPECT_EQ(run_command(make_undeletion(data_uuid_, "former")), kOk);
  EXPECT_EQ(query_volume("former").identity().uuid(), data_uuid_);
}

TEST_F(DeletionTest, SnapshotRestoresOnlyItsOwnVolume) {
  // The clones of one template have one lineage.
  ASSERT_EQ(clone_volume("db", "data"), kOk);
  const std::string first_uuid = query_volume("db").identity().uuid();
  ASSERT_EQ(run_command(make_snapshot("db", "old")), kOk);
  ASSERT_EQ(run_command(make_deletion("db")), kOk);
  ASSERT_EQ(clone_volume("db", "data"), kOk);
  ASSERT_EQ(run_command(make_snapshot("db", "new")), kOk);
  EXPECT_EQ(restore_snapshot("db", "old"), kFailedPrecondition);
  EXPECT_EQ(restore_snapshot("db", "new"), kOk);

  ASSERT_EQ(run_command(make_deletion("db")), kOk);
  ASSERT_EQ(run_command(make_undeletion(first_uuid, "db")), kOk);
  EXPECT_EQ(restore_snapshot("db", "new"), kFailedPrecondition);
  EXPECT_EQ(restore_snapshot("db", "old"), kOk);

  ASSERT_EQ(run_command(make_deletion("db", /*is_retained=*/false)), kOk);
  ASSERT_EQ(clone_volume("db", "db@new"), kOk);
  EXPECT_EQ(restore_snapshot("db", "old"), kFailedPrecondition);
  EXPECT_EQ(restore_snapshot("db", "new"), kOk);
}

TEST_F(DeletionTest, RetentionEndsByBothClocksAndFreesTheSpace) {
  add_deleted_volume("old", kMiB);
  set_wall_clock_offset(std::chrono::days(400));
  run_for(kRetention / 2);
  EXPECT_THAT(list_names(kDeletedVolumeSelector), ElementsAre("old"));
  set_wall_clock_offset({});
  run_for((kRetention / 2) + 5s);
  EXPECT_THAT(list_names(kDeletedVolumeSelector), IsEmpty());
  EXPECT_EQ(get_owner_status().used_bytes(), 0);
  EXPECT_EQ(get_owner_status().protection().early_purge_count(), 0);
}

TEST_F(DeletionTest, FullPoolPurgesTheOldestVolumeThatFreesSpaceInsteadOfRefusingAWrite) {
  ASSERT_EQ(write_range(data_id_, 0, 4 * kMiB), kOk);
  add_deleted_volume("empty", 0);
  ASSERT_EQ(clone_volume("shared", "data"), kOk);
  ASSERT_EQ(run_command(make_deletion("shared")), kOk);
  add_deleted_volume("first", 4 * kMiB);
  add_deleted_volume("second", 4 * kMiB);
  const VolumeId filler_id = add_volume("filler", kGiB);
  ASSERT_EQ(write_range(filler_id, 0, 4 * kMiB), kOk);
  run_for(3s);
  EXPECT_FALSE(get_owner_status().space().is_full());
  EXPECT_EQ(get_owner_status().space().deleted_bytes(), 8 * kMiB);

  ASSERT_EQ(write_range(filler_id, 4 * kMiB, 4 * kMiB), kOk);
  EXPECT_THAT(list_names(kDeletedVolumeSelector), ElementsAre("empty", "shared", "second"));
  ASSERT_EQ(write_range(filler_id, 8 * kMiB, 4 * kMiB), kOk);
  EXPECT_THAT(list_names(kDeletedVolumeSelector), ElementsAre("empty", "shared"));
  // Only the deleted clone makes this overwrite need space.
  ASSERT_EQ(write_range(data_id_, 0, kMiB), kOk);
  EXPECT_EQ(write_range(filler_id, 12 * kMiB, kBlockSize), kNoSpace);
  EXPECT_THAT(list_names(kDeletedVolumeSelector), ElementsAre("empty"));
  EXPECT_EQ(get_owner_status().protection().early_purge_count(), 3);
}

TEST_F(DeletionTest, ReservationPurgesOnlyIfThatCanSuffice) {
  add_deleted_volume("old", 4 * kMiB);
  ASSERT_EQ(write_range(data_id_, 0, 4 * kMiB), kOk);
  add_volume("large", 13 * kMiB);
  EXPECT_EQ(set_reserved("large"), kNoSpace);
  EXPECT_THAT(list_names(kDeletedVolumeSelector), ElementsAre("old"));
  add_volume("fitting", 12 * kMiB);
  EXPECT_EQ(set_reserved("fitting"), kOk);
  EXPECT_THAT(list_names(kDeletedVolumeSelector), IsEmpty());
}

TEST_F(DeletionTest, UndeletionWithoutSpaceForItsReservationPurgesNothing) {
  ASSERT_EQ(write_range(data_id_, 0, kMiB), kOk);
  ASSERT_EQ(set_reserved("data"), kOk);
  ASSERT_EQ(run_command(make_deletion("data")), kOk);
  add_deleted_volume("other", 4 * kMiB);
  add_volume("large", 10 * kMiB);
  ASSERT_EQ(set_reserved("large"), kOk);
  proto::Command undeletion = make_undeletion(data_uuid_, "data");
  EXPECT_EQ(run_command(undeletion), kNoSpace);
  undeletion.mutable_protection()->mutable_undelete_volume()->set_ends_reservation(true);
  EXPECT_EQ(run_command(undeletion), kOk);
  EXPECT_THAT(list_names(kDeletedVolumeSelector), ElementsAre("other"));
}

TEST_F(DeletionTest, DeletedVolumesYieldToTheLimitOfEntries) {
  add_deleted_volume("first", 0);
  add_deleted_volume("second", 0);
  std::vector<std::string> names{"data"};
  while (names.size() < 128) {
    add_volume(names.emplace_back(fmt::format("v{}", names.size())), kMiB);
  }
  // With 127 snapshots of each, the volumes alone take all 16,384 entries.
  for (int index = 0; index < 127; ++index) {
    EXPECT_EQ(list_names(kDeletedVolumeSelector).size(), 2);
    proto::Command command;
    command.mutable_create_snapshot()->set_name(fmt::format("s{}", index));
    command.mutable_create_snapshot()->mutable_volume_names()->Add(names.begin(), names.end());
    ASSERT_EQ(run_command(command), kOk);
  }
  EXPECT_THAT(list_names(kDeletedVolumeSelector), IsEmpty());
}

TEST_F(DeletionTest, ListingOfManyDeletedVolumesHasEachOnce) {
  for (int index = 0; index < 300; ++index) add_deleted_volume(fmt::format("v{}", index % 100), 0);
  EXPECT_EQ(list_names(kDeletedVolumeSelector).size(), 300);
  EXPECT_THAT(list_names("/deleted/v7"), ElementsAre("v7", "v7", "v7"));
}

}  // namespace
}  // namespace pairstore::simulation
