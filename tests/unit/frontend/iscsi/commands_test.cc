#include "base/test_hooks.h"
#include "pool/access/lun_allocator.h"
#include "unit/frontend/iscsi/iscsi_fixture.h"

namespace pairstore::iscsi {
namespace {

using testing::ElementsAre;

class IscsiCommandTest : public IscsiFixture {
 protected:
  uint64_t read_capacity(uint16_t lun) {
    const CommandRequest request{
        .cdb = "9e100000000000000000000000200000", .read_size = 32, .lun = lun};
    return (scsi::read_big_endian(execute(path_, request).data, 0, 8) + 1) * kSectorSize;
  }

  Path path_ = log_in();
};

TEST(LunAllocatorTest, RotatesThroughThePreferredLunsAndThenUsesTheRest) {
  LunSet used_luns;
  LunAllocator allocator(/*data_loss_count=*/0);
  for (uint16_t lun = 0; lun < 2 * kPreferredLunCount; ++lun) {
    EXPECT_EQ(allocator.allocate_lun(used_luns), lun % kPreferredLunCount);
    used_luns.reset();
  }
  for (size_t lun = 0; lun < used_luns.size(); ++lun) {
    ASSERT_EQ(allocator.allocate_lun(used_luns), lun);
    ASSERT_EQ(scsi::decode_lun(scsi::encode_lun(lun)), lun);
  }
  EXPECT_EQ(allocator.allocate_lun(used_luns), std::nullopt);
}

TEST(LunAllocatorTest, ReusesTheOldestRetiredLunOnlyIfNoOtherIsFree) {
  LunAllocator allocator(/*data_loss_count=*/0);
  LunSet used_luns = LunSet().set().reset(3).reset(7).reset(300);
  allocator.record_stale_lun(7, /*is_read_only=*/true, used_luns.count());
  allocator.record_stale_lun(3, /*is_read_only=*/false, used_luns.count());
  for (const int expected : {300, 7, 3}) EXPECT_EQ(allocator.allocate_lun(used_luns), expected);
}

TEST(LunAllocatorTest, WithholdsARetiredLunUntilItsRelease) {
  LunAllocator allocator(/*data_loss_count=*/0);
  LunSet used_luns = LunSet().set().reset(3);
  allocator.retire_lun(3);
  EXPECT_EQ(allocator.allocate_lun(used_luns, /*reuses_retired_luns=*/false), std::nullopt);
  allocator.release_retired_luns();
  EXPECT_EQ(allocator.allocate_lun(used_luns, /*reuses_retired_luns=*/false), 3);
}

TEST_F(IscsiCommandTest, LunOfAMappingIsReusedOnlyAfterALogout) {
  for (const std::string name : {"unmapped", "deleted", "backup"}) create_volume(name);
  map_volume("unmapped", host_);
  map_volume("deleted", host_);
  path_.reset();
  unmap_volume("unmapped");
  administer([](proto::Command& command) { command.mutable_delete_volume()->set_name("deleted"); });
  wait_for_checkpoint();
  for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).kill();
  for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).start();
  ASSERT_TRUE(cluster_.wait_until_healthy());
  const auto remap_backup = [this](size_t count) {
    for (; count > 0; --count) {
      unmap_volume("backup");
      map_volume("backup", host_, /*is_read_only=*/true);
    }
  };
  map_volume("backup", host_, /*is_read_only=*/true);
  remap_backup(kPreferredLunCount - 3);
  path_ = log_in();
  EXPECT_THAT(list_luns(path_), ElementsAre(0, kPreferredLunCount));

  ASSERT_TRUE(path_->wait_for_pdu(
      path_->send_request({.opcode_field = Opcode::kLogoutRequest, .flags = kFinalFlag})));
  world_.run_for(seconds(1));
  remap_backup(1);
  EXPECT_THAT(list_luns(log_in()), ElementsAre(0, 1));
}

