#include "unit/frontend/iscsi/iscsi_fixture.h"

namespace pairstore::iscsi {
namespace {

class IscsiSharedVolumeTest : public IscsiFixture {
 protected:
  static constexpr const char* kReserve = "16";
  // CLEAR TASK SET, LOGICAL UNIT RESET and TARGET WARM RESET.
  static constexpr std::array<uint8_t, 3> kUnitWideFunctions{4, 5, 6};

  IscsiSharedVolumeTest() { set_shared(true); }

  void set_shared(bool is_shared) {
    administer([is_shared](proto::Command& command) {
      command.mutable_access()->set_volume_name("data");
      command.mutable_access()->set_is_shared(is_shared);
    });
  }
  Path log_in_new_host(const std::string& name, bool is_read_only = false) {
    const proto::HostRecord host = register_host(name);
    map_volume("data", host, is_read_only);
    return log_in(0, make_login_options(cluster_.get_pool(), host));
  }
  static void execute_task_function(const Path& path, uint8_t function, uint8_t expected = 0) {
    EXPECT_EQ(path->wait_for_pdu(path->submit_task_request(function)).value().header.response,
              expected);
  }
  static void clear_unit_attentions(const Path& path) {
    for (int count = 0; count < 3; ++count) test_unit(path);
  }
};

TEST_F(IscsiSharedVolumeTest, AHostWithoutTheWriterClaimCannotExcludeTheWriter) {
  set_shared(false);
  const Path writer = log_in();
  const Path other = log_in_new_host("beta");
  ASSERT_EQ(write_block(writer, 'a'), StatusCode::kGood);
  EXPECT_EQ(execute(other, {.cdb = kReserve}).status, StatusCode::kReservationConflict);
  EXPECT_EQ(write_block(writer, 'b'), StatusCode::kGood);
  for (const uint8_t function : kUnitWideFunctions) execute_task_function(other, function);
  EXPECT_EQ(test_unit(writer), SenseCode::kNone);

  cluster_.get_controller(0).kill();
  wait_for_owner(1);
  EXPECT_EQ(execute(log_in(1), {.cdb = kReserve}).status, StatusCode::kGood);
}

TEST_F(IscsiSharedVolumeTest, AReservationAppliesOnlyWhileItsHostHasWriteAccess) {
  const Path holder = log_in();
  const Path writer = log_in_new_host("beta");
  ASSERT_EQ(execute(holder, {.cdb = kReserve}).status, StatusCode::kGood);
  ASSERT_EQ(write_block(writer, 'a'), StatusCode::kReservationConflict);
  map_volume("data", host_, /*is_read_only=*/true);
  EXPECT_EQ(write_block(writer, 'a'), StatusCode::kGood);
}

TEST_F(IscsiSharedVolumeTest, AResetAbortsTheWritesThatAwaitTheirDataInOtherSessions) {
  const Path path = log_in();
  const Path other = log_in_new_host("beta");
  CommandRequest write = make_write(0, fill_bytes('x'));
  write.max_immediate_size = 0;
  for (const uint8_t function : kUnitWideFunctions) {
    other->set_reading_paused(true);
    const std::array tags{other->submit_command(write), other->submit_command(write)};
    world_.run_for(milliseconds(10));
    execute_task_function(path, function);
    clear_unit_attentions(path);
    ASSERT_EQ(write_block(path, 'a'), StatusCode::kGood);
    other->set_reading_paused(false);
    for (const uint32_t tag : tags) {
      EXPECT_EQ(wait_for_result(other, tag).status, StatusCode::kTaskAborted);
    }
    EXPECT_EQ(read_block_natively(), 'a');
    clear_unit_attentions(other);
  }
}

TEST_F(IscsiSharedVolumeTest, AResetByAReadOnlyHostDoesNotAffectTheWriter) {
  const Path writer = log_in();
  const Path reader = log_in_new_host("backup", /*is_read_only=*/true);
  ASSERT_EQ(execute(writer, {.cdb = kReserve}).status, StatusCode::kGood);
  limit_request_rate(1);
  ASSERT_EQ(write_block(writer, 'a'), StatusCode::kGood);
  for (const uint8_t function : kUnitWideFunctions) {
    const uint32_t tag = submit_write(writer, 'b');
    world_.run_for(milliseconds(10));
    execute_task_function(reader, function);
    EXPECT_EQ(wait_for_result(writer, tag).status, StatusCode::kGood);
    EXPECT_EQ(test_unit(writer), SenseCode::kNone);
    clear_unit_attentions(reader);
    EXPECT_EQ(execute(reader, make_read(0, kBlockSize)).status, StatusCode::kReservationConflict);
  }
}

TEST_F(IscsiSharedVolumeTest, AResetOnTheStandbyPortAppliesOnTheOwner) {
  const Path holder = log_in_new_host("beta");
  const Path path = log_in(0);
  const Path standby_path = log_in(1);
  limit_request_rate(1);
  for (const uint8_t function : kUnitWideFunctions) {
    ASSERT_EQ(execute(holder, {.cdb = kReserve}).status, StatusCode::kGood);
    ASSERT_EQ(write_block(holder, 'a'), StatusCode::kGood);
    const uint32_t tag = submit_write(holder, 'b');
    world_.run_for(milliseconds(10));
    execute_task_function(standby_path, function);
    EXPECT_EQ(wait_for_result(holder, tag).status, StatusCode::kTaskAborted);
    const bool is_reset = function != kUnitWideFunctions.front();
    for (const Path* other : {&holder, &path}) {
      EXPECT_EQ(test_unit(*other), is_reset ? SenseCode::kLogicalUnitWasReset : SenseCode::kNone);
    }
    EXPECT_EQ(execute(path, {.cdb = kTestUnitReady}).status,
              is_reset ? StatusCode::kGood : StatusCode::kReservationConflict);
    EXPECT_EQ(read_block_natively(), 'a');
  }
}

TEST_F(IscsiSharedVolumeTest, AResetOnTheStandbyPortIsRejectedUnlessItReachesTheOwner) {
  constexpr uint8_t kFunctionRejected = 255;
  const Path holder = log_in_new_host("beta");
  const Path standby_path = log_in(1);
  ASSERT_EQ(execute(holder, {.cdb = kReserve}).status, StatusCode::kGood);
  execute_task_function(standby_path, kUnitWideFunctions[1], kFunctionRejected);
  const Path path = log_in(0);
  cluster_.set_pair_link_cut(true);
  for (int count = 0; count < 2; ++count) {  // Before and after the standby has detected the cut.
    execute_task_function(standby_path, kUnitWideFunctions[1], kFunctionRejected);
  }
  EXPECT_EQ(test_unit(holder), SenseCode::kNone);
}

// In each round, 3 hosts compete for an unwritten block during a crash or a handover. They resend
// each command without a result to the new owner.
TEST_F(IscsiSharedVolumeTest, AResentCompareAndWriteHasAtMostOneWinner) {
  std::vector<LoginOptions> logins;
  for (const char* name : {"beta", "gamma", "delta"}) {
    const proto::HostRecord host = register_host(name);
    map_volume("data", host);
    logins.push_back(make_login_options(cluster_.get_pool(), host));
  }
  for (uint64_t round = 0; round < 40; ++round) {
    wait_for_mirror();
    const size_t owner_index = cluster_.find_owner().value();
    const auto make_request = [round](size_t index) {
      return make_compare_and_write(round * 8, fill_bytes('\0'),
                                    fill_bytes(static_cast<char>('a' + index)));
    };
    std::vector<Path> paths;
    std::vector<Path> partner_paths;
    std::vector<uint32_t> tags;
    for (const LoginOptions& login : logins) {
      paths.push_back(log_in(owner_index, login));
      partner_paths.push_back(log_in(1 - owner_index, login));
    }
    world_.run_for(milliseconds(300));  // The owner learns of the partner's paths.
    const auto submit_commands = [&] {
      for (const Path& path : paths) {
        tags.push_back(path->submit_command(make_request(tags.size())));
      }
    };
    const std::chrono::microseconds delay(round * round);
    const bool is_crash = round % 2 == 0;
    if (is_crash) {
      submit_commands();
      world_.run_for(delay);
      cluster_.get_controller(owner_index).kill();
      wait_for_owner(1 - owner_index);
      cluster_.get_controller(owner_index).start();
    } else {
      Task<Status> handover = start_handover(owner_index);
      world_.run_for(delay);
      submit_commands();
      ASSERT_TRUE(world_.run_task(std::move(handover)));
    }
    std::string winners;
    for (size_t index = 0; index < paths.size(); ++index) {
      CommandResult result = wait_for_result(paths[index], tags[index]);
      if (result.status == kConnectionClosed || result.sense_code == SenseCode::kStandbyState ||
          result.sense_code == SenseCode::kAccessStateChanged) {
        clear_unit_attentions(partner_paths[index]);
        result = execute(partner_paths[index], make_request(index));
      }
      // A crash can lose the winner's status, and its retry then has an unknown outcome.
      if (result.status == StatusCode::kGood ||
          (is_crash && result.sense_code == SenseCode::kInternalFailure)) {
        winners += static_cast<char>('a' + index);
      } else {
        EXPECT_EQ(result.sense_code, SenseCode::kMiscompare);
      }
    }
    const Bytes data = read_natively(round * kBlockSize, kBlockSize);
    const std::string stored_winner(1, static_cast<char>(data.front()));
    EXPECT_THAT(data, testing::Each(testing::AllOf(data.front(), testing::Ne(std::byte{}))));
    EXPECT_EQ(winners, stored_winner) << "round " << round;
  }
}

TEST_F(IscsiSharedVolumeTest, RetryOfAnAppliedCompareAndWriteIsNoMiscompare) {
  const CommandRequest request = make_compare_and_write(0, fill_bytes('\0'), fill_bytes('a'));
  const Path original = log_in();
  ASSERT_EQ(execute(original, request).status, StatusCode::kGood);
  EXPECT_EQ(execute(original, request).sense_code, SenseCode::kMiscompare);
  ASSERT_EQ(write_block(original, '\0'), StatusCode::kGood);
  original->answers_target = false;  // The next status is never acknowledged.
  ASSERT_EQ(execute(original, request).status, StatusCode::kGood);
  ASSERT_EQ(write_block(log_in_new_host("beta"), 'b'), StatusCode::kGood);
  wait_for_checkpoint();
  for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).kill();
  for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).start();
  ASSERT_TRUE(cluster_.wait_until_healthy());

