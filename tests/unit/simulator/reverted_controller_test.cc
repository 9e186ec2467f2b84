// A controller's virtual machine is reverted to a snapshot with memory. A simulated process cannot
// be copied, so two clusters run one seed up to the snapshot. One of them continues, and the other
// then gets the files that it has left on the other machines.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "ha/mailbox/pool_identity.h"
#include "protocol/feature_level.h"
#include "shelf/client/shelf_reservation.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/simulator/stored_records.h"

namespace pairstore::simulation {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

enum class OtherController : uint8_t { kRunning, kDownBeforeSnapshot, kDownAtRevert };

struct Revert {
  bool is_sync_enabled = true;
  size_t controller_index = 0;  // Controller 0 is the owner.
  OtherController other = OtherController::kRunning;
  // From the last acknowledged write to the revert. Without a delay, no mailbox record shows it.
  Duration delay{};
  // A host writes before the reverted controller has reached the shelves again.
  bool writes_after_revert = false;
  // The shelves have granted a higher epoch, under which nothing was written.
  bool is_epoch_over = false;
  // This shelf's log disk is unreadable, and the next shelf starts a second late.
  std::optional<size_t> unreadable_shelf_index;
  // The next shelf starts in time, but its log disk is unreadable too, for 3 s.
  bool has_two_unreadable_logs = false;
  // The reverted controller's process restarts, with its journal and without a reboot.
  bool restarts = false;
  bool accepts_data_loss = false;  // While those two are unreadable.
  // Those log disks are readable, but are empty replacements. The second original returns.
  bool are_logs_replaced = false;
  bool has_failed_takeover = false;  // By the other controller, while those two are unreadable.
  // The mailbox has feature level 2 after that takeover, as during an upgrade.
  bool has_previous_feature_level = false;
  bool has_adaptive_timeouts = false;
  // Of the reverted controller. The other one has "auto".
  std::optional<Duration> fixed_peer_timeout;
  bool is_link_cut = false;  // For 6 s from the revert on.
  bool is_link_restored = true;
  Duration other_pause{};  // The other controller is frozen for this long after the revert.
};

Bytes make_block(uint8_t value) { return Bytes(kBlockSize, std::byte{value}); }

ClusterOptions make_revert_options(const Revert& revert) {
  ClusterOptions options;
  options.config.settings.journal.sync = revert.is_sync_enabled;
  if (revert.has_adaptive_timeouts) enable_adaptive_timeouts(options.config.settings);
  if (revert.fixed_peer_timeout) {
    options.config.settings.detection.peer_timeout = *revert.fixed_peer_timeout;
  }
  return options;
}

// Ends at the instant of the snapshot.
struct Timeline {
  explicit Timeline(const Revert& revert)
      : cluster(make_revert_options(revert)),
        other(cluster.get_controller(1 - revert.controller_index)) {
    EXPECT_TRUE(cluster.wait_until_healthy());
    volume_id = world.run_task(create_volume(client, "volume", kMiB)).value();
    if (revert.other == OtherController::kDownBeforeSnapshot) other.kill();
    EXPECT_TRUE(world.run_task(write_volume(client, volume_id, 0, make_block(1))));
    world.run_for(2s + 30ms);
  }

  SimulatedCluster cluster;
  World& world = cluster.get_world();
  PoolClient& client = cluster.add_client("host");
  SimulatedController& other;
  VolumeId volume_id = 0;
};

void reserve_next_epoch(Timeline& timeline) {
  Process& process = timeline.cluster.get_operator_process();
  ShelfClients shelves = connect_to_shelves(process, timeline.cluster.get_pool(), std::nullopt);
  timeline.world.run_for(5ms);
  const proto::MailboxRecord record = timeline.cluster.get_controller(0).get_status().record();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    shelves[index]->set_identity(make_shelf_identity(record, index));
  }
  proto::Reservation request;
  request.set_epoch(get_next_epoch(shelves));
  ShelfReservation reservation(
      shelves, request, {.on_shelf_change = [](size_t) {}, .on_conflict = [](const Error&) {}});
  reservation.reserve_shelves();
  timeline.world.run_for(5ms);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    EXPECT_TRUE(reservation.get_shelf_state(index));
  }
}

void set_log_readable(SimulatedShelf& shelf, bool is_readable) {
  DiskConditions& conditions = shelf.get_storage().get_conditions();
  conditions.read_failure_probability = is_readable ? 0 : 1;
  conditions.failing_path_substring = "-log";
}