TEST_F(IscsiCommandTest, LunIsNotReusedBeforeALogoutFromBothControllers) {
  const auto log_out = [this](const Path& path) {
    ASSERT_TRUE(path->wait_for_pdu(
        path->send_request({.opcode_field = Opcode::kLogoutRequest, .flags = kFinalFlag})));
    world_.run_for(seconds(1));
  };
  const auto rotate_luns = [this] {
    for (size_t count = 2; count < kPreferredLunCount; ++count) {
      map_volume("backup", host_);
      unmap_volume("backup");
    }
    map_volume("backup", host_);
  };
  for (const std::string name : {"former", "backup"}) create_volume(name);
  map_volume("former", host_);
  wait_for_mirror();
  Path partner = log_in(1);
  world_.run_for(seconds(1));
  unmap_volume("former");
  partner.reset();
  wait_for_checkpoint();
  for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).kill();
  for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).start();
  ASSERT_TRUE(cluster_.wait_until_healthy());
  log_out(log_in(0));
  rotate_luns();
  path_ = log_in(0);
  EXPECT_THAT(list_luns(path_), ElementsAre(0, kPreferredLunCount));

  log_out(path_);
  log_out(log_in(1));
  map_volume("former", host_);
  EXPECT_THAT(list_luns(log_in(0)), ElementsAre(0, 1, kPreferredLunCount));
}

TEST_F(IscsiCommandTest, LunsArePerHostAndSurviveChangesAndRestarts) {
  const proto::HostRecord other = register_host("beta");
  for (const std::string name : {"second", "third", "fourth"}) create_volume(name);
  map_volume("second", host_);
  map_volume("third", host_);
  map_volume("third", other);
  unmap_volume("third");
  map_volume("second", host_, /*is_read_only=*/true);
  EXPECT_THAT(list_luns(path_), ElementsAre(0, 1));
  EXPECT_THAT(list_luns(log_in(0, make_login_options(cluster_.get_pool(), other))), ElementsAre(0));

  path_.reset();
  wait_for_checkpoint();
  for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).kill();
  for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).start();
  ASSERT_TRUE(cluster_.wait_until_healthy());
  map_volume("fourth", host_);
  for (size_t index = 0; index < kControllerCount; ++index) {
    EXPECT_THAT(list_luns(log_in(index)), ElementsAre(0, 1, 3));
  }
}

#ifdef PAIRSTORE_TEST_HOOKS
TEST_F(IscsiCommandTest, ACommandRebuildsOnlyTheVolumeListsThatItChanges) {
  const proto::HostRecord other = register_host("beta");
  EXPECT_THAT(list_luns(path_), ElementsAre(0));
  uint64_t& rebuild_count = get_test_hooks().probe_counts["view.host_volumes_rebuilt"];
  uint64_t& update_count = get_test_hooks().probe_counts["view.one_volume_updated"];
  rebuild_count = update_count = 0;
  create_volume("second");
  EXPECT_THAT(list_luns(path_), ElementsAre(0));
  EXPECT_EQ(rebuild_count + update_count, 0);
  map_volume("second", other);
  EXPECT_THAT(list_luns(path_), ElementsAre(0));
  EXPECT_EQ(rebuild_count, 0);
  EXPECT_EQ(update_count, 1);
}
#endif

TEST_F(IscsiCommandTest, ExistingMappingsGetLunsWithTheFirstIqn) {
  proto::HostRecord host = register_host("beta");
  const std::string iqn = host.iqns(0);
  host.clear_iqns();
  put_host(host);
  map_volume("data", host);
  host.add_iqns(iqn);
  put_host(host);
  EXPECT_THAT(list_luns(log_in(0, make_login_options(cluster_.get_pool(), host))), ElementsAre(0));
}

TEST_F(IscsiCommandTest, ReportsMappingChangesAndResizes) {
  create_volume("second");
  EXPECT_EQ(test_unit(path_, 1), SenseCode::kLunNotSupported);
  map_volume("second", host_);
  EXPECT_EQ(path_->wait_for_pdu(kReservedTag).value().header.get_opcode(), Opcode::kAsyncMessage);
  EXPECT_EQ(test_unit(path_), SenseCode::kReportedLunsChanged);
  EXPECT_EQ(test_unit(path_, 1), SenseCode::kResetOccurred);
  administer([](proto::Command& command) {
    command.mutable_resize_volume()->set_name("second");
    command.mutable_resize_volume()->set_size_bytes(2 * kVolumeSize);
  });
  EXPECT_EQ(test_unit(path_, 1), SenseCode::kCapacityChanged);
  EXPECT_EQ(read_capacity(1), 2 * kVolumeSize);
  EXPECT_EQ(read_capacity(0), kVolumeSize);

  unmap_volume("data");
  EXPECT_EQ(execute(path_, make_read(0, kBlockSize)).sense_code, SenseCode::kLunNotSupported);
  EXPECT_EQ(execute(path_, {.cdb = "120000002400", .read_size = 36}).data.at(0), std::byte{0x7f});
  EXPECT_THAT(list_luns(path_), ElementsAre(1));
}

