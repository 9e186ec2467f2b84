#include "unit/frontend/iscsi/iscsi_fixture.h"

namespace pairstore::iscsi {
namespace {

// In the tests of late writes, the host abandons the write of '1' and its session, retries the
// write in another session, and then writes '2'.
class IscsiFailoverTest : public IscsiFixture {
 protected:
  static constexpr uint64_t kOptimized = 0;
  static constexpr uint64_t kStandby = 2;
  static constexpr uint64_t kTransitioning = 15;

  static StatusCode write_after_attentions(const Path& path, char value) {
    while (test_unit(path) == SenseCode::kAccessStateChanged) {
    }
    return write_block(path, value);
  }
  static void retry_and_overwrite(const Path& path) {
    EXPECT_EQ(write_after_attentions(path, '1'), StatusCode::kGood);
    EXPECT_EQ(write_block(path, '2'), StatusCode::kGood);
  }
  // There are several, because a unit attention stops only the first.
  static void abandon_writes(const Path& path) {
    path->delay_output();
    for (int count = 0; count < 3; ++count) submit_write(path, '1');
  }
  void expect_later_write_remains(const Path& abandoned) {
    abandoned->deliver_delayed_output();
    world_.run_for(seconds(10));
    EXPECT_EQ(read_block_natively(), '2');
  }
  static std::pair<uint64_t, uint64_t> read_port_states(const Path& path) {
    const Bytes list = execute(path, {.cdb = "a30a0000000000000100", .read_size = 256}).data;
    return {scsi::read_big_endian(list, 4, 1), scsi::read_big_endian(list, 16, 1)};
  }

