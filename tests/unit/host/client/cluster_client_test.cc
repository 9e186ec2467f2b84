#include "host/client/cluster_client.h"

#include <gmock/gmock.h>

#include "runtime/condition.h"
#include "unit/host/client/scripted_controller.h"
#include "unit/host/client/simulated_loop_test.h"

namespace pairstore {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using enum ErrorCode;

// The home owner of a pool, with only a volume catalog.
struct CatalogController {
  CatalogController(Runtime& runtime, const ClusterConfig& cluster, size_t index)
      : controller(runtime, get_controller_endpoint({&cluster, 0, index}, index)) {
    controller.set_announcement(ScriptedController::make_ownership(1));
    controller.on_request = std::bind_front(&CatalogController::answer_request, this);
  }

  void answer_request(const ScriptedController::Request& request) {
    ASSERT_EQ(request.header.opcode, HostOpcode::kQuery);
    ++query_count;
    request.send_reply(kOk, query_volumes(request.parse_payload<proto::Query>().volume_name()));
  }

  [[nodiscard]] std::string query_volumes(const std::string& selected_name) const {
    proto::QueryResult result;
    for (const auto& [name, size_bytes] : volume_sizes) {
      if (!selected_name.empty() && name != selected_name) continue;
      proto::VolumeInfo& volume = *result.add_volumes();
      volume.set_name(name);
      volume.set_size_bytes(size_bytes);
    }
    return result.SerializeAsString();
  }

  void take_offline(const std::string& reason) {
    proto::OwnerAnnouncement announcement;
    announcement.set_offline_reason(reason);
    controller.set_announcement(announcement);
  }

  ScriptedController controller;
  std::map<std::string, uint64_t> volume_sizes;
  uint64_t query_count = 0;
};

Task<Result<PoolLocator>> locate_in_pool_b(Clock&, const ClusterConfig& cluster, std::string) {
  co_return PoolLocator{&cluster, 0, 1};
}

Task<Result<PoolLocator>> time_out_lookup(Clock& clock, const ClusterConfig&, std::string) {
  co_await sleep_for(clock, 1s);
  co_return make_error(kUnavailable, "no manager answered");
}

TimePoint lookup_recovery_time;

// Fails with kTimeout until lookup_recovery_time, and then reports that no volume exists.
Task<Result<PoolLocator>> fail_early_lookups(Clock& clock, const ClusterConfig&, std::string) {
  co_return make_error(clock.get_time() < lookup_recovery_time ? kTimeout : kNotFound, "lookup");
}

class ClusterClientTest : public SimulatedLoopTest {
 protected:
  ClusterConfig cluster_ = make_pair_config();
  CatalogController pool_a_{runtime_, cluster_, 0};
  CatalogController pool_b_{runtime_, cluster_, 1};
  ClusterClient client_{runtime_, cluster_};
};

TEST_F(ClusterClientTest, QueriesOtherPoolsOnlyIfTheLocatedPoolLacksTheVolume) {
  ClusterClient client(runtime_, cluster_, {.locate_volume = locate_in_pool_b});
  pool_b_.volume_sizes["located"] = kMiB;
  pool_a_.volume_sizes["elsewhere"] = kGiB;
  EXPECT_EQ(run_task(client.find_volume("located")).value().size_bytes, kMiB);
  EXPECT_EQ(pool_a_.query_count, 0);
  EXPECT_EQ(run_task(client.find_volume("elsewhere")).value().size_bytes, kGiB);
  EXPECT_EQ(run_task(client.find_volume("missing")).error().code, kNotFound);
  EXPECT_EQ(run_task(client.find_volume("")).error().code, kInvalidArgument);
}

TEST_F(ClusterClientTest, RefusesANameThatTwoPoolsHave) {
  pool_a_.volume_sizes["twice"] = kMiB;
  pool_b_.volume_sizes["twice"] = kGiB;
  EXPECT_THAT(run_task(client_.find_volume("twice")).error().message,
              testing::AllOf(HasSubstr("pool-a"), HasSubstr("pool-b")));
}

TEST_F(ClusterClientTest, WaitsOnceForAnUnresponsiveManager) {
  ClusterClient client(runtime_, cluster_, {.locate_volume = time_out_lookup});
  pool_a_.volume_sizes["volume"] = kMiB;
  const TimePoint start_time = runtime_.get_time();
  for (int count = 0; count < 3; ++count) EXPECT_TRUE(run_task(client.find_volume("volume")));
  EXPECT_LT(runtime_.get_time() - start_time, 2s);
}

TEST_F(ClusterClientTest, ReportsAMissingVolumeOnlyAfterAConclusiveLookup) {
  lookup_recovery_time = runtime_.get_time() + 20s;
  ClusterClient unmanaged_client(runtime_, cluster_, {.locate_volume = fail_early_lookups});
  cluster_.managers.clear();
  EXPECT_EQ(run_task(unmanaged_client.find_volume("missing")).error().code, kNotFound);

  cluster_.managers.emplace_back();
  ClusterClient client(runtime_, cluster_, {.locate_volume = fail_early_lookups});
  pool_a_.volume_sizes["listed"] = kMiB;
  EXPECT_TRUE(run_task(client.find_volume("listed")));
  EXPECT_EQ(run_task(client.find_volume("missing")).error().code, kUnavailable);
  EXPECT_EQ(run_task(client.find_volume("missing")).error().code, kNotFound);
  EXPECT_GE(runtime_.get_time(), lookup_recovery_time);
  EXPECT_LT(runtime_.get_time(), lookup_recovery_time + 1s);
}

TEST_F(ClusterClientTest, OfflinePoolDelaysOnlyOperationsThatNeedIt) {
  pool_a_.take_offline("the mirror is stale");
  pool_b_.volume_sizes["online"] = kMiB;
  const TimePoint start_time = runtime_.get_time();
  EXPECT_EQ(run_task(client_.find_volume("online")).value().pool.pool_index, 1);
  EXPECT_LT(runtime_.get_time() - start_time, 100ms);

  EXPECT_THAT(run_task(client_.find_volume("other")).error().message,
              testing::AllOf(HasSubstr("pool-a"), HasSubstr("the mirror is stale")));
}

}  // namespace
}  // namespace pairstore
