#include "unit/frontend/iscsi/iscsi_fixture.h"

namespace pairstore::iscsi {
namespace {

// The volume is shared by alpha and beta, which have both registered both of their paths.
class IscsiReservationTest : public IscsiFixture {
 protected:
  enum Action : uint8_t {
    kRegister,
    kReserve,
    kRelease,
    kClear,
    kPreempt,
    kPreemptAndAbort,
    kReplace
  };
  enum Report : uint8_t { kKeys, kReservation, kCapabilities, kFullStatus };
  using Paths = std::array<Path, 2>;  // By controller.

  static constexpr uint64_t kAlphaKey = 0xa;
  static constexpr uint64_t kBetaKey = 0xb;
  static constexpr uint8_t kWriteExclusive = 1;
  static constexpr uint8_t kRegistrantsOnly = 5;

  IscsiReservationTest() {
    const proto::HostRecord beta = register_host("beta");
    map_volume("data", beta);
    administer([](proto::Command& command) {
      command.mutable_access()->set_volume_name("data");
      command.mutable_access()->set_is_shared(true);
    });
    world_.run_for(seconds(1));
    for (const size_t index : {0, 1}) {
      alpha_.at(index) = log_in(index);
      beta_.at(index) = log_in(index, make_login_options(cluster_.get_pool(), beta));
      EXPECT_EQ(change_state(alpha_.at(index), kRegister, 0, 0, kAlphaKey), StatusCode::kGood);
      EXPECT_EQ(change_state(beta_.at(index), kRegister, 0, 0, kBetaKey), StatusCode::kGood);
    }
  }

  static CommandRequest make_change(Action action, uint8_t type, uint64_t key,
                                    uint64_t action_key = 0, uint8_t flags = 0) {
    scsi::DataBuilder list(24);
    list.set_field(0, 8, key).set_field(8, 8, action_key).set_field(20, 1, flags);
    return {.cdb = fmt::format("5f{:02x}{:02x}00000000001800", std::to_underlying(action), type),
            .data = copy_bytes(list.get_bytes())};
  }
  static CommandResult execute_after_attentions(const Path& path, const CommandRequest& request) {
    while (true) {
      CommandResult result = execute(path, request);
      if (std::to_underlying(result.sense_code) >> 16U != 6) return result;
    }
  }
  static StatusCode change_state(const Path& path, Action action, uint8_t type, uint64_t key,
                                 uint64_t action_key = 0) {
    return execute_after_attentions(path, make_change(action, type, key, action_key)).status;
  }
  // Returns the data in hexadecimal.
  static std::string read_report(const Path& path, Report report) {
    const CommandResult result = execute_after_attentions(
        path, {.cdb = fmt::format("5e{:02x}0000000000100000", std::to_underlying(report)),
               .read_size = 4096});
    return absl::BytesToHexString(std::string(view_as_text(result.data)));
  }
  static StatusCode write_value(const Path& path, char value) {
    return execute_after_attentions(path, make_write(0, fill_bytes(value))).status;
  }

