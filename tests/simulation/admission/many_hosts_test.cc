// Hosts with small requests fill the memory budget, beside one host with large requests.
#include "simulation/admission/admission_fixture.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

// These load the budget as 2,400 hosts load the default one.
constexpr uint64_t kBudgetDivisor = 24;
constexpr int kSmallHostCount = 2400 / kBudgetDivisor;
constexpr int kSmallHostQueueDepth = 16;

class ManyHostsTest : public AdmissionFixture {
 protected:
  ManyHostsTest()
      : AdmissionFixture({.memory_budget_bytes = MemoryBudget::kDefaultSize / kBudgetDivisor}) {
    limit_checkpoints(16 * kMiB);
    for (int host_index = 0; host_index < kSmallHostCount; ++host_index) {
      PoolClient& client = cluster_.add_client(fmt::format("small{}", host_index));
      EXPECT_TRUE(world_.run_task(client.open_session()));
      small_clients_.push_back(&client);
    }
    for (PoolClient* client : small_clients_) {
      for (int depth = 0; depth < kSmallHostQueueDepth; ++depth) {
        tasks_.push_back(repeat_small_write(*client, tasks_.size() * 8 * kKiB));
      }
    }
    run_for(1s);
  }

  Task<> repeat_small_write(PoolClient& client, uint64_t offset) const {
    const Bytes data(8 * kKiB, std::byte{2});
    while (true) EXPECT_TRUE(co_await write_volume(client, volume_id_, offset, data));
  }

  VolumeId volume_id_ = add_volume("volume", 16 * kMiB);
  std::vector<PoolClient*> small_clients_;
  std::vector<Task<>> tasks_;
};

TEST_F(ManyHostsTest, LargeRequestsAndLocationQueriesAreAnswered) {
  proto::MoveQuery query;
  query.set_locate_volume_id(volume_id_);
  const auto location = client_.query_move(query);
  EXPECT_TRUE(world_.run_until([&] { return !location.is_running(); }, 200ms));

  const Bytes data(kMaxTransferSize, std::byte{1});
  const auto write = write_volume(client_, volume_id_, 15 * kMiB, data);
  EXPECT_TRUE(world_.run_until([&] { return !write.is_running(); }, 2s));
  const auto read = read_volume(client_, volume_id_, 15 * kMiB, kMaxTransferSize);
  EXPECT_TRUE(world_.run_until([&] { return !read.is_running(); }, 2s));
}

}  // namespace
}  // namespace pairstore::simulation
