// What an idle ShelfClient of each role sends, and that it still detects failures.
#include <list>

#include "protocol/endpoints.h"
#include "shelf/client/shelf_client.h"
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

// A shelf that only counts requests, and answers them unless is_silent_.
class ShelfRoleTest : public testing::Test {
 protected:
  void start_client(ShelfRole role) {
    client_.emplace(controller_, pool_, /*shelf_index=*/0, std::nullopt, role);
    world_.run_for(1s);
    ASSERT_TRUE(client_->is_connected());
    request_count_ = 0;
  }

  void add_connection(Service /*service*/, std::unique_ptr<Connection> new_connection) {
    const auto entry = connections_.insert(connections_.end(), std::move(new_connection));
    const auto handle_frame = [this, entry](FrameType /*type*/, ByteSpan body) {
      ++request_count_;
      const ShelfReply reply{.request_id = consume_struct<ShelfRequest>(body).value().request_id};
      if (!is_silent_) (*entry)->send_frame(FrameType::kShelfReply, {view_struct_bytes(reply)});
    };
    (*entry)->set_callbacks(
        {.on_frame = handle_frame,
         .on_close = [this, entry](const Error& /*error*/) { connections_.erase(entry); }});
  }

  ClusterConfig config_ = make_cluster_config();
  PoolLocator pool_{&config_};
  Duration timeout_ = config_.settings.detection.shelf_timeout;
  Endpoint endpoint_ = get_shelf_endpoint(pool_, 0);
  World world_;
  Process& shelf_ = world_.add_process(endpoint_.address.host);
  Process& controller_ = world_.add_process("controller");
  std::list<std::unique_ptr<Connection>> connections_;
  std::unique_ptr<Listener> listener_ =
      listen_for_connections(shelf_, shelf_, endpoint_,
                             std::bind_front(&ShelfRoleTest::add_connection, this))
          .value();
  std::optional<ShelfClient> client_;
  size_t request_count_ = 0;
  bool is_silent_ = false;
};

TEST_F(ShelfRoleTest, OnlyAMonitorSendsKeepalivesWithinTheTimeout) {
  start_client(ShelfRole::kMonitor);
  world_.run_for(45 * timeout_);
  EXPECT_GE(request_count_, 2 * 45);

  start_client(ShelfRole::kTransfer);
  world_.run_for(45 * timeout_);
  EXPECT_EQ(connections_.size(), 2);
  EXPECT_LE(request_count_, 2 * 5);

  start_client(ShelfRole::kDataReads);
  world_.run_for(45 * timeout_);
  EXPECT_EQ(connections_.size(), 1);
  EXPECT_LE(request_count_, 5);
}

TEST_F(ShelfRoleTest, RequestAfterAnIdleTimeHasItsTimeout) {
  start_client(ShelfRole::kDataReads);
  is_silent_ = true;
  bool has_failed = false;
  client_->send_request({.opcode = ShelfOpcode::kRead}, {},
                        [&](const Result<ByteSpan>& result) { has_failed = !result; });
  world_.run_for(timeout_ + (3 * config_.settings.detection.heartbeat_interval));
  EXPECT_TRUE(has_failed);
}

TEST_F(ShelfRoleTest, IdleClientReplacesAClosedConnectionAtOnceAndASilentOneLater) {
  start_client(ShelfRole::kTransfer);
  connections_.clear();
  world_.run_for(3 * config_.settings.detection.heartbeat_interval);
  EXPECT_EQ(connections_.size(), 2);

  is_silent_ = true;
  EXPECT_TRUE(world_.run_until([this] { return !client_->is_connected(); }, 13 * timeout_));
}

}  // namespace
}  // namespace pairstore::simulation
