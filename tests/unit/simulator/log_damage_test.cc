// Recovery after a power loss of every machine, with chosen bytes of chosen copies damaged.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "journal/record.h"
#include "shelf/server/shelf_disk.h"
#include "simulation/simulator/stored_records.h"

namespace pairstore::simulation {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr size_t kLoggedWriteCount = 12;
constexpr size_t kLastWriteIndex = kLoggedWriteCount - 1;
// Each write is a group of two blocks: its header, its payload and a padding record.
constexpr uint64_t kGroupSize = 2 * kBlockSize;

enum class LogDamage : uint8_t {
  kPayloadBit,
  kLsnBit,
  kLengthBit,
  kHeaderSector,
  kTornSector,  // As if the sector had never been written.
  kLastSector,  // It also holds the header of the padding.
  kTwoBytes,    // In the sector of kPayloadBit and kTornSector.
  kLastBlock,   // As if a fence had ended the write.
  kUnreadableBlock,
  kGroup,
};

struct JournalFile {
  Storage& storage;
  std::string path;
  uint64_t ring_offset;

  [[nodiscard]] SimulatedFile& get_file() const { return storage.get_file(path); }
};

class LoggedPair {
 public:
  explicit LoggedPair(Mutation mutation = kNoMutation, ClusterOptions options = make_options())
      : cluster(std::move(options)) {
    get_test_hooks().probe_counts.clear();
    get_test_hooks().mutation = mutation;
    EXPECT_TRUE(cluster.wait_until_healthy());
    EXPECT_TRUE(world.run_task(client_.open_session()));
    volume_id_ = world.run_task(create_volume(client_, "volume", kMiB)).value();
    world.run_for(1s);
  }
  LoggedPair(const LoggedPair&) = delete;
  LoggedPair& operator=(const LoggedPair&) = delete;
  ~LoggedPair() { get_test_hooks().mutation = kNoMutation; }

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.config.settings.checkpoint.interval = std::chrono::hours(1);
    options.config.settings.giveback.automatic = false;
    options.config.settings.journal.sync = true;
    return options;
  }

  // Acknowledges the writes and cuts all power. Each journal keeps its pages, but not its ID.
  void write_and_cut_power(bool is_mailbox_current = false) {
    acknowledge_writes();
    if (is_mailbox_current) world.run_for(1s);
    for (size_t index = 0; index < kControllerCount; ++index) {
      SimulatedController& controller = cluster.get_controller(index);
      const StorageSnapshot files = controller.get_machine().get_storage().take_snapshot();
      controller.power_off();
      controller.get_machine().get_storage().restore_snapshot(files);
    }
    for (size_t index = 0; index < kQuorumShelfCount; ++index) cluster.get_shelf(index).power_off();
    locate_writes(is_mailbox_current);
  }

  // Acknowledges the writes, and cuts the running owner off from the shelves.
  void write_and_cut_shelf_paths() {
    acknowledge_writes();
    set_shelf_paths_cut(owner, true);
    locate_writes(/*is_mailbox_current=*/false);
  }

