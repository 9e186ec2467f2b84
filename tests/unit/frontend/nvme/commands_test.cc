#include "base/crc32c.h"
#include "unit/frontend/nvme/nvme_fixture.h"

namespace pairstore::nvme {
namespace {

using std::chrono::seconds;
using enum StatusCode;

class NvmeCommandsTest : public NvmeFixture {
 protected:
  StatusCode execute_io(const Capsule& capsule) {
    return execute_command(*path_.io, capsule).status;
  }
  Bytes read_sectors(uint64_t first_sector, uint32_t size) {
    return execute_command(*path_.io,
                           make_block_command(Opcode::kRead, kVolumeId, first_sector, size))
        .data;
  }

  // Sends a command PDU with both digests, and XORs them with the two errors.
  void send_with_digests(const Capsule& capsule, uint32_t header_error, uint32_t data_error) const {
    const CommonHeader common{.type = PduType::kCommand,
                              .flags = kHeaderDigestFlag | kDataDigestFlag,
                              .header_length = 72,
                              .data_offset = 76,
                              .total_length = static_cast<uint32_t>(80 + capsule.data.size())};
    Bytes bytes = copy_bytes(view_struct_bytes(common));
    append_bytes(bytes, view_struct_bytes(capsule.command));
    append_bytes(bytes, view_struct_bytes(compute_crc32c(bytes) ^ header_error));
    append_bytes(bytes, capsule.data);
    append_bytes(bytes, view_struct_bytes(compute_crc32c(capsule.data) ^ data_error));
    path_.io->send_bytes(bytes);
  }

