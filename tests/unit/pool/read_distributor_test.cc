#include "pool/requests/read_distributor.h"

#include <gmock/gmock.h>

#include "pool/journal_writer.h"
#include "simulation/runtime/world.h"
#include "store/log/read_view.h"
#include "unit/pool/fixed_level_replication.h"

namespace pairstore {
namespace {

using std::chrono_literals::operator""ms;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kReadThreadCount = 3;
constexpr std::byte kStoredValue{0x55};
constexpr std::byte kJournaledValue{0x77};

// A store whose every byte is kStoredValue.
class UniformReaders final : public StoreReaders {
 public:
  explicit UniformReaders(Runtime& runtime) {
    while (loops_.size() < kReadThreadCount) loops_.push_back(runtime.start_worker().value());
  }
  [[nodiscard]] size_t get_count() const override { return loops_.size(); }
  [[nodiscard]] WorkerLoop& get_loop(size_t index) const override { return *loops_[index]; }
  [[nodiscard]] const ReadView& get_view() const override { return view_; }
  void pin_view(const ReadView& /*view*/) override { ++pin_count; }
  void unpin_view(const ReadView& /*view*/) override { --pin_count; }
  void start_read(size_t index, const ReadView& /*view*/, StoreRead& read) override {
    ++read_counts[index];
    std::ranges::fill(read.destination, kStoredValue);
    read.on_complete(status);
  }

  int pin_count = 0;
  std::array<size_t, kReadThreadCount> read_counts{};
  Status status;

 private:
  std::vector<std::unique_ptr<WorkerLoop>> loops_;
  ReadView view_;
};

struct RecordingSink final : ReplySink, ThreadReplySink {
  void send_reply(const RequestContext& /*context*/, const Result<ByteSpan>& result,
                  Lsn /*committed_lsn*/) override {
    loop_replies.push_back(result ? Result<Bytes>(copy_bytes(*result)) : forward_error(result));
  }
  void record_thread_reply(const RequestContext& /*context*/) override { ++recorded_count; }
  ThreadReplySink* find_thread_sink(size_t /*thread_index*/) override { return this; }
  void send_read_reply(Epoch /*epoch*/, uint64_t /*connection_id*/, const HostRequest& /*request*/,
                       ByteSpan data, Lsn /*committed_lsn*/) override {
    thread_replies.push_back(copy_bytes(data));
  }

  std::vector<Result<Bytes>> loop_replies;
  std::vector<Bytes> thread_replies;
  size_t recorded_count = 0;
};

class ReadDistributorTest : public testing::Test {
 protected:
  ReadDistributorTest() {
    proto::JournalCommand creation;
    creation.mutable_host_command()->mutable_create_volume()->set_name("volume");
    creation.mutable_host_command()->mutable_create_volume()->set_size_bytes(kMiB);
    EXPECT_TRUE(writer_.append_command({}, creation));
    volume_id_ = state_.get_catalog().find_by_name("volume")->id();
    replication_.committed = ring_.get_head();
    run_threads();
  }

  void run_threads() { world_.run_for(10ms); }
  void append_write(uint64_t offset, uint32_t length) {
    ASSERT_TRUE(writer_.append_record(
        {.volume_offset = offset,
         .length = length,
         .volume_id = volume_id_,
         .type = RecordType::kWrite},
        [](MutableByteSpan payload) { std::ranges::fill(payload, kJournaledValue); }));
  }
  void start_read(std::optional<uint8_t> thread_index, uint64_t offset = 0,
                  uint32_t length = kBlockSize) {
    distributor_.start_read({.request = {.offset = offset,
                                         .length = length,
                                         .volume_id = volume_id_,
                                         .opcode = HostOpcode::kRead},
                             .thread_index = thread_index},
                            volume_id_);
  }
  void report_progress() {
    distributor_.handle_replication_progress();
    replies_.send_ready_replies();
    run_threads();
  }
  void confirm_ownership() {
    replication_.confirmed_check_id = replication_.next_check_id++;
    report_progress();
  }
  void commit_journal() {
    replication_.committed = ring_.get_head();
    report_progress();
  }