  void set_shelf_paths_cut(SimulatedController& controller, bool is_cut) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      world.get_network().set_two_way_cut(controller.get_machine(),
                                          cluster.get_shelf(index).get_machine(), is_cut);
    }
  }

  // Both controllers find the link unsound once they have used it for a second.
  void delay_pair_link() {
    for (const auto& [source, destination] : {std::pair(&owner, &partner), {&partner, &owner}}) {
      world.get_network()
          .get_conditions(source->get_machine(), destination->get_machine(),
                          NetworkPlane::kPairLink)
          .delay = {50ms, 50ms};
    }
  }

  JournalFile get_log(size_t shelf_index) {
    SimulatedShelf& shelf = cluster.get_shelf(shelf_index);
    return {shelf.get_storage(), shelf.get_disk_path("log"), kDiskLabelSize};
  }

  JournalFile get_journal(size_t controller_index) {
    return {cluster.get_controller(controller_index).get_machine().get_storage(),
            cluster.get_pool().get_pair().controllers[controller_index].directory + "/journal",
            kBlockSize};
  }

  void erase_journal(size_t controller_index) {
    get_journal(controller_index).storage.remove_all_files();
  }

  void erase_journals() {
    for (size_t index = 0; index < kControllerCount; ++index) erase_journal(index);
  }

  // Also erases the group's parity sectors, so that this copy alone cannot supply the write.
  void damage_write(const JournalFile& copy, size_t write_index, LogDamage damage) const {
    const uint64_t offset = copy.ring_offset + first_offset_ + (write_index * kGroupSize);
    copy.get_file().overwrite_bytes(offset + kBlockSize + kSectorSize,
                                    Bytes(kBlockSize - (2 * kSectorSize)));
    damage_record(copy, write_index, damage);
  }

  void damage_record(const JournalFile& copy, size_t write_index, LogDamage damage) const {
    SimulatedFile& file = copy.get_file();
    const uint64_t offset = copy.ring_offset + first_offset_ + (write_index * kGroupSize);
    const auto flip_bit = [&](uint64_t byte_index) {
      Bytes bytes = file.read_bytes(offset + byte_index, 1);
      bytes[0] ^= std::byte{4};
      file.overwrite_bytes(offset + byte_index, bytes);
    };
    switch (damage) {
      case LogDamage::kPayloadBit:
        return flip_bit(1000);
      case LogDamage::kLsnBit:
        return flip_bit(offsetof(RecordHeader, lsn));
      case LogDamage::kLengthBit:
        return flip_bit(offsetof(RecordHeader, length) + 3);
      case LogDamage::kHeaderSector:
        return file.corrupt_bytes(offset, kSectorSize);
      case LogDamage::kTornSector:
        return file.overwrite_bytes(offset + kSectorSize, Bytes(kSectorSize));
      case LogDamage::kLastSector:
        return file.corrupt_bytes(offset + kBlockSize, kSectorSize);
      case LogDamage::kLastBlock:
        return file.overwrite_bytes(offset + kBlockSize, Bytes(kBlockSize));
      case LogDamage::kTwoBytes:
        return file.overwrite_bytes(offset + 700, Bytes(2));
      case LogDamage::kUnreadableBlock:
        copy.storage.get_conditions() = {.unreadable_begin_offset = offset,
                                         .unreadable_end_offset = offset + kBlockSize,
                                         .failing_path_substring = copy.path};
        return;
      case LogDamage::kGroup:
        return file.overwrite_bytes(offset, Bytes(kGroupSize));
    }
  }

  // As if the previous lap had left host data after the last group, in which each row has the LSN,
  // the epoch and the type of a later record.
  void store_host_rows_after_writes(const JournalFile& copy) {
    const proto::MailboxRecord record = read_newest_record(cluster);
    const uint64_t end_offset = copy.ring_offset + first_offset_ + (kLoggedWriteCount * kGroupSize);
    for (size_t index = 0; index < kBlockSize / sizeof(RecordHeader); ++index) {
      const Bytes bytes = draw_bytes(sizeof(RecordHeader));
      ByteSpan input = bytes;
      RecordHeader row = consume_struct<RecordHeader>(input).value_or(RecordHeader());
      row.lsn = record.committed().lsn() + (2 * kLoggedWriteCount) + 1 + index;
      row.epoch = record.epoch();
      row.type = static_cast<RecordType>(1 + (index % 7));
      row.length %= kBlockSize;
      copy.get_file().overwrite_bytes(end_offset + (index * sizeof(row)), view_struct_bytes(row));
    }
  }

  void damage_last_write(LogDamage first_damage, LogDamage second_damage) {
    damage_write(get_log(holders[0]), kLastWriteIndex, first_damage);
    damage_write(get_log(holders[1]), kLastWriteIndex, second_damage);
  }

  void start_shelves(std::optional<size_t> absent_index = std::nullopt) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      if (index != absent_index) cluster.get_shelf(index).power_on();
    }
  }

  void start_alone(size_t controller_index) {
    EXPECT_TRUE(cluster.start_without_partner(controller_index));
  }

  bool wait_for_owner() {
    return cluster.poll_until([this] { return cluster.find_owner().has_value(); }, 5s);
  }

  // Returns the number of writes before the first one that does not read back.
  size_t count_readable_writes() {
    if (!wait_for_owner()) return 0;
    // The writer would refuse a pool that lacks its writes.
    PoolClient& reader = cluster.add_client("reader");
    EXPECT_TRUE(world.run_task(reader.open_session()));
    const Bytes bytes = world.run_task(read_volume(reader, volume_id_, 0, data_.size())).value();
    return (std::ranges::mismatch(bytes, data_).in1 - bytes.begin()) / kBlockSize;
  }

  void expect_wait(const std::string& obstacle) {
    EXPECT_FALSE(wait_for_owner());
    EXPECT_THAT(owner.get_status().takeover_obstacle(), testing::HasSubstr(obstacle));
  }

  void expect_wait_for_shelf(size_t shelf_index) {
    expect_wait("an intact copy may be on the log disk of " +
                cluster.get_shelf(shelf_index).get_name());
  }

  SimulatedCluster cluster;
  World& world = cluster.get_world();
  SimulatedController& owner = cluster.get_controller(0);
  SimulatedController& partner = cluster.get_controller(1);
  std::vector<size_t> holders;  // The indexes of the shelves whose log disks have the writes.
  size_t spare = 0;

 private:
  // The writes directly follow a mailbox record.
  void acknowledge_writes() {
    write_block(kLoggedWriteCount, draw_bytes(kBlockSize));
    const uint64_t version = read_newest_record(cluster).version();
    ASSERT_TRUE(
        cluster.poll_until([&] { return read_newest_record(cluster).version() > version; }));
    world.run_for(5ms);
    data_ = draw_bytes(kLoggedWriteCount * kBlockSize);
    for (size_t index = 0; index < kLoggedWriteCount; ++index) write_block(index, get_block(index));
  }

  void locate_writes(bool is_mailbox_current) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      if (const auto offset = find_payload(get_log(index), kLastWriteIndex)) {
        holders.push_back(index);
        first_offset_ = *offset - sizeof(RecordHeader) - (kLastWriteIndex * kGroupSize);
      } else {
        spare = index;
      }
    }
    ASSERT_EQ(holders.size(), kShelfMajority);
    ASSERT_EQ(read_newest_record(cluster).committed().offset(),
              first_offset_ + (is_mailbox_current ? kLoggedWriteCount * kGroupSize : 0));
  }

  Bytes draw_bytes(size_t size) {
    Bytes bytes(size);
    for (std::byte& value : bytes) {
      value = static_cast<std::byte>(1 + world.get_random().draw_below(255));
    }
    return bytes;
  }

  [[nodiscard]] Bytes get_block(size_t index) const {
    return copy_bytes(ByteSpan(data_).subspan(index * kBlockSize, kBlockSize));
  }

  void write_block(size_t index, const Bytes& bytes) {
    ASSERT_TRUE(world.run_task(write_volume(client_, volume_id_, index * kBlockSize, bytes)));
  }

  [[nodiscard]] std::optional<uint64_t> find_payload(const JournalFile& copy,
                                                     size_t write_index) const {
    const Bytes ring = copy.get_file().read_bytes(copy.ring_offset, kMiB);
    const auto payload = std::ranges::search(ring, get_block(write_index));
    if (payload.empty()) return std::nullopt;
    return payload.begin() - ring.begin();
  }

  PoolClient& client_ = cluster.add_client("host");
  VolumeId volume_id_ = 0;
  Bytes data_;
  uint64_t first_offset_ = 0;
};