  Path path_ = connect_path(0);
  Bytes sector_ = Bytes(kSectorSize, std::byte{1});
};

TEST_F(NvmeCommandsTest, WritesAroundTheCapsuleAndTransferLimitsReadBack) {
  for (const uint32_t size :
       {512U, kMaxInCapsuleDataSize, kMaxInCapsuleDataSize + 512, kMaxTransferSize}) {
    Bytes data(size);
    std::ranges::generate(data,
                          [this] { return static_cast<std::byte>(process_.generate_random()); });
    EXPECT_EQ(execute_io(make_write(kVolumeId, 3, data)), kSuccess);
    EXPECT_EQ(read_sectors(3, size), data);
  }
  EXPECT_EQ(execute_io(make_write(kVolumeId, 0, Bytes(kMaxTransferSize + 512))),
            kInvalidDataLength);
}

TEST_F(NvmeCommandsTest, FullQueueOfLargeWritesPassesFlowControl) {
  const auto get_data = [](size_t index) {
    return Bytes(kMaxTransferSize, static_cast<std::byte>(index));
  };
  std::vector<uint16_t> ids(kMaxQueueSize);
  for (size_t index = 0; index < ids.size(); ++index) {
    ids[index] = path_.io->submit_command(make_write(kVolumeId, index * 512, get_data(index)));
  }
  for (size_t index = 0; index < ids.size(); ++index) {
    ASSERT_EQ(wait_for_response(*path_.io, ids[index]).status, kSuccess);
    ASSERT_EQ(read_sectors(index * 512, kMaxTransferSize), get_data(index));
  }
}

TEST_F(NvmeCommandsTest, DelayedRequestDoesNotOverflowTheSequenceWindow) {
  const VolumeId other_id =
      world_.run_task(simulation::create_volume(administrator_, "other", kMiB)).value();
  map_volume("other", host_);
  limit_request_rate(1);
  const uint16_t delayed_id = path_.io->submit_command(
      make_deallocate(kVolumeId, std::vector<DatasetRange>(20, {.sector_count = 8})));
  const std::vector<DatasetRange> ranges(256, {.sector_count = 8});
  for (size_t count = 0; count <= kSequenceWindowSize; count += ranges.size()) {
    ASSERT_EQ(execute_io(make_deallocate(other_id, ranges)), kSuccess);
  }
  EXPECT_FALSE(path_.io->has_response(delayed_id));
  EXPECT_EQ(wait_for_response(*path_.io, delayed_id).status, kSuccess);
}

TEST_F(NvmeCommandsTest, OneIterationSubmitsTheRangesOfOneLargeDeallocate) {
  const std::vector<DatasetRange> ranges(256, {.sector_count = 8});
  std::vector<uint16_t> command_ids(32);
  for (uint16_t& id : command_ids)
    id = path_.io->submit_command(make_deallocate(kVolumeId, ranges));
  int64_t used_bytes = 0;
  int64_t max_growth_bytes = 0;
  ASSERT_TRUE(world_.run_until(
      [&] {
        const int64_t previous_bytes = std::exchange(
            used_bytes, cluster_.get_controller(0).get_status().memory().used_bytes());
        max_growth_bytes = std::max(max_growth_bytes, used_bytes - previous_bytes);
        return path_.io->has_response(command_ids.back());
      },
      std::chrono::seconds(30)));
  EXPECT_LT(max_growth_bytes, 4 * ranges.size() * kRequestOverheadBytes);
  for (const uint16_t id : command_ids)
    EXPECT_EQ(wait_for_response(*path_.io, id).status, kSuccess);
}

TEST_F(NvmeCommandsTest, DeallocateAndWriteZeroesClearExactlyTheirRanges) {
  constexpr uint32_t kFirst = 3 * kGiB / kSectorSize;
  ASSERT_EQ(execute_io(make_write(kVolumeId, kFirst, Bytes(6 * kSectorSize, std::byte{1}))),
            kSuccess);
  EXPECT_EQ(
      execute_io(make_deallocate(
          kVolumeId,
          {{.sector_count = kFirst + 1}, {}, {.sector_count = 1, .first_sector = kFirst + 2}})),
      kSuccess);
  EXPECT_EQ(
      execute_io(make_block_command(Opcode::kWriteZeroes, kVolumeId, kFirst + 4, kSectorSize)),
      kSuccess);
  EXPECT_EQ(execute_io({{.opcode = Opcode::kFlush, .namespace_id = kVolumeId}}), kSuccess);
  for (uint64_t index = 0; index < 6; ++index) {
    EXPECT_EQ(read_sectors(kFirst + index, kSectorSize),
              Bytes(kSectorSize, static_cast<std::byte>(index % 2)));
  }
}

TEST_F(NvmeCommandsTest, InvalidCommandsFailAndKeepTheConnection) {
  EXPECT_EQ(execute_io(make_write(kVolumeId, kVolumeSize / kSectorSize, sector_)), kLbaOutOfRange);
  // As a byte offset, this sector wraps around to 0.
  EXPECT_EQ(execute_io(make_write(kVolumeId, 1ULL << 55U, sector_)), kLbaOutOfRange);
  EXPECT_EQ(
      execute_io(make_deallocate(kVolumeId, {{.sector_count = 1, .first_sector = 1ULL << 55U}})),
      kLbaOutOfRange);
  EXPECT_EQ(execute_io(make_deallocate(kVolumeId, {{.sector_count = UINT32_MAX}})), kLbaOutOfRange);
  EXPECT_EQ(execute_io(make_write(99, 0, sector_)), kInvalidNamespace);
  EXPECT_EQ(execute_io(make_block_command(Opcode::kWrite, kVolumeId, 0, kSectorSize)),
            kInvalidDataLength);
  EXPECT_EQ(execute_io(make_enable()), kInvalidOpcode);
  EXPECT_EQ(read_sectors(0, kSectorSize), Bytes(kSectorSize));
}

TEST_F(NvmeCommandsTest, WrongDataDigestFailsTheCommandAndWrongHeaderDigestTheConnection) {
  const Capsule write = make_write(kVolumeId, 0, sector_);
  send_with_digests(write, 0, 1);
  EXPECT_EQ(wait_for_response(*path_.io, write.command.id).status, kTransientTransportError);
  send_with_digests(write, 1, 0);
  EXPECT_TRUE(wait_until_closed(*path_.io));
  EXPECT_EQ(path_.io->get_fatal_error(), FatalError::kHeaderDigestError);
  EXPECT_EQ(read_block_natively(), '\0');
}

TEST_F(NvmeCommandsTest, BothControllersReportResizeMappingAndDeletion) {
  Path standby = connect_path(1);
  const auto expect_change = [&](VolumeId volume_id, uint64_t size_bytes) {
    for (Path* path : {&path_, &standby}) {
      acknowledge_event(*path, kNamespaceEvent);
      const auto read_page = [&](const Capsule& capsule) {
        return execute_command(*path->admin, capsule).data;
      };
      EXPECT_EQ(read_field<uint64_t>(read_page(make_get_log(LogPage::kChangedNamespaces, 8))),
                volume_id);
      EXPECT_EQ(read_field<uint64_t>(read_page(make_identify(IdentifyType::kNamespace, volume_id))),
                size_bytes / kSectorSize);
    }
  };
  administer([](proto::Command& command) {
    command.mutable_resize_volume()->set_name("data");
    command.mutable_resize_volume()->set_size_bytes(2 * kVolumeSize);
  });
  expect_change(kVolumeId, 2 * kVolumeSize);
  const VolumeId other_id =
      world_.run_task(simulation::create_volume(administrator_, "other", kMiB)).value();
  map_volume("other", host_);
  expect_change(other_id, kMiB);
  administer([](proto::Command& command) { command.mutable_delete_volume()->set_name("other"); });
  expect_change(other_id, 0);
}

TEST_F(NvmeCommandsTest, DiscoveryListsBothControllersAndNoVolume) {
  const auto queue = open_queue(1);
  ASSERT_EQ(
      execute_command(*queue, make_connect({.subsystem_nqn = std::string(kDiscoveryNqn)})).status,
      kSuccess);
  execute_command(*queue, make_enable());
  EXPECT_EQ(
      read_field<uint64_t>(execute_command(*queue, make_get_log(LogPage::kDiscovery, 8, 8)).data),
      2);
  const Bytes entry = execute_command(*queue, make_get_log(LogPage::kDiscovery, 1024, 2048)).data;
  EXPECT_EQ(read_field<NqnField>(entry, 256).data(), get_subsystem_nqn(cluster_.get_pool()));
  EXPECT_TRUE(view_as_text(entry).substr(512).starts_with("controller1 "));
  EXPECT_EQ(execute_command(*queue, make_identify(IdentifyType::kActiveNamespaces)).status,
            kInvalidField);
}

TEST_F(NvmeCommandsTest, DiscoveryLastsWhileItsKeepAlivesDo) {
  const auto connect_discovery = [this](uint32_t keep_alive_timeout_ms) {
    auto queue = open_queue();
    execute_command(*queue, make_connect({.subsystem_nqn = std::string(kDiscoveryNqn),
                                          .keep_alive_timeout_ms = keep_alive_timeout_ms}));
    execute_command(*queue, make_enable());
    return queue;
  };
  const auto persistent = connect_discovery(30'000);
  const auto unused = connect_discovery(0);
  for (int count = 0; count < 10; ++count) {
    world_.run_for(seconds(15));
    ASSERT_EQ(execute_command(*persistent, {{.opcode = Opcode::kKeepAlive}}).status, kSuccess);
  }
  EXPECT_TRUE(unused->is_closed());
  EXPECT_TRUE(wait_until_closed(*persistent, seconds(45)));
}

TEST_F(NvmeCommandsTest, AssociationEndsOnlyWhenKeepAlivesStop) {
  ConnectOptions options = make_connect_options(host_);
  options.keep_alive_timeout_ms = 5000;
  const Path path = connect_path(0, options);
  for (int count = 0; count < 10; ++count) {
    world_.run_for(seconds(4));
    ASSERT_EQ(execute_command(*path.admin, {{.opcode = Opcode::kKeepAlive}}).status, kSuccess);
  }
  EXPECT_FALSE(wait_until_closed(*path.io, seconds(5 + 9)));
  EXPECT_TRUE(wait_until_closed(*path.io, seconds(2)));
}

// Linux 6.1 does not fail over while a keep-alive is in flight, so a busy host must not need any.
TEST_F(NvmeCommandsTest, TrafficReplacesKeepAlives) {
  ConnectOptions options = make_connect_options(host_);
  options.keep_alive_timeout_ms = 5000;
  const Path path = connect_path(0, options);
  const Bytes page = execute_command(*path.admin, make_identify(IdentifyType::kController)).data;
  EXPECT_EQ(page.at(96) & std::byte{0x40}, std::byte{0x40});  // CTRATT.TBKAS
  for (int count = 0; count < 10; ++count) {
    world_.run_for(seconds(4));
    ASSERT_EQ(write_block(path, 'a'), kSuccess);
  }
}

}  // namespace
}  // namespace pairstore::nvme