TEST_F(IscsiCommandTest, OnlyOneHostWritesAndAReadOnlyMappingDoesNot) {
  ASSERT_EQ(write_block(path_, 'a'), StatusCode::kGood);
  const proto::HostRecord other = register_host("beta");
  const std::array changes{make_write(0, fill_bytes('x')),
                           make_compare_and_write(0, fill_bytes('a'), fill_bytes('x')),
                           CommandRequest{.cdb = make_block_cdb(0x9309, 0, 8)}};
  map_volume("data", other, /*is_read_only=*/true);
  const Path path = log_in(0, make_login_options(cluster_.get_pool(), other));
  for (const auto& change : changes) {
    EXPECT_EQ(execute(path, change).sense_code, SenseCode::kWriteProtected);
  }
  map_volume("data", other);
  EXPECT_EQ(test_unit(path), SenseCode::kModeParametersChanged);
  for (const auto& change : changes) {
    EXPECT_EQ(execute(path, change).status, StatusCode::kReservationConflict);
  }
  EXPECT_EQ(execute(path, make_read(0, kBlockSize)).data, fill_bytes('a'));
}

TEST_F(IscsiCommandTest, TheFenceOfARemovedIqnPassesToItsNextHost) {
  ASSERT_EQ(write_block(path_, 'a'), StatusCode::kGood);
  proto::HostRecord successor = register_host("beta");
  successor.set_iqns(0, host_.iqns(0));
  host_.clear_credential_id();
  put_host(host_);
  put_host(successor);
  map_volume("data", successor);
  EXPECT_EQ(write_block(log_in(0, make_login_options(cluster_.get_pool(), successor)), 'x'),
            StatusCode::kReservationConflict);
}

TEST_F(IscsiCommandTest, WriteSameAndUnmapChangeExactlyTheirRanges) {
  constexpr size_t kSectorCount = 1200;  // Three requests.
  ASSERT_EQ(execute(path_, {make_block_cdb(0x9300, 1, kSectorCount), fill_bytes('s', kSectorSize)})
                .status,
            StatusCode::kGood);
  scsi::DataBuilder list(8);
  for (const auto& [sector, count] : {std::pair(3, 2), {700, 0}, {1000, 100}, {2000, 1'000'000}}) {
    list.append_field(8, sector).append_field(4, count).append_field(4, 0);
  }
  list.set_length_field(0, 2).set_field(2, 2, 64);
  ASSERT_EQ(execute(path_, {"42000000000000004800", copy_bytes(list.get_bytes())}).status,
            StatusCode::kGood);
  const Bytes data = read_natively(0, (kSectorCount + 2) * kSectorSize);
  for (size_t sector = 0; sector < kSectorCount + 2; ++sector) {
    const bool is_zero = sector == 0 || sector == 3 || sector == 4 ||
                         (sector >= 1000 && sector < 1100) || sector > kSectorCount;
    ASSERT_EQ(copy_bytes(ByteSpan(data).subspan(sector * kSectorSize, kSectorSize)),
              fill_bytes(is_zero ? '\0' : 's', kSectorSize))
        << sector;
  }
}