  Path home_ = log_in(0);
  Path partner_ = log_in(1);
};

TEST_F(IscsiFailoverTest, OnlyTheOwnerIsOptimizedAndServes) {
  EXPECT_EQ(read_port_states(home_), std::pair(kOptimized, kStandby));
  EXPECT_EQ(read_port_states(partner_), std::pair(kOptimized, kStandby));
  EXPECT_EQ(write_block(home_, 'a'), StatusCode::kGood);
  EXPECT_EQ(execute(partner_, make_write(0, fill_bytes('b'))).sense_code, SenseCode::kStandbyState);
  EXPECT_EQ(test_unit(partner_), SenseCode::kStandbyState);
  EXPECT_EQ(read_block_natively(), 'a');
}

TEST_F(IscsiFailoverTest, HandoverKeepsSessionsAndRefusesWritesOnlyOnceThePartnerServes) {
  limit_request_rate(1);
  wait_for_mirror();
  ASSERT_EQ(write_block(home_, 'a'), StatusCode::kGood);
  const uint32_t tag = submit_write(home_, 'b');
  Task<Status> handover = start_handover(0);
  EXPECT_EQ(wait_for_result(home_, tag).sense_code, SenseCode::kStandbyState);
  EXPECT_EQ(cluster_.find_owner(), 1);
  EXPECT_TRUE(world_.run_task(std::move(handover)));
  EXPECT_EQ(read_block_natively(), 'a');
  for (const Path* path : {&home_, &partner_}) {
    EXPECT_EQ(test_unit(*path), SenseCode::kAccessStateChanged);
    EXPECT_EQ(read_port_states(*path), std::pair(kStandby, kOptimized));
  }
  EXPECT_EQ(write_block(partner_, 'b'), StatusCode::kGood);
  hand_over(1);
  EXPECT_EQ(write_after_attentions(home_, 'c'), StatusCode::kGood);
  EXPECT_EQ(read_block_natively(), 'c');
}

TEST_F(IscsiFailoverTest, PartnerServesAcknowledgedWritesAfterACrash) {
  ASSERT_EQ(write_block(home_, 'a'), StatusCode::kGood);
  cluster_.get_controller(0).kill();
  wait_for_owner(1);
  EXPECT_EQ(test_unit(partner_), SenseCode::kAccessStateChanged);
  EXPECT_EQ(execute(partner_, make_read(0, kBlockSize)).data, fill_bytes('a'));
  EXPECT_EQ(write_block(partner_, 'b'), StatusCode::kGood);
}

TEST_F(IscsiFailoverTest, IsolatedOwnerClosesItsSessionsAndAcceptsNoLogin) {
  ASSERT_EQ(write_block(home_, '0'), StatusCode::kGood);
  cluster_.set_controller_isolated(0, true);
  submit_write(home_, '1');
  ASSERT_TRUE(wait_until_closed(home_, seconds(6)));
  EXPECT_EQ(connect(0)->log_in(make_options()), LoginStatus::kServiceUnavailable);
  retry_and_overwrite(partner_);
  cluster_.set_controller_isolated(0, false);
  world_.run_for(seconds(10));
  EXPECT_EQ(read_block_natively(), '2');
}

TEST_F(IscsiFailoverTest, IsolatedOwnerResumesIfNoPartnerHasTakenThePool) {
  cluster_.get_controller(1).power_off();
  // Unless the mirror is stale before the cut, the owner also waits for its partner afterwards.
  world_.run_for(seconds(5));
  ASSERT_EQ(write_block(home_, '0'), StatusCode::kGood);
  cluster_.set_controller_isolated(0, true);
  submit_write(home_, '1');
  ASSERT_TRUE(wait_until_closed(home_, seconds(6)));
  cluster_.set_controller_isolated(0, false);
  world_.run_for(seconds(5));
  retry_and_overwrite(log_in(0));
  EXPECT_EQ(read_block_natively(), '2');
}

TEST_F(IscsiFailoverTest, OwnerDescribesNoUnitWithoutProofOfOwnership) {
  ASSERT_EQ(write_block(home_, '0'), StatusCode::kGood);
  cluster_.set_controller_isolated(0, true);
  std::vector<uint32_t> tags;
  // REPORT LUNS, INQUIRY of the serial number, and READ CAPACITY.
  for (const char* cdb : {"a0000000000000000100", "1201800100", "25"}) {
    tags.push_back(home_->submit_command({.cdb = cdb, .read_size = 256}));
  }
  for (const uint32_t tag : tags) EXPECT_EQ(wait_for_result(home_, tag).status, kConnectionClosed);
}

TEST_F(IscsiFailoverTest, APortThatKnowsNoOwnerTransitionsAndSparesTheOtherGroup) {
  cluster_.set_pair_link_cut(true);
  world_.run_for(seconds(10));
  ASSERT_EQ(cluster_.find_owner(), 0);
  EXPECT_EQ(test_unit(partner_), SenseCode::kStateTransition);
  EXPECT_EQ(read_port_states(partner_), std::pair(kOptimized, kTransitioning));
  world_.run_for(seconds(60));
  EXPECT_EQ(test_unit(partner_), SenseCode::kAccessStateChanged);
  EXPECT_EQ(test_unit(partner_), SenseCode::kStandbyState);
  EXPECT_EQ(write_block(home_, 'a'), StatusCode::kGood);
}

TEST_F(IscsiFailoverTest, LateWriteAfterAReinstatement) {
  abandon_writes(home_);
  LoginOptions options = make_options();
  options.isid = 1;
  retry_and_overwrite(log_in(0, options));
  EXPECT_TRUE(wait_until_closed(home_));
  expect_later_write_remains(home_);
}

TEST_F(IscsiFailoverTest, LateWriteAfterARetryInANewSession) {
  abandon_writes(home_);
  retry_and_overwrite(log_in(0));
  expect_later_write_remains(home_);
}

TEST_F(IscsiFailoverTest, LateWriteAfterARetryInAnOlderSessionThatHasEnded) {
  const Path abandoned = log_in(0);
  ASSERT_EQ(write_block(abandoned, '0'), StatusCode::kGood);
  abandon_writes(abandoned);
  retry_and_overwrite(home_);
  home_.reset();
  world_.run_for(seconds(1));
  expect_later_write_remains(abandoned);
}

TEST_F(IscsiFailoverTest, LateWriteAfterTheRetryHasLeftTheHistory) {
  abandon_writes(home_);
  const Path path = log_in(0);
  retry_and_overwrite(path);
  for (int count = 0; count < 1100; ++count) {
    ASSERT_EQ(execute(path, make_write(8, fill_bytes('x', kSectorSize))).status, StatusCode::kGood);
  }
  expect_later_write_remains(home_);
}

TEST_F(IscsiFailoverTest, LateDataOfARequestedWrite) {
  CommandRequest write = make_write(0, fill_bytes('1'));
  write.max_immediate_size = 0;
  home_->submit_command(write);
  home_->delay_output();
  home_->answers_target = true;
  ASSERT_TRUE(world_.run_until([this] { return !home_->transfer_requests.empty(); }));
  home_->answers_target = false;
  retry_and_overwrite(log_in(0));
  expect_later_write_remains(home_);
}

TEST_F(IscsiFailoverTest, LateWriteAfterATakeoverAndAGiveback) {
  abandon_writes(home_);
  hand_over(0);
  retry_and_overwrite(partner_);
  hand_over(1);
  expect_later_write_remains(home_);
}

TEST_F(IscsiFailoverTest, LateWriteToAFrozenOwnerThatResumes) {
  cluster_.get_controller(0).get_process().freeze();
  submit_write(home_, '1');
  wait_for_owner(1);
  retry_and_overwrite(partner_);
  cluster_.get_controller(0).get_process().resume();
  EXPECT_TRUE(wait_until_closed(home_));
  expect_later_write_remains(home_);
}

TEST_F(IscsiFailoverTest, WriteThatWaitsInThePoolPrecedesItsRetry) {
  const Path path = log_in(0);
  limit_request_rate(1);
  ASSERT_EQ(write_block(home_, '0'), StatusCode::kGood);
  for (int count = 0; count < 3; ++count) submit_write(home_, '1');
  world_.run_for(milliseconds(10));
  home_->delay_output();
  retry_and_overwrite(path);
  expect_later_write_remains(home_);
}

TEST_F(IscsiFailoverTest, TheRestOfAnAbandonedWriteSameDoesNotFollowItsRetry) {
  const Path path = log_in(0);
  limit_request_rate(1);
  constexpr uint64_t kLastSector = 4 * scsi::kMaxTransferSectorCount;
  home_->submit_command({make_block_cdb(0x9300, 0, kLastSector + 1), fill_bytes('1', kSectorSize)});
  home_->delay_output();
  world_.run_for(milliseconds(10));
  ASSERT_EQ(execute(path, make_write(kLastSector, fill_bytes('2'))).status, StatusCode::kGood);
  world_.run_for(seconds(20));
  EXPECT_EQ(read_natively(kLastSector * kSectorSize, kBlockSize), fill_bytes('2'));
}

TEST_F(IscsiFailoverTest, LiveSessionsShareABlockAndNeedPingsOnlyForOverlaps) {
  const std::array paths{log_in(0), log_in(0)};
  for (uint64_t index = 0; index < 3000; ++index) {
    ASSERT_EQ(
        execute(paths[index % 2], make_write(index % 64, fill_bytes('x', kSectorSize))).status,
        StatusCode::kGood);
  }
  EXPECT_EQ(paths[0]->ping_count + paths[1]->ping_count, 0);
  for (char value = 'a'; value < 'z'; ++value) {
    const uint32_t tag = submit_write(paths[0], value);
    ASSERT_EQ(write_block(paths[1], value), StatusCode::kGood);
    ASSERT_EQ(wait_for_result(paths[0], tag).status, StatusCode::kGood);
    EXPECT_EQ(read_block_natively(), value);
  }
}

TEST_F(IscsiFailoverTest, ASilentSessionStopsBeingAPathAndIsClosedLater) {
  ASSERT_TRUE(cluster_.wait_until_healthy());
  partner_->delay_output();
  world_.run_for(seconds(11));
  const proto::PoolStatus status = cluster_.get_controller(0).get_status();
  ASSERT_EQ(status.hosts_size(), 1);
  EXPECT_EQ(status.hosts(0).protocol(), "iscsi");
  EXPECT_EQ(status.hosts(0).local_path(), proto::PATH_STATE_LIVE);
  EXPECT_EQ(status.hosts(0).partner_path(), proto::PATH_STATE_DOWN);
  EXPECT_FALSE(partner_->is_closed());
  EXPECT_TRUE(wait_until_closed(partner_, seconds(120)));
  EXPECT_FALSE(home_->is_closed());
}

TEST_F(IscsiFailoverTest, HostsReadWhileTheirSessionsWaitForAFullJournal) {
  administer([](proto::Command& command) {
    command.mutable_access()->set_volume_name("data");
    command.mutable_access()->set_is_shared(true);
  });
  std::vector<LoginOptions> logins;
  for (size_t index = 0; index < 30; ++index) {
    const proto::HostRecord host = register_host(fmt::format("host{}", index));
    map_volume("data", host);
    logins.push_back(make_login_options(cluster_.get_pool(), host));
  }
  const auto set_write_limit = [this](uint64_t bytes_per_second) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster_.get_shelf(index).set_data_write_limit(bytes_per_second);
    }
  };
  const Path writer = log_in();
  set_write_limit(kKiB);
  for (uint64_t first_sector = 0;; first_sector += kBlockSize / kSectorSize) {
    const uint32_t tag = writer->submit_command(make_write(first_sector, fill_bytes('a')));
    if (!world_.run_until([&] { return writer->has_pdu(tag); }, seconds(20))) break;
    ASSERT_EQ(wait_for_result(writer, tag).status, StatusCode::kGood);
  }

