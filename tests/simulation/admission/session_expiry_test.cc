#include "simulation/admission/admission_fixture.h"

namespace pairstore::simulation {
namespace {

constexpr Duration kShortExpiry = std::chrono::seconds(64);

ClusterOptions make_expiry_options() {
  ClusterOptions options;
  options.config.settings.session.expiry = kShortExpiry;
  return options;
}

class SessionExpiryTest : public AdmissionFixture {
 protected:
  SessionExpiryTest() : AdmissionFixture(make_expiry_options()) {}

  uint64_t get_session_count() { return cluster_.get_controller(0).get_status().session_count(); }
};

TEST_F(SessionExpiryTest, OneCheckExpiresSeveralBatchesAndKeepsActiveSessions) {
  constexpr uint64_t kAbandonedCount = 600;
  const VolumeId volume_id = add_volume("data", kMiB);
  {
    Process& process = world_.add_process("abandoned");
    std::vector<std::unique_ptr<PoolClient>> clients;
    std::vector<Task<Status>> openings;
    while (clients.size() < kAbandonedCount) {
      clients.push_back(create_pool_client(process, cluster_.get_pool()));
      openings.push_back(clients.back()->open_session());
    }
    for (Task<Status>& opening : openings) ASSERT_TRUE(world_.run_task(std::move(opening)));
  }
  run_for(kShortExpiry - std::chrono::seconds(2));
  EXPECT_EQ(get_session_count(), kAbandonedCount + 1);
  ASSERT_TRUE(cluster_.poll_until([this] { return get_session_count() <= kAbandonedCount; }));
  run_for(std::chrono::milliseconds(1100));
  EXPECT_EQ(get_session_count(), 1);
  EXPECT_EQ(write_range(volume_id, 0, kBlockSize), ErrorCode::kOk);
}

}  // namespace
}  // namespace pairstore::simulation
