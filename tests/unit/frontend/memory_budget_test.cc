#include "frontend/memory_budget.h"

#include <gtest/gtest.h>

#include "simulation/runtime/world.h"

namespace pairstore {
namespace {

using std::chrono_literals::operator""s;

constexpr uint64_t kLargeRequestBytes = kMaxTransferSize + kRequestOverheadBytes;
constexpr uint64_t kSmallRequestBytes = (8 * kKiB) + kRequestOverheadBytes;
constexpr uint64_t kGeneralShare = MemoryBudget::kDefaultSize / 8 * 3;

struct FakeConnection {
  explicit FakeConnection(MemoryBudget& budget)
      : account(budget, {.get_output_bytes = [this] { return output_bytes; },
                         .on_grant = [this] { ++grant_count; },
                         .on_eviction = [this](const Error& /*error*/) { is_evicted = true; }}) {}

  // Returns false if the read must wait. Its reply stays in the output.
  bool try_read(uint64_t bytes) {
    if (!account.try_reserve(bytes)) return false;
    set_output(output_bytes + bytes);
    account.release_reservation();
    return true;
  }
  void set_output(uint64_t bytes) {
    output_bytes = bytes;
    account.update_output();
  }

  uint64_t output_bytes = 0;
  int grant_count = 0;
  bool is_evicted = false;
  MemoryAccount account;
};

class MemoryBudgetTest : public testing::Test {
 protected:
  FakeConnection& add_connection() { return connections_.emplace_back(budget_); }
  void add_stopped_readers(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      FakeConnection& connection = add_connection();
      while (connection.try_read(kLargeRequestBytes)) {
      }
    }
  }
  void run_for(Duration duration) {
    world_.run_for(duration);
    connections_.remove_if([](const FakeConnection& connection) { return connection.is_evicted; });
  }

  simulation::World world_;
  MemoryBudget budget_{world_.add_process("controller"), MemoryBudget::kDefaultSize,
                       Logger("test")};
  std::list<FakeConnection> connections_;
};

// The part of a front-end thread, and that of its pool's loop.
class MemoryBudgetPartsTest : public testing::Test {
 protected:
  static void fill_part(MemoryBudget& part, std::list<FakeConnection>& connections) {
    for (int index = 0; index < 1000; ++index) {
      FakeConnection& connection = connections.emplace_back(part);
      while (connection.try_read(kLargeRequestBytes)) {
      }
    }
  }

