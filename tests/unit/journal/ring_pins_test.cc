#include <gtest/gtest.h>

#include "journal/journal_ring.h"

namespace pairstore {
namespace {

// Runs its callbacks only when its parent blocks for it.
class StalledThread final : public WorkerLoop {
 public:
  void post_to_worker(Callback<> callback) override { callbacks_.push_back(std::move(callback)); }
  void run_on_worker(absl::FunctionRef<void()> function) override {
    for (Callback<>& callback : std::exchange(callbacks_, {})) callback();
    function();
  }
  [[nodiscard]] Duration get_busy_time() const override { return {}; }
  void post_to_parent(Callback<> /*callback*/) override { std::abort(); }
  Runtime& get_runtime() override { std::abort(); }

 private:
  std::vector<Callback<>> callbacks_;
};

class RingPinsTest : public testing::Test {
 protected:
  static JournalPosition append_write(JournalRing& ring) {
    return ring
        .append_record({.epoch = 1, .length = kSectorSize, .type = RecordType::kWrite},
                       Bytes(kSectorSize, std::byte{7}))
        .end;
  }
  JournalPosition append_write() { return append_write(ring_); }

  void post_reader(uint64_t begin_offset) {
    has_reader_run_ = false;
    ring_.post_reader(thread_, begin_offset, [this] { has_reader_run_ = true; });
  }

  bool verify_on_thread(uint64_t begin_offset, uint64_t end_offset) {
    std::optional<bool> result;
    ring_.post_verification(thread_, begin_offset, begin_offset, end_offset,
                            [&](bool is_intact) { result = is_intact; });
    ring_.wait_for_threads();
    return result.value();
  }

  bool has_reader_run_ = false;
  StalledThread thread_;
  Bytes memory_ = Bytes(16 * kBlockSize, std::byte{0});
  JournalRing ring_{memory_};
};

TEST_F(RingPinsTest, ACheckpointWaitsOnlyForThePinsOfItsOwnRecords) {
  const JournalPosition first = append_write();
  const JournalPosition second = append_write();
  post_reader(first.offset);
  ring_.truncate_prefix(first);
  EXPECT_FALSE(has_reader_run_);
  ring_.truncate_prefix(second);
  EXPECT_TRUE(has_reader_run_);
  EXPECT_EQ(ring_.get_tail(), second);
}

TEST_F(RingPinsTest, DiscardingRecordsWaitsForEveryPin) {
  const JournalPosition first = append_write();
  append_write();
  post_reader(first.offset);
  ring_.truncate_suffix(first);
  EXPECT_TRUE(has_reader_run_);
  post_reader(0);
  ring_.reset({});
  EXPECT_TRUE(has_reader_run_);
}

TEST_F(RingPinsTest, AVerificationPinsTheWholeOfItsFirstRecord) {
  const JournalPosition first = append_write();
  const JournalPosition second = append_write();
  ring_.post_verification(thread_, first.offset, first.offset - 1, second.offset,
                          [this](bool is_intact) { has_reader_run_ = is_intact; });
  ring_.truncate_prefix(first);
  EXPECT_TRUE(has_reader_run_);
}

TEST_F(RingPinsTest, AThreadFindsDamageInEachByteOfItsRangeOnly) {
  const JournalPosition first = append_write();
  const JournalPosition second = append_write();
  const JournalPosition third = append_write();
  for (uint64_t offset = 0; offset < third.offset; ++offset) {
    memory_[offset] ^= std::byte{0x80};
    EXPECT_EQ(verify_on_thread(first.offset, second.offset),
              offset < first.offset || offset >= second.offset)
        << offset;
    memory_[offset] ^= std::byte{0x80};
  }
}

TEST_F(RingPinsTest, APaddingIsNotStableUntilItsThreadHasStoredTheParity) {
  Bytes expected_memory = memory_;
  JournalRing expected_ring(expected_memory);
  std::vector<uint64_t> padding_offsets;
  for (size_t index = 0; index < 2; ++index) {
    const uint64_t begin_offset = ring_.get_head().offset;
    padding_offsets.push_back(append_write().offset);
    ring_.pad_with_parity(1, 0, begin_offset, &thread_);
    append_write(expected_ring);
    expected_ring.pad_with_parity(1, 0, begin_offset);
  }
  EXPECT_EQ(ring_.get_stable_offset(), padding_offsets.front());
  EXPECT_FALSE(memory_ == expected_memory);

  ring_.wait_for_threads();
  EXPECT_EQ(ring_.get_stable_offset(), ring_.get_head().offset);
  EXPECT_TRUE(memory_ == expected_memory);
}

}  // namespace
}  // namespace pairstore
