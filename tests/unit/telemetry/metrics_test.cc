#include <gmock/gmock.h>

#include <thread>

#include "protocol/api/http_client.h"
#include "protocol/latency_buckets.h"
#include "telemetry/metrics/metrics_server.h"

namespace pairstore {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(LatencyBucketsTest, BoundsAreInclusive) {
  EXPECT_EQ(get_latency_bucket_index(0ns), 0);
  EXPECT_EQ(get_latency_bucket_index(24h), kLatencyBucketCount - 1);
  for (int index = 0; index + 1 < kLatencyBucketCount; ++index) {
    const Duration bound(std::llround(get_latency_bound_seconds(index) * 1e9));
    EXPECT_EQ(get_latency_bucket_index(bound), index);
    EXPECT_EQ(get_latency_bucket_index(bound + 1ns), index + 1);
  }
}

class MetricsServerTest : public testing::Test {
 protected:
  MetricsServerTest() {
    const auto take_snapshot = [this] {
      return [count = ++snapshot_count_](MetricSet& metrics) {
        metrics.add_gauge("snapshots", "", count);
      };
    };
    while (!server_) {
      address_.port = 40000 + (runtime_->generate_random() % 20000);
      server_ =
          start_metrics_server(address_, {{runtime_.get(), {}, take_snapshot}}).value_or(nullptr);
    }
  }

  HttpClient::Response fetch_path(const std::string& path) const {
    return send_http_request(address_, 60s, {.target = path}).value_or(HttpClient::Response());
  }

  std::unique_ptr<UringRuntime> runtime_ = UringRuntime::create().value();
  Address address_{"127.0.0.1"};
  int snapshot_count_ = 0;
  std::unique_ptr<MetricsServer> server_;
};

TEST_F(MetricsServerTest, ReportsAHungLoopUntilItRuns) {
  EXPECT_EQ(fetch_path("/health").status, 503);
  EXPECT_THAT(fetch_path("/metrics").body, HasSubstr("\npairstore_loop_responsive 0\n"));
  runtime_->run_until([this] { return snapshot_count_ > 0; });
  EXPECT_EQ(snapshot_count_, 1) << "requests to a hung loop must not accumulate";

  const std::jthread loop([this] { runtime_->run(); });
  while (fetch_path("/health").status != 200) {
  }
  EXPECT_THAT(fetch_path("/metrics").body, HasSubstr("\npairstore_snapshots "));
  runtime_->stop();
}

}  // namespace
}  // namespace pairstore
