#include "host/gateway/export_sockets.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

namespace pairstore {
namespace {

class ExportSocketsTest : public testing::Test {
 protected:
  struct Connection {
    FileDescriptor client;
    FileDescriptor server;
    std::shared_ptr<nbd::SiblingWatch> watch;

    void shut_down() const { ASSERT_EQ(shutdown(client.get(), SHUT_WR), 0); }
  };

  Connection open_connection() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
    Connection connection{FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1]), nullptr};
    connection.watch = sockets_->add_socket(connection.server).value();
    return connection;
  }

  std::shared_ptr<ExportSockets> sockets_ = std::make_shared<ExportSockets>();
};

TEST_F(ExportSocketsTest, ClosedConnectionDelaysItsSiblingUntilItsWritesHaveEnded) {
  Connection first = open_connection();
  const Connection second = open_connection();
  ASSERT_EQ(send(first.client.get(), "x", 1, 0), 1);
  EXPECT_FALSE(second.watch->has_ending_sibling());
  first.client = FileDescriptor();
  EXPECT_TRUE(second.watch->has_ending_sibling());
  first.watch->record_end();
  EXPECT_FALSE(second.watch->has_ending_sibling());
}

TEST_F(ExportSocketsTest, ConnectionsProceedInTheOrderOfTheirEnds) {
  const std::array connections{open_connection(), open_connection(), open_connection()};
  // Unread input does not affect the order.
  for (const Connection& connection : connections) {
    ASSERT_EQ(send(connection.client.get(), "x", 1, 0), 1);
  }
  connections[2].shut_down();
  connections[0].shut_down();
  connections[1].watch->record_stop();
  for (const size_t index : {2, 0, 1}) {
    EXPECT_EQ(connections[1].watch->has_ending_sibling(), index != 1);
    EXPECT_FALSE(connections[index].watch->has_ending_sibling());
    connections[index].watch->record_end();
  }
}

TEST_F(ExportSocketsTest, PeekLeavesAllInputInTheSocket) {
  const Connection connection = open_connection();
  for (const char* text : {"ab", "cd"}) ASSERT_EQ(send(connection.client.get(), text, 2, 0), 2);
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(view_as_text(connection.watch->peek_input()), "abcd");
  }
}

TEST_F(ExportSocketsTest, ResumptionSupersedesOnlyTheConnectionsThatHaveHungUp) {
  const Connection first = open_connection();
  const Connection second = open_connection();
  first.shut_down();
  sockets_->record_resumption();
  second.shut_down();
  EXPECT_TRUE(first.watch->is_superseded());
  EXPECT_TRUE(second.watch->has_hung_up());
  EXPECT_FALSE(second.watch->is_superseded());
}

}  // namespace
}  // namespace pairstore