class LogDamageKindTest : public testing::TestWithParam<std::tuple<LogDamage, bool>> {
 public:
  LogDamageKindTest() { pair.write_and_cut_power(/*is_mailbox_current=*/std::get<1>(GetParam())); }

  LoggedPair pair;
  LogDamage damage = std::get<0>(GetParam());
};

TEST_P(LogDamageKindTest, RecoveryWaitsForTheShelfWithTheIntactCopy) {
  pair.erase_journals();
  pair.damage_write(pair.get_log(pair.holders[0]), 6, damage);
  pair.start_shelves(pair.holders[1]);
  pair.start_alone(0);
  pair.expect_wait("--accept-data-loss");
  pair.start_shelves();
  EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
}

TEST_P(LogDamageKindTest, LogDisksWithDifferentDamagedRecordsCompleteEachOther) {
  pair.erase_journals();
  pair.damage_write(pair.get_log(pair.holders[0]), 3, damage);
  pair.damage_write(pair.get_log(pair.holders[1]), 6, damage);
  pair.damage_write(pair.get_log(pair.holders[0]), kLastWriteIndex, LogDamage::kPayloadBit);
  pair.start_shelves();
  pair.start_alone(0);
  EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
}

// Write 3 is intact only in the owner's journal after a gap, and write 6 only in the partner's.
TEST_P(LogDamageKindTest, EachJournalSuppliesTheRecordThatOnlyItHas) {
  pair.damage_write(pair.get_log(pair.holders[0]), 3, damage);
  pair.damage_write(pair.get_log(pair.holders[0]), 6, LogDamage::kGroup);
  pair.damage_write(pair.get_log(pair.holders[1]), 3, LogDamage::kGroup);
  pair.damage_write(pair.get_log(pair.holders[1]), 6, damage);
  pair.damage_write(pair.get_journal(0), 1, LogDamage::kGroup);
  pair.damage_write(pair.get_journal(0), 6, LogDamage::kGroup);
  pair.damage_write(pair.get_journal(1), 3, LogDamage::kGroup);
  pair.start_shelves();
  pair.start_alone(0);
  pair.expect_wait("--accept-data-loss");
  pair.partner.power_on();
  EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, LogDamageKindTest,
    testing::Combine(testing::Values(LogDamage::kPayloadBit, LogDamage::kLsnBit,
                                     LogDamage::kLengthBit, LogDamage::kHeaderSector,
                                     LogDamage::kUnreadableBlock, LogDamage::kGroup),
                     testing::Bool()));