  Paths alpha_;
  Paths beta_;
};

TEST_F(IscsiReservationTest, BothPortsGiveTheSameReports) {
  ASSERT_EQ(change_state(beta_[1], kReserve, kRegistrantsOnly, kBetaKey), StatusCode::kGood);
  const std::string port_name = absl::BytesToHexString("iqn.2027-01.test:beta,i,0x000000000001");
  for (const Path& path : alpha_) {
    EXPECT_EQ(read_report(path, kKeys),
              fmt::format("0000000400000020{0:016x}{1:016x}{0:016x}{1:016x}", kAlphaKey, kBetaKey));
    EXPECT_EQ(read_report(path, kReservation), "0000000400000010000000000000000b0000000000050000");
    EXPECT_EQ(read_report(path, kCapabilities), "00080191ea010000");
    EXPECT_THAT(read_report(path, kFullStatus),
                testing::EndsWith("000000000000000b0000000001050000000000020000002c45000028" +
                                  port_name + "0000"));
  }
}

TEST_F(IscsiReservationTest, ConcurrentCommandsOnBothPathsAreBothApplied) {
  const CommandRequest request = make_change(kRegister, 0, kAlphaKey, 0xc);
  const std::array tags{alpha_[0]->submit_command(request), alpha_[1]->submit_command(request)};
  for (const size_t index : {0, 1}) {
    EXPECT_EQ(wait_for_result(alpha_.at(index), tags.at(index)).status, StatusCode::kGood);
  }
  EXPECT_EQ(read_report(beta_[0], kKeys),
            fmt::format("0000000600000020{0:016x}{1:016x}{0:016x}{1:016x}", 0xc, kBetaKey));
}

TEST_F(IscsiReservationTest, HolderKeepsItsAccessThroughATakeover) {
  ASSERT_EQ(change_state(alpha_[0], kReserve, kWriteExclusive, kAlphaKey), StatusCode::kGood);
  cluster_.get_controller(0).kill();
  wait_for_owner(1);
  EXPECT_EQ(write_value(alpha_[1], 'a'), StatusCode::kGood);
  EXPECT_EQ(write_value(beta_[1], 'b'), StatusCode::kReservationConflict);
  EXPECT_EQ(execute(beta_[1], {.cdb = "35"}).status, StatusCode::kReservationConflict);
  EXPECT_EQ(execute(alpha_[1], {.cdb = "35"}).status, StatusCode::kGood);
  EXPECT_EQ(read_block_natively(), 'a');
}

TEST_F(IscsiReservationTest, HolderRepeatsAndReleasesItsReservationAfterATakeover) {
  ASSERT_EQ(change_state(alpha_[0], kReserve, kWriteExclusive, kAlphaKey), StatusCode::kGood);
  cluster_.get_controller(0).kill();
  wait_for_owner(1);
  EXPECT_EQ(change_state(alpha_[1], kReserve, kWriteExclusive, kAlphaKey), StatusCode::kGood);
  EXPECT_EQ(change_state(alpha_[1], kRelease, kWriteExclusive, kAlphaKey), StatusCode::kGood);
  EXPECT_EQ(write_value(beta_[1], 'b'), StatusCode::kGood);
}

TEST_F(IscsiReservationTest, PathWithAnotherKeyOrOfAnotherHostDoesNotActAsTheHolder) {
  ASSERT_EQ(change_state(alpha_[0], kReserve, kWriteExclusive, kAlphaKey), StatusCode::kGood);
  for (const auto& [path, key] :
       {std::pair(&alpha_[1], kBetaKey), std::pair(&beta_[1], kAlphaKey)}) {
    ASSERT_EQ(change_state(*path, kReplace, 0, 0, key), StatusCode::kGood);
    EXPECT_EQ(change_state(*path, kReserve, kWriteExclusive, key),
              StatusCode::kReservationConflict);
    EXPECT_EQ(change_state(*path, kRelease, kWriteExclusive, key), StatusCode::kGood);
    EXPECT_EQ(write_value(beta_[0], 'b'), StatusCode::kReservationConflict);
  }
}

TEST_F(IscsiReservationTest, PreemptionThroughTheStandbyPortAbortsAndExcludesEveryPath) {
  ASSERT_EQ(change_state(alpha_[0], kReserve, kRegistrantsOnly, kAlphaKey), StatusCode::kGood);
  limit_request_rate(1);
  ASSERT_EQ(write_value(alpha_[0], '0'), StatusCode::kGood);
  const uint32_t tag = submit_write(alpha_[0], 'a');
  ASSERT_EQ(change_state(beta_[1], kPreemptAndAbort, kRegistrantsOnly, kBetaKey, kAlphaKey),
            StatusCode::kGood);
  EXPECT_EQ(wait_for_result(alpha_[0], tag).status, StatusCode::kTaskAborted);
  for (const Path& path : alpha_) EXPECT_EQ(test_unit(path), SenseCode::kRegistrationsPreempted);
  EXPECT_EQ(test_unit(beta_[0]), SenseCode::kNone);
  EXPECT_EQ(write_value(alpha_[0], 'a'), StatusCode::kReservationConflict);
  hand_over(0);
  EXPECT_EQ(write_value(alpha_[1], 'a'), StatusCode::kReservationConflict);
  EXPECT_EQ(read_block_natively(), '0');
  EXPECT_EQ(write_value(beta_[1], 'b'), StatusCode::kGood);
}

TEST_F(IscsiReservationTest, PreemptAndAbortEndsAWriteThatAwaitsItsData) {
  CommandRequest write = make_write(0, fill_bytes('a'));
  write.max_immediate_size = 0;
  alpha_[0]->set_reading_paused(true);
  // There are several, because a unit attention stops only the first.
  const std::array tags{alpha_[0]->submit_command(write), alpha_[0]->submit_command(write)};
  world_.run_for(milliseconds(10));
  // Without a reservation, only the abort stops the writes.
  ASSERT_EQ(change_state(beta_[0], kPreemptAndAbort, 0, kBetaKey, kAlphaKey), StatusCode::kGood);
  ASSERT_EQ(write_value(beta_[0], 'b'), StatusCode::kGood);
  alpha_[0]->set_reading_paused(false);
  for (const uint32_t tag : tags) {
    EXPECT_EQ(wait_for_result(alpha_[0], tag).status, StatusCode::kTaskAborted);
  }
  EXPECT_EQ(read_block_natively(), 'b');
}

TEST_F(IscsiReservationTest, PreemptionEndsAnExcludedWriteOnAnUnregisteredPath) {
  ASSERT_EQ(change_state(alpha_[0], kReserve, kRegistrantsOnly, kAlphaKey), StatusCode::kGood);
  const Path unregistered = log_in(0);
  CommandRequest write = make_write(0, fill_bytes('a'));
  write.max_immediate_size = 0;
  unregistered->set_reading_paused(true);
  const uint32_t tag = unregistered->submit_command(write);
  world_.run_for(milliseconds(10));
  ASSERT_EQ(change_state(beta_[1], kPreempt, kRegistrantsOnly, kBetaKey, kAlphaKey),
            StatusCode::kGood);
  ASSERT_EQ(change_state(beta_[1], kRelease, kRegistrantsOnly, kBetaKey), StatusCode::kGood);
  unregistered->set_reading_paused(false);
  EXPECT_EQ(wait_for_result(unregistered, tag).status, StatusCode::kTaskAborted);
  EXPECT_EQ(read_block_natively(), '\0');
}

TEST_F(IscsiReservationTest, ResetOfAnExcludedHostDoesNotAffectTheHolder) {
  constexpr uint8_t kLogicalUnitReset = 5;
  ASSERT_EQ(change_state(alpha_[0], kReserve, kWriteExclusive, kAlphaKey), StatusCode::kGood);
  ASSERT_TRUE(beta_[0]->wait_for_pdu(beta_[0]->submit_task_request(kLogicalUnitReset)));
  EXPECT_EQ(test_unit(alpha_[0]), SenseCode::kNone);
}

TEST_F(IscsiReservationTest, HolderOfAReserve6GetsAResetAtAHandover) {
  ASSERT_EQ(change_state(alpha_[0], kClear, 0, kAlphaKey), StatusCode::kGood);
  ASSERT_EQ(execute(alpha_[0], {.cdb = "16"}).status, StatusCode::kGood);
  hand_over(0);
  EXPECT_EQ(test_unit(alpha_[0]), SenseCode::kLogicalUnitWasReset);
}

TEST_F(IscsiReservationTest, RestoreAndDeleteOfAReservedVolumeNeedForce) {
  proto::Command restore;
  restore.mutable_restore_snapshot()->set_name("before");
  restore.mutable_restore_snapshot()->add_volume_names("data");
  administer(
      [&](auto& command) { *command.mutable_create_snapshot() = restore.restore_snapshot(); });
  proto::Command deletion;
  deletion.mutable_delete_volume()->set_name("data");
  EXPECT_TRUE(world_.run_task(administrator_.execute_command(restore)));  // Keys alone allow it.
  ASSERT_EQ(change_state(alpha_[0], kReserve, kWriteExclusive, kAlphaKey), StatusCode::kGood);
  for (proto::Command* command : {&restore, &deletion}) {
    const Status refusal = world_.run_task(administrator_.execute_command(*command));
    ASSERT_FALSE(refusal);
    EXPECT_THAT(refusal.error().message, testing::HasSubstr("has a persistent reservation"));
    command->set_is_forced(true);
    EXPECT_TRUE(world_.run_task(administrator_.execute_command(*command)));
  }
}

TEST_F(IscsiReservationTest, ReleaseAndClearGiveUnitAttentionsToTheOtherNexuses) {
  ASSERT_EQ(change_state(alpha_[0], kReserve, kRegistrantsOnly, kAlphaKey), StatusCode::kGood);
  for (const auto& [action, expected] : {std::pair(kRelease, SenseCode::kReservationsReleased),
                                         std::pair(kClear, SenseCode::kReservationsPreempted)}) {
    ASSERT_EQ(change_state(alpha_[0], action, kRegistrantsOnly, kAlphaKey), StatusCode::kGood);
    EXPECT_EQ(test_unit(alpha_[0]), SenseCode::kNone);
    for (const Path* path : {&alpha_[1], &beta_[0], &beta_[1]})
      EXPECT_EQ(test_unit(*path), expected);
  }
}

TEST_F(IscsiReservationTest, RegistrationOnAnAbandonedSessionIsNotApplied) {
  ASSERT_EQ(change_state(beta_[0], kPreempt, 0, kBetaKey, kAlphaKey), StatusCode::kGood);
  const std::string keys = read_report(beta_[0], kKeys);
  for (const Path& path : alpha_) {
    test_unit(path);
    path->delay_output();
    path->submit_command(make_change(kReplace, 0, 0, kAlphaKey));
    path->deliver_delayed_output();
  }
  world_.run_for(seconds(5));
  EXPECT_EQ(read_report(beta_[0], kKeys), keys);
}

TEST_F(IscsiReservationTest, StandbyPortWithoutAnOwnerAcknowledgesNothing) {
  cluster_.get_controller(0).power_off();
  EXPECT_NE(execute(beta_[1], make_change(kPreempt, 0, kBetaKey, kAlphaKey)).status,
            StatusCode::kGood);
  wait_for_owner(1);
  ASSERT_EQ(change_state(beta_[1], kPreempt, 0, kBetaKey, kAlphaKey), StatusCode::kGood);
  EXPECT_EQ(read_report(beta_[1], kKeys),
            fmt::format("0000000500000010{0:016x}{0:016x}", kBetaKey));
}

TEST_F(IscsiReservationTest, InvalidCommandsHaveTheirSenseCodes) {
  ASSERT_EQ(change_state(alpha_[0], kReserve, kWriteExclusive, kAlphaKey), StatusCode::kGood);
  const auto get_sense = [this](const CommandRequest& request) {
    return execute(alpha_[0], request).sense_code;
  };
  EXPECT_EQ(get_sense(make_change(kRelease, kRegistrantsOnly, kAlphaKey)),
            SenseCode::kInvalidRelease);
  for (const uint8_t type : {0, 2, 9, 0x11}) {
    EXPECT_EQ(get_sense(make_change(kReserve, type, kAlphaKey)), SenseCode::kInvalidCdbField);
  }
  EXPECT_EQ(get_sense(make_change(kPreempt, kWriteExclusive, kAlphaKey, 0)),
            SenseCode::kInvalidParameterField);
  for (const uint8_t flags : {4, 8}) {
    EXPECT_EQ(get_sense(make_change(kReplace, 0, 0, 1, flags)), SenseCode::kInvalidParameterField);
  }
  EXPECT_EQ(get_sense({.cdb = "5f000000000000000800", .data = Bytes(8)}),
            SenseCode::kParameterListLengthError);
  EXPECT_EQ(get_sense({.cdb = "5f070000000000001800", .data = Bytes(24)}),
            SenseCode::kInvalidCdbField);
}

TEST_F(IscsiReservationTest, Reserve6AndPersistentReservationsExcludeEachOther) {
  for (const char* cdb : {"16", "17"}) {
    EXPECT_EQ(execute(alpha_[0], {.cdb = cdb}).status, StatusCode::kReservationConflict);
  }
  ASSERT_EQ(change_state(alpha_[0], kClear, 0, kAlphaKey), StatusCode::kGood);
  ASSERT_EQ(execute(alpha_[0], {.cdb = "16"}).status, StatusCode::kGood);
  for (const Path* path : {&alpha_[0], &beta_[0], &beta_[1]}) {
    EXPECT_EQ(change_state(*path, kReplace, 0, 0, 1), StatusCode::kReservationConflict);
  }
}

}  // namespace
}  // namespace pairstore::iscsi
