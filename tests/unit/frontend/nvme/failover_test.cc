#include "unit/frontend/nvme/nvme_fixture.h"

namespace pairstore::nvme {
namespace {

using std::chrono::seconds;
using enum StatusCode;

// In the tests of late writes, the host abandons the write of '1' and its path, retries the write
// on another path, and then writes '2'.
class NvmeFailoverTest : public NvmeFixture {
 protected:
  void retry_and_overwrite(const Path& path) {
    EXPECT_EQ(write_block(path, '1'), kSuccess);
    EXPECT_EQ(write_block(path, '2'), kSuccess);
  }

  void expect_later_write_remains() {
    world_.run_for(seconds(10));
    EXPECT_EQ(read_block_natively(), '2');
  }

  Path connect_with_keep_alive() {
    ConnectOptions options = make_connect_options(host_);
    options.keep_alive_timeout_ms = 2000;
    return connect_path(0, options);
  }

  Path home_ = connect_path(0);
  Path partner_ = connect_path(1);
};

TEST_F(NvmeFailoverTest, OnlyTheOwnerIsOptimizedAndServes) {
  EXPECT_EQ(read_ana_state(home_), AnaState::kOptimized);
  EXPECT_EQ(read_ana_state(partner_), AnaState::kInaccessible);
  EXPECT_NE(home_.controller_id, partner_.controller_id);
  EXPECT_EQ(write_block(home_, 'a'), kSuccess);
  EXPECT_EQ(write_block(partner_, 'b'), kAnaInaccessible);
  EXPECT_EQ(read_block_natively(), 'a');
}

TEST_F(NvmeFailoverTest, HandoverKeepsConnectionsAndRefusesUnexecutedCommands) {
  limit_request_rate(1);
  ASSERT_TRUE(cluster_.wait_until_healthy());
  ASSERT_EQ(write_block(home_, 'a'), kSuccess);
  const uint16_t write_id = submit_write(home_, 'b');
  const uint16_t deallocate_id = home_.io->submit_command(
      make_deallocate(kVolumeId, {{.sector_count = 1}, {.sector_count = 2}}));
  hand_over(0);
  EXPECT_EQ(wait_for_response(*home_.io, write_id).status, kInternalPathError);
  EXPECT_EQ(wait_for_response(*home_.io, deallocate_id).status, kInternalPathError);
  EXPECT_EQ(read_block_natively(), 'a');
  acknowledge_event(partner_, kAnaEvent);
  EXPECT_EQ(write_block(partner_, 'b'), kSuccess);
  wait_for_ana_state(home_, AnaState::kInaccessible);

  hand_over(1);
  const uint16_t early_id = submit_write(home_, 'c');
  acknowledge_event(home_, kAnaEvent);
  EXPECT_EQ(wait_for_response(*home_.io, early_id).status, kSuccess);
  EXPECT_EQ(read_block_natively(), 'c');
}

TEST_F(NvmeFailoverTest, HandoverNeverLeavesBothPathsInaccessible) {
  hand_over(0);
  EXPECT_EQ(read_ana_state(home_), AnaState::kNonOptimized);
  EXPECT_EQ(read_ana_state(partner_), AnaState::kOptimized);
  EXPECT_EQ(write_block(home_, 'x'), kInternalPathError);
  wait_for_ana_state(home_, AnaState::kInaccessible);
  EXPECT_EQ(write_block(home_, 'x'), kAnaInaccessible);
  EXPECT_EQ(read_block_natively(), '\0');
}

TEST_F(NvmeFailoverTest, HostWithoutAnaEventsReconnectsAfterATakeover) {
  Capsule disable_events = make_enable_events();
  disable_events.command.dword11 = 0;
  execute_command(*partner_.admin, disable_events);
  hand_over(0);
  submit_write(partner_, 'x');
  EXPECT_TRUE(wait_until_closed(*partner_.io, seconds(2)));
  EXPECT_EQ(read_block_natively(), '\0');
  EXPECT_EQ(write_block(connect_path(1), 'a'), kSuccess);
}

TEST_F(NvmeFailoverTest, HostThatIgnoresAnAnaEventReconnects) {
  hand_over(0);
  EXPECT_EQ(write_block(partner_, 'x'), kConnectionClosed);
  EXPECT_EQ(read_block_natively(), '\0');
}

TEST_F(NvmeFailoverTest, FurtherQueueIsNoProofForAnOlderOne) {
  hand_over(0);
  const uint16_t late_id = submit_write(partner_, 'x');
  const auto delayed_queue = connect_io_queue(partner_, 2);
  world_.run_for(seconds(5));
  EXPECT_FALSE(partner_.io->has_response(late_id));
  EXPECT_EQ(read_block_natively(), '\0');
}

TEST_F(NvmeFailoverTest, PartnerServesAcknowledgedWritesAfterACrash) {
  ASSERT_EQ(write_block(home_, 'a'), kSuccess);
  cluster_.get_controller(0).kill();
  acknowledge_event(partner_, kAnaEvent);
  EXPECT_EQ(
      execute_command(*partner_.io, make_block_command(Opcode::kRead, kVolumeId, 0, kBlockSize))
          .data,
      Bytes(kBlockSize, std::byte{'a'}));
}

TEST_F(NvmeFailoverTest, LateWriteAfterAReconnectToTheSameController) {
  retry_and_overwrite(connect_path(0));
  EXPECT_EQ(write_block(home_, '1'), kConnectionClosed);
  expect_later_write_remains();
}

TEST_F(NvmeFailoverTest, CloneBehindTheSameAddressCannotReplaceALiveOriginal) {
  const Path original = connect_with_keep_alive();
  const Path clone = connect_with_keep_alive();
  for (char value = 'a'; value < 'k'; ++value) {
    ASSERT_EQ(write_block(original, value), kSuccess);
    EXPECT_EQ(write_block(clone, 'x'), kAnaInaccessible);
    EXPECT_EQ(read_block_natively(), value);
    world_.run_for(seconds(1));
  }
}

TEST_F(NvmeFailoverTest, StandbyTakesOverAtOnceWhenTheActiveAssociationEnds) {
  Path active = connect_with_keep_alive();
  Path standby = connect_with_keep_alive();
  EXPECT_EQ(read_ana_state(standby), AnaState::kInaccessible);
  active.admin.reset();
  const TimePoint start_time = process_.get_time();
  wait_for_ana_state(standby, AnaState::kOptimized);
  retry_and_overwrite(standby);
  EXPECT_LT(process_.get_time() - start_time, std::chrono::milliseconds(50));
  EXPECT_EQ(write_block(active, '1'), kConnectionClosed);

  const Path restored = connect_with_keep_alive();
  EXPECT_EQ(write_block(restored, 'x'), kAnaInaccessible);
  EXPECT_EQ(write_block(standby, '3'), kSuccess);
}

TEST_F(NvmeFailoverTest, LateWriteOnAnAbandonedStandbyThatBecomesActive) {
  Path active = connect_with_keep_alive();
  const Path abandoned = connect_with_keep_alive();
  retry_and_overwrite(active);
  active = {};
  world_.run_for(std::chrono::milliseconds(200));
  ASSERT_EQ(read_ana_state(abandoned), AnaState::kOptimized);
  submit_write(abandoned, '1');
  expect_later_write_remains();
}

TEST_F(NvmeFailoverTest, HostHasAtMostEightAssociations) {
  std::vector<Path> paths(9);
  std::ranges::generate(paths, [this] { return connect_with_keep_alive(); });
  EXPECT_EQ(write_block(paths[0], 'a'), kSuccess);
  EXPECT_EQ(write_block(paths[1], 'x'), kConnectionClosed);
  EXPECT_EQ(write_block(paths[2], 'x'), kAnaInaccessible);
}

TEST_F(NvmeFailoverTest, ReconnectReplacesAnAssociationThatMissesItsKeepAlive) {
  const Path abandoned = connect_with_keep_alive();
  Path path = connect_with_keep_alive();
  world_.run_for(seconds(1));
  wait_for_ana_state(path, AnaState::kInaccessible);
  wait_for_ana_state(path, AnaState::kOptimized);
  retry_and_overwrite(path);
  EXPECT_EQ(write_block(abandoned, '1'), kConnectionClosed);
  expect_later_write_remains();
}

TEST_F(NvmeFailoverTest, WriteThatWaitsInThePoolEndsWithItsAssociation) {
  limit_request_rate(1);
  ASSERT_EQ(write_block(home_, '2'), kSuccess);
  submit_write(home_, '1');
  world_.run_for(std::chrono::milliseconds(10));
  const Path path = connect_path(0);
  expect_later_write_remains();
}

TEST_F(NvmeFailoverTest, LateWriteAfterAPlannedTakeoverAndGiveback) {
  hand_over(0);
  acknowledge_event(partner_, kAnaEvent);
  retry_and_overwrite(partner_);
  world_.run_for(seconds(2));
  acknowledge_event(home_, kAnaEvent);
  hand_over(1);

  // All that the host could have sent before the giveback is delayed together with the write.
  acknowledge_event(home_, kAnaEvent);
  home_.admin->submit_command(make_get_log(LogPage::kAna, kBlockSize));
  home_.admin->submit_command({{.opcode = Opcode::kKeepAlive}});
  const uint16_t late_id = submit_write(home_, '1');
  expect_later_write_remains();
  EXPECT_FALSE(home_.io->is_closed());

  const Path path = connect_path(0);
  EXPECT_EQ(wait_for_response(*home_.io, late_id).status, kConnectionClosed);
  expect_later_write_remains();
  EXPECT_EQ(write_block(path, '3'), kSuccess);
}

TEST_F(NvmeFailoverTest, LateWriteOnAFrozenOwnerThatGetsThePoolBack) {
  ASSERT_EQ(write_block(home_, '0'), kSuccess);
  cluster_.get_controller(0).get_process().freeze();
  const uint16_t late_id = submit_write(home_, '1');
  acknowledge_event(partner_, kAnaEvent);
  retry_and_overwrite(partner_);
  cluster_.get_controller(0).get_process().resume();
  EXPECT_EQ(wait_for_response(*home_.io, late_id).status, kConnectionClosed);
  wait_for_mirror(0);
  home_ = connect_path(0);
  hand_over(1);
  expect_later_write_remains();
}

TEST_F(NvmeFailoverTest, StaleMirrorReportsNoSizeAndAcceptsNoHost) {
  const Capsule identify = make_identify(IdentifyType::kNamespace, kVolumeId);
  cluster_.set_pair_link_cut(true);
  world_.run_for(seconds(5));
  EXPECT_EQ(execute_command(*partner_.admin, identify).status, kInternalPathError);
  EXPECT_EQ(execute_command(*open_queue(1), make_connect(make_connect_options(host_))).status,
            kControllerBusy);
  EXPECT_EQ(write_block(home_, 'a'), kSuccess);

  cluster_.set_pair_link_cut(false);
  acknowledge_event(partner_, kNamespaceEvent);
  EXPECT_EQ(execute_command(*partner_.admin, identify).status, kSuccess);
}

TEST_F(NvmeFailoverTest, IsolatedOwnerReleasesItsCommandsAndIsInaccessible) {
  ASSERT_EQ(write_block(home_, '0'), kSuccess);
  cluster_.set_controller_isolated(0, true);
  submit_write(home_, '1');
  ASSERT_TRUE(wait_until_closed(*home_.io, seconds(6)));
  acknowledge_event(partner_, kAnaEvent);
  retry_and_overwrite(partner_);

  const Path reconnected = connect_path(0);
  EXPECT_EQ(read_ana_state(reconnected), AnaState::kInaccessible);
  EXPECT_EQ(write_block(reconnected, 'x'), kAnaInaccessible);
  cluster_.set_controller_isolated(0, false);
  expect_later_write_remains();
  EXPECT_FALSE(reconnected.admin->is_closed());
}

TEST_F(NvmeFailoverTest, IsolatedOwnerResumesIfNoPartnerHasTakenThePool) {
  cluster_.get_controller(1).get_process().freeze();
  cluster_.set_controller_isolated(0, true);
  submit_write(home_, '1');
  ASSERT_TRUE(wait_until_closed(*home_.io, seconds(6)));
  Path reconnected = connect_path(0);
  EXPECT_EQ(write_block(reconnected, '1'), kAnaInaccessible);

  cluster_.set_controller_isolated(0, false);
  wait_for_ana_state(reconnected, AnaState::kOptimized);
  retry_and_overwrite(reconnected);
  expect_later_write_remains();
}

TEST_F(NvmeFailoverTest, FormerOwnerReportsNoSizeBeforeItNoticesItsIsolation) {
  const Capsule identify = make_identify(IdentifyType::kNamespace, kVolumeId);
  ASSERT_EQ(write_block(home_, '0'), kSuccess);
  cluster_.set_controller_isolated(0, true);
  EXPECT_EQ(execute_command(*home_.admin, identify).status, kConnectionClosed);
  EXPECT_EQ(execute_command(*connect_path(0).admin, identify).status, kInternalPathError);
}

TEST_F(NvmeFailoverTest, AssociationThatConnectsToAFormerOwnerStaysOpen) {
  home_ = {};
  world_.run_for(seconds(1));
  cluster_.set_controller_isolated(0, true);
  const Path path = connect_path(0);
  wait_for_owner(1);
  cluster_.set_controller_isolated(0, false);
  EXPECT_EQ(write_block(path, 'x'), kAnaInaccessible);
}

TEST_F(NvmeFailoverTest, PoolMovesToTheOnlyControllerThatHostsReach) {
  for (simulation::Machine& machine : world_.get_machines()) {
    if (machine.get_name() == "administrator") machine.power_off();
  }
  home_ = {};
  acknowledge_event(partner_, kAnaEvent);
  EXPECT_EQ(write_block(partner_, 'a'), kSuccess);
  world_.run_for(seconds(5));
  const Status giveback = world_.run_task(cluster_.hand_over(1));
  ASSERT_FALSE(giveback);
  EXPECT_THAT(giveback.error().message, testing::HasSubstr("none of the attached hosts"));
}

}  // namespace
}  // namespace pairstore::nvme