void lower_feature_level(SimulatedCluster& cluster) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    SimulatedShelf& shelf = cluster.get_shelf(index);
    shelf.kill();
    proto::MailboxRecord record = read_stored_record(shelf);
    record.set_feature_level(kMinMirrorFeatureLevel);
    write_stored_record(shelf, record);
    set_log_readable(shelf, true);
    shelf.start();
  }
}

void expect_wait_for_log_disks(Timeline& timeline, const Revert& revert) {
  SimulatedController& reverted = timeline.cluster.get_controller(revert.controller_index);
  timeline.world.run_for(3s);
  EXPECT_THAT(reverted.get_status().takeover_obstacle(), testing::HasSubstr("--accept-data-loss"));
  if (revert.has_failed_takeover) {
    const auto get_epoch = [&] { return read_newest_record(timeline.cluster).epoch(); };
    const Epoch served_epoch = get_epoch();
    timeline.other.start();
    EXPECT_TRUE(timeline.cluster.poll_until([&] { return get_epoch() > served_epoch; }, 20s));
    timeline.world.run_for(100ms);
    timeline.other.kill();
  }
  if (revert.has_previous_feature_level) lower_feature_level(timeline.cluster);
  if (revert.accepts_data_loss) {
    EXPECT_TRUE(
        timeline.world.run_task(timeline.cluster.accept_data_loss(revert.controller_index)));
    EXPECT_EQ(reverted.get_status().record().data_generation(), 1);
  }
}

void restore_shelves(Timeline& lost, Timeline& restored, const Revert& revert,
                     size_t late_shelf_index) {
  SimulatedCluster& cluster = restored.cluster;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    SimulatedShelf& shelf = cluster.get_shelf(index);
    shelf.kill();
    shelf.get_storage().restore_snapshot(
        lost.cluster.get_shelf(index).get_storage().take_snapshot());
    const bool is_on_time = index != late_shelf_index || revert.has_two_unreadable_logs;
    if (revert.are_logs_replaced && is_on_time &&
        (index == revert.unreadable_shelf_index || index == late_shelf_index)) {
      shelf.get_storage().remove_file(shelf.get_disk_path("log"));
    }
    if (!revert.writes_after_revert && is_on_time) shelf.start();
  }
  if (revert.unreadable_shelf_index && !revert.are_logs_replaced) {
    restored.world.run_for(20ms);
    set_log_readable(cluster.get_shelf(*revert.unreadable_shelf_index), false);
    if (revert.has_two_unreadable_logs)
      set_log_readable(cluster.get_shelf(late_shelf_index), false);
  }
}

// Returns the first byte that a new host reads, or nullopt if the pool stays offline. The last
// acknowledged value is 2.
std::optional<int> read_after_revert(const Revert& revert, Mutation mutation = kNoMutation) {
  get_test_hooks().mutation = mutation;
  Timeline lost(revert);
  Timeline restored(revert);
  EXPECT_TRUE(lost.world.run_task(write_volume(lost.client, lost.volume_id, 0, make_block(2))));
  lost.world.run_for(revert.delay);

  SimulatedCluster& cluster = restored.cluster;
  SimulatedController& reverted = cluster.get_controller(revert.controller_index);
  // The shelves restart to get their files, which is one more failure.
  if (revert.other != OtherController::kRunning) cluster.continue_without_stopped_partners();
  reverted.get_process().freeze();
  restored.other.kill();
  restored.other.get_machine().get_storage().restore_snapshot(
      lost.other.get_machine().get_storage().take_snapshot());
  if (revert.fixed_peer_timeout) restored.other.toggle_adaptive_timeout();
  if (revert.is_link_cut) {
    restored.world.get_network().set_two_way_cut(
        reverted.get_machine(), restored.other.get_machine(), true, NetworkPlane::kPairLink);
    if (revert.is_link_restored) {
      restored.world.schedule_event(6s, [&] { restored.world.get_network().restore_all_links(); });
    }
  }
  if (revert.other == OtherController::kRunning) restored.other.start();
  const size_t late_shelf_index = revert.unreadable_shelf_index
                                      ? (*revert.unreadable_shelf_index + 1) % kQuorumShelfCount
                                      : kQuorumShelfCount;
  restore_shelves(lost, restored, revert, late_shelf_index);
  if (revert.is_epoch_over) reserve_next_epoch(restored);
  // The other controller has been running all the time, so its watchdog reports no exit.
  restored.world.run_for(20ms);
  if (revert.other_pause > Duration::zero()) {
    Process& process = restored.other.get_process();
    process.freeze();
    restored.world.schedule_event(revert.other_pause, [&process] { process.resume(); });
  }
  if (revert.restarts) {
    reverted.kill();
    reverted.start();
  } else {
    reverted.get_process().resume();
  }

  std::vector<Task<Status>> writes;
  if (revert.writes_after_revert) {
    // They make the reverted chain longer than the lost one.
    for (uint64_t index = 1; index <= 8; ++index) {
      writes.push_back(
          write_volume(restored.client, restored.volume_id, index * kBlockSize, make_block(3)));
    }
    restored.world.run_for(50ms);
    for (size_t index = 0; index < kQuorumShelfCount; ++index) cluster.get_shelf(index).start();
  }
  Task<Result<Bytes>> read = read_volume(cluster.add_client("reader"), restored.volume_id, 0, 512);
  if (revert.has_two_unreadable_logs) {
    expect_wait_for_log_disks(restored, revert);
    SimulatedShelf& shelf = cluster.get_shelf(late_shelf_index);
    set_log_readable(shelf, true);
    if (revert.are_logs_replaced) {
      shelf.kill();
      const std::string path = shelf.get_disk_path("log");
      shelf.get_storage().restore_file(
          path,
          lost.cluster.get_shelf(late_shelf_index).get_storage().get_file(path).take_snapshot());
      shelf.start();
    }
  } else if (revert.unreadable_shelf_index) {
    restored.world.run_for(1s);
    cluster.get_shelf(late_shelf_index).start();
  }
  const bool has_reply = restored.world.run_until([&] { return !read.is_running(); }, 10s);
  get_test_hooks().mutation = kNoMutation;
  const Result<Bytes> data = has_reply ? read.take_result() : std::unexpected(Error());
  return data ? std::optional(std::to_integer<int>(data->front())) : std::nullopt;
}

