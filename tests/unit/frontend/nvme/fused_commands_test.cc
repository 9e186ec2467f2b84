#include "unit/frontend/nvme/nvme_fixture.h"

namespace pairstore::nvme {
namespace {

using enum StatusCode;

class NvmeFusedTest : public NvmeFixture {
 protected:
  using Statuses = std::vector<StatusCode>;

  static Capsule make_half(Opcode opcode, uint8_t fuse_bits, char value, size_t size = kBlockSize) {
    Capsule capsule = make_write(kVolumeId, 0, view_as_bytes(std::string(size, value)));
    capsule.command.opcode = opcode;
    capsule.command.flags = fuse_bits;
    return capsule;
  }
  static Capsule make_first_half(char value, size_t size = kBlockSize) {
    return make_half(Opcode::kCompare, 1, value, size);
  }
  static Capsule make_second_half(char value, size_t size = kBlockSize) {
    return make_half(Opcode::kWrite, 2, value, size);
  }

  Statuses execute_commands(const Path& path, const std::vector<Capsule>& capsules) {
    std::vector<uint16_t> ids;
    ids.reserve(capsules.size());
    for (const Capsule& capsule : capsules) ids.push_back(path.io->submit_command(capsule));
    Statuses statuses;
    for (const uint16_t id : ids) statuses.push_back(wait_for_response(*path.io, id).status);
    return statuses;
  }
  Statuses execute_commands(const std::vector<Capsule>& capsules) {
    return execute_commands(path_, capsules);
  }

  Path path_ = connect_path(0);
  const Capsule flush_{{.opcode = Opcode::kFlush, .namespace_id = kVolumeId}};
};

TEST_F(NvmeFusedTest, CompareAlone) {
  ASSERT_EQ(execute_commands({make_half(Opcode::kWrite, 0, 'a', kMaxTransferSize)}),
            Statuses{kSuccess});
  Capsule compare = make_half(Opcode::kCompare, 0, 'a', kMaxTransferSize);
  EXPECT_EQ(execute_commands({compare}), Statuses{kSuccess});
  compare.data.back() = std::byte{'b'};
  EXPECT_EQ(execute_commands({compare}), Statuses{kCompareFailure});
}

TEST_F(NvmeFusedTest, WriteDependsOnTheComparisonWhicheverDataArrivesFirst) {
  char value = 0;
  for (const uint8_t compare_sgl : {kInCapsuleSgl, kTransportSgl}) {
    for (const uint8_t write_sgl : {kInCapsuleSgl, kTransportSgl}) {
      std::vector capsules{make_first_half(value), make_second_half(++value)};
      capsules[0].command.sgl_type = compare_sgl;
      capsules[1].command.sgl_type = write_sgl;
      EXPECT_EQ(execute_commands(capsules), (Statuses{kSuccess, kSuccess}));
      capsules[1].data.assign(kBlockSize, std::byte{'x'});
      EXPECT_EQ(execute_commands(capsules), (Statuses{kCompareFailure, kFailedFusedCommand}));
      EXPECT_EQ(read_block_natively(), value);
    }
  }
}

TEST_F(NvmeFusedTest, OneOfTwoConcurrentOperationsSucceeds) {
  const auto other_queue = connect_io_queue(path_, 2);
  other_queue->submit_command(make_first_half(0));
  const uint16_t other_id = other_queue->submit_command(make_second_half('b'));
  const bool has_won = execute_commands({make_first_half(0), make_second_half('a')})[1] == kSuccess;
  EXPECT_EQ(wait_for_response(*other_queue, other_id).status,
            has_won ? kFailedFusedCommand : kSuccess);
  EXPECT_EQ(read_block_natively(), has_won ? 'a' : 'b');
}

TEST_F(NvmeFusedTest, NoHalfOfAnInvalidOperationExecutes) {
  EXPECT_EQ(execute_commands({make_second_half('x')}), Statuses{kMissingFusedCommand});
  EXPECT_EQ(execute_commands({make_first_half(0), flush_, make_second_half('x')}),
            (Statuses{kMissingFusedCommand, kSuccess, kMissingFusedCommand}));
  EXPECT_EQ(execute_commands({make_first_half(0), make_second_half('x', kSectorSize)}),
            (Statuses{kInvalidField, kInvalidField}));
  for (const size_t size : {kMaxFusedSize + kSectorSize, uint64_t{kMaxTransferSize}}) {
    EXPECT_EQ(execute_commands({make_first_half(0, size), make_second_half('x', size)}),
              (Statuses{kAtomicUnitExceeded, kAtomicUnitExceeded}));
  }
  Capsule short_compare = make_first_half(0);
  short_compare.data.resize(kSectorSize);
  EXPECT_EQ(execute_commands({short_compare, make_second_half('x')}),
            (Statuses{kInvalidDataLength, kFailedFusedCommand}));
  EXPECT_EQ(read_block_natively(), '\0');

  ASSERT_EQ(write_block(path_, 'a'), kSuccess);
  for (Capsule capsule : {make_half(Opcode::kWrite, 0, 'x'),
                          make_block_command(Opcode::kWriteZeroes, kVolumeId, 0, kSectorSize),
                          make_deallocate(kVolumeId, {{.sector_count = 8}})}) {
    capsule.command.flags = 1;
    EXPECT_EQ(execute_commands({capsule, make_second_half('x')}),
              (Statuses{kInvalidField, kFailedFusedCommand}));
    capsule.command.flags = 3;
    EXPECT_EQ(execute_commands({capsule}), Statuses{kInvalidField});
    if (capsule.command.opcode == Opcode::kWrite) continue;
    capsule.command.flags = 2;
    EXPECT_EQ(execute_commands({make_first_half('a'), capsule}),
              (Statuses{kFailedFusedCommand, kInvalidField}));
  }
  Capsule identify = make_identify(IdentifyType::kController);
  identify.command.flags = 1;
  EXPECT_EQ(execute_command(*path_.admin, identify).status, kInvalidField);
  EXPECT_EQ(read_block_natively(), 'a');
}

TEST_F(NvmeFusedTest, BothHalvesAreRetryableOnThePartner) {
  EXPECT_EQ(execute_commands(connect_path(1), {make_first_half(0), make_second_half('x')}),
            (Statuses{kAnaInaccessible, kAnaInaccessible}));
}

TEST_F(NvmeFusedTest, AnEqualOperationIsARetryOnlyUntilTheCompletionIsDelivered) {
  const std::vector capsules{make_first_half(0), make_second_half('a')};
  const Path other_path{.io = connect_io_queue(path_, 2)};
  path_.io->set_reading_paused(true);
  for (const Capsule& capsule : capsules) path_.io->submit_command(capsule);
  world_.run_for(std::chrono::seconds(1));
  EXPECT_EQ(execute_commands(other_path, capsules),
            (Statuses{kInternalError, kFailedFusedCommand}));
  EXPECT_EQ(execute_commands(other_path, capsules),
            (Statuses{kCompareFailure, kFailedFusedCommand}));
}

}  // namespace
}  // namespace pairstore::nvme