  // The first sessions use up the space that remains.
  std::vector<Path> paths;
  for (const LoginOptions& login : logins) {
    const TimePoint start_time = process_.get_time();
    paths.push_back(log_in(0, login));
    ASSERT_EQ(execute(paths.back(), make_read(0, kBlockSize)).data, fill_bytes('a'));
    ASSERT_LT(process_.get_time() - start_time, seconds(3));
  }
  const Path& path = paths.back();
  EXPECT_EQ(execute(path, {.cdb = "16"}).status, StatusCode::kBusy);  // RESERVE(6).
  const uint32_t aborted_tag = path->submit_command(make_write(8, fill_bytes('x')));
  world_.run_for(seconds(1));
  EXPECT_EQ(path->wait_for_pdu(path->submit_task_request(1, aborted_tag))->header.response, 0);
  const uint32_t tag = submit_write(path, 'b');
  EXPECT_EQ(execute(path, make_read(0, kBlockSize)).data, fill_bytes('a'));

  set_write_limit(0);
  EXPECT_EQ(wait_for_result(path, tag).status, StatusCode::kGood);
  EXPECT_EQ(read_block_natively(), 'b');
  EXPECT_EQ(read_natively(kBlockSize, kBlockSize), fill_bytes('a'));
}

}  // namespace
}  // namespace pairstore::iscsi
