#include "uring/buffer_pool.h"

#include <gtest/gtest.h>

#include <random>

#include "base/types.h"

namespace pairstore {
namespace {

TEST(BufferPoolTest, ReusesAlignedBuffers) {
  BufferPool pool;
  auto buffer = pool.acquire_buffer(5000);
  const auto address = reinterpret_cast<uintptr_t>(buffer.get());
  buffer.reset();
  EXPECT_EQ(address % kBlockSize, 0);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(pool.acquire_buffer(8192).get()), address);
}

TEST(ByteQueueTest, MatchesAStringUnderRandomOperations) {
  BufferPool pool;
  ByteQueue queue(pool);
  std::string expected;
  std::mt19937 random(1);
  for (int step = 0; step < 5000; ++step) {
    const std::string chunk(random() % (1U << (random() % 16)), static_cast<char>(step));
    queue.append_bytes(view_as_bytes(chunk));
    expected += chunk;
    const size_t length = std::min<size_t>(random() % (1U << (random() % 18)), expected.size());
    queue.consume_bytes(length);
    expected.erase(0, length);
    ASSERT_TRUE(view_as_text(queue.get_bytes()) == expected) << "step " << step;
  }
}

}  // namespace
}  // namespace pairstore
