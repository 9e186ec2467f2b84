#include <gtest/gtest.h>

#include <future>

#include "journal/journal_ring.h"

namespace pairstore {
namespace {

class RingPinsTest : public testing::Test {
 protected:
  JournalPosition append_write() {
    return ring_
        .append_record({.epoch = 1, .length = kSectorSize, .type = RecordType::kWrite},
                       Bytes(kSectorSize))
        .end;
  }

  // Expects that change blocks until pin is released.
  static void expect_wait(std::shared_ptr<const void> pin, const std::function<void()>& change) {
    const std::future<void> result = std::async(std::launch::async, change);
    EXPECT_EQ(result.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
    pin.reset();
    result.wait();
  }

  Bytes memory_ = Bytes(16 * kBlockSize);
  JournalRing ring_{memory_};
};

TEST_F(RingPinsTest, ACheckpointWaitsOnlyForThePinsOfItsOwnRecords) {
  const JournalPosition first = append_write();
  const JournalPosition second = append_write();
  auto pin = ring_.pin_bytes(first.offset);
  ring_.truncate_prefix(first);
  expect_wait(std::move(pin), [&] { ring_.truncate_prefix(second); });
  EXPECT_EQ(ring_.get_tail(), second);
}

TEST_F(RingPinsTest, DiscardingRecordsWaitsForEveryPin) {
  const JournalPosition first = append_write();
  append_write();
  expect_wait(ring_.pin_bytes(first.offset), [&] { ring_.truncate_suffix(first); });
  expect_wait(ring_.pin_bytes(0), [&] { ring_.reset({}); });
}

}  // namespace
}  // namespace pairstore
