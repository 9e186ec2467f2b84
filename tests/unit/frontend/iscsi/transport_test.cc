#include "base/crc32c.h"
#include "unit/frontend/iscsi/iscsi_fixture.h"

namespace pairstore::iscsi {
namespace {

enum : uint8_t { kAbortTask = 1, kAbortTaskSet = 2, kLogicalUnitReset = 5 };

Bytes make_pattern(size_t size) {
  Bytes data(size);
  for (size_t index = 0; index < size; ++index) data[index] = static_cast<std::byte>(index % 251);
  return data;
}

class IscsiTransportTest : public IscsiFixture {
 protected:
  Path log_in_with(TextKeys offers) {
    LoginOptions options = make_options();
    options.offers = std::move(offers);
    return log_in(0, options);
  }
  static uint8_t execute_function(const Path& path, uint8_t function, uint32_t tag = kReservedTag) {
    return path->wait_for_pdu(path->submit_task_request(function, tag)).value().header.response;
  }
  // The next write waits for a second in the pool.
  void exhaust_limit(const Path& path) {
    limit_request_rate(1);
    ASSERT_EQ(write_block(path, 'a'), StatusCode::kGood);
  }
};

TEST_F(IscsiTransportTest, TransfersEverySizeAroundTheSegmentAndBurstLimits) {
  const Path path = log_in_with({{"HeaderDigest", "CRC32C"},
                                 {"DataDigest", "CRC32C"},
                                 {"MaxBurstLength", "20480"},
                                 {"MaxRecvDataSegmentLength", "8190"}});
  uint64_t sector = 1;
  for (const uint32_t size : {512U, 7680U, 8192U, 8704U, 19968U, 20480U, 20992U, kMaxTransferSize,
                              kMaxTransferSize + 512, scsi::kMaxCommandDataSize}) {
    for (const size_t immediate_size : {0UL, 512UL, std::min<size_t>(size, kMaxTransferSize)}) {
      CommandRequest write = make_write(sector, make_pattern(size));
      write.max_immediate_size = immediate_size;
      path->transfer_requests.clear();
      ASSERT_EQ(execute(path, write).status, StatusCode::kGood);
      EXPECT_EQ(path->transfer_requests.size(), divide_rounding_up(size - immediate_size, 20480));
      EXPECT_EQ(read_natively(sector * kSectorSize, size), write.data);
      const CommandResult read = execute(path, make_read(sector, size));
      EXPECT_EQ(read.data, write.data);
      EXPECT_EQ(read.data_pdu_count, (size / 20480 * 3) + divide_rounding_up(size % 20480, 8190));
      sector += size / kSectorSize;
    }
  }
}

TEST_F(IscsiTransportTest, RefusesAWriteAboveTheLimitWithoutRequestingItsData) {
  const Path path = log_in();
  EXPECT_EQ(execute(path, make_write(0, fill_bytes('x', scsi::kMaxCommandDataSize + kSectorSize)))
                .sense_code,
            SenseCode::kInvalidCdbField);
  EXPECT_TRUE(path->transfer_requests.empty());
  EXPECT_EQ(read_block_natively(), '\0');
}

TEST_F(IscsiTransportTest, AFullQueueOfRequestedWritesCompletes) {
  const Path path = log_in();
  EXPECT_EQ(path->max_command_number, path->command_number + 127);
  std::vector<uint32_t> tags;
  for (char index = 0; index < 127; ++index) {
    CommandRequest write = make_write(index * 64UL, fill_bytes(index, 32 * kKiB));
    write.max_immediate_size = kBlockSize;
    tags.push_back(path->submit_command(write));
  }
  for (const uint32_t tag : tags) EXPECT_EQ(wait_for_result(path, tag).status, StatusCode::kGood);
  EXPECT_EQ(path->max_command_number, path->command_number + 127);
  EXPECT_EQ(read_natively(126 * 32 * kKiB, 32 * kKiB), fill_bytes(126, 32 * kKiB));
}

TEST_F(IscsiTransportTest, IgnoresCommandsOutsideTheWindow) {
  const Path path = log_in();
  const uint32_t next_number = path->command_number;
  for (const uint32_t number : {next_number - 1, path->max_command_number + 1}) {
    path->command_number = number;
    submit_write(path, 'x');
  }
  path->command_number = next_number;
  EXPECT_EQ(test_unit(path), SenseCode::kNone);
  EXPECT_EQ(read_block_natively(), '\0');
}

TEST_F(IscsiTransportTest, AWrongDigestEndsTheSessionWithoutAWrite) {
  for (const bool is_header_damaged : {false, true}) {
    const Path path = log_in_with({{"HeaderDigest", "CRC32C"}, {"DataDigest", "CRC32C"}});
    const CommandRequest write = make_write(0, fill_bytes('x'));
    Header header = make_command_header(write);
    header.data_size = kBlockSize;
    header.sequence_number = path->command_number;
    path->send_bytes(view_struct_bytes(header));
    path->send_bytes(
        view_struct_bytes(compute_crc32c(view_struct_bytes(header)) + (is_header_damaged ? 1 : 0)));
    path->send_bytes(write.data);
    path->send_bytes(view_struct_bytes(compute_crc32c(write.data) + (is_header_damaged ? 0 : 1)));
    EXPECT_TRUE(wait_until_closed(path));
    EXPECT_EQ(path->has_pdu(kReservedTag), !is_header_damaged);
  }
  EXPECT_EQ(read_block_natively(), '\0');
}

TEST_F(IscsiTransportTest, MisplacedDataFailsItsCommandWithoutAWrite) {
  for (Header header : {Header{.data_number = 1}, Header{.buffer_offset = 512}}) {
    const Path path = log_in();
    path->answers_target = false;
    CommandRequest write = make_write(0, fill_bytes('x'));
    write.max_immediate_size = 0;
    header.task_tag = path->submit_command(write);
    ASSERT_TRUE(world_.run_until([&] { return !path->transfer_requests.empty(); }));
    header.opcode_field = Opcode::kDataOut;
    header.transfer_tag = path->transfer_requests[0].transfer_tag;
    header.flags = kFinalFlag;
    path->send_pdu(header, write.data);
    EXPECT_EQ(wait_for_result(path, header.task_tag).sense_code, SenseCode::kProtocolCrcError);
  }
  EXPECT_EQ(read_block_natively(), '\0');
}

TEST_F(IscsiTransportTest, AnOrderedTaskSeparatesTheTasksAroundIt) {
  const Path path = log_in();
  exhaust_limit(path);
  const uint32_t earlier_tag = submit_write(path, 'b');
  const uint32_t ordered_tag = path->submit_command({.cdb = kTestUnitReady, .attribute = 2});
  EXPECT_EQ(test_unit(path), SenseCode::kNone);
  EXPECT_TRUE(path->has_pdu(earlier_tag) && path->has_pdu(ordered_tag));
}

TEST_F(IscsiTransportTest, AnAbortedWriteNeverLandsAfterTheResponse) {
  const Path path = log_in();
  exhaust_limit(path);
  for (const uint8_t function : {kAbortTask, kAbortTaskSet}) {
    const uint32_t tag = submit_write(path, 'x');
    EXPECT_EQ(execute_function(path, function, tag), 0);
    EXPECT_EQ(execute_function(path, kAbortTask, tag), 1);
    EXPECT_FALSE(path->has_pdu(tag));
  }
  CommandRequest write = make_write(0, fill_bytes('x'));
  write.max_immediate_size = 0;
  EXPECT_EQ(execute_function(path, kAbortTask, path->submit_command(write)), 0);
  world_.run_for(seconds(10));
  EXPECT_EQ(read_block_natively(), 'a');
  EXPECT_EQ(test_unit(path), SenseCode::kNone);
  EXPECT_EQ(path->max_command_number, path->command_number + 127);
}

TEST_F(IscsiTransportTest, AnAbortWaitsForAWriteThatIsInTheJournal) {
  const Path path = log_in();
  const Path other = log_in();
  cluster_.set_pair_link_cut(true);
  const uint32_t write_tag = submit_write(path, 'a');
  const uint32_t abort_tag = path->submit_task_request(kAbortTask, write_tag);
  const uint32_t repeated_tag = path->submit_task_request(kAbortTask, write_tag);
  world_.run_for(milliseconds(20));
  EXPECT_EQ(execute_function(other, kAbortTaskSet), 0);  // It does not depend on that write.
  EXPECT_FALSE(path->has_pdu(abort_tag) || path->has_pdu(repeated_tag));
  EXPECT_EQ(path->wait_for_pdu(abort_tag).value().header.response, 0);
}

TEST_F(IscsiTransportTest, AResetAbortsTheTasksOfOtherSessionsAndTellsThem) {
  const Path path = log_in();
  const Path other = log_in();
  exhaust_limit(other);
  const uint32_t tag = submit_write(other, 'x');
  world_.run_for(milliseconds(10));
  EXPECT_EQ(execute_function(path, kLogicalUnitReset), 0);
  EXPECT_EQ(wait_for_result(other, tag).status, StatusCode::kTaskAborted);
  EXPECT_EQ(test_unit(other), SenseCode::kLogicalUnitWasReset);
  world_.run_for(seconds(10));
  EXPECT_EQ(read_block_natively(), 'a');
}

class IscsiMemoryTest : public IscsiFixture {
 protected:
  IscsiMemoryTest() : IscsiFixture(kBudgetSize) {}

