#include "manager/admin/pool_view.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

// Starts with controller "a" serving an in-sync pool.
class PoolViewTest : public testing::Test {
 protected:
  PoolViewTest() {
    config_.pairs.push_back({.controllers = {{{.name = "a"}, {.name = "b"}}}, .pools = {{}}});
    view_.record.set_epoch(1);
    view_.record.set_current_owner("a");
    view_.record.set_mirror_state(proto::MIRROR_STATE_IN_SYNC);
    view_.replies[0]->set_is_serving(true);
  }

  ClusterConfig config_;
  PoolView view_{.pool = {&config_}};
};

TEST_F(PoolViewTest, HealthyPoolHasNoReasonAndNoObstacle) {
  EXPECT_EQ(view_.get_server_index(), 0U);
  EXPECT_EQ(view_.get_offline_reason(), "");
  EXPECT_EQ(view_.get_takeover_obstacle(), "");
}

TEST_F(PoolViewTest, FencedFormerOwnerDoesNotCountAsServing) {
  view_.record.set_current_owner("b");
  EXPECT_EQ(view_.get_server_index(), std::nullopt);
  EXPECT_NE(view_.get_offline_reason(), "");
  view_.replies[1]->set_is_serving(true);
  EXPECT_EQ(view_.get_server_index(), 1U);
}

TEST_F(PoolViewTest, OfflineReasonCoversBothControllers) {
  view_.replies[0] = make_error(ErrorCode::kTimeout, "timeout");
  view_.replies[1]->set_takeover_obstacle("gap");
  EXPECT_EQ(view_.get_offline_reason(), "owner a is down; b cannot take the pool: gap");
}

TEST_F(PoolViewTest, StaleRecordIsAnObstacleBeforeThePartnerHasReadIt) {
  view_.record.set_mirror_state(proto::MIRROR_STATE_STALE);
  EXPECT_EQ(view_.get_takeover_obstacle(), "the journal mirror is not in sync");
  config_.settings.takeover.on_stale_mirror = StaleMirrorPolicy::kRecover;
  EXPECT_EQ(view_.get_takeover_obstacle(), "");
}

TEST_F(PoolViewTest, UnhealthyDiskOrDegradedDataIsARedundancyProblem) {
  for (Result<proto::PoolStatus>& reply : view_.replies) {
    reply->set_is_partner_watchdog_up(true);
    reply->mutable_shelves()->Resize(kQuorumShelfCount, proto::PoolStatus::SHELF_STATE_UP);
  }
  proto::DataDiskStatus& disk = *view_.replies[0]->mutable_redundancy()->add_disks();
  EXPECT_EQ(view_.get_redundancy_problem(), "");
  for (const proto::DiskHealth health :
       {proto::DISK_HEALTH_REBUILDING, proto::DISK_HEALTH_STALLED, proto::DISK_HEALTH_UNAVAILABLE,
        proto::DISK_HEALTH_FAILED, proto::DISK_HEALTH_SUSPENDED}) {
    disk.set_health(health);
    EXPECT_TRUE(view_.get_redundancy_problem().contains("not online")) << health;
  }
  disk.set_health(proto::DISK_HEALTH_ONLINE);
  view_.replies[0]->set_degraded_bytes(1);
  EXPECT_EQ(view_.get_redundancy_problem(), "has data that is not rebuilt yet");
}

}  // namespace
}  // namespace pairstore
