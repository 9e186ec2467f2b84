// Damage at chosen bytes of chosen copies of the journal.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "journal/record.h"
#include "simulation/simulator/fault.h"

namespace pairstore::simulation {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr size_t kOwnerIndex = 0;
constexpr size_t kPartnerIndex = 1;
constexpr uint64_t kDamagedSectorIndex = 3;

// Has one acknowledged write of two blocks, which no checkpoint removes from the journals unless
// the test causes one.
class JournalDamageTest : public testing::Test {
 public:
  JournalDamageTest() {
    get_test_hooks().probe_counts.clear();
    EXPECT_TRUE(cluster.wait_until_healthy());
    EXPECT_TRUE(world.run_task(client.open_session()));
    volume_id = world.run_task(create_volume(client, "volume", kMiB)).value();
    world.run_for(1s);
    write_new_data();
  }
  JournalDamageTest(const JournalDamageTest&) = delete;
  JournalDamageTest& operator=(const JournalDamageTest&) = delete;
  ~JournalDamageTest() override { get_test_hooks().mutation = kNoMutation; }

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.config.settings.checkpoint.interval = std::chrono::hours(1);
    options.config.settings.giveback.automatic = false;
    return options;
  }

  void write_new_data() {
    for (std::byte& value : data)
      value = static_cast<std::byte>(world.get_random().draw_below(256));
    ASSERT_TRUE(world.run_task(write_volume(client, volume_id, 0, data)));
    payload_offset = find_in_owner_journal(data);
  }

  uint64_t find_in_owner_journal(const Bytes& payload) {
    const std::string path =
        cluster.get_pool().get_pair().controllers[kOwnerIndex].directory + "/journal";
    SimulatedFile& file = owner.get_machine().get_storage().get_file(path);
    const Bytes ring = file.read_bytes(kBlockSize, file.get_size() - kBlockSize);
    return std::ranges::search(ring, payload).begin() - ring.begin();
  }

  void damage_sector(size_t controller_index, uint64_t sector_index = kDamagedSectorIndex) {
    flip_journal_bit(cluster, controller_index, payload_offset + (sector_index * kSectorSize), 0);
  }

  Result<Bytes> read_data() {
    return world.run_task(read_volume(client, volume_id, 0, data.size()));
  }

  // The new owner's first checkpoint empties the journal.
  void hand_over_and_checkpoint() {
    ASSERT_TRUE(world.run_task(cluster.hand_over(kOwnerIndex)));
    ASSERT_TRUE(wait_until_journal_is_empty(partner));
  }

  bool wait_until_journal_is_empty(SimulatedController& controller) {
    return cluster.poll_until([&] {
      return controller.get_status().is_serving() &&
             controller.get_status().journal_used_bytes() < data.size();
    });
  }

  void expect_only_damaged_sector_fails() {
    for (uint64_t offset = 0; offset < data.size(); offset += kSectorSize) {
      const auto sector = world.run_task(read_volume(client, volume_id, offset, kSectorSize));
      if (offset == kDamagedSectorIndex * kSectorSize) {
        EXPECT_EQ(sector.error().code, ErrorCode::kIoError);
      } else {
        EXPECT_EQ(sector, copy_bytes(ByteSpan(data).subspan(offset, kSectorSize))) << offset;
      }
    }
  }

  SimulatedCluster cluster{make_options()};
  World& world = cluster.get_world();
  SimulatedController& owner = cluster.get_controller(kOwnerIndex);
  SimulatedController& partner = cluster.get_controller(kPartnerIndex);
  PoolClient& client = cluster.add_client("host");
  VolumeId volume_id = 0;
  Bytes data = Bytes(2 * kBlockSize);
  uint64_t payload_offset = 0;
};

TEST_F(JournalDamageTest, ReadIsRepairedFromTheMirror) {
  damage_sector(kOwnerIndex);
  EXPECT_EQ(read_data(), data);
  EXPECT_EQ(get_test_hooks().probe_counts["read.waits_for_journal_repair"], 1);
  EXPECT_EQ(owner.get_status().journal_repaired_range_count(), 1);
}

TEST_F(JournalDamageTest, ReadIsWrongWithoutVerification) {
  get_test_hooks().mutation = "journal-verification";
  damage_sector(kOwnerIndex);
  EXPECT_NE(read_data().value(), data);
}

TEST_F(JournalDamageTest, CheckpointRepairsWhatNoScrubHasFound) {
  get_test_hooks().mutation = "journal-scrub";
  damage_sector(kPartnerIndex);
  hand_over_and_checkpoint();
  EXPECT_EQ(get_test_hooks().probe_counts["checkpoint.meets_journal_damage"], 1);
  EXPECT_EQ(read_data(), data);
}

TEST_F(JournalDamageTest, CheckpointIsWrongWithoutVerification) {
  get_test_hooks().mutation = "journal-verification";
  damage_sector(kPartnerIndex);
  hand_over_and_checkpoint();
  EXPECT_NE(read_data().value(), data);
}