  const Path path = log_in();
  EXPECT_EQ(execute(path, request).sense_code, SenseCode::kInternalFailure);
  EXPECT_EQ(execute(path, make_compare_and_write(0, fill_bytes('\0'), fill_bytes('c'))).sense_code,
            SenseCode::kMiscompare);
  ASSERT_EQ(write_block(path, 'c'), StatusCode::kGood);
  EXPECT_EQ(execute(path, request).sense_code, SenseCode::kMiscompare);
}

TEST_F(IscsiSharedVolumeTest, RetryAfterAnotherCommandOfItsHostIsNoMiscompare) {
  const CommandRequest request = make_compare_and_write(0, fill_bytes('\0'), fill_bytes('a'));
  const Path original = log_in();
  original->answers_target = false;
  ASSERT_EQ(execute(original, request).status, StatusCode::kGood);
  const Path other = log_in();
  ASSERT_EQ(execute(other, make_compare_and_write(0, fill_bytes('a'), fill_bytes('b'))).status,
            StatusCode::kGood);
  ASSERT_EQ(write_block(other, 'c'), StatusCode::kGood);
  wait_for_checkpoint();
  for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).kill();
  for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).start();
  ASSERT_TRUE(cluster_.wait_until_healthy());

  EXPECT_EQ(execute(log_in(), request).sense_code, SenseCode::kInternalFailure);
  EXPECT_EQ(read_block_natively(), 'c');
}

