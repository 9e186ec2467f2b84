// Hosts with one request in flight, beside backlogs that fill the journal.
#include <ranges>

#include "runtime/condition.h"
#include "simulation/admission/admission_fixture.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFullJournalSize = 32 * kMiB;
constexpr uint64_t kWriterVolumeSize = 16 * kMiB;
constexpr uint64_t kBacklogSize = 2 * kMiB;

ClusterOptions make_full_journal_options(uint64_t journal_size) {
  ClusterOptions options{.config = make_cluster_config(32 * kWriterVolumeSize)};
  options.config.pairs[0].journal_size_bytes = journal_size;
  return options;
}

class FullJournalTest : public AdmissionFixture {
 protected:
  // Each has its own client and volume.
  struct Writer {
    PoolClient& client;
    VolumeId volume_id;
    size_t write_size;
    uint64_t next_offset = 0;
    uint64_t written_bytes = 0;
    Duration longest_latency{};
  };

  explicit FullJournalTest(uint64_t journal_size = kFullJournalSize)
      : AdmissionFixture(make_full_journal_options(journal_size)) {}

  Writer& add_writer(size_t write_size) {
    const std::string name = fmt::format("writer{}", writers_.size());
    return writers_.emplace_back(Writer{.client = cluster_.add_client(name),
                                        .volume_id = add_volume(name, kWriterVolumeSize),
                                        .write_size = write_size});
  }

  void start_writes(Writer& writer, size_t queue_depth, Duration interval = {}) {
    for (size_t index = 0; index < queue_depth; ++index)
      tasks_.push_back(repeat_writes(writer, interval));
  }

  // Returns the first writer, once the journal is 70% full.
  const Writer& start_backlogs(size_t volume_count, size_t write_size) {
    for (size_t index = 0; index < volume_count; ++index) add_writer(write_size);
    const auto backlogs =
        std::views::drop(writers_, static_cast<ptrdiff_t>(writers_.size() - volume_count));
    for (Writer& writer : backlogs) start_writes(writer, kBacklogSize / write_size);
    EXPECT_TRUE(cluster_.poll_until([this] { return get_journal_fill() > 0.7; }, 10min));
    return backlogs.front();
  }

  [[nodiscard]] double get_journal_fill() {
    const proto::PoolStatus status = cluster_.get_controller(0).get_status();
    return static_cast<double>(status.journal_used_bytes()) /
           static_cast<double>(status.journal_size_bytes());
  }

  void expect_progress_beside(const Writer& backlog) {
    start_writes(large_, /*queue_depth=*/1);
    start_writes(small_, /*queue_depth=*/1, /*interval=*/100ms);
    const uint64_t initial_bytes = backlog.written_bytes;
    run_for(3min);
    EXPECT_LT(to_seconds(large_.longest_latency), 15);
    EXPECT_LT(to_seconds(small_.longest_latency), 5);
    EXPECT_GT(large_.written_bytes, (backlog.written_bytes - initial_bytes) * 3 / 4);
    EXPECT_GT(small_.written_bytes, kMiB);
  }

  [[nodiscard]] double get_longest_seconds() const {
    return to_seconds(std::ranges::max(std::views::transform(writers_, &Writer::longest_latency)));
  }

  std::deque<Writer> writers_;
  Writer& large_ = add_writer(kMaxTransferSize);
  Writer& small_ = add_writer(kBlockSize);

 private:
  Task<> repeat_writes(Writer& writer, Duration interval) {
    const Bytes data(writer.write_size, std::byte{1});
    while (true) {
      const Duration start_time = world_.get_elapsed_time();
      const uint64_t offset = std::exchange(writer.next_offset, writer.next_offset + data.size());
      EXPECT_TRUE(
          co_await write_volume(writer.client, writer.volume_id, offset % kWriterVolumeSize, data));
      writer.written_bytes += data.size();
      writer.longest_latency =
          std::max(writer.longest_latency, world_.get_elapsed_time() - start_time);
      if (interval > 0s) co_await sleep_for(cluster_.get_operator_process(), interval);
    }
  }

  std::vector<Task<>> tasks_;
};