TEST_F(IscsiCommandTest, LbaStatusFollowsWritesBeforeAndAfterACheckpoint) {
  ASSERT_EQ(execute(path_, make_write(16, fill_bytes('a', 2 * kBlockSize))).status,
            StatusCode::kGood);
  for (int round = 0; round < 2; ++round) {
    const Bytes list = execute(path_, {.cdb = make_block_cdb(0x9e12, 3, 56), .read_size = 56}).data;
    ASSERT_EQ(list.size(), 56);
    const auto read_descriptor = [&list](size_t index) {
      const ByteSpan bytes = ByteSpan(list).subspan(8 + (16 * index));
      return std::array{scsi::read_big_endian(bytes, 0, 8), scsi::read_big_endian(bytes, 8, 4),
                        scsi::read_big_endian(bytes, 12, 1)};
    };
    EXPECT_THAT(read_descriptor(0), ElementsAre(3, 13, 1));
    EXPECT_THAT(read_descriptor(1), ElementsAre(16, 16, 0));
    EXPECT_THAT(read_descriptor(2), ElementsAre(32, testing::Ge(131'000), 1));
    wait_for_checkpoint();
  }
}

TEST_F(IscsiCommandTest, CompareAndWriteReportsTheFirstDifference) {
  Bytes stored = fill_bytes('a', 255 * kSectorSize);
  ASSERT_EQ(execute(path_, make_write(3, stored)).status, StatusCode::kGood);
  for (const char value : {'b', 'c'}) {
    Bytes wrong = stored;
    wrong[70'000] = wrong[90'000] = std::byte{'x'};
    const Bytes data = fill_bytes(value, stored.size());
    const CommandResult result = execute(path_, make_compare_and_write(3, wrong, data));
    EXPECT_EQ(result.sense_code, SenseCode::kMiscompare);
    EXPECT_EQ(result.information, 70'000);
    EXPECT_EQ(read_natively(3 * kSectorSize, stored.size()), stored);
    EXPECT_EQ(execute(path_, make_compare_and_write(3, stored, data)).status, StatusCode::kGood);
    EXPECT_EQ(read_natively(3 * kSectorSize, stored.size()), data);
    stored = data;
    wait_for_checkpoint();
  }
}

// The block is in the store, so each comparison takes the time of a disk read.
TEST_F(IscsiCommandTest, CompareAndWriteIsAtomicAgainstOtherHosts) {
  administer([](proto::Command& command) {
    command.mutable_access()->set_volume_name("data");
    command.mutable_access()->set_is_shared(true);
  });
  const proto::HostRecord other = register_host("beta");
  map_volume("data", other);
  const Path rival = log_in(0, make_login_options(cluster_.get_pool(), other));
  for (int round = 0; round < 12; ++round) {
    const uint64_t sector = round * 1024UL;
    ASSERT_EQ(execute(path_, make_write(sector, fill_bytes('0'))).status, StatusCode::kGood);
    wait_for_checkpoint();
    const uint32_t tag =
        path_->submit_command(make_compare_and_write(sector, fill_bytes('0'), fill_bytes('a')));
    world_.run_for(std::chrono::microseconds(20 * round));
    const bool is_rival_comparing = round % 2 == 0;
    const StatusCode rival_status =
        execute(rival, is_rival_comparing
                           ? make_compare_and_write(sector, fill_bytes('0'), fill_bytes('b'))
                           : make_write(sector, fill_bytes('b')))
            .status;
    const bool has_won = wait_for_result(path_, tag).status == StatusCode::kGood;
    const bool is_own_data_expected = is_rival_comparing && has_won;
    EXPECT_EQ(rival_status == StatusCode::kGood, !is_own_data_expected);
    EXPECT_EQ(read_natively(sector * kSectorSize, kBlockSize),
              fill_bytes(is_own_data_expected ? 'a' : 'b'));
  }
}

TEST_F(IscsiCommandTest, AnAbandonedComparisonUnlocksItsRange) {
  ASSERT_EQ(write_block(path_, 'a'), StatusCode::kGood);
  wait_for_checkpoint();
  path_->submit_task_request(
      1, path_->submit_command(make_compare_and_write(0, fill_bytes('a'), fill_bytes('x'))));
  EXPECT_EQ(write_block(path_, 'b'), StatusCode::kGood);
  world_.run_for(seconds(1));
  EXPECT_EQ(read_block_natively(), 'b');
}

class IscsiBufferTest : public IscsiFixture {};

TEST_F(IscsiBufferTest, LargeTransfersBeyondTheMemoryBudgetAllComplete) {
  constexpr size_t kCommandCount = 16;
  CommandRequest write = make_write(0, fill_bytes('a', 4 * kMiB));
  write.max_immediate_size = 64 * kKiB;
  const std::array paths{log_in(), log_in(), log_in()};
  std::vector<uint32_t> tags;
  tags.reserve(kCommandCount * paths.size());
  for (size_t index = 0; index < kCommandCount * paths.size(); ++index) {
    tags.push_back(paths[index % paths.size()]->submit_command(write));
  }
  for (size_t index = 0; index < tags.size(); ++index) {
    ASSERT_EQ(wait_for_result(paths[index % paths.size()], tags[index]).status, StatusCode::kGood);
  }
}

}  // namespace
}  // namespace pairstore::iscsi