TEST_F(IscsiSharedVolumeTest, HostLocksASectorAgainAfterAnUnacknowledgedLockAndAnUnlock) {
  const CommandRequest lock = make_compare_and_write(0, fill_bytes('\0'), fill_bytes('a'));
  const Path original = log_in();
  original->answers_target = false;
  ASSERT_EQ(execute(original, lock).status, StatusCode::kGood);
  const Path other = log_in();
  ASSERT_EQ(execute(other, make_compare_and_write(0, fill_bytes('a'), fill_bytes('\0'))).status,
            StatusCode::kGood);
  for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).kill();
  for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).start();
  ASSERT_TRUE(cluster_.wait_until_healthy());

  EXPECT_EQ(execute(log_in(), lock).status, StatusCode::kGood);
  EXPECT_EQ(read_block_natively(), 'a');
}

TEST_F(IscsiSharedVolumeTest, RetryAfterACredentialRotationIsNoMiscompare) {
  const CommandRequest request = make_compare_and_write(0, fill_bytes('\0'), fill_bytes('a'));
  const Path original = log_in();
  original->answers_target = false;
  ASSERT_EQ(execute(original, request).status, StatusCode::kGood);
  host_.set_credential_id(77);
  put_host(host_);
  ASSERT_TRUE(wait_until_closed(original));
  wait_for_checkpoint();

  EXPECT_EQ(execute(log_in(), request).sense_code, SenseCode::kInternalFailure);
}

TEST_F(IscsiSharedVolumeTest, AnUnacknowledgedWriteIsAppliedAgainAfterAnotherHostsWrite) {
  const Path other = log_in_new_host("beta");
  const Path original = log_in();
  original->answers_target = false;  // The next status is never acknowledged.
  ASSERT_EQ(write_block(original, 'a'), StatusCode::kGood);
  ASSERT_EQ(read_block_natively(), 'a');
  ASSERT_EQ(write_block(other, 'b'), StatusCode::kGood);

  EXPECT_EQ(write_block(log_in(), 'a'), StatusCode::kGood);
  EXPECT_EQ(read_block_natively(), 'a');
}

