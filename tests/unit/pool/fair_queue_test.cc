#include "pool/requests/fair_queue.h"

#include <gmock/gmock.h>

namespace pairstore {
namespace {

TEST(FairQueueTest, SmallWritesOvertakeABacklogAndEachVolumeKeepsItsOrder) {
  FairQueue queue;
  const auto push_write = [&](VolumeId volume_id, uint64_t sequence_number, size_t size) {
    queue.push_request({.request = {.sequence_number = sequence_number, .volume_id = volume_id}},
                       Bytes(size), kDefaultVolumeWeight);
  };
  push_write(1, 1, 256 * kKiB);
  push_write(1, 2, 256 * kKiB);
  push_write(1, 3, 512);
  queue.pop_front();
  push_write(2, 4, 8192);
  push_write(2, 5, 512);

  std::vector<uint64_t> order;
  for (; !queue.is_empty(); queue.pop_front())
    order.push_back(queue.get_front().context.request.sequence_number);
  EXPECT_THAT(order, testing::ElementsAre(4, 5, 2, 3));
}

TEST(FairQueueTest, OvertakingWritesDoNotStarveALargeWrite) {
  constexpr size_t kLargeSize = 256 * kKiB;
  FairQueue queue;
  queue.push_request({.request = {.volume_id = 1}}, Bytes(kLargeSize), kDefaultVolumeWeight);
  const auto push_small_write = [&] {
    return queue.push_request({.request = {.volume_id = 2}}, Bytes(kBlockSize),
                              kDefaultVolumeWeight);
  };
  const uint64_t overtaking_count = (get_record_size(kLargeSize) - 1) / get_record_size(kBlockSize);
  for (uint64_t index = 0; index < overtaking_count; ++index) {
    ASSERT_TRUE(push_small_write());
    queue.pop_front();
  }
  EXPECT_FALSE(push_small_write());
  EXPECT_EQ(queue.get_front().payload.size(), kLargeSize);
}

TEST(FairQueueTest, BackloggedVolumesShareBytesByWeight) {
  FairQueue queue;
  for (int count = 0; count < 400; ++count) {
    queue.push_request({.request = {.volume_id = 1}}, Bytes(4096), 100);
    queue.push_request({.request = {.volume_id = 2}}, Bytes(4096), 300);
  }
  std::array<int, 3> served_counts{};
  for (int count = 0; count < 400; ++count) {
    ++served_counts[queue.get_front().context.request.volume_id];
    queue.pop_front();
  }
  EXPECT_THAT(served_counts, testing::ElementsAre(0, 100, 300));
}

}  // namespace
}  // namespace pairstore
