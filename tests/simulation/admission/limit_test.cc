#include "protocol/host_protocol.h"
#include "simulation/admission/admission_fixture.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

class LimitTest : public AdmissionFixture {
 protected:
  void limit_bandwidth(uint64_t bytes_per_second) {
    ASSERT_EQ(execute_command([=](proto::Command& command) {
                command.mutable_set_volume_limits()->set_name("limited");
                command.mutable_set_volume_limits()->mutable_limits()->set_bytes_per_second(
                    bytes_per_second);
              }),
              ErrorCode::kOk);
  }

  // Starts writes of kMaxTransferSize to the limited volume, which add their results to results.
  void submit_writes(PoolClient& client, size_t count, std::vector<ErrorCode>& results) {
    for (size_t index = 0; index < count; ++index) {
      client.write(limited_id_, 0, payload_,
                   [&results](const Status& status) { results.push_back(get_code(status)); });
    }
  }

  // Returns a client whose requests wait in the controller, like those of release 0.1.0.
  std::unique_ptr<PoolClient> connect_without_deferral(const std::string& name) {
    return create_pool_client(world_.add_process(name), cluster_.get_pool(),
                              {.accepts_deferral = false});
  }

  const Bytes payload_ = Bytes(kMaxTransferSize, std::byte{7});
  VolumeId limited_id_ = add_volume("limited", 16 * kMiB);
  VolumeId other_id_ = add_volume("other", 16 * kMiB);
  std::vector<ErrorCode> results_;
};

TEST_F(LimitTest, DeepQueueRunsAtTheLimit) {
  limit_bandwidth(kMiB);
  submit_writes(client_, 128, results_);
  run_for(10s);
  EXPECT_THAT(results_, testing::SizeIs(testing::AllOf(testing::Ge(39), testing::Le(42))));
  EXPECT_THAT(results_, testing::Each(ErrorCode::kOk));
}

TEST_F(LimitTest, LimitedVolumeDelaysNeitherTheBudgetNorTheWindowOfItsSession) {
  limit_bandwidth(100);
  submit_writes(client_, 128, results_);
  EXPECT_EQ(write_range(other_id_, 0, kMiB), ErrorCode::kOk);
  size_t read_count = 0;
  Bytes sector(kSectorSize);
  for (size_t index = 0; index <= kSequenceWindowSize; ++index) {
    client_.read(other_id_, 0, sector, [&read_count](const Status& status) {
      if (status) ++read_count;
    });
  }
  EXPECT_TRUE(world_.run_until([&] { return read_count > kSequenceWindowSize; }, 5s));
  EXPECT_THAT(results_, testing::SizeIs(1));
}

TEST_F(LimitTest, HostsOfOneVolumeShareItsLimit) {
  limit_bandwidth(kMiB);
  Bytes buffer(kMaxTransferSize);
  std::array<size_t, 2> read_counts{};
  for (size_t& count : read_counts) {
    PoolClient& client = cluster_.add_client(fmt::format("reader{}", &count - read_counts.data()));
    for (int index = 0; index < 200; ++index) {
      client.read(limited_id_, 0, buffer, [&count](const Status& /*status*/) { ++count; });
    }
  }
  run_for(25s);
  EXPECT_THAT(read_counts, testing::Each(testing::Ge(30)));
  EXPECT_LE(read_counts[0] + read_counts[1], 102);
}

TEST_F(LimitTest, ChangedLimitAppliesToWaitingRequests) {
  const auto old_client = connect_without_deferral("old-host");
  for (PoolClient* client : {&client_, old_client.get()}) {
    for (const uint64_t new_rate : {uint64_t{0}, 100 * kMiB}) {
      results_.clear();
      limit_bandwidth(100);
      submit_writes(*client, 8, results_);
      run_for(1s);
      EXPECT_THAT(results_, testing::SizeIs(1));
      limit_bandwidth(new_rate);
      EXPECT_TRUE(world_.run_until([this] { return results_.size() == 8; }, 500ms));
    }
  }
}

TEST_F(LimitTest, RequestsOfAClosedConnectionAreNeitherExecutedNorCharged) {
  limit_bandwidth(kMiB);
  for (int index = 0; index < 8; ++index) {
    const auto client = connect_without_deferral(fmt::format("host{}", index));
    const size_t previous_count = results_.size();
    submit_writes(*client, 16, results_);
    // Behind the 15 requests of an earlier connection, the first would wait for almost 4 s.
    ASSERT_TRUE(world_.run_until([&] { return results_.size() > previous_count; }, 1s));
    run_for(50ms);
  }
}

TEST_F(LimitTest, CancelledRequestsAreNotSent) {
  limit_bandwidth(kMiB);
  submit_writes(client_, 64, results_);
  run_for(100ms);
  client_.cancel_requests(limited_id_);
  ASSERT_TRUE(world_.run_until([this] { return results_.size() == 64; }, 100ms));
  EXPECT_GE(std::ranges::count(results_, ErrorCode::kCancelled), 63);
  submit_writes(client_, 1, results_);
  EXPECT_TRUE(world_.run_until([this] { return results_.size() == 65; }, 500ms));
  EXPECT_EQ(results_.back(), ErrorCode::kOk);
}

TEST_F(LimitTest, DeferredWritesSurviveATakeover) {
  limit_bandwidth(4 * kMiB);
  Bytes data(16 * kMiB);
  for (size_t index = 0; index < data.size(); ++index) data[index] = std::byte(index / kBlockSize);
  Task<Status> write = write_volume(client_, limited_id_, 0, data);
  run_for(1s);
  cluster_.get_controller(0).kill();
  ASSERT_TRUE(world_.run_task(std::move(write)));
  EXPECT_EQ(world_.run_task(read_volume(client_, limited_id_, 0, data.size())).value(), data);
}

}  // namespace
}  // namespace pairstore::simulation