  simulation::World world_;
  simulation::Process& process_ = world_.add_process("controller");
  MemoryBudget first_part_{process_, MemoryBudget::kDefaultSize, Logger("test"), 2};
  MemoryBudget second_part_{process_, first_part_, 1, [](const std::string& /*message*/) {}};
  std::list<FakeConnection> first_connections_;
  std::list<FakeConnection> second_connections_;
};

TEST_F(MemoryBudgetPartsTest, PartsShareOneLimit) {
  fill_part(first_part_, first_connections_);
  const uint64_t used_bytes = first_part_.get_used_bytes();
  EXPECT_GT(used_bytes, kGeneralShare / 2);
  fill_part(second_part_, second_connections_);
  EXPECT_EQ(first_part_.get_used_bytes(), used_bytes);

  first_connections_.clear();
  world_.run_for(std::chrono::milliseconds(2));
  EXPECT_GT(first_part_.get_used_bytes(), kGeneralShare / 2);
  EXPECT_LE(first_part_.get_used_bytes(), kGeneralShare);
}

TEST_F(MemoryBudgetPartsTest, BusyPartLeavesMemoryToAPartThatHoldsNone) {
  fill_part(first_part_, first_connections_);
  FakeConnection& waiting = second_connections_.emplace_back(second_part_);
  ASSERT_FALSE(waiting.try_read(kLargeRequestBytes));
  for (FakeConnection& connection : first_connections_) {
    connection.set_output(0);
    std::ignore = connection.try_read(kLargeRequestBytes);
  }
  world_.run_for(std::chrono::milliseconds(2));
  EXPECT_EQ(waiting.grant_count, 1);
}

TEST_F(MemoryBudgetPartsTest, StalledConnectionsAreClosedForThoseOfAnotherPart) {
  for (int index = 0; index < 550; ++index) {
    first_connections_.emplace_back(first_part_).set_output(300 * kKiB);
  }
  world_.run_for(10s);
  ASSERT_EQ(first_part_.get_eviction_count(), 0);
  ASSERT_FALSE(second_connections_.emplace_back(second_part_).try_read(kLargeRequestBytes));
  world_.run_for(1s);
  EXPECT_GT(first_part_.get_eviction_count(), 0);
}

TEST_F(MemoryBudgetTest, OneConnectionHolds64LargestRequestsAndResumesAfterADrain) {
  add_stopped_readers(1);
  FakeConnection& connection = connections_.front();
  EXPECT_GE(connection.output_bytes, 64 * kLargeRequestBytes);
  EXPECT_LE(budget_.get_used_bytes(), 17 * kMiB);
  run_for(60s);
  ASSERT_EQ(budget_.get_eviction_count(), 0);
  connection.set_output(0);
  EXPECT_EQ(connection.grant_count, 1);
  EXPECT_TRUE(connection.try_read(kLargeRequestBytes));
}

TEST_F(MemoryBudgetTest, StoppedReadersLeaveRoomForSmallRequests) {
  add_stopped_readers(8192);
  EXPECT_LE(budget_.get_used_bytes(), kGeneralShare);
  for (int index = 0; index < 200; ++index) {
    FakeConnection& database = add_connection();
    for (int depth = 0; depth < 8; ++depth) ASSERT_TRUE(database.try_read(kSmallRequestBytes));
  }
  connections_.clear();
  EXPECT_EQ(budget_.get_used_bytes(), 0);
}

TEST_F(MemoryBudgetTest, StoppedReadersAreNotPromoted) {
  add_stopped_readers(8192);
  const uint64_t used_bytes = budget_.get_used_bytes();
  run_for(2s);
  EXPECT_EQ(budget_.get_used_bytes(), used_bytes);
}

TEST_F(MemoryBudgetTest, ThousandsOfSmallConnectionsDoNotStarveLargeRequests) {
  constexpr int kSmallCount = 2400;
  constexpr int kQueueDepth = 16;
  // Each connection's oldest reply leaves, and it submits as much as it may.
  const auto advance_small_connections = [this] {
    for (FakeConnection& small : connections_) {
      small.set_output(small.output_bytes - std::min(small.output_bytes, kSmallRequestBytes));
      while (small.output_bytes < kQueueDepth * kSmallRequestBytes &&
             small.try_read(kSmallRequestBytes)) {
      }
    }
    world_.run_for(std::chrono::milliseconds(25));
  };
  for (int index = 0; index < kSmallCount; ++index) add_connection();
  for (int round = 0; round < 40; ++round) advance_small_connections();

  std::list<FakeConnection> large_connections;
  for (int index = 0; index < 100; ++index) {
    ASSERT_FALSE(large_connections.emplace_back(budget_).try_read(kLargeRequestBytes));
  }
  for (int round = 0; round < 20; ++round) {
    advance_small_connections();
    ASSERT_LE(budget_.get_used_bytes(), kGeneralShare);
  }
  for (const FakeConnection& large : large_connections) EXPECT_EQ(large.grant_count, 1);
  EXPECT_EQ(budget_.get_eviction_count(), 0);
}

TEST_F(MemoryBudgetTest, EvictsStalledConnectionsOnlyForOneThatWaits) {
  FakeConnection& slow_reader = add_connection();
  ASSERT_TRUE(slow_reader.try_read(16 * kMiB));
  do {
    add_stopped_readers(1);
  } while (connections_.back().output_bytes > 0);
  connections_.pop_back();
  const auto run_with_slow_reader = [&](int second_count) {
    for (int index = 0; index < second_count; ++index) {
      slow_reader.set_output(slow_reader.output_bytes - (32 * kKiB));
      world_.run_for(1s);
    }
  };
  run_with_slow_reader(4);
  EXPECT_EQ(budget_.get_eviction_count(), 0);

  budget_.add_request(kMiB);  // Replaces what slow_reader has sent.
  FakeConnection& blocked = add_connection();
  ASSERT_FALSE(blocked.try_read(kLargeRequestBytes));
  run_with_slow_reader(1);
  ASSERT_FALSE(slow_reader.is_evicted);
  run_for(0s);
  EXPECT_TRUE(blocked.try_read(kLargeRequestBytes));
  EXPECT_TRUE(blocked.account.has_full_allowance());
}

TEST_F(MemoryBudgetTest, KeepalivesAreNoProgress) {
  FakeConnection& reader = add_connection();
  ASSERT_TRUE(reader.try_read(16 * kMiB));
  for (int index = 0; index < 40; ++index) {
    ASSERT_TRUE(reader.try_read(kRequestOverheadBytes));
    world_.run_for(std::chrono::milliseconds(100));
  }
  budget_.add_request(kGeneralShare);
  ASSERT_FALSE(add_connection().try_read(kLargeRequestBytes));
  run_for(1s);
  EXPECT_EQ(budget_.get_eviction_count(), 1);
}

TEST_F(MemoryBudgetTest, GrantsInTheOrderOfArrival) {
  budget_.add_request(kGeneralShare / 4 * 3 + 1);
  FakeConnection& first = add_connection();
  FakeConnection& second = add_connection();
  ASSERT_FALSE(first.try_read(kLargeRequestBytes));
  ASSERT_FALSE(second.try_read(kLargeRequestBytes));
  budget_.remove_request(1);
  EXPECT_EQ(first.grant_count, 1);
  EXPECT_EQ(second.grant_count, 0);
  EXPECT_FALSE(add_connection().try_read(kLargeRequestBytes));
  budget_.drop_requests();
  EXPECT_EQ(second.grant_count, 1);
  EXPECT_EQ(budget_.get_waiting_count(), 0);
}

TEST_F(MemoryBudgetTest, IncompleteTransfersCannotDeadlock) {
  while (add_connection().account.try_reserve(kLargeRequestBytes)) {
    connections_.back().account.add_transfer(kLargeRequestBytes);
    connections_.back().account.release_reservation();
  }
  for (FakeConnection& connection : connections_) {
    ASSERT_FALSE(connection.account.try_reserve(kLargeRequestBytes));
  }
  run_for(4s);
  EXPECT_FALSE(connections_.empty());
  EXPECT_EQ(budget_.get_waiting_count(), 0);
}

TEST_F(MemoryBudgetTest, UnreadRepliesOfLimitedRequestsStayInTheLimitedShare) {
  FakeConnection& reader = add_connection();
  while (budget_.has_limited_space(kLargeRequestBytes)) {
    budget_.add_request(kLargeRequestBytes);
    budget_.move_request_to_limited_share(kLargeRequestBytes);
    reader.output_bytes += kMaxTransferSize;
    reader.account.add_limited_reply();
    budget_.remove_limited_request(kLargeRequestBytes);
  }
  EXPECT_EQ(budget_.get_used_bytes(), reader.output_bytes);
  EXPECT_TRUE(reader.account.has_full_allowance());
  run_for(4s);
  EXPECT_EQ(budget_.get_used_bytes(), 0);
}

}  // namespace
}  // namespace pairstore
