#include "daemon/nodes/cuttable_network.h"

#include <gtest/gtest.h>

#include "simulation/runtime/world.h"
#include "unit/stream_peer.h"

namespace pairstore {
namespace {

// The parameter says whether the cut is on the listening side or on the connecting side.
class CuttableNetworkTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    const auto accept = [this](auto stream) { server_.attach_stream(std::move(stream)); };
    listener_ = server_network_.listen(address_, accept).value();
  }

  void deliver_events() { world_.run_for(std::chrono::seconds(1)); }

  void connect() {
    client_.attach_stream(client_network_.connect(address_));
    deliver_events();
  }

  void set_cut(bool is_cut) {
    (GetParam() ? server_network_ : client_network_).set_cut(is_cut);
    deliver_events();
  }

  // Returns all that the server and the client have received.
  std::string exchange_data() {
    client_.send_text("request ");
    server_.send_text("reply");
    deliver_events();
    return server_.received + client_.received;
  }

  Address address_{"server", 1000};
  simulation::World world_;
  CuttableNetwork server_network_{world_.add_process("server")};
  CuttableNetwork client_network_{world_.add_process("client")};
  std::unique_ptr<Listener> listener_;
  StreamPeer server_;
  StreamPeer client_;
};

TEST_P(CuttableNetworkTest, KeepsStreamThatDroppedNothing) {
  connect();
  set_cut(true);
  set_cut(false);
  EXPECT_EQ(exchange_data(), "request reply");
}

TEST_P(CuttableNetworkTest, DropsDataSilentlyAndClosesOnHeal) {
  connect();
  set_cut(true);
  EXPECT_EQ(exchange_data(), "");
  EXPECT_EQ(client_.close_count + server_.close_count, 0);
  set_cut(false);
  set_cut(false);
  EXPECT_EQ(exchange_data(), "");
  EXPECT_EQ(client_.close_count, 1);
  EXPECT_EQ(server_.close_count, 1);
}

TEST_P(CuttableNetworkTest, HidesCloseUntilHeal) {
  connect();
  set_cut(true);
  client_.stream.reset();
  deliver_events();
  EXPECT_EQ(server_.close_count, 0);
  set_cut(false);
  EXPECT_EQ(server_.close_count, 1);
}

TEST_P(CuttableNetworkTest, StallsConnectionAttemptUntilHeal) {
  set_cut(true);
  connect();
  EXPECT_EQ(server_.stream, nullptr);
  EXPECT_EQ(client_.close_count, 0);
  set_cut(false);
  EXPECT_EQ(client_.close_count, 1);
  connect();
  EXPECT_EQ(exchange_data(), "request reply");
}

INSTANTIATE_TEST_SUITE_P(BothSides, CuttableNetworkTest, testing::Bool());

}  // namespace
}  // namespace pairstore