TEST_F(FullJournalTest, StreamsKeepMostOfTheDrainRateWhileTheyFreeSpaceForADatabase) {
  limit_checkpoints(256 * kKiB);
  expect_progress_beside(start_backlogs(/*volume_count=*/12, kMaxTransferSize));
  EXPECT_LT(get_journal_fill(), 0.5);
}

TEST_F(FullJournalTest, LargeWriteGetsItsShareBesideBacklogsOfSmallWrites) {
  limit_checkpoints(128 * kKiB);
  expect_progress_beside(start_backlogs(/*volume_count=*/4, 16 * kKiB));
}

TEST_F(FullJournalTest, WritesThatTheDisksDrainIn8SecondsWaitLessThan13) {
  limit_checkpoints(128 * kKiB);
  for (size_t index = 0; index < 16; ++index) start_writes(add_writer(8 * kKiB), 16);
  run_for(2min);
  EXPECT_GT(get_journal_fill(), 0.7);
  EXPECT_LT(get_longest_seconds(), 13);
}

// The parameter is the time of the crash, in seconds.
class FullJournalCrashTest : public FullJournalTest, public testing::WithParamInterface<int> {};

TEST_P(FullJournalCrashTest, WritesThatTheDisksDrainIn8SecondsWaitLessThan16) {
  limit_checkpoints(128 * kKiB);
  for (size_t index = 0; index < 16; ++index) start_writes(add_writer(8 * kKiB), 16);
  run_for(std::chrono::seconds(GetParam()));
  EXPECT_GT(get_journal_fill(), 0.7);
  cluster_.get_controller(0).kill();
  run_for(90s);
  EXPECT_LT(get_longest_seconds(), 16);
}

INSTANTIATE_TEST_SUITE_P(Moments, FullJournalCrashTest, testing::Values(3, 16, 60));

class AbruptCapTest : public FullJournalTest {
 protected:
  AbruptCapTest() : FullJournalTest(128 * kMiB) {}
};

TEST_F(AbruptCapTest, StreamsBesideABusyDatabaseWaitLessThan15Seconds) {
  start_writes(small_, /*queue_depth=*/1);
  for (size_t index = 0; index < 8; ++index) start_writes(add_writer(kMaxTransferSize), 4);
  ASSERT_TRUE(cluster_.poll_until([&] { return writers_.back().written_bytes > 12 * kMiB; }, 1min));
  limit_checkpoints(512 * kKiB);
  run_for(100s);
  EXPECT_GT(get_journal_fill(), 0.5);
  EXPECT_LT(get_longest_seconds(), 15);
  EXPECT_LT(to_seconds(small_.longest_latency), 5);
}

TEST_F(FullJournalTest, LargeWriteThatLacksSpaceDelaysNoReadAndFollowsTheNextCheckpoint) {
  ASSERT_EQ(write_range(small_.volume_id, 0, kBlockSize), ErrorCode::kOk);
  constexpr double kFullFill = 1 - (static_cast<double>(kMaxTransferSize) / kFullJournalSize / 2);
  limit_checkpoints(kKiB);
  start_backlogs(/*volume_count=*/2, 16 * kKiB);
  ASSERT_TRUE(cluster_.poll_until([&] { return get_journal_fill() > kFullFill; }, 30min));

  const Bytes data(kMaxTransferSize, std::byte{7});
  Task<Status> write = write_volume(large_.client, large_.volume_id, 0, data);
  run_for(5s);
  ASSERT_TRUE(write.is_running());
  const Duration start_time = world_.get_elapsed_time();
  EXPECT_TRUE(world_.run_task(read_volume(large_.client, small_.volume_id, 0, kBlockSize)));
  EXPECT_LT(to_seconds(world_.get_elapsed_time() - start_time), 0.1);

  limit_checkpoints(4 * kMiB);
  ASSERT_TRUE(cluster_.poll_until([&] { return !write.is_running(); }, 15s));
  EXPECT_TRUE(world_.run_task(std::move(write)));
  EXPECT_TRUE(world_.run_task(read_volume(client_, large_.volume_id, 0, data.size())) == data);
}

}  // namespace
}  // namespace pairstore::simulation
