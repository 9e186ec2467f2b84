#include "frontend/anonymous_connections.h"

#include <gmock/gmock.h>

namespace pairstore {
namespace {

TEST(AnonymousConnectionsTest, FloodFromOneAddressEvictsOnlyItsOwnOldestConnections) {
  constexpr uint64_t kHostCount = 2400;
  AnonymousConnections connections;
  uint64_t next_evicted_id = kHostCount;
  for (uint64_t id = 0; id < 10 * AnonymousConnections::kMaxCount; ++id) {
    if (connections.add_connection(id, id < kHostCount ? std::to_string(id) : "flood")) {
      for (const uint64_t evicted_id : connections.select_evictions({})) {
        ASSERT_EQ(evicted_id, next_evicted_id++);
        connections.remove_connection(evicted_id);
      }
    }
    ASSERT_LE(id + 1 - (next_evicted_id - kHostCount), AnonymousConnections::kMaxCount);
  }
}

TEST(AnonymousConnectionsTest, ExemptionAppliesOnlyToItsAddress) {
  AnonymousConnections connections;
  for (uint64_t id = 0; id <= AnonymousConnections::kMaxCount; ++id) {
    std::ignore = connections.add_connection(id, "host");
  }
  EXPECT_THAT(connections.select_evictions({{"host", 1024}}), testing::IsEmpty());
  EXPECT_THAT(connections.select_evictions({{"other", 1024}}), testing::Not(testing::IsEmpty()));
}

TEST(AnonymousConnectionsTest, UnreadRepliesAreBoundedByClosingTheLargest) {
  constexpr uint64_t kReplySize = 256 * kKiB;
  AnonymousConnections connections;
  std::map<uint64_t, uint64_t> output_sizes;
  for (uint64_t id = 0; id < 1000; ++id) {
    ASSERT_FALSE(connections.add_connection(id, "address"));
    output_sizes[id] = id == 0 ? kKiB : kReplySize;
    if (connections.add_output(output_sizes[id])) {
      for (const uint64_t unread_id : connections.select_unread(
               [&](uint64_t other_id) { return output_sizes.at(other_id); })) {
        connections.remove_connection(unread_id);
        output_sizes.erase(unread_id);
      }
    }
    ASSERT_LE((output_sizes.size() - 1) * kReplySize, AnonymousConnections::kMaxOutputBytes);
  }
  EXPECT_TRUE(output_sizes.contains(0));
}

}  // namespace
}  // namespace pairstore