TEST(RevertedControllerTest, AnOwnerRecoversWhatItHasAcknowledgedSinceTheSnapshot) {
  for (const bool is_sync_enabled : {true, false}) {
    for (const auto other : {OtherController::kRunning, OtherController::kDownBeforeSnapshot}) {
      for (const Duration delay : {0ms, 300ms, 8000ms}) {
        for (const bool writes_after_revert : {false, true}) {
          EXPECT_EQ(read_after_revert({is_sync_enabled, 0, other, delay, writes_after_revert}), 2)
              << "sync " << is_sync_enabled << ", other " << int{std::to_underlying(other)}
              << ", delay " << to_milliseconds(delay) << ", writes " << writes_after_revert;
        }
      }
    }
  }
}

TEST(RevertedControllerTest, AnOwnerServesOldDataWithoutTheCheckOfItsSessions) {
  for (const Duration delay : {0ms, 8000ms}) {
    const Revert revert{.other = OtherController::kDownBeforeSnapshot, .delay = delay};
    EXPECT_EQ(read_after_revert(revert, "reverted-owner-check"), 1);
  }
}

TEST(RevertedControllerTest, AnOwnerWithAdaptiveTimeoutsRecoversItsWrites) {
  for (const bool is_sync_enabled : {true, false}) {
    for (const bool is_link_cut : {false, true}) {
      for (const bool writes_after_revert : {false, true}) {
        EXPECT_EQ(read_after_revert({.is_sync_enabled = is_sync_enabled,
                                     .writes_after_revert = writes_after_revert,
                                     .has_adaptive_timeouts = true,
                                     .is_link_cut = is_link_cut}),
                  2)
            << "sync " << is_sync_enabled << ", cut " << is_link_cut << ", writes "
            << writes_after_revert;
      }
    }
  }
}

TEST(RevertedControllerTest, AnOwnerWithAShortTimeoutWaitsForAPartnerWithAnAdaptiveOne) {
  const Revert revert{.is_sync_enabled = false, .fixed_peer_timeout = 200ms, .is_link_cut = true};
  EXPECT_EQ(read_after_revert(revert), 2);
}

TEST(RevertedControllerTest, AnOwnerServesNoOldDataWhileTheLinkStaysCut) {
  for (const bool is_sync_enabled : {true, false}) {
    const Revert revert{.is_sync_enabled = is_sync_enabled,
                        .has_adaptive_timeouts = true,
                        .is_link_cut = true,
                        .is_link_restored = false};
    EXPECT_EQ(read_after_revert(revert).value_or(2), 2);
  }
}

