#include "frontend/scsi/path_probe.h"

#include "unit/frontend/iscsi/iscsi_fixture.h"

namespace pairstore::iscsi {
namespace {

class IscsiPathProbeTest : public IscsiFixture {
 protected:
  static constexpr const char* kReadCapacity = "25000000000000000000";

  // Checks the path as multipathd does, and waits for its next polling interval.
  void check_path(const Path& path, uint16_t lun = 0) {
    while (std::to_underlying(test_unit(path, lun)) >> 16U == 6) {
    }
    world_.run_for(seconds(1));
  }
  std::string get_veto() {
    return cluster_.get_controller(cluster_.find_owner().value()).get_status().handover_veto();
  }
  static auto names_probing_host() {
    return testing::AllOf(testing::HasSubstr("still probing"), testing::EndsWith("'alpha'"));
  }

  const Path home_ = log_in(0);
};

TEST_F(IscsiPathProbeTest, AHandoverWaitsForTwoChecksAfterTheScan) {
  const Path partner = log_in(1);
  world_.run_for(milliseconds(600));
  test_unit(partner);  // Of a slow scan.
  execute(partner, {.cdb = kReadCapacity, .read_size = 8});
  world_.run_for(seconds(2));
  EXPECT_THAT(get_veto(), names_probing_host());
  check_path(partner);
  const Status refusal = world_.run_task(cluster_.hand_over(0));
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, names_probing_host());
  check_path(partner);
  EXPECT_EQ(get_veto(), "");
  execute(partner, {.cdb = kReadCapacity, .read_size = 8});
  world_.run_for(seconds(1));
  EXPECT_TRUE(world_.run_task(cluster_.hand_over(0)));
}

TEST_F(IscsiPathProbeTest, TheRetriesOfASlowScanAreNoChecks) {
  const Path partner = connect(1);
  ASSERT_EQ(partner->log_in(make_options()), LoginStatus::kSuccess);
  execute(partner, {.cdb = "120000002400", .read_size = 36});  // INQUIRY
  for (int retry = 0; retry < 3; ++retry) {
    check_path(partner);
    EXPECT_THAT(get_veto(), names_probing_host());
  }
  execute(partner, {.cdb = kReadCapacity, .read_size = 8});
  world_.run_for(scsi::PathProbe::kScanStepTimeout);
  for (int count = 0; count < 2; ++count) check_path(partner);
  EXPECT_THAT(get_veto(), names_probing_host());
  world_.run_for(scsi::PathProbe::kScanStepTimeout);
  EXPECT_EQ(get_veto(), "");
}

TEST_F(IscsiPathProbeTest, EveryLogicalUnitNeedsItsChecks) {
  create_volume("second");
  map_volume("second", host_);
  world_.run_for(seconds(1));
  const Path partner = log_in(1);
  for (const uint16_t lun : {0, 0, 0, 1}) check_path(partner, lun);
  EXPECT_THAT(get_veto(), names_probing_host());
  check_path(partner, 1);
  EXPECT_EQ(get_veto(), "");
}

TEST_F(IscsiPathProbeTest, AGivebackWaitsUntilTheHostHasReinstatedTheFormerOwner) {
  const Path partner = log_in(1);
  for (const Path* path : {&home_, &partner, &home_, &partner}) check_path(*path);
  ASSERT_TRUE(world_.run_task(cluster_.hand_over(0)));
  wait_for_mirror();
  EXPECT_FALSE(world_.run_task(cluster_.hand_over(1)));
  check_path(home_);
  EXPECT_THAT(get_veto(), names_probing_host());
  check_path(home_);
  EXPECT_TRUE(world_.run_task(cluster_.hand_over(1)));
}

TEST_F(IscsiPathProbeTest, RefusedReadsRestartTheProbeUntilTheTimeout) {
  const Path partner = log_in(1);
  for (int count = 0; count < 2; ++count) check_path(partner);
  ASSERT_EQ(get_veto(), "");
  for (int second = 0; second < 15; ++second) {
    ASSERT_EQ(execute(partner, make_read(0, kBlockSize)).sense_code, SenseCode::kStandbyState);
    world_.run_for(seconds(1));
    if (second == 0) {
      EXPECT_THAT(get_veto(), names_probing_host());
    }
  }
  EXPECT_EQ(get_veto(), "");
}

TEST_F(IscsiPathProbeTest, AHostWithoutPathChecksDelaysAHandoverOnlyUntilTheTimeout) {
  const Path partner = log_in(1);
  home_->answers_target = partner->answers_target = true;
  world_.run_for(scsi::PathProbe::kTimeout - seconds(1));
  EXPECT_THAT(get_veto(), names_probing_host());
  world_.run_for(seconds(2));
  EXPECT_EQ(get_veto(), "");
}

TEST_F(IscsiPathProbeTest, AHandoverWaitsLongerForAHostThatChecksItsOtherPath) {
  for (int count = 0; count < 2; ++count) check_path(home_);
  const Path partner = log_in(1);
  world_.run_for(2 * scsi::PathProbe::kTimeout);
  EXPECT_THAT(get_veto(), names_probing_host());
  for (int count = 0; count < 2; ++count) check_path(partner);
  EXPECT_EQ(get_veto(), "");
}

TEST_F(IscsiPathProbeTest, AHandoverWaitsAsLongAsUdevMayDelayTheScannedPath) {
  for (int count = 0; count < 2; ++count) check_path(home_);
  const Path partner = log_in(1);
  execute(partner, {.cdb = kReadCapacity, .read_size = 8});
  world_.run_for(seconds(180));
  EXPECT_THAT(get_veto(), names_probing_host());
  for (int count = 0; count < 2; ++count) check_path(partner);
  EXPECT_EQ(get_veto(), "");
}

TEST_F(IscsiPathProbeTest, ChecksThatBeginLongAfterTheScanCountAsRegular) {
  world_.run_for(2 * scsi::PathProbe::kMaxCheckInterval);
  for (int count = 0; count < 2; ++count) check_path(home_);
  const Path partner = log_in(1);
  world_.run_for(2 * scsi::PathProbe::kTimeout);
  EXPECT_THAT(get_veto(), names_probing_host());
}

TEST_F(IscsiPathProbeTest, AHostThatStopsItsChecksDelaysAHandoverOnlyUntilTheLongerTimeout) {
  for (int count = 0; count < 2; ++count) check_path(home_);
  const Path partner = log_in(1);
  world_.run_for(kMaxProbeDuration - seconds(1));
  EXPECT_THAT(get_veto(), names_probing_host());
  world_.run_for(seconds(2));
  EXPECT_EQ(get_veto(), "");
}

TEST_F(IscsiPathProbeTest, AUnitThatTheHostChecksOnlyOnTheOwnerVetoesAHandoverWithoutTimeout) {
  const Path partner = log_in(1);
  create_volume("second");
  map_volume("second", host_);
  for (const uint16_t lun : {0, 0, 1, 1}) check_path(home_, lun);
  world_.run_for(2 * kMaxProbeDuration);
  EXPECT_THAT(get_veto(), names_probing_host());
  check_path(partner, 1);
  EXPECT_EQ(get_veto(), "");
}

TEST_F(IscsiPathProbeTest, OnlyASessionThatListsNoLunsIsAskedToScan) {
  const Path recovered = log_in(1);
  list_luns(home_);
  world_.run_for(seconds(3));
  EXPECT_FALSE(home_->has_pdu(kReservedTag));
  EXPECT_EQ(recovered->wait_for_pdu(kReservedTag).value().header.get_opcode(),
            Opcode::kAsyncMessage);
  EXPECT_FALSE(recovered->has_pdu(kReservedTag));
}

TEST_F(IscsiPathProbeTest, AHostThatReachesOnlyThePartnerDoesNotDelayAHandover) {
  const Path partner = log_in(1);
  home_->delay_output();
  partner->answers_target = true;
  world_.run_for(seconds(12));
  EXPECT_EQ(get_veto(), "");
}

TEST_F(IscsiPathProbeTest, AHandoverToAStalledHostDoesNotWaitForAProbe) {
  const proto::HostRecord beta = register_host("beta");
  map_volume("data", beta);
  world_.run_for(seconds(1));
  const Path stalled_path = log_in(1, make_login_options(cluster_.get_pool(), beta));
  world_.run_for(seconds(10));
  const Path partner = log_in(1);
  world_.run_for(seconds(1));
  EXPECT_THAT(get_veto(), names_probing_host());
  world_.run_for(seconds(9));
  EXPECT_EQ(cluster_.find_owner(), 1);
}

}  // namespace
}  // namespace pairstore::iscsi