TEST(LogTailTest, DamageToTheLastRecordIsNoTornTailWhileItsOtherCopyIsAbsent) {
  for (const LogDamage damage : {LogDamage::kPayloadBit, LogDamage::kLsnBit,
                                 LogDamage::kHeaderSector, LogDamage::kTornSector}) {
    LoggedPair pair;
    pair.write_and_cut_power();
    pair.erase_journals();
    pair.damage_write(pair.get_log(pair.holders[1]), kLastWriteIndex, damage);
    pair.start_shelves(pair.holders[0]);
    pair.start_alone(0);
    pair.expect_wait_for_shelf(pair.holders[0]);
    pair.start_shelves();
    EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
  }
}

TEST(LogTailTest, CopiesThatAreDamagedAtDifferentOffsetsCompleteEachOther) {
  using enum LogDamage;
  for (const auto& [first_damage, second_damage] :
       {std::pair(kPayloadBit, kLengthBit), std::pair(kPayloadBit, kTwoBytes),
        std::pair(kHeaderSector, kTornSector), std::pair(kTornSector, kLastSector),
        std::pair(kLastSector, kHeaderSector)}) {
    LoggedPair pair;
    pair.write_and_cut_power();
    pair.erase_journals();
    pair.damage_last_write(first_damage, second_damage);
    pair.damage_write(pair.get_log(pair.holders[0]), 6, first_damage);
    pair.damage_write(pair.get_log(pair.holders[1]), 6, second_damage);
    pair.start_shelves();
    pair.start_alone(0);
    EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
  }
}

TEST(LogTailTest, ParityRebuildsASectorThatIsDamagedOnBothDisks) {
  using enum LogDamage;
  for (const LogDamage damage : {kPayloadBit, kLsnBit, kHeaderSector, kTornSector, kLastSector}) {
    SCOPED_TRACE(fmt::format("damage {}", std::to_underlying(damage)));
    LoggedPair pair;
    pair.write_and_cut_power();
    pair.erase_journals();
    for (const size_t index : pair.holders) {
      pair.damage_record(pair.get_log(index), 6, damage);
      pair.damage_record(pair.get_log(index), kLastWriteIndex, damage);
    }
    pair.start_shelves();
    pair.owner.power_on();
    pair.partner.power_on();
    EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
    EXPECT_EQ(read_newest_record(pair.cluster).data_generation(), 0);
  }
}

TEST(LogTailTest, AFlippedBitInEitherCopyOfTheLastRecordIsNoTornTail) {
  using enum LogDamage;
  for (const auto& [first_damage, second_damage] :
       {std::pair(kPayloadBit, kPayloadBit), std::pair(kLengthBit, kLengthBit),
        std::pair(kPayloadBit, kTornSector), std::pair(kHeaderSector, kLsnBit)}) {
    LoggedPair pair;
    pair.write_and_cut_power();
    pair.erase_journal(0);
    pair.damage_last_write(first_damage, second_damage);
    pair.start_shelves();
    pair.start_alone(0);
    pair.expect_wait("the disk log is damaged at LSN");
    pair.partner.power_on();
    EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
  }
}

TEST(LogTailTest, ARecordThatIsBrokenOnTwoDisksWaitsForTheOtherJournal) {
  for (const LogDamage damage : {LogDamage::kTornSector, LogDamage::kHeaderSector,
                                 LogDamage::kLastSector, LogDamage::kTwoBytes}) {
    for (size_t index = 0; index < kControllerCount; ++index) {
      LoggedPair pair;
      pair.write_and_cut_power();
      pair.erase_journal(index);
      pair.damage_last_write(damage, damage);
      pair.start_shelves();
      SimulatedController& first = pair.cluster.get_controller(index);
      SimulatedController& second = pair.cluster.get_controller(1 - index);
      pair.start_alone(index);
      EXPECT_FALSE(pair.wait_for_owner());
      EXPECT_THAT(first.get_status().takeover_obstacle(),
                  testing::HasSubstr("may be in the journal of " + second.get_name()));
      second.power_on();
      EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
    }
  }
}

TEST(LogTailTest, ARestartedPartnerSuppliesTheLastRecordOverASlowLink) {
  using enum LogDamage;
  for (const LogDamage damage : {kPayloadBit, kLastSector, kUnreadableBlock, kGroup}) {
    SCOPED_TRACE(fmt::format("damage {}", std::to_underlying(damage)));
    LoggedPair pair;
    pair.write_and_cut_power();
    pair.erase_journal(0);
    pair.damage_last_write(damage, kGroup);
    pair.delay_pair_link();
    pair.owner.power_on();
    pair.partner.power_on();
    pair.world.run_for(3s);
    pair.start_shelves();
    EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
  }
}

TEST(LogTailTest, RecoveryWaitsForAPartnerThatHasNotReadTheMailbox) {
  LoggedPair pair;
  pair.write_and_cut_power();
  pair.erase_journal(0);
  pair.damage_last_write(LogDamage::kGroup, LogDamage::kGroup);
  pair.set_shelf_paths_cut(pair.partner, true);
  pair.owner.power_on();
  pair.partner.power_on();
  pair.start_shelves();
  pair.expect_wait("only " + pair.partner.get_name() + " can rule out a newer write");
  pair.set_shelf_paths_cut(pair.partner, false);
  EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
}