TEST(RevertedControllerTest, NeitherAHangAlertNorATimeoutEndsTheWaitForThePartner) {
  for (const Duration pause : {1500ms, 6000ms}) {
    for (const bool writes_after_revert : {false, true}) {
      EXPECT_EQ(read_after_revert({.is_sync_enabled = false,
                                   .writes_after_revert = writes_after_revert,
                                   .has_adaptive_timeouts = true,
                                   .other_pause = pause}),
                2);
    }
  }
}

TEST(RevertedControllerTest, ATakeoverDoesNotTrustRevertedMemory) {
  const Revert partner{.controller_index = 1, .other = OtherController::kDownAtRevert};
  const Revert former_owner{.other = OtherController::kDownBeforeSnapshot, .is_epoch_over = true};
  for (Revert revert : {partner, former_owner}) {
    EXPECT_EQ(read_after_revert(revert, "reverted-replica-check"), 1);
    for (const Duration delay : {0ms, 300ms, 8000ms}) {
      revert.delay = delay;
      EXPECT_EQ(read_after_revert(revert), 2)
          << "controller " << revert.controller_index << ", delay " << to_milliseconds(delay);
    }
  }
}

TEST(RevertedControllerTest, AnUnreadableLogDiskDoesNotRuleOutARevert) {
  const Revert owner{.other = OtherController::kDownBeforeSnapshot};
  const Revert partner{.controller_index = 1, .other = OtherController::kDownAtRevert};
  for (Revert revert : {owner, partner}) {
    for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
      revert.unreadable_shelf_index = shelf_index;
      EXPECT_EQ(read_after_revert(revert), 2)
          << "controller " << revert.controller_index << ", shelf " << shelf_index;
    }
  }
}

TEST(RevertedControllerTest, ThePoolWaitsWhileTwoLogDisksAreUnreadable) {
  const Revert owner{.other = OtherController::kDownBeforeSnapshot};
  const Revert partner{.controller_index = 1, .other = OtherController::kDownAtRevert};
  const Revert restarted_owner{.other = OtherController::kDownBeforeSnapshot, .restarts = true};
  for (Revert revert : {owner, partner, restarted_owner}) {
    revert.has_two_unreadable_logs = true;
    for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
      SCOPED_TRACE(fmt::format("controller {}, restart {}, shelf {}", revert.controller_index,
                               revert.restarts, shelf_index));
      revert.unreadable_shelf_index = shelf_index;
      EXPECT_EQ(read_after_revert(revert), 2);
    }
    revert.accepts_data_loss = true;
    read_after_revert(revert);
  }
}

TEST(RevertedControllerTest, AReplacedLogDiskDoesNotRuleOutARevert) {
  const Revert owner{.other = OtherController::kDownBeforeSnapshot};
  const Revert partner{.controller_index = 1, .other = OtherController::kDownAtRevert};
  const Revert restarted_owner{.other = OtherController::kDownBeforeSnapshot, .restarts = true};
  for (Revert revert : {owner, partner, restarted_owner}) {
    revert.are_logs_replaced = true;
    for (const bool are_two_replaced : {false, true}) {
      revert.has_two_unreadable_logs = are_two_replaced;
      for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
        SCOPED_TRACE(fmt::format("controller {}, restart {}, two disks {}, shelf {}",
                                 revert.controller_index, revert.restarts, are_two_replaced,
                                 shelf_index));
        revert.unreadable_shelf_index = shelf_index;
        EXPECT_EQ(read_after_revert(revert), 2);
      }
    }
    revert.accepts_data_loss = true;
    read_after_revert(revert);
  }
}

// Each shelf is once the one with the replaced log disk, and is often among the first two to
// answer.
TEST(RevertedControllerTest, TheLastShelfToAnswerCanRuleOutARevert) {
  for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
    uint64_t& check_count = get_test_hooks().probe_counts["revert.replica_checked"] = 0;
    EXPECT_EQ(read_after_revert({.controller_index = 1,
                                 .other = OtherController::kDownAtRevert,
                                 .unreadable_shelf_index = shelf_index,
                                 .has_two_unreadable_logs = true,
                                 .are_logs_replaced = true,
                                 .has_adaptive_timeouts = true}),
              2);
    // The attempts in the 3 s without two original log disks, and one more.
    EXPECT_LE(check_count, 3) << "shelf " << shelf_index;
  }
}