TEST_F(JournalDamageTest, PartialBlockIsRepairedBeforeItIsAssembled) {
  get_test_hooks().mutation = "journal-scrub";
  ASSERT_TRUE(world.run_task(zero_volume(client, volume_id, 0, kSectorSize)));
  std::fill_n(data.begin(), kSectorSize, std::byte{0});
  damage_sector(kPartnerIndex);
  hand_over_and_checkpoint();
  EXPECT_EQ(read_data(), data);
}

TEST_F(JournalDamageTest, ScrubRepairsTheMirrorBeforeItIsNeeded) {
  damage_sector(kPartnerIndex);
  world.run_for(1s);
  owner.kill();
  EXPECT_EQ(read_data(), data);
}

TEST_F(JournalDamageTest, SurvivorWithoutAScrubWaitsForTheIntactCopy) {
  get_test_hooks().mutation = "journal-scrub";
  damage_sector(kPartnerIndex);
  world.run_for(1s);
  owner.kill();
  Task<Result<Bytes>> read = read_volume(client, volume_id, 0, data.size());
  world.run_for(10s);
  EXPECT_TRUE(read.is_running());
  EXPECT_EQ(partner.get_status().journal_damaged_range_count(), 1);
  owner.start();
  EXPECT_EQ(world.run_task(std::move(read)), data);
  EXPECT_TRUE(cluster.wait_until_healthy());
}

TEST_F(JournalDamageTest, EveryHeaderBitIsRepairedOnBothControllers) {
  for (size_t bit = 0; bit < sizeof(RecordHeader) * CHAR_BIT; ++bit) {
    flip_journal_bit(cluster, bit % 2, payload_offset - sizeof(RecordHeader) + (bit / CHAR_BIT),
                     bit % CHAR_BIT);
    world.run_for(150ms);
  }
  EXPECT_EQ(owner.get_status().journal_repaired_range_count(), 256);
  EXPECT_EQ(partner.get_status().journal_repaired_range_count(), 256);
}

TEST_F(JournalDamageTest, CopiesWithDifferentDamagedSectorsRepairEachOther) {
  damage_sector(kOwnerIndex, 1);
  damage_sector(kPartnerIndex, 2);
  world.run_for(1s);
  owner.kill();
  EXPECT_EQ(read_data(), data);
}

TEST_F(JournalDamageTest, SectorThatIsDamagedAgainDuringASlowRepairIsNotLost) {
  cluster.get_shelf(0).get_storage().set_stalled(true);
  for (int count = 0; count < 2; ++count) {
    damage_sector(kOwnerIndex);
    world.run_for(150ms);
  }
  cluster.get_shelf(0).get_storage().set_stalled(false);
  EXPECT_EQ(read_data(), data);
  EXPECT_EQ(owner.get_status().journal_lost_range_count(), 0);
}

TEST_F(JournalDamageTest, OwnerWithAStaleMirrorRepairsFromTheDiskLog) {
  partner.kill();
  ASSERT_TRUE(wait_until_journal_is_empty(owner));
  write_new_data();
  damage_sector(kOwnerIndex);
  EXPECT_EQ(read_data(), data);
}

TEST_F(JournalDamageTest, OnlyASectorWithoutAnIntactCopyFails) {
  damage_sector(kOwnerIndex);
  damage_sector(kPartnerIndex);
  expect_only_damaged_sector_fails();
  ASSERT_TRUE(wait_until_journal_is_empty(owner));
  expect_only_damaged_sector_fails();
  EXPECT_EQ(owner.get_status().journal_lost_range_count(), 1);
  write_new_data();
  EXPECT_EQ(read_data(), data);
}

// The write is newer than the mailbox's committed position, and is the last record.
TEST_F(JournalDamageTest, DamageDoesNotShortenTheChainOfAStoppedController) {
  owner.kill();
  partner.kill();
  damage_sector(kOwnerIndex);
  owner.start();
  world.run_for(10s);
  EXPECT_FALSE(cluster.find_owner());
  EXPECT_THAT(owner.get_status().takeover_obstacle(), testing::HasSubstr("is damaged"));
  partner.start();
  EXPECT_EQ(read_data(), data);
}

TEST_F(JournalDamageTest, ChainIsShortenedWithoutTheAcknowledgedPosition) {
  get_test_hooks().mutation = "journal-acknowledged-position";
  owner.kill();
  partner.kill();
  damage_sector(kOwnerIndex);
  cluster.continue_without_stopped_partners();
  owner.start();
  EXPECT_NE(read_data(), data);
}

TEST_F(JournalDamageTest, StoppedControllersWithDifferentDamagedRecordsRecover) {
  const uint64_t first_payload_offset = payload_offset;
  write_new_data();
  owner.kill();
  partner.kill();
  damage_sector(kOwnerIndex);
  flip_journal_bit(cluster, kPartnerIndex, first_payload_offset, 0);
  owner.start();
  partner.start();
  EXPECT_EQ(read_data(), data);
}