// Only the partner has a trace of the last write, and it stalls while the owner recovers.
TEST(LogTailTest, NoTimeoutMakesRecoveryOmitThePartner) {
  for (const bool is_watchdog_running : {true, false}) {
    for (const Duration stall_time : {300ms, 600ms, 20'000ms}) {
      ClusterOptions options = LoggedPair::make_options();
      enable_adaptive_timeouts(options.config.settings);
      LoggedPair pair(kNoMutation, std::move(options));
      pair.write_and_cut_power();
      pair.erase_journal(0);
      pair.damage_last_write(LogDamage::kGroup, LogDamage::kGroup);
      pair.owner.power_on();
      pair.partner.power_on();
      if (!is_watchdog_running) pair.partner.kill_watchdog();
      pair.world.run_for(3s);
      pair.start_shelves();
      uint64_t& reserve_count = get_test_hooks().probe_counts["takeover.reserved"] = 0;
      ASSERT_TRUE(pair.world.run_until([&] { return reserve_count > 0; }, 5s));
      pair.partner.get_process().freeze();
      pair.world.run_for(stall_time);
      pair.partner.get_process().resume();
      EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
    }
  }
}

TEST(LogTailTest, ABrokenLastRecordWaitsForARunningPartnerWhoseReadTimesOut) {
  LoggedPair pair;
  pair.write_and_cut_power();
  pair.erase_journal(0);
  pair.damage_last_write(LogDamage::kLastSector, LogDamage::kLastBlock);
  LinkConditions& link = pair.world.get_network().get_conditions(
      pair.partner.get_machine(), pair.owner.get_machine(), NetworkPlane::kPairLink);
  link = {.delay = {50ms, 50ms}, .window_size = 512};  // Enough for heartbeats.
  pair.owner.power_on();
  pair.partner.power_on();
  pair.world.run_for(3s);
  pair.start_shelves();
  pair.world.run_for(10s);
  link = {};
  EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
}

// Returns the number of writes that a stale mirror serves after replacing the running owner.
size_t count_writes_after_bypass(absl::FunctionRef<void(LoggedPair&)> damage_logs) {
  LoggedPair pair;
  pair.delay_pair_link();
  EXPECT_TRUE(pair.cluster.poll_until([&] {
    return read_newest_record(pair.cluster).mirror_state() == proto::MIRROR_STATE_STALE;
  }));
  pair.world.run_for(1s);
  pair.write_and_cut_shelf_paths();
  damage_logs(pair);
  EXPECT_TRUE(pair.cluster.poll_until([&] { return pair.cluster.find_owner() == 1; }, 15s));
  return pair.count_readable_writes();
}

TEST(LogTailTest, ARunningOwnerSuppliesADamagedLastRecordOverASlowLink) {
  using enum LogDamage;
  for (const LogDamage damage :
       {kPayloadBit, kHeaderSector, kTornSector, kLastSector, kLastBlock, kUnreadableBlock}) {
    EXPECT_EQ(count_writes_after_bypass(
                  [=](LoggedPair& pair) { pair.damage_last_write(damage, kGroup); }),
              kLoggedWriteCount)
        << "damage " << +std::to_underlying(damage);
  }
}

TEST(LogTailTest, ACleanTailNeedsNoReadOfARunningOwnerOverASlowLink) {
  EXPECT_EQ(count_writes_after_bypass([](LoggedPair& /*pair*/) {}), kLoggedWriteCount);
  EXPECT_EQ(get_test_hooks().probe_counts["recovery.skips_slow_partner"], 1);
}

TEST(LogTailTest, HostDataOfAnEarlierLapIsNoLaterRecord) {
  const auto store_rows = [](LoggedPair& pair) {
    for (const size_t index : pair.holders) pair.store_host_rows_after_writes(pair.get_log(index));
  };
  EXPECT_EQ(count_writes_after_bypass(store_rows), kLoggedWriteCount);
  EXPECT_EQ(get_test_hooks().probe_counts["recovery.torn_tail"], 0);
}

TEST(LogTailTest, AcceptingDataLossEndsTheWait) {
  LoggedPair pair;
  pair.write_and_cut_power();
  pair.erase_journals();
  pair.damage_write(pair.get_log(pair.holders[0]), 6, LogDamage::kPayloadBit);
  pair.start_shelves(pair.holders[1]);
  pair.start_alone(0);
  pair.expect_wait_for_shelf(pair.holders[1]);
  EXPECT_TRUE(pair.world.run_task(pair.cluster.accept_data_loss(0)));
  EXPECT_EQ(pair.owner.get_status().record().data_generation(), 1);
}

TEST(LogTailTest, AcceptingTheLossOfAnAbsentLogDiskTellsTheHostsWithoutAnyTrace) {
  LoggedPair pair;
  pair.write_and_cut_power();
  pair.erase_journals();
  pair.damage_write(pair.get_log(pair.holders[0]), kLastWriteIndex, LogDamage::kGroup);
  pair.start_shelves(pair.holders[1]);
  pair.owner.power_on();
  pair.partner.power_on();
  pair.expect_wait("can rule out a newer write");
  EXPECT_TRUE(pair.world.run_task(pair.cluster.accept_data_loss(0)));
  EXPECT_EQ(pair.count_readable_writes(), kLastWriteIndex);
  EXPECT_EQ(pair.owner.get_status().record().data_generation(), 1);
}

// A rollback discards writes 6 and later, which the stopped partner keeps. Then all other copies
// lose the records that the owner has journaled in duration. Returns the writes after the next
// recovery.
size_t count_writes_after_second_rollback(Duration duration, Mutation mutation) {
  LoggedPair pair(mutation);
  pair.write_and_cut_power();
  pair.erase_journal(0);
  for (const size_t index : pair.holders) {
    pair.damage_write(pair.get_log(index), 6, LogDamage::kGroup);
  }
  pair.start_shelves();
  pair.start_alone(0);
  pair.expect_wait("--accept-data-loss");
  EXPECT_TRUE(pair.world.run_task(pair.cluster.accept_data_loss(0)));
  pair.world.run_for(duration);
  pair.owner.power_off();
  pair.erase_journal(0);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    pair.cluster.get_shelf(index).power_off();
    pair.damage_write(pair.get_log(index), 6, LogDamage::kGroup);
  }
  pair.start_shelves();
  pair.partner.power_on();
  if (!pair.wait_for_owner()) {
    EXPECT_TRUE(pair.world.run_task(pair.cluster.accept_data_loss(1)));
  }
  return pair.count_readable_writes();
}

