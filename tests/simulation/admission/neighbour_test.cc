// A database beside one neighbour, on devices whose queues are first in, first out.
#include "runtime/condition.h"
#include "simulation/admission/admission_fixture.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kNeighbourVolumeSize = 32 * kMiB;
constexpr uint64_t kJournalSize = 64 * kMiB;
constexpr uint64_t kDeviceBytesPerSecond = 50 * kMiB;

ClusterOptions make_neighbour_options(uint64_t seed) {
  ClusterOptions options{.seed = seed, .config = make_cluster_config(8 * kNeighbourVolumeSize)};
  options.config.pairs[0].journal_size_bytes = kJournalSize;
  options.config.settings.journal.sync = true;
  options.config.settings.store.read_cache_size = kMiB;
  return options;
}

class NeighbourTest : public AdmissionFixture {
 protected:
  using Operation = std::function<Task<bool>(uint64_t offset)>;

  explicit NeighbourTest(uint64_t seed = 1) : AdmissionFixture(make_neighbour_options(seed)) {
    for (const VolumeId volume_id : {database_id_, neighbour_id_}) {
      EXPECT_EQ(write_range(volume_id, 0, kNeighbourVolumeSize), ErrorCode::kOk);
    }
    run_for(5s);
    for (size_t index = 0; index < kQuorumShelfCount; ++index)
      get_device(index).bytes_per_second = kDeviceBytesPerSecond;
  }

  DiskConditions& get_device(size_t index) {
    return cluster_.get_shelf(index).get_storage().get_conditions();
  }

  Operation make_read(PoolClient& client, VolumeId volume_id, size_t size) {
    return [&client, volume_id, size](uint64_t offset) -> Task<bool> {
      co_return (co_await read_volume(client, volume_id, align_down(offset, size), size))
          .has_value();
    };
  }

  Operation make_write(PoolClient& client, VolumeId volume_id, size_t size) {
    return [&client, volume_id, size](uint64_t offset) -> Task<bool> {
      const Bytes data(size, std::byte{2});
      co_return (co_await write_volume(client, volume_id, align_down(offset, size), data))
          .has_value();
    };
  }

  Operation make_sector_zeroing() {
    return [this](uint64_t offset) -> Task<bool> {
      co_return (co_await zero_volume(neighbour_, neighbour_id_, offset + kSectorSize, kSectorSize))
          .has_value();
    };
  }

  Task<> repeat_operation(Operation operation) {
    while (true) {
      EXPECT_TRUE(co_await operation(draw_offset()));
      ++neighbour_count_;
    }
  }

  void start_neighbour(size_t queue_depth, const Operation& operation) {
    for (size_t index = 0; index < queue_depth; ++index)
      tasks_.push_back(repeat_operation(operation));
    run_for(200ms);
  }

  // Returns the neighbour's operations per second.
  double measure_neighbour_rate() {
    const uint64_t initial_count = neighbour_count_;
    run_for(1s);
    return static_cast<double>(neighbour_count_ - initial_count);
  }

  // Returns the 90th percentile in milliseconds.
  double measure_latency(const Operation& operation) {
    std::vector<double> latencies;
    for (int index = 0; index < 100; ++index) {
      const TimePoint start_time = clock_.get_time();
      EXPECT_TRUE(world_.run_task(operation(draw_offset())));
      latencies.push_back(to_seconds(clock_.get_time() - start_time) * 1000);
      run_for(5ms);
    }
    std::ranges::sort(latencies);
    return latencies[90];
  }

  Clock& clock_ = cluster_.get_operator_process();
  PoolClient& neighbour_ = cluster_.add_client("neighbour");
  VolumeId database_id_ = add_volume("database", kNeighbourVolumeSize);
  VolumeId neighbour_id_ = add_volume("neighbour", kNeighbourVolumeSize);
  Operation database_read_ = make_read(client_, database_id_, kBlockSize);
  Operation database_write_ = make_write(client_, database_id_, kBlockSize);
  uint64_t neighbour_count_ = 0;

 private:
  uint64_t draw_offset() {
    return world_.get_random().draw_below(kNeighbourVolumeSize / kBlockSize) * kBlockSize;
  }

  std::vector<Task<>> tasks_;
};

// The time in milliseconds that a device takes for the largest request.
constexpr double kLargeTransferTime = 1000.0 * kMaxTransferSize / kDeviceBytesPerSecond;

// A neighbour with a deep queue of large reads: alone, beside a database, and alone again.
class LargeReadEpisode final : public NeighbourTest {
 public:
  struct Figures {
    double lone_bytes_per_second;
    double database_latency;
    double shared_rate_ratio;  // To the lone rate, like the next one.
    double recovered_rate_ratio;
  };

  explicit LargeReadEpisode(uint64_t seed) : NeighbourTest(seed) {}

  Figures measure_figures() {
    start_neighbour(64, make_read(neighbour_, neighbour_id_, kMaxTransferSize));
    const double lone_rate = measure_neighbour_rate();
    const double latency = measure_latency(database_read_);
    const double shared_rate = measure_neighbour_rate();
    run_for(1500ms);
    return {lone_rate * kMaxTransferSize, latency, shared_rate / lone_rate,
            measure_neighbour_rate() / lone_rate};
  }

 private:
  void TestBody() override {}
};