  simulation::World world_;
  simulation::Process& process_ = world_.add_process("controller");
  Bytes memory_ = Bytes(kMiB);
  JournalRing ring_{memory_};
  PoolState state_{ring_};
  FixedLevelReplication replication_;
  JournalWriter writer_{state_, replication_, /*epoch=*/1, /*lifetime=*/{}, /*on_seal=*/[] {}};
  VolumeId volume_id_ = 0;
  RecordingSink sink_;
  ReplyQueue replies_{replication_, sink_, [](const RequestContext& /*context*/) {}};
  UniformReaders readers_{process_};
  size_t repeated_count_ = 0;
  size_t journal_space_count_ = 0;
  ReadDistributor distributor_{
      {.clock = process_,
       .epoch = 1,
       .state = state_,
       .readers = readers_,
       .replies = replies_,
       .on_unavailable = [this](const RequestContext& /*context*/) { ++repeated_count_; },
       .on_journal_space = [this] { ++journal_space_count_; }}};
};

TEST_F(ReadDistributorTest, ThreadRepliesOnlyAfterACheckThatStartedAfterTheRead) {
  start_read(1);
  const uint64_t first_check_id = replication_.next_check_id++;
  start_read(1);
  run_threads();
  EXPECT_THAT(sink_.thread_replies, IsEmpty());
  replication_.confirmed_check_id = first_check_id;
  report_progress();
  EXPECT_THAT(sink_.thread_replies, ElementsAre(Bytes(kBlockSize, kStoredValue)));
  confirm_ownership();
  EXPECT_EQ(sink_.thread_replies.size(), 2);
  EXPECT_EQ(sink_.recorded_count, 2);
  EXPECT_THAT(sink_.loop_replies, IsEmpty());
  EXPECT_THAT(readers_.read_counts, ElementsAre(0, 2, 0));
}

TEST_F(ReadDistributorTest, OnlyAReadOfAnUncommittedWriteWaitsAndItPinsNothing) {
  append_write(2 * kSectorSize, kSectorSize);
  start_read(0, kSectorSize, 3 * kSectorSize);
  start_read(0, kBlockSize);
  confirm_ownership();
  EXPECT_THAT(sink_.thread_replies, ElementsAre(Bytes(kBlockSize, kStoredValue)));
  EXPECT_EQ(readers_.pin_count, 0);
  commit_journal();
  Bytes expected(3 * kSectorSize, kStoredValue);
  std::fill_n(&expected[kSectorSize], kSectorSize, kJournaledValue);
  ASSERT_EQ(sink_.thread_replies.size(), 2);
  EXPECT_EQ(sink_.thread_replies.back(), expected);
}

TEST_F(ReadDistributorTest, RingKeepsTheFreedBytesThatAStalledThreadHasYetToCopy) {
  append_write(0, 4 * kBlockSize);
  writer_.seal_generation();
  commit_journal();
  process_.stall_worker(0, 500ms);
  start_read(0);
  confirm_ownership();
  const uint64_t offset_limit = ring_.get_offset_limit();
  ASSERT_TRUE(state_.release_checkpoint(state_.get_generations().front().end));
  EXPECT_EQ(ring_.get_offset_limit(), offset_limit);
  while (writer_.has_space(kBlockSize)) append_write(kBlockSize, kBlockSize);

  world_.run_for(600ms);
  EXPECT_THAT(sink_.thread_replies, ElementsAre(Bytes(kBlockSize, kJournaledValue)));
  EXPECT_GT(ring_.get_offset_limit(), offset_limit);
  EXPECT_EQ(journal_space_count_, 1);
}

TEST_F(ReadDistributorTest, DamagedJournalSectorIsLeftToTheLoop) {
  append_write(0, kBlockSize);
  memory_[ring_.get_head().offset - 1] ^= std::byte{1};
  commit_journal();
  start_read(0);
  confirm_ownership();
  EXPECT_EQ(repeated_count_, 1);
  EXPECT_THAT(sink_.thread_replies, IsEmpty());
  EXPECT_EQ(readers_.pin_count, 0);
}

TEST_F(ReadDistributorTest, ErrorWaitsForAnOwnershipCheck) {
  readers_.status = make_error(ErrorCode::kIoError, "unreadable");
  start_read(0);
  run_threads();
  EXPECT_THAT(sink_.loop_replies, IsEmpty());
  confirm_ownership();
  ASSERT_EQ(sink_.loop_replies.size(), 1);
  EXPECT_EQ(sink_.loop_replies[0].error().code, ErrorCode::kIoError);
}

TEST_F(ReadDistributorTest, SmallAndLargeReadsOfTheLoopUseDifferentThreads) {
  for (const uint32_t block_count : {64, 2, 17, 16, 1}) {
    start_read(std::nullopt, 0, block_count * kBlockSize);
  }
  run_threads();
  EXPECT_THAT(readers_.read_counts, ElementsAre(3, 0, 2));
  EXPECT_THAT(sink_.loop_replies, IsEmpty());
  confirm_ownership();
  EXPECT_EQ(sink_.loop_replies.size(), 5);
}

TEST_F(ReadDistributorTest, OverloadedThreadPassesReadsToIdleOnes) {
  constexpr size_t kReadCount = 200;
  for (size_t count = 0; count < kReadCount; ++count) start_read(2);
  confirm_ownership();
  EXPECT_THAT(readers_.read_counts, testing::Each(testing::Gt(0)));
  EXPECT_EQ(sink_.thread_replies.size(), readers_.read_counts[2]);
  EXPECT_EQ(sink_.thread_replies.size() + sink_.loop_replies.size(), kReadCount);
}

}  // namespace
}  // namespace pairstore
