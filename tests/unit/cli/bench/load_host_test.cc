// Runs hosts against an in-memory pool with injected defects, which the generator must detect.
#include "cli/bench/load_host.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "cli/bench/history_recorder.h"
#include "cli/bench/request_generator.h"
#include "cli/bench/sector_pattern.h"
#include "cli/bench/version_verifier.h"
#include "linearizability/checker.h"
#include "runtime/linux/uring_runtime.h"

namespace pairstore {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

constexpr uint64_t kBlockCount = 100;
constexpr int kRequestCount = 3000;
constexpr Duration kStallDuration = std::chrono::milliseconds(200);

enum class Defect : uint8_t { kNone, kLostWrites, kMisdirectedReads, kBitFlips, kErrors, kStall };

// Works correctly for the first tenth of kRequestCount requests, and stops the load after all.
class MemoryPoolClient final : public PoolClient {
 public:
  MemoryPoolClient(const LoadContext& context, Defect defect, Bytes data)
      : context_(context),
        defect_(defect),
        timer_(context.runtime.create_timer([this] {
          for (Callback<>& reply : std::exchange(replies_, {})) reply();
        })),
        data_(std::move(data)) {}

  void read(VolumeId, uint64_t offset, MutableByteSpan destination,
            Callback<Status> on_complete) override {
    if (is_active(Defect::kMisdirectedReads)) offset = 0;
    Bytes data = copy_bytes(ByteSpan(data_).subspan(offset, destination.size()));
    if (is_active(Defect::kBitFlips)) data.back() ^= std::byte{1};
    queue_reply([destination, data = std::move(data),
                 on_complete = std::move(on_complete)](const Status& status) mutable {
      copy_into(destination, data);
      on_complete(status);
    });
  }
  void write(VolumeId, uint64_t offset, ByteSpan data, Callback<Status> on_complete) override {
    if (!is_active(Defect::kLostWrites)) std::ranges::copy(data, &data_[offset]);
    queue_reply(std::move(on_complete));
  }
  void zero(VolumeId id, uint64_t offset, uint64_t length, Callback<Status> on_complete) override {
    write(id, offset, Bytes(length), std::move(on_complete));
  }
  void map_allocation(VolumeId, uint64_t, uint64_t,
                      Callback<Result<proto::AllocationMap>>) override {}
  Task<Status> execute_command(proto::Command) override { co_return Status(); }
  Task<Result<proto::QueryResult>> execute_query(proto::Query) override {
    co_return proto::QueryResult();
  }
  Task<Status> open_session() override { co_return Status(); }
  Task<Result<proto::MoveQueryResult>> query_move(proto::MoveQuery) override {
    co_return proto::MoveQueryResult();
  }
  Task<Status> close_session(Duration) override { co_return Status(); }
  PoolClientStatistics get_statistics() const override { return {}; }

 private:
  bool is_active(Defect defect) const {
    return defect == defect_ && request_count_ >= kRequestCount / 10;
  }

  void queue_reply(Callback<Status> on_complete) {
    if (++request_count_ == kRequestCount) context_.should_stop = true;
    const Status status =
        is_active(Defect::kErrors) ? make_error(ErrorCode::kNoSpace, "pool is full") : Status();
    replies_.emplace_back(
        [callback = std::move(on_complete), status]() mutable { callback(status); });
    if (is_active(Defect::kStall)) {
      defect_ = Defect::kNone;
      timer_->start(kStallDuration);
    } else if (!timer_->is_pending()) {
      timer_->start(Duration(1));
    }
  }

  LoadContext context_;
  Defect defect_;
  std::unique_ptr<Timer> timer_;
  std::vector<Callback<>> replies_;
  Bytes data_;
  int request_count_ = 0;
};

class LoadHostTest : public testing::Test {
 protected:
  LoadStatistics run_host(Defect defect,
                          std::unique_ptr<Verifier> verifier =
                              std::make_unique<VersionVerifier>(1, kBlockSize, kBlockCount)) {
    LoadStatistics statistics;
    std::atomic<bool> should_stop = false;
    RequestBuffers buffers;
    const LoadContext context{*runtime_, workload_, statistics, buffers, should_stop};
    LoadVolume volume{.block_count = kBlockCount, .verifier = std::move(verifier)};
    LoadHost host(context, 0, volume,
                  std::make_unique<MemoryPoolClient>(context, defect, initial_data_));
    if (workload_.keeps_data) {
      runtime_->run_task(host.scan_volume());
    } else if (!workload_.is_shared()) {
      runtime_->run_task(host.prefill_volume());
    }
    runtime_->run_task(generate_requests(host, runtime_->get_time(), 1));
    runtime_->run_task(host.read_back_volume());
    return statistics;
  }

  linearizability::History record_history(Defect defect) {
    workload_.history_path = fmt::format("{}/history-{}", testing::TempDir(), getpid());
    HistoryFile file;
    EXPECT_TRUE(file.open(workload_.history_path));
    EXPECT_EQ(run_host(defect, std::make_unique<HistoryRecorder>(1, 0, file)).mismatch_count, 0);
    EXPECT_TRUE(file.flush());
    std::ifstream input(workload_.history_path);
    std::filesystem::remove(workload_.history_path);
    return linearizability::parse_history(input).value();
  }