// The figures of one episode vary by a quarter with the random sequence (journal/bugs/4102).
TEST(LargeReadTest, DeepQueueYieldsOnlyWhileADatabaseIsActive) {
  using Figures = LargeReadEpisode::Figures;
  constexpr uint64_t kSeedCount = 15;
  std::vector<Figures> episodes;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    episodes.push_back(LargeReadEpisode(seed).measure_figures());
  }
  const auto get_median = [&episodes](double Figures::* figure) {
    std::ranges::sort(episodes, {}, figure);
    return episodes[kSeedCount / 2].*figure;
  };
  EXPECT_GT(get_median(&Figures::lone_bytes_per_second), 1.8 * kDeviceBytesPerSecond);
  EXPECT_LT(get_median(&Figures::database_latency), 1.5 * kLargeTransferTime);
  EXPECT_GT(get_median(&Figures::shared_rate_ratio), 1.0 / 3);
  EXPECT_GT(get_median(&Figures::recovered_rate_ratio), 0.9);
}

TEST_F(NeighbourTest, DeepQueueOfSmallReadsYieldsDespitePreemptions) {
  start_neighbour(1024, make_read(neighbour_, neighbour_id_, kBlockSize));
  EXPECT_LT(measure_latency(database_read_), 20);
}

TEST_F(NeighbourTest, DeepQueueOfSmallReadsLeavesTheDevicesAShortQueue) {
  // Preemptions are drawn per wakeup, so any busy neighbour would stall the store's thread for
  // most of the time, however short its queue is.
  world_.get_thread_conditions().preemption_probability = 0;
  start_neighbour(1024, make_read(neighbour_, neighbour_id_, kBlockSize));
  // The three devices need 27 ms for the whole queue.
  EXPECT_LT(measure_latency(database_read_), 5);
}

class LargeWriteEpisode final : public NeighbourTest {
 public:
  explicit LargeWriteEpisode(uint64_t seed) : NeighbourTest(seed) {}

  double measure_database_latency() {
    start_neighbour(16, make_write(neighbour_, neighbour_id_, kMiB));
    return measure_latency(database_write_);
  }

 private:
  void TestBody() override {}
};

// One episode's 90th percentile varies by a quarter with the random sequence (journal/bugs/5800).
TEST(LargeWriteTest, LargeWritesLeaveLittleInTheUncommittedLog) {
  std::vector<double> latencies;
  for (uint64_t seed = 1; seed <= 15; ++seed) {
    latencies.push_back(LargeWriteEpisode(seed).measure_database_latency());
  }
  std::ranges::sort(latencies, std::greater());
  EXPECT_LT(latencies[2], 4 * kLargeTransferTime);
  EXPECT_LT(latencies[0], 5 * kLargeTransferTime);
}

TEST_F(NeighbourTest, WindowGrowsWhileConcurrencyAddsNoLatency) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index)
    get_device(index) = {.latency = {20ms, 21ms}};
  start_neighbour(4, make_read(neighbour_, neighbour_id_, kMiB));
  const double lone_rate = measure_neighbour_rate();
  measure_latency(database_read_);
  EXPECT_GT(measure_neighbour_rate(), 0.8 * lone_rate);
}

TEST_F(NeighbourTest, StreamLeavesJournalSpaceForABurstOfSmallWrites) {
  limit_checkpoints(4 * kMiB);
  Task<> database = repeat_operation(database_read_);
  start_neighbour(16, make_write(neighbour_, neighbour_id_, kMiB));
  run_for(4s);
  const Bytes page(4 * kBlockSize);
  size_t pending_count = 0;
  for (uint64_t offset = 0; offset < 8 * kMiB; offset += page.size(), ++pending_count) {
    client_.write(database_id_, offset, page, [&](const Status& status) {
      if (status) --pending_count;
    });
  }
  const TimePoint start_time = clock_.get_time();
  ASSERT_TRUE(world_.run_until([&] { return pending_count == 0; }, 60s));
  EXPECT_LT(to_seconds(clock_.get_time() - start_time), 0.6);
}

TEST_F(NeighbourTest, UnalignedZeroingIsPacedByItsCheckpoints) {
  limit_checkpoints(kMiB);
  start_neighbour(64, make_sector_zeroing());
  run_for(2s);
  EXPECT_LT(neighbour_count_ * kBlockSize, kJournalSize);
  EXPECT_LT(measure_latency(database_write_), 100);
}

TEST_F(NeighbourTest, HandoverWaitsForASlowCheckpointOfUnalignedZeroing) {
  limit_checkpoints(256 * kKiB);
  start_neighbour(64, make_sector_zeroing());
  run_for(2s);
  const Status status = world_.run_task(cluster_.hand_over(0));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("slow checkpoint"));
}

TEST_F(NeighbourTest, UncommittedTrimAndSnapshotDelayOnlyTheReadsOfTheirVolume) {
  ASSERT_EQ(write_range(database_id_, 0, kBlockSize), ErrorCode::kOk);
  ASSERT_TRUE(world_.run_task(make_read(neighbour_, neighbour_id_, kBlockSize)(0)));
  for (size_t index = 0; index < kQuorumShelfCount; ++index)
    get_device(index).latency = {200ms, 200ms};
  proto::Command command;
  command.mutable_create_snapshot()->set_name("hourly");
  command.mutable_create_snapshot()->add_volume_names("neighbour");
  Task<Status> trim = zero_volume(neighbour_, neighbour_id_, 0, kMiB);
  Task<Status> snapshot = neighbour_.execute_command(command);
  run_for(5ms);
  const TimePoint start_time = clock_.get_time();
  EXPECT_TRUE(world_.run_task(read_volume(client_, database_id_, 0, kBlockSize)));
  EXPECT_LT(clock_.get_time() - start_time, 10ms);
  EXPECT_EQ(world_.run_task(read_volume(client_, neighbour_id_, 0, kBlockSize)).value(),
            Bytes(kBlockSize));
  EXPECT_GT(clock_.get_time() - start_time, 150ms);
  EXPECT_TRUE(world_.run_task(std::move(trim)));
  EXPECT_TRUE(world_.run_task(std::move(snapshot)));
}

}  // namespace
}  // namespace pairstore::simulation