  static constexpr uint64_t kBudgetSize = 32 * kMiB;
};

TEST_F(IscsiMemoryTest, ARetryForWhichTheLimitYieldsFollowsItsOriginal) {
  const Path abandoned = log_in();
  const Path reader = log_in();
  const Path path = log_in();
  const auto make_large_write = [](char value) {
    return make_write(0, fill_bytes(value, kMaxTransferSize));
  };
  limit_request_rate(1);
  for (int count = 0; count < 4; ++count) abandoned->submit_command(make_large_write('1'));
  world_.run_for(milliseconds(50));
  abandoned->delay_output();
  // These fill the budget's limited share.
  for (int count = 0; count < 100; ++count) reader->submit_command(make_read(0, kMaxTransferSize));
  world_.run_for(milliseconds(50));
  ASSERT_EQ(execute(path, make_large_write('1')).status, StatusCode::kGood);
  ASSERT_EQ(execute(path, make_large_write('2')).status, StatusCode::kGood);
  world_.run_for(seconds(20));
  EXPECT_EQ(read_natively(0, kSectorSize), fill_bytes('2', kSectorSize));
}

TEST_F(IscsiMemoryTest, SessionsThatDoNotReadStayWithinTheBudgetAndReturnIt) {
  const auto get_used_bytes = [this] {
    return cluster_.get_controller(0).get_status().memory().used_bytes();
  };
  std::vector<Path> stalled_paths(16);
  for (Path& path : stalled_paths) path = log_in();
  const Path path = log_in();
  for (const Path& stalled : stalled_paths) {
    stalled->set_reading_paused(true);
    for (int index = 0; index < 128; ++index)
      stalled->submit_command(make_read(0, kMaxTransferSize));
  }
  for (int round = 0; round < 20; ++round) {
    world_.run_for(milliseconds(100));
    EXPECT_LE(get_used_bytes(), MemoryBudget::get_general_size(kBudgetSize));
    EXPECT_EQ(write_block(path, 'a'), StatusCode::kGood);
  }
  EXPECT_GT(get_used_bytes(), 4 * kMiB);
  for (const Path& stalled : stalled_paths) stalled->set_reading_paused(false);
  EXPECT_TRUE(cluster_.poll_until([&] { return get_used_bytes() == 0; }));
}

// The leases of such reads are on the loop, and their replies wait on the transport's thread.
TEST_F(IscsiTransportTest, UnreadRepliesOfLargeReadsHoldUpTheirSuccessors) {
  const Path path = log_in();
  path->set_reading_paused(true);
  std::vector<uint32_t> tags(20);
  for (uint32_t& tag : tags) tag = path->submit_command(make_read(0, scsi::kMaxCommandDataSize));
  world_.run_for(seconds(2));
  const uint64_t used_bytes = cluster_.get_controller(0).get_status().memory().used_bytes();
  EXPECT_GT(used_bytes, 8 * kMiB);
  EXPECT_LT(used_bytes, 32 * kMiB);
  path->set_reading_paused(false);
  for (const uint32_t tag : tags) {
    EXPECT_EQ(wait_for_result(path, tag).data.size(), scsi::kMaxCommandDataSize);
  }
}

}  // namespace
}  // namespace pairstore::iscsi