TEST_F(JournalDamageTest, AnAcceptedLossMakesADamagedLastWriteUnreadable) {
  owner.kill();
  partner.kill();
  damage_sector(kOwnerIndex);
  owner.start();
  world.run_for(3s);
  ASSERT_TRUE(world.run_task(cluster.accept_data_loss(kOwnerIndex)));
  const auto bytes =
      world.run_task(read_volume(cluster.add_client("reader"), volume_id, 0, data.size()));
  EXPECT_EQ(bytes ? ErrorCode::kOk : bytes.error().code, ErrorCode::kIoError);
}

TEST_F(JournalDamageTest, AnAcceptedLossKeepsTheWritesAfterADamagedOne) {
  const Bytes later_data(kBlockSize, std::byte{0x5a});
  ASSERT_TRUE(world.run_task(write_volume(client, volume_id, data.size(), later_data)));
  owner.kill();
  partner.kill();
  damage_sector(kOwnerIndex);
  owner.start();
  world.run_for(3s);
  // Keeps the lost write in the journal, so that the mirror receives it.
  for (size_t index = 0; index < kQuorumShelfCount; ++index)
    cluster.get_shelf(index).set_data_write_limit(kBlockSize);
  ASSERT_TRUE(world.run_task(cluster.accept_data_loss(kOwnerIndex)));
  PoolClient& reader = cluster.add_client("reader");
  const auto expect_only_damaged_write_fails = [&] {
    EXPECT_EQ(world.run_task(read_volume(reader, volume_id, data.size(), kBlockSize)), later_data);
    for (uint64_t offset = 0; offset < data.size(); offset += kSectorSize) {
      const auto sector = world.run_task(read_volume(reader, volume_id, offset, kSectorSize));
      EXPECT_EQ(sector ? ErrorCode::kOk : sector.error().code, ErrorCode::kIoError) << offset;
    }
  };
  expect_only_damaged_write_fails();
  partner.start();
  ASSERT_TRUE(cluster.poll_until([this] {
    return owner.get_status().record().mirror_state() == proto::MIRROR_STATE_IN_SYNC;
  }));
  ASSERT_GT(partner.get_status().journal_used_bytes(), data.size());
  owner.kill();
  expect_only_damaged_write_fails();
  for (size_t index = 0; index < kQuorumShelfCount; ++index)
    cluster.get_shelf(index).set_data_write_limit(0);
  ASSERT_TRUE(wait_until_journal_is_empty(partner));
  expect_only_damaged_write_fails();
  ASSERT_TRUE(world.run_task(write_volume(reader, volume_id, 0, data)));
  EXPECT_EQ(world.run_task(read_volume(reader, volume_id, 0, data.size())), data);
}

TEST_F(JournalDamageTest, DamageToAnInheritedUnacknowledgedRecordIsNoGap) {
  const Bytes unmirrored_data(kBlockSize, std::byte{0x5a});
  partner.get_process().freeze();
  const auto write = write_volume(client, volume_id, data.size(), unmirrored_data);
  world.run_for(10ms);
  ASSERT_TRUE(write.is_running());
  owner.kill();
  partner.kill();
  const uint64_t unmirrored_offset = find_in_owner_journal(unmirrored_data);
  get_test_hooks().on_probe = [&](std::string_view name) {
    if (name != "takeover.serving" || get_test_hooks().probe_counts[name] > 1) return;
    flip_journal_bit(cluster, kOwnerIndex, unmirrored_offset, 0);
  };
  get_test_hooks().probe_counts.clear();
  owner.start();
  world.run_for(2s);
  partner.start();
  EXPECT_TRUE(cluster.wait_until_healthy());
  get_test_hooks().on_probe = nullptr;
  ASSERT_EQ(get_test_hooks().probe_counts["journal.uncommitted_record_damaged"], 1);
  ASSERT_TRUE(cluster.find_owner());
  EXPECT_EQ(read_data(), data);
}

TEST_F(JournalDamageTest, DamageToARecordThatAResyncRetainedIsNoSilentLoss) {
  const auto set_log_failure_probability = [this](double probability) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster.get_shelf(index).get_storage().get_conditions() = {
          .write_failure_probability = probability, .failing_path_substring = "log"};
    }
  };
  cluster.continue_without_stopped_partners();
  owner.kill();
  partner.kill();
  set_log_failure_probability(1);
  owner.start();
  ASSERT_TRUE(cluster.poll_until([this] { return cluster.find_owner().has_value(); }));
  world.get_network().set_all_conditions({.window_size = kKiB});  // Slows the resync.
  const uint64_t& resync_count = get_test_hooks().probe_counts["mirror.resync_accepted"];
  const uint64_t initial_count = resync_count;
  partner.start();
  ASSERT_TRUE(world.run_until([&] { return resync_count > initial_count; }, 20s));
  partner.kill();
  owner.power_off();
  set_log_failure_probability(0);
  world.get_network().set_all_conditions({});

  damage_sector(kPartnerIndex);
  partner.start();
  world.run_for(3s);
  const Status status = world.run_task(cluster.take_over_from_disk_log(kPartnerIndex));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace pairstore::simulation