TEST(LogTailTest, NoRecoveryRestoresTheWritesThatARollbackDiscarded) {
  for (const Duration duration : {0ms, 1ms, 1000ms}) {
    EXPECT_EQ(count_writes_after_second_rollback(duration, kNoMutation), 6);
  }
  EXPECT_EQ(count_writes_after_second_rollback(0ms, "abandoned-records"), kLoggedWriteCount);
}

TEST(LogTailTest, ACleanTailNeedsOnlyTwoShelvesAndACommand) {
  for (size_t absent_index = 0; absent_index < kQuorumShelfCount; ++absent_index) {
    LoggedPair pair;
    pair.write_and_cut_power();
    pair.erase_journals();
    pair.start_shelves(absent_index);
    pair.owner.power_on();
    pair.partner.power_on();
    pair.expect_wait("only the log disk of " + pair.cluster.get_shelf(absent_index).get_name());
    EXPECT_TRUE(pair.world.run_task(pair.cluster.take_over_from_disk_log(0)));
    EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
    EXPECT_EQ(read_newest_record(pair.cluster).data_generation(), 0);
  }
}

TEST(LogTailTest, ARecordThatOneDiskHasLostWithoutATraceWaitsForTheOtherDisk) {
  LoggedPair pair;
  pair.write_and_cut_power();
  pair.erase_journals();
  pair.damage_write(pair.get_log(pair.holders[0]), kLastWriteIndex, LogDamage::kGroup);
  pair.start_shelves(pair.holders[1]);
  pair.owner.power_on();
  pair.partner.power_on();
  pair.expect_wait("only the log disk of " + pair.cluster.get_shelf(pair.holders[1]).get_name());
  pair.start_shelves();
  EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
}

TEST(LogTailTest, ALaterGroupShowsThatARecordWithoutAnIntactLogCopyWasDurable) {
  for (const LogDamage damage :
       {LogDamage::kTornSector, LogDamage::kHeaderSector, LogDamage::kGroup}) {
    LoggedPair pair;
    pair.write_and_cut_power();
    pair.erase_journal(0);
    for (const size_t index : pair.holders) {
      pair.damage_write(pair.get_log(index), kLastWriteIndex - 1, damage);
    }
    pair.start_shelves();
    pair.start_alone(0);
    pair.expect_wait("the disk log is damaged at LSN");
    pair.partner.power_on();
    EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
  }
}

TEST(LogTailTest, ABrokenLastRecordBesideAReplacedLogDiskWaitsForThePartner) {
  for (const LogDamage damage : {LogDamage::kTornSector, LogDamage::kHeaderSector}) {
    LoggedPair pair;
    pair.write_and_cut_power();
    pair.erase_journal(0);
    const JournalFile replaced_log = pair.get_log(pair.holders[0]);
    replaced_log.storage.remove_file(replaced_log.path);
    pair.damage_write(pair.get_log(pair.holders[1]), kLastWriteIndex, damage);
    pair.start_shelves();
    pair.start_alone(0);
    pair.expect_wait_for_shelf(pair.holders[0]);
    pair.partner.power_on();
    EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
  }
}