TEST(RevertedControllerTest, AFailedTakeoverDoesNotHideARevert) {
  for (const bool has_previous_feature_level : {false, true}) {
    for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
      EXPECT_EQ(read_after_revert({.other = OtherController::kDownBeforeSnapshot,
                                   .unreadable_shelf_index = shelf_index,
                                   .has_two_unreadable_logs = true,
                                   .has_failed_takeover = true,
                                   .has_previous_feature_level = has_previous_feature_level}),
                2)
          << "shelf " << shelf_index << ", previous level " << has_previous_feature_level;
    }
  }
}

// The other two shelves restart, so no session survives to rule out a revert.
TEST(RevertedControllerTest, AReplacedLogDiskNeedsNoShelfThatWasDownBefore) {
  for (const bool restarts : {false, true}) {
    Timeline timeline({.other = OtherController::kDownBeforeSnapshot});
    SimulatedCluster& cluster = timeline.cluster;
    cluster.continue_without_stopped_partners();
    cluster.get_shelf(0).kill();
    timeline.world.run_for(2s);
    if (restarts) cluster.get_controller(0).kill();
    for (const size_t index : {1, 2}) cluster.get_shelf(index).kill();
    cluster.get_shelf(1).get_storage().remove_file(cluster.get_shelf(1).get_disk_path("log"));
    for (const size_t index : {1, 2}) cluster.get_shelf(index).start();
    if (restarts) cluster.get_controller(0).start();
    Task<Status> write = write_volume(timeline.client, timeline.volume_id, 0, make_block(2));
    ASSERT_TRUE(timeline.world.run_until([&] { return !write.is_running(); }, 10s));
    EXPECT_TRUE(write.take_result());
  }
}

void replace_two_log_disks(SimulatedCluster& cluster) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    SimulatedShelf& shelf = cluster.get_shelf(index);
    shelf.kill();
    if (index != 1) shelf.get_storage().remove_file(shelf.get_disk_path("log"));  // 1 is the spare.
    shelf.start();
  }
}

void expect_service_without_loss(Timeline& timeline) {
  timeline.world.run_for(10s);
  ASSERT_TRUE(timeline.cluster.find_owner());
  EXPECT_EQ(
      timeline.world.run_task(read_volume(timeline.client, timeline.volume_id, 0, kBlockSize)),
      make_block(1));
  EXPECT_TRUE(
      timeline.world.run_task(write_volume(timeline.client, timeline.volume_id, 0, make_block(2))));
}

TEST(RevertedControllerTest, ThePartnerRulesOutARevertBesideTwoReplacedLogDisks) {
  for (const bool restarts : {false, true}) {
    Timeline timeline({});
    for (size_t index = 0; restarts && index < kControllerCount; ++index) {
      timeline.cluster.get_controller(index).kill();
      timeline.cluster.get_controller(index).start();
    }
    replace_two_log_disks(timeline.cluster);
    expect_service_without_loss(timeline);
  }
}

TEST(RevertedControllerTest, AnOrderlyStopRulesOutARevertBesideTwoReplacedLogDisks) {
  Timeline timeline({.other = OtherController::kDownBeforeSnapshot});
  timeline.cluster.get_controller(0).shut_down();
  replace_two_log_disks(timeline.cluster);
  for (const size_t index : {0, 1}) timeline.cluster.get_controller(index).start();
  expect_service_without_loss(timeline);
}

TEST(RevertedControllerTest, AnOrderlyStopOfARestoredJournalRulesOutNothing) {
  Timeline timeline({.other = OtherController::kDownBeforeSnapshot});
  SimulatedController& owner = timeline.cluster.get_controller(0);
  const StorageSnapshot backup = owner.get_machine().get_storage().take_snapshot();
  ASSERT_TRUE(
      timeline.world.run_task(write_volume(timeline.client, timeline.volume_id, 0, make_block(2))));
  owner.kill();
  owner.get_machine().get_storage().restore_snapshot(backup);
  replace_two_log_disks(timeline.cluster);
  timeline.other.start();
  for (int count = 0; count < 2; ++count) {
    owner.start();
    timeline.world.run_for(10s);
    EXPECT_EQ(timeline.cluster.find_owner(), std::nullopt);
    owner.shut_down();
  }
}

TEST(RevertedControllerTest, ThePoolStaysOfflineIfOnlyADeadControllerHasTheWrite) {
  for (const size_t controller_index : {0, 1}) {
    EXPECT_EQ(read_after_revert({.is_sync_enabled = false,
                                 .controller_index = controller_index,
                                 .other = OtherController::kDownAtRevert,
                                 .delay = 300ms}),
              std::nullopt);
  }
}

}  // namespace
}  // namespace pairstore::simulation