  Bytes initial_data_ = Bytes(kBlockCount * kBlockSize);
  std::unique_ptr<UringRuntime> runtime_ = UringRuntime::create().value();
  Workload workload_{.duration = std::chrono::hours(1),
                     .queue_depth = 16,
                     .read_fraction = 0.5,
                     .is_skewed = true};
};

TEST_F(LoadHostTest, CorrectPoolPassesWithConcurrentRequestsOnHotBlocks) {
  const LoadStatistics statistics = run_host(Defect::kNone);
  EXPECT_THAT(statistics.failure_messages, testing::IsEmpty());
  EXPECT_EQ(statistics.verified_block_count, kBlockCount);
  EXPECT_GT(statistics.read_latency.get_count(), kRequestCount / 3);
  EXPECT_GT(statistics.write_latency.get_count(), kRequestCount / 3);
}

TEST_F(LoadHostTest, ReadBackDetectsLostWrites) {
  workload_.read_fraction = 0;
  const LoadStatistics statistics = run_host(Defect::kLostWrites);
  EXPECT_GT(statistics.mismatch_count, 0);
  EXPECT_THAT(statistics.failure_messages, Contains(HasSubstr("holds version")));
}

TEST_F(LoadHostTest, DetectsMisdirectedAndDamagedReads) {
  EXPECT_THAT(run_host(Defect::kMisdirectedReads).failure_messages,
              Contains(HasSubstr("holds data written to offset 0")));
  EXPECT_THAT(run_host(Defect::kBitFlips).failure_messages, Contains(HasSubstr("never written")));
}

TEST_F(LoadHostTest, ErrorStopsTheLoad) {
  const LoadStatistics statistics = run_host(Defect::kErrors);
  EXPECT_THAT(statistics.failure_messages, testing::ElementsAre(HasSubstr("pool is full")));
  EXPECT_LE(statistics.error_count, workload_.queue_depth + 1);
}

TEST_F(LoadHostTest, OpenLoopChargesAStallToTheRequestsThatItDelays) {
  workload_.requests_per_second = 100'000;  // Every arrival is due within 30 ms.
  workload_.timeline_interval = kStallDuration / 4;
  const LoadStatistics statistics = run_host(Defect::kStall);
  EXPECT_GE(statistics.get_longest_pause(), kStallDuration);
  EXPECT_GE(statistics.write_latency.get_percentile(50), kStallDuration / 2);
  EXPECT_EQ(statistics.send_delay.get_count(),
            statistics.read_latency.get_count() + statistics.write_latency.get_count());
  EXPECT_THAT(statistics.timeline, Contains(testing::Field(&RequestTotals::write_count, 0)));
}

TEST_F(LoadHostTest, CheckerVerifiesTheRecordedHistory) {
  const linearizability::History history = record_history(Defect::kNone);
  EXPECT_GE(history.size(), kRequestCount);
  EXPECT_FALSE(linearizability::find_violation(history));
  EXPECT_TRUE(linearizability::find_violation(record_history(Defect::kLostWrites)));
}

// The volume holds a third each of an earlier run's data, foreign data and zeroes.
class KeptDataTest : public LoadHostTest {
 protected:
  KeptDataTest() {
    workload_.keeps_data = true;
    constexpr size_t kPartSize = kBlockCount / 3 * kBlockSize;
    fill_sectors({.volume_key = 2, .sector = 0, .value = 1},
                 std::span(initial_data_).first(kPartSize));
    std::ranges::fill(std::span(initial_data_).subspan(kPartSize, kPartSize), std::byte{'x'});
  }

  LoadStatistics run_with_kept_data(Defect defect) {
    return run_host(
        defect, std::make_unique<VersionVerifier>(1, kBlockSize, kBlockCount, /*keeps_data=*/true));
  }
};

TEST_F(KeptDataTest, CorrectPoolPassesAndIsReadBackInFull) {
  for (const double read_fraction : {0.9, 1.0}) {
    workload_.read_fraction = read_fraction;
    const LoadStatistics statistics = run_with_kept_data(Defect::kNone);
    EXPECT_THAT(statistics.failure_messages, testing::IsEmpty());
    EXPECT_EQ(statistics.verified_block_count, kBlockCount);
  }
}

TEST_F(KeptDataTest, DetectsWrongReadsOfUnwrittenBlocks) {
  workload_.read_fraction = 1;
  for (const Defect defect : {Defect::kMisdirectedReads, Defect::kBitFlips}) {
    const LoadStatistics statistics = run_with_kept_data(defect);
    EXPECT_GT(statistics.mismatch_count, kRequestCount / 3);
    EXPECT_THAT(statistics.failure_messages, Contains(HasSubstr("neither its kept data")));
  }
}

TEST_F(KeptDataTest, DetectsKeptDataInsteadOfAnAcknowledgedWrite) {
  EXPECT_THAT(run_with_kept_data(Defect::kLostWrites).failure_messages,
              Contains(HasSubstr("holds version")));
  VersionVerifier verifier(1, kBlockSize, kBlockCount, /*keeps_data=*/true);
  FastRandom random(1);
  LoadRequest read{.length = kBlockSize, .success_time = TimePoint(), .buffer = initial_data_};
  ASSERT_TRUE(verifier.record_kept_data(read));
  LoadRequest write{.is_write = true, .length = kBlockSize, .success_time = TimePoint()};
  verifier.begin_request(write, random);
  verifier.begin_request(read, random);
  EXPECT_TRUE(verifier.end_request(read));
  ASSERT_TRUE(verifier.end_request(write));
  verifier.begin_request(read, random);
  EXPECT_FALSE(verifier.end_request(read));
}

TEST_F(KeptDataTest, ScanDetectsAMisplacedSectorOfAnEarlierRun) {
  std::copy_n(initial_data_.begin(), kSectorSize, &initial_data_[kBlockSize]);
  EXPECT_THAT(run_with_kept_data(Defect::kNone).failure_messages,
              testing::ElementsAre(HasSubstr("offset 4096 holds data written to offset 0")));
}

}  // namespace
}  // namespace pairstore
