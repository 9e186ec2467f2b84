// Many hosts saturate an owner whose iterations are so long that their work limit binds.
#include "simulation/admission/admission_fixture.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

class LongIterationTest : public AdmissionFixture {
 protected:
  static constexpr size_t kHostCount = 100;
  static constexpr size_t kQueueDepth = 16;

  static ClusterOptions make_options() {
    ClusterOptions options{.config = make_cluster_config(256 * kMiB)};
    options.config.pairs[0].journal_size_bytes = 512 * kMiB;
    return options;
  }

  LongIterationTest() : AdmissionFixture(make_options()) {}

  void start_hosts() {
    std::vector<PoolClient*> clients;
    for (size_t host_index = 0; host_index < kHostCount; ++host_index) {
      clients.push_back(&cluster_.add_client(fmt::format("host{}", host_index)));
      EXPECT_TRUE(world_.run_task(clients.back()->open_session()));
    }
    cluster_.get_controller(0).get_process().get_event_loop().set_wakeup_latency({5ms, 5ms});
    for (size_t index = 0; index < kHostCount * kQueueDepth; ++index) {
      const size_t host_index = index / kQueueDepth;
      tasks_.push_back(
          repeat_write(*clients[host_index], index * kBlockSize, write_counts_[host_index]));
    }
  }

  Task<> repeat_write(PoolClient& client, uint64_t offset, uint64_t& write_count) const {
    while (true) {
      EXPECT_TRUE(co_await write_volume(client, volume_id_, offset, Bytes(kBlockSize)));
      ++write_count;
    }
  }

  VolumeId volume_id_ = add_volume("volume", 16 * kMiB);
  std::array<uint64_t, kHostCount> write_counts_{};
  std::vector<Task<>> tasks_;
};

// A host with an empty flow must not bypass the hosts that wait for the next iteration.
TEST_F(LongIterationTest, HostsOfOneVolumeGetEqualShares) {
  start_hosts();
  run_for(500ms);
  write_counts_.fill(0);
  run_for(1s);
  const auto [min_count, max_count] = std::ranges::minmax(write_counts_);
  EXPECT_GE(min_count, 2 * kQueueDepth);
  EXPECT_LE(max_count, min_count + kQueueDepth);
}

}  // namespace
}  // namespace pairstore::simulation