TEST_F(IscsiSharedVolumeTest, EqualWritesOnAlternatingSessionsAreApplied) {
  const Path other = log_in_new_host("beta");
  const std::array paths{log_in(), log_in()};
  const TimePoint start_time = process_.get_time();
  for (size_t index = 0; index < 20; ++index) {
    ASSERT_EQ(write_block(paths.at(index % 2), 'a'), StatusCode::kGood);
    ASSERT_EQ(execute(other, make_read(0, kBlockSize)).data, fill_bytes('a'));
    ASSERT_EQ(write_block(other, 'b'), StatusCode::kGood);
  }
  EXPECT_LT(process_.get_time() - start_time, milliseconds(500));
}

// The host's write of 'a' is applied, and its status is never acknowledged.
class IscsiUnacknowledgedWriteTest : public IscsiSharedVolumeTest {
 protected:
  void SetUp() override {
    const proto::HostRecord other_host = register_host("beta");
    map_volume("data", other_host);
    other_login_ = make_login_options(cluster_.get_pool(), other_host);
    wait_for_mirror();
    original_ = log_in();
    original_->answers_target = false;
    ASSERT_EQ(write_block(original_, 'a'), StatusCode::kGood);
  }
  // Returns a session of the other host with the new owner.
  Path crash_owner_and_overwrite() {
    cluster_.get_controller(0).kill();
    wait_for_owner(1);
    Path other = log_in(1, other_login_);
    EXPECT_EQ(write_block(other, 'b'), StatusCode::kGood);
    return other;
  }
  // The write neither fails nor waits, and no earlier attempt follows it.
  void expect_applied_retry(const Path& other) {
    const Path path = log_in(1);
    const TimePoint start_time = process_.get_time();
    EXPECT_EQ(write_block(path, 'a'), StatusCode::kGood);
    EXPECT_LT(process_.get_time() - start_time, milliseconds(100));
    EXPECT_EQ(read_block_natively(), 'a');
    ASSERT_EQ(write_block(other, 'c'), StatusCode::kGood);
    world_.run_for(seconds(10));
    EXPECT_EQ(read_block_natively(), 'c');
  }

  LoginOptions other_login_;
  Path original_;
};

TEST_F(IscsiUnacknowledgedWriteTest, ARetryIsAppliedIfNobodyHasReadTheOriginal) {
  expect_applied_retry(crash_owner_and_overwrite());
}

TEST_F(IscsiUnacknowledgedWriteTest, ARetryIsAppliedAfterAReadOfTheOriginal) {
  ASSERT_EQ(read_block_natively(), 'a');
  expect_applied_retry(crash_owner_and_overwrite());
}

TEST_F(IscsiUnacknowledgedWriteTest, ARetryIsAppliedAfterASnapshotOfTheOriginal) {
  administer([](proto::Command& command) {
    command.mutable_create_snapshot()->set_name("daily");
    command.mutable_create_snapshot()->add_volume_names("data");
  });
  expect_applied_retry(crash_owner_and_overwrite());
}

TEST_F(IscsiUnacknowledgedWriteTest, ARetryOfARetryIsApplied) {
  ASSERT_EQ(read_block_natively(), 'a');
  const Path second_path = log_in();
  original_.reset();
  world_.run_for(seconds(1));
  second_path->answers_target = false;
  ASSERT_EQ(write_block(second_path, 'a'), StatusCode::kGood);
  expect_applied_retry(crash_owner_and_overwrite());
}

TEST_F(IscsiUnacknowledgedWriteTest, ARetryIsAppliedAfterAHandover) {
  ASSERT_EQ(read_block_natively(), 'a');
  hand_over(0);
  const Path other = log_in(1, other_login_);
  ASSERT_EQ(write_block(other, 'b'), StatusCode::kGood);
  expect_applied_retry(other);
}

TEST_F(IscsiSharedVolumeTest, AFormerOwnerForwardsTheAcknowledgementOfAStatus) {
  const CommandRequest request = make_compare_and_write(0, fill_bytes('\0'), fill_bytes('a'));
  const Path original = log_in();
  original->answers_target = false;
  ASSERT_EQ(execute(original, request).status, StatusCode::kGood);
  hand_over(0);
  test_unit(original);
  world_.run_for(seconds(1));
  EXPECT_EQ(execute(log_in(1), request).sense_code, SenseCode::kMiscompare);
}

}  // namespace
}  // namespace pairstore::iscsi
