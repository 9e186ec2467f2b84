#include "pool/checkpoint_priority.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

TEST(CheckpointPriorityTest, FollowsTheFillUnlessStreamsWouldDelaySmallReads) {
  Bytes memory(16 * kBlockSize);
  JournalRing ring(memory);
  const auto fill_quarter = [&ring] {
    const Bytes payload((ring.get_capacity() / 4) - sizeof(RecordHeader));
    ring.append_record(
        {.length = static_cast<uint32_t>(payload.size()), .type = RecordType::kWrite}, payload);
  };
  CheckpointPriority priority;
  const auto record_requests = [&priority](int count, HostOpcode opcode, uint32_t length) {
    for (int index = 0; index < count; ++index)
      priority.record_request({.length = length, .opcode = opcode});
  };

  fill_quarter();
  priority.record_blocked_write();
  EXPECT_EQ(priority.choose_priority(ring), 1);
  EXPECT_EQ(priority.choose_priority(ring), 0.5);
  fill_quarter();
  record_requests(100, HostOpcode::kWrite, kMaxTransferSize);
  record_requests(1, HostOpcode::kRead, 8192);
  EXPECT_EQ(priority.choose_priority(ring), 1);
  record_requests(100, HostOpcode::kRead, 8192);
  EXPECT_EQ(priority.choose_priority(ring), 0);
  record_requests(2000, HostOpcode::kWrite, 8192);
  EXPECT_EQ(priority.choose_priority(ring), 1);
}

}  // namespace
}  // namespace pairstore