TEST(LogTailTest, ABrokenLastRecordWaitsForTheOriginalOfAReplacedLogDisk) {
  LoggedPair pair;
  pair.write_and_cut_power();
  pair.erase_journals();
  const JournalFile log = pair.get_log(pair.holders[0]);
  const FileSnapshot original = log.get_file().take_snapshot();
  log.storage.remove_file(log.path);
  pair.damage_write(pair.get_log(pair.holders[1]), kLastWriteIndex, LogDamage::kTornSector);
  pair.start_shelves();
  pair.owner.power_on();
  pair.partner.power_on();
  pair.expect_wait_for_shelf(pair.holders[0]);
  pair.cluster.get_shelf(pair.holders[0]).power_off();
  log.storage.restore_file(log.path, original);
  pair.start_shelves();
  EXPECT_EQ(pair.count_readable_writes(), kLoggedWriteCount);
}

// Leaves the log disks as a power loss does while the last group is being written.
void tear_last_group(LoggedPair& pair) {
  pair.erase_journals();
  pair.damage_last_write(LogDamage::kTornSector, LogDamage::kTornSector);
}

void expect_takeover_without_last_group(LoggedPair& pair) {
  pair.owner.power_on();
  ASSERT_TRUE(pair.wait_for_owner());
  EXPECT_EQ(pair.owner.get_status().record().data_generation(), 0);
  EXPECT_EQ(get_test_hooks().probe_counts["recovery.torn_tail"], 1);
}

TEST(LogTailTest, APowerLossThatTearsBothCopiesNeedsNoCommand) {
  using enum LogDamage;
  for (const LogDamage first_damage : {kHeaderSector, kTornSector, kLastSector, kLastBlock}) {
    for (const LogDamage second_damage : {first_damage, kGroup}) {
      LoggedPair pair;
      pair.write_and_cut_power();
      pair.erase_journals();
      pair.damage_last_write(first_damage, second_damage);
      pair.start_shelves();
      pair.owner.power_on();
      pair.world.run_for(2s);
      pair.partner.power_on();
      EXPECT_EQ(pair.count_readable_writes(), kLastWriteIndex);
      EXPECT_EQ(read_newest_record(pair.cluster).data_generation(), 0);
    }
  }
}

TEST(LogTailTest, ATornTailIsNoGapIfThePartnerWasDownBefore) {
  LoggedPair pair;
  pair.partner.power_off();
  pair.world.run_for(5s);
  pair.write_and_cut_power();
  tear_last_group(pair);
  pair.start_shelves();
  pair.start_alone(0);
  expect_takeover_without_last_group(pair);
}

TEST(LogTailTest, ARecordThatOneDiskLacksOrAFenceHasTruncatedIsNoGap) {
  for (const LogDamage damage : {LogDamage::kGroup, LogDamage::kLastBlock}) {
    for (const LogDamage other_damage : {LogDamage::kLastSector, LogDamage::kLastBlock}) {
      LoggedPair pair;
      pair.write_and_cut_power();
      pair.erase_journals();
      pair.damage_last_write(damage, other_damage);
      pair.start_shelves();
      pair.start_alone(0);
      expect_takeover_without_last_group(pair);
    }
  }
}

TEST(LogTailTest, ATornTailNeedsNoShelfThatWasDownBefore) {
  for (size_t absent_index = 0; absent_index < kQuorumShelfCount; ++absent_index) {
    LoggedPair pair;
    pair.cluster.get_shelf(absent_index).power_off();
    pair.world.run_for(5s);
    pair.write_and_cut_power();
    tear_last_group(pair);
    pair.start_shelves(absent_index);
    pair.partner.power_on();
    expect_takeover_without_last_group(pair);
  }
}

TEST(LogTailTest, ATornRecordThatATakeoverHasDiscardedIsNoLaterGap) {
  LoggedPair pair;
  pair.write_and_cut_power();
  tear_last_group(pair);
  pair.start_shelves();
  pair.partner.power_on();
  expect_takeover_without_last_group(pair);
  ASSERT_TRUE(pair.cluster.wait_until_healthy());
  pair.owner.power_off();
  pair.partner.power_off();
  pair.erase_journals();
  pair.start_alone(0);
  EXPECT_TRUE(pair.wait_for_owner());
}

