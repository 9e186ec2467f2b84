#include "unit/frontend/nvme/nvme_fixture.h"

namespace pairstore::nvme {
namespace {

using enum StatusCode;

using NvmeSharedVolumeTest = NvmeFixture;

// The manager refuses this order, but cannot check a pool that is offline.
TEST_F(NvmeSharedVolumeTest, HostThatGetsAnNqnAfterItsMappingCannotWriteWithoutConsent) {
  const auto set_nqn = [this](const std::string& nqn) {
    host_.set_version(++host_record_count_);
    host_.set_nqn(nqn);
    host_.set_allows_nqn_alone(!nqn.empty());
    administer(
        [&](proto::Command& command) { *command.mutable_access()->mutable_put_host() = host_; });
  };
  set_nqn("");
  administer([](proto::Command& command) {
    command.mutable_access()->set_volume_name("data");
    command.mutable_access()->set_is_shared(true);
  });
  set_nqn("nqn.2027-01.test:late");

  const Path path = connect_path(0);
  const Capsule identify = make_identify(IdentifyType::kNamespace, kVolumeId);
  constexpr size_t kAttributesOffset = 99;
  EXPECT_EQ(read_field<uint8_t>(execute_command(*path.admin, identify).data, kAttributesOffset), 1);
  EXPECT_EQ(write_block(path, 'a'), kWriteProtected);
  EXPECT_EQ(execute_command(*path.io, make_deallocate(kVolumeId, {{.sector_count = 8}})).status,
            kWriteProtected);
  EXPECT_EQ(
      execute_command(*path.io, make_block_command(Opcode::kRead, kVolumeId, 0, kBlockSize)).data,
      Bytes(kBlockSize));

  administer([this](proto::Command& command) {
    command.mutable_access()->set_volume_name("data");
    auto& mapping = *command.mutable_access()->mutable_map_volume();
    *mapping.mutable_host() = host_;
    mapping.set_allows_duplicate_writes(true);
  });
  EXPECT_EQ(read_field<uint8_t>(execute_command(*path.admin, identify).data, kAttributesOffset), 0);
  EXPECT_EQ(write_block(path, 'a'), kSuccess);
}

}  // namespace
}  // namespace pairstore::nvme
