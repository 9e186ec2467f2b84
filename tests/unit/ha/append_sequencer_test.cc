#include "ha/mirror/append_sequencer.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

class AppendSequencerTest : public testing::Test {
 protected:
  // check_id identifies the append.
  Status push_append(uint64_t check_id, uint64_t offset, uint64_t size, bool is_secondary) {
    const MirrorAppend append{.offset = offset, .check_id = check_id};
    return sequencer_.push_frame({FrameType::kMirrorAppend, view_struct_bytes(append), size},
                                 is_secondary);
  }

  std::vector<uint64_t> pop_check_ids() {
    std::vector<uint64_t> check_ids;
    while (const auto frame = sequencer_.pop_next_frame(received_offset_)) {
      ByteSpan body = frame->body;
      check_ids.push_back(consume_struct<MirrorAppend>(body).value_or(MirrorAppend()).check_id);
      received_offset_ += frame->stored_size;
    }
    return check_ids;
  }

  AppendSequencer sequencer_;
  uint64_t received_offset_ = 0;
};

TEST_F(AppendSequencerTest, AnEmptyAppendPrecedesTheSecondarysAtItsOffset) {
  ASSERT_TRUE(push_append(2, 0, 64, /*is_secondary=*/true));
  EXPECT_TRUE(pop_check_ids().empty());
  ASSERT_TRUE(push_append(1, 0, 0, /*is_secondary=*/false));
  ASSERT_TRUE(push_append(3, 64, 0, /*is_secondary=*/false));
  EXPECT_EQ(pop_check_ids(), (std::vector<uint64_t>{1, 2, 3}));
}

TEST_F(AppendSequencerTest, ThePrimarysAppendsWaitForAllThatTheySkip) {
  ASSERT_TRUE(push_append(3, 128, 64, /*is_secondary=*/false));
  ASSERT_TRUE(push_append(4, 192, 0, /*is_secondary=*/false));
  ASSERT_TRUE(push_append(1, 0, 64, /*is_secondary=*/true));
  EXPECT_EQ(pop_check_ids(), (std::vector<uint64_t>{1}));
  ASSERT_TRUE(push_append(2, 64, 64, /*is_secondary=*/true));
  ASSERT_TRUE(push_append(5, 192, 64, /*is_secondary=*/true));
  EXPECT_EQ(pop_check_ids(), (std::vector<uint64_t>{2, 3, 4}));
}

TEST_F(AppendSequencerTest, TheQueueIsBounded) {
  const Bytes body(kMiB);
  uint64_t queued_bytes = 0;
  while (sequencer_.push_frame({FrameType::kMirrorAppend, body}, /*is_secondary=*/true)) {
    queued_bytes += body.size();
    ASSERT_LT(queued_bytes, 8 * kMaxUnacknowledgedMirrorBytes);
  }
  EXPECT_GT(queued_bytes, kMaxUnacknowledgedMirrorBytes);
}

}  // namespace
}  // namespace pairstore