TEST(LogTailTest, AShelfThatHasReturnedIsAwaitedAgain) {
  LoggedPair pair;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    pair.cluster.get_shelf(index).kill();
    pair.world.run_for(1s);
    EXPECT_EQ(read_newest_record(pair.cluster).excluded_log_shelf_mask(), 1U << index);
    pair.cluster.get_shelf(index).start();
    ASSERT_TRUE(pair.cluster.wait_until_healthy());
  }
  pair.world.run_for(5s);
  pair.write_and_cut_power();
  pair.erase_journals();
  pair.damage_write(pair.get_log(pair.holders[0]), kLastWriteIndex, LogDamage::kTornSector);
  pair.start_shelves(pair.holders[1]);
  pair.start_alone(0);
  pair.expect_wait_for_shelf(pair.holders[1]);
}

// A group keeps its space until a checkpoint has passed its padding.
TEST(LogParityTest, WritesContinueAfterTheLargestGroupThatHostsCanCause) {
  constexpr size_t kWriteSize = 128 * kKiB;
  SimulatedCluster cluster(LoggedPair::make_options());
  ASSERT_TRUE(cluster.wait_until_healthy());
  World& world = cluster.get_world();
  PoolClient& client = cluster.add_client("host");
  const VolumeId volume_id = world.run_task(create_volume(client, "volume", 8 * kMiB)).value();
  const auto set_shelves_stalled = [&](bool is_stalled) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster.get_shelf(index).get_storage().set_stalled(is_stalled);
    }
  };
  // An iteration receives a limited amount from each connection.
  std::vector<std::pair<PoolClient*, VolumeId>> writers;
  while (writers.size() < 16) {
    const std::string name = fmt::format("writer{}", writers.size());
    PoolClient& writer = cluster.add_client(name);
    writers.emplace_back(&writer, world.run_task(create_volume(writer, name, kMiB)).value());
  }
  size_t max_write_size = 0;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    SimulatedShelf& shelf = cluster.get_shelf(index);
    shelf.get_storage().set_write_observer([&, log_path = shelf.get_disk_path("log")](
                                               const std::string& path, uint64_t, ByteSpan bytes) {
      if (path == log_path) max_write_size = std::max(max_write_size, bytes.size());
    });
  }
  for (size_t round = 0; round < 5; ++round) {
    // This opens the scheduler's window, which bounds a group, for about 100 ms.
    ASSERT_TRUE(world.run_task(write_volume(client, volume_id, 0, Bytes(8 * kMiB, std::byte{2}))));
    world.run_for(20ms);
    set_shelves_stalled(true);
    std::vector<Task<Status>> writes;
    // All writes arrive in one iteration, so one group gets all that is admitted.
    Process& owner = cluster.get_controller(0).get_process();
    owner.freeze();
    for (const auto& [writer, own_volume_id] : writers) {
      for (uint64_t offset = 0; offset < kMiB / 2; offset += kWriteSize) {
        writes.push_back(
            write_volume(*writer, own_volume_id, offset, Bytes(kWriteSize, std::byte{1})));
      }
    }
    world.run_for(20ms);
    owner.resume();
    world.run_for(40ms);
    set_shelves_stalled(false);
    ASSERT_TRUE(world.run_until(
        [&] { return std::ranges::none_of(writes, &Task<Status>::is_running); }, 15s));
    for (Task<Status>& write : writes) EXPECT_TRUE(write.take_result());
    world.run_for(500ms);
  }
  EXPECT_EQ(max_write_size, kMaxDiskTransferSize);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    cluster.get_shelf(index).get_storage().set_write_observer(nullptr);
  }
}

TEST(MutationTest, ALateShelfLosesWritesWithoutTheLogTailCheck) {
  LoggedPair pair("log-tail-check");
  pair.write_and_cut_power();
  pair.erase_journals();
  pair.damage_write(pair.get_log(pair.holders[0]), 6, LogDamage::kPayloadBit);
  pair.start_shelves(pair.holders[1]);
  pair.start_alone(0);
  ASSERT_TRUE(pair.wait_for_owner());
  EXPECT_EQ(pair.owner.get_status().record().data_generation(), 0);
  EXPECT_EQ(pair.count_readable_writes(), 6);
}

TEST(MutationTest, DifferentDamagedRecordsAreAGapWithoutTheRecordMerge) {
  LoggedPair pair("log-record-merge");
  pair.write_and_cut_power();
  pair.erase_journals();
  pair.damage_write(pair.get_log(pair.holders[0]), 3, LogDamage::kPayloadBit);
  pair.damage_write(pair.get_log(pair.holders[1]), 6, LogDamage::kPayloadBit);
  pair.start_shelves();
  pair.start_alone(0);
  // Each attempt keeps the records of one more disk, so only the first shows the mutation.
  pair.world.run_for(200ms);
  EXPECT_EQ(pair.cluster.find_owner(), std::nullopt);
  EXPECT_THAT(pair.owner.get_status().takeover_obstacle(),
              testing::HasSubstr("the disk log is damaged at LSN"));
}

}  // namespace
}  // namespace pairstore::simulation
