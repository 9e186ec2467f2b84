// The rules for what is deleted, renamed, undeleted or moved into a pool.
#include "pool/state/volume_catalog.h"
#include "protocol/move_rules.h"
#include "protocol/writer_name.h"
#include "simulation/protection/protection_fixture.h"

namespace pairstore::simulation {
namespace {

using enum ErrorCode;
using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class CatalogRulesTest : public ProtectionFixture {
 protected:
  static constexpr uint64_t kMoveId = 7;

  proto::HostRecord make_host(const std::string& name, const std::string& group_name,
                              const std::string& nqn = "") {
    proto::HostRecord host;
    host.set_name(name);
    host.set_version(++last_version_);
    host.set_registration_id(static_cast<uint64_t>(name.front()));
    host.set_credential_id(host.registration_id());
    host.set_group_name(group_name);
    host.set_nqn(nqn);
    return host;
  }
  ErrorCode put_host(const proto::HostRecord& host) {
    return execute_command(
        [&](proto::Command& command) { *command.mutable_access()->mutable_put_host() = host; });
  }
  ErrorCode map_data(const proto::HostRecord& host) {
    return execute_command([&](proto::Command& command) {
      command.mutable_access()->set_volume_name("data");
      *command.mutable_access()->mutable_map_volume()->mutable_host() = host;
    });
  }
  std::vector<std::string> list_mapped_hosts() {
    std::vector<std::string> names;
    const proto::VolumeInfo volume = query_volume("data");
    for (const auto& mapping : volume.access().mappings()) names.push_back(mapping.host_name());
    return names;
  }

  ErrorCode rename_volume(const std::string& name, const std::string& new_name) {
    const std::string uuid = query_volume(name).identity().uuid();
    return execute_command([&](proto::Command& command) {
      auto& renaming = *command.mutable_protection()->mutable_rename_volume();
      renaming.set_name(name);
      renaming.set_uuid(uuid);
      renaming.set_new_name(new_name);
    });
  }

  static proto::Command make_move_command() {
    proto::Command command;
    command.mutable_move()->set_move_id(kMoveId);
    command.mutable_move()->set_round(1);
    command.mutable_move()->set_protocol_version(kMoveProtocolVersion);
    return command;
  }
  ErrorCode open_import(const std::vector<std::string>& names) {
    proto::Command command = make_move_command();
    command.mutable_move()->mutable_open_import()->mutable_volume_names()->Add(names.begin(),
                                                                               names.end());
    return run_command(command);
  }
  ErrorCode put_image(const std::string& name, const proto::PoolMetadata::Volume& entry) {
    proto::Command command = make_move_command();
    proto::MoveItem& item = *command.mutable_move()->mutable_put_image()->mutable_item();
    item.set_id(1);
    item.set_kind(proto::MoveItem::VOLUME);
    item.set_name(name);
    item.set_size_bytes(kMiB);
    item.set_catalog_entry(entry.SerializeAsString());
    return run_command(command);
  }
  ErrorCode activate_import() {
    proto::Command command = make_move_command();
    command.mutable_move()->mutable_activate_import();
    return run_command(command);
  }
  ErrorCode discard_import() {
    proto::Command command = make_move_command();
    command.mutable_move()->mutable_discard_import();
    return run_command(command);
  }

  uint64_t last_version_ = 0;
};

TEST_F(CatalogRulesTest, DeletionIdSelectsOneOfTwoVolumesWithOneUuid) {
  ASSERT_EQ(run_command(make_deletion("data")), kOk);
  run_for(1s);
  proto::PoolMetadata::Volume entry;
  entry.set_uuid(data_uuid_);
  ASSERT_EQ(open_import({"twin"}), kOk);
  ASSERT_EQ(put_image("twin", entry), kOk);
  ASSERT_EQ(activate_import(), kOk);
  ASSERT_EQ(discard_import(), kOk);
  ASSERT_EQ(run_command(make_deletion("twin")), kOk);
  stop_pool_for(1s);

  const Uuid id =
      derive_deletion_id(data_uuid_, query_volume("/deleted/twin").protection().deletion());
  EXPECT_THAT(list_names("/deleted/" + id.to_text()), ElementsAre("twin"));
  ASSERT_EQ(run_command(make_undeletion(id.to_bytes(), "twin")), kOk);
  EXPECT_EQ(query_volume("twin").size_bytes(), kMiB);
  EXPECT_THAT(list_names(kDeletedVolumeSelector), ElementsAre("data"));
}

TEST_F(CatalogRulesTest, DeletedVolumeFollowsItsHostGroup) {
  ASSERT_EQ(execute_command([](proto::Command& command) {
              auto& annotation = *command.mutable_protection()->mutable_annotate_volume();
              annotation.set_name("data");
              annotation.mutable_put_host_group()->set_group_name("lab");
            }),
            kOk);
  ASSERT_EQ(map_data(make_host("direct", "other")), kOk);
  ASSERT_EQ(map_data(make_host("former", "lab")), kOk);
  ASSERT_EQ(map_data(make_host("member", "lab")), kOk);
  ASSERT_EQ(run_command(make_deletion("data")), kOk);
  ASSERT_EQ(put_host(make_host("direct", "")), kOk);
  ASSERT_EQ(put_host(make_host("former", "other")), kOk);
  ASSERT_EQ(put_host(make_host("new", "lab")), kOk);
  restart_owner();
  ASSERT_EQ(run_command(make_undeletion(data_uuid_, "data")), kOk);
  EXPECT_THAT(list_mapped_hosts(), ElementsAre("direct", "member", "new"));
}

TEST_F(CatalogRulesTest, FenceOfDeletedVolumeFollowsItsNqn) {
  const std::string nqn = "nqn.2014-08.org.example:db";
  ASSERT_EQ(run_command(make_deletion("data", /*is_retained=*/false)), kOk);
  ASSERT_EQ(put_host(make_host("former", "", nqn)), kOk);
  ASSERT_EQ(open_import({"data"}), kOk);
  proto::Command command = make_move_command();
  proto::MoveItem& item = *command.mutable_move()->mutable_put_image()->mutable_item();
  item.set_id(1);
  item.set_kind(proto::MoveItem::VOLUME);
  item.set_name("data");
  item.set_size_bytes(kMiB);
  *item.mutable_access()->add_fences()->mutable_identity() =
      encode_writer_identity(make_stock_scope("former"));
  ASSERT_EQ(run_command(command), kOk);
  ASSERT_EQ(activate_import(), kOk);
  const std::string uuid = query_volume("data").identity().uuid();
  ASSERT_EQ(run_command(make_deletion("data")), kOk);

  ASSERT_EQ(put_host(make_host("former", "")), kOk);
  ASSERT_EQ(run_command(make_undeletion(uuid, "data")), kOk);
  ASSERT_EQ(map_data(make_host("new", "", nqn)), kOk);
  EXPECT_THAT(query_volume("data").access().fences(),
              testing::Contains(testing::Property(&proto::VolumeAccess::Fence::host_name,
                                                  format_scope_name(make_stock_scope("new")))));
}

TEST_F(CatalogRulesTest, DeletedVolumeKeepsTheNamesOfItsSetsUntilTheyAreDeleted) {
  add_volume("other", kMiB);
  ASSERT_EQ(run_command(make_group("db", {"data"})), kOk);
  ASSERT_EQ(run_command(make_group("spare", {"other"})), kOk);
  ASSERT_EQ(run_command(make_schedule("auto", "db", 3600, 1)), kOk);
  ASSERT_EQ(run_command(make_deletion("data")), kOk);
  add_volume("new", kMiB);
  EXPECT_EQ(run_command(make_group("db", {"new"})), kAlreadyExists);
  EXPECT_EQ(run_command(make_schedule("auto", "spare", 3600, 1)), kAlreadyExists);
  EXPECT_THAT(list_names("/deleted//schedules/auto"), ElementsAre("data"));

  proto::Command group_deletion;
  group_deletion.mutable_protection()->set_delete_group_name("db");
  EXPECT_EQ(run_command(group_deletion), kFailedPrecondition);
  proto::Command schedule_deletion;
  schedule_deletion.mutable_protection()->set_delete_schedule_name("auto");
  ASSERT_EQ(run_command(schedule_deletion), kOk);
  ASSERT_EQ(run_command(group_deletion), kOk);
  EXPECT_THAT(list_names("/deleted//groups/db"), IsEmpty());
  EXPECT_EQ(run_command(make_group("db", {"new"})), kOk);
  EXPECT_EQ(run_command(make_schedule("auto", "spare", 3600, 1)), kOk);
}

TEST_F(CatalogRulesTest, ImportMergesNoSetAndRepeatsNoUuid) {
  ASSERT_EQ(run_command(make_group("db", {"data"})), kOk);
  const proto::Command schedule = make_schedule("auto", "db", 3600, 1);
  ASSERT_EQ(run_command(schedule), kOk);
  ASSERT_EQ(open_import({"moved"}), kOk);
  proto::PoolMetadata::Volume entry;
  entry.set_uuid(data_uuid_);
  EXPECT_EQ(put_image("moved", entry), kAlreadyExists);
  entry.clear_uuid();
  entry.mutable_protection()->set_group_name("db");
  EXPECT_EQ(put_image("moved", entry), kAlreadyExists);
  entry.mutable_protection()->set_group_name("other");
  EXPECT_EQ(put_image("moved", entry), kOk);
  *entry.mutable_protection()->add_schedules() = schedule.protection().create_schedule().schedule();
  EXPECT_EQ(put_image("moved", entry), kAlreadyExists);
}

TEST_F(CatalogRulesTest, ActivatedVolumeKeepsItsNameUntilItsMoveEnds) {
  ASSERT_EQ(open_import({"moved"}), kOk);
  ASSERT_EQ(put_image("moved", {}), kOk);
  ASSERT_EQ(activate_import(), kOk);
  EXPECT_EQ(rename_volume("moved", "other"), kFailedPrecondition);
  const std::string uuid = query_volume("moved").identity().uuid();
  ASSERT_EQ(run_command(make_deletion("moved")), kOk);
  EXPECT_EQ(run_command(make_undeletion(uuid, "other")), kFailedPrecondition);
  ASSERT_EQ(run_command(make_undeletion(uuid, "moved")), kOk);
  ASSERT_EQ(discard_import(), kOk);
  EXPECT_EQ(rename_volume("moved", "other"), kOk);
}

TEST_F(CatalogRulesTest, ArrivingVolumesCountTowardTheLimit) {
  std::vector<std::string> names;
  for (size_t index = 1; index < kMaxVolumeCount; ++index) {
    names.push_back(fmt::format("v{}", index));
    if (names.size() < 1024 && index + 1 < kMaxVolumeCount) continue;
    proto::Command command = make_move_command();
    command.mutable_move()->set_move_id(kMoveId + index);
    command.mutable_move()->mutable_open_import()->mutable_volume_names()->Add(names.begin(),
                                                                               names.end());
    ASSERT_EQ(run_command(command), kOk);
    names.clear();
  }
  EXPECT_EQ(open_import({"moved"}), kLimitExceeded);
  EXPECT_EQ(clone_volume("clone", "data"), kLimitExceeded);
}

TEST_F(CatalogRulesTest, NewNameCannotMakeAGroupTooLarge) {
  std::vector<std::string> names{"data"};
  while (names.size() * (kMaxVolumeNameLength + 2) < kMaxGroupNameBytes) {
    names.push_back(fmt::format("{:0{}}", names.size(), kMaxVolumeNameLength));
    add_volume(names.back(), kBlockSize);
  }
  names.emplace_back("log");
  add_volume("log", kBlockSize);
  ASSERT_EQ(run_command(make_group("db", names)), kOk);
  const std::string long_name(kMaxVolumeNameLength, 'x');
  EXPECT_EQ(rename_volume("data", long_name), kLimitExceeded);
  ASSERT_EQ(run_command(make_deletion("data")), kOk);
  EXPECT_EQ(run_command(make_undeletion(data_uuid_, long_name)), kLimitExceeded);
  EXPECT_EQ(run_command(make_undeletion(data_uuid_, "data")), kOk);
}

TEST_F(CatalogRulesTest, RefreshFollowsTheOriginAndNotItsName) {
  ASSERT_EQ(run_command(make_snapshot("data", "first")), kOk);
  ASSERT_EQ(clone_volume("test", "data@first"), kOk);
  ASSERT_EQ(rename_volume("data", "renamed"), kOk);
  add_volume("data", 4 * kMiB);
  const auto refresh_from = [this](const std::string& volume_name) {
    EXPECT_EQ(run_command(make_snapshot(volume_name, "second")), kOk);
    return execute_command([&](proto::Command& command) {
      *command.mutable_restore_snapshot() = make_snapshot("test", "second").create_snapshot();
      command.mutable_restore_snapshot()->set_source_volume_name(volume_name);
    });
  };
  EXPECT_EQ(refresh_from("data"), kFailedPrecondition);
  EXPECT_EQ(refresh_from("renamed"), kOk);
}

TEST_F(CatalogRulesTest, RefusedCommandPurgesNothing) {
  ASSERT_EQ(write_range(add_volume("old", 8 * kMiB), 0, 4 * kMiB), kOk);
  ASSERT_EQ(run_command(make_deletion("old")), kOk);
  run_for(5s);
  proto::Command command;
  command.mutable_create_volume()->set_name("data");
  command.mutable_create_volume()->set_size_bytes(14 * kMiB);
  command.mutable_create_volume()->set_is_reserved(true);
  EXPECT_EQ(run_command(command), kAlreadyExists);
  command.mutable_create_volume()->set_name("large");
  command.set_expected_catalog_generation(99);
  EXPECT_EQ(run_command(command), kStaleRequest);
  EXPECT_THAT(list_names(kDeletedVolumeSelector), ElementsAre("old"));
  command.clear_expected_catalog_generation();
  EXPECT_EQ(run_command(command), kOk);
  EXPECT_THAT(list_names(kDeletedVolumeSelector), IsEmpty());
}

TEST_F(CatalogRulesTest, UndeletedVolumeJoinsTheReplicationOfItsGroup) {
  add_volume("log", kMiB);
  ASSERT_EQ(run_command(make_group("db", {"data", "log"})), kOk);
  ASSERT_EQ(run_command(make_deletion("data")), kOk);
  ASSERT_EQ(execute_command([](proto::Command& command) {
              auto& replication = *command.mutable_protection()->mutable_replication();
              replication.set_name("records");
              replication.mutable_create()->set_remote_name("west");
              replication.mutable_create()->set_interval_seconds(3600);
              replication.mutable_create()->add_volume_names("log");
            }),
            kOk);
  ASSERT_EQ(run_command(make_undeletion(data_uuid_, "data")), kOk);
  EXPECT_EQ(query_volume("data").protection().replication().name(), "records");
}

}  // namespace
}  // namespace pairstore::simulation
