#include <gtest/gtest.h>

#include <set>

#include "pool/access/access_control.h"

namespace pairstore {
namespace {

// 1,000 volumes, each of which is mapped to the hosts 1 to 3.
class AccessPagesTest : public testing::Test {
 protected:
  static constexpr VolumeId kVolumeCount = 1000;

  AccessPagesTest() {
    proto::PoolLifetime lifetime;
    lifetime.set_seed("seed");
    catalog_.begin_lifetime(lifetime);
    for (VolumeId volume_id = 1; volume_id <= kVolumeCount; ++volume_id) {
      proto::Command::CreateVolume command;
      command.set_name(fmt::format("volume{}", volume_id));
      command.set_size_bytes(kMiB);
      EXPECT_TRUE(catalog_.create_volume(command));
      for (const CredentialId credential_id : {1, 2, 3}) map_volume(volume_id, credential_id);
    }
    EXPECT_EQ(encode_changed_pages(), 16);
  }

  static proto::HostRecord make_host(CredentialId credential_id) {
    proto::HostRecord host;
    host.set_name(fmt::format("host{}", credential_id));
    host.set_version(1);
    host.set_credential_id(credential_id);
    return host;
  }

  void apply_command(VolumeId volume_id, absl::FunctionRef<void(proto::AccessCommand&)> fill) {
    proto::AccessCommand command;
    command.set_volume_name(fmt::format("volume{}", volume_id));
    fill(command);
    const Status status = access_.apply_command(command, /*client_id=*/0, /*sequence_number=*/0);
    EXPECT_TRUE(status) << status.error().message;
  }

  void map_volume(VolumeId volume_id, CredentialId credential_id) {
    apply_command(volume_id, [&](proto::AccessCommand& command) {
      *command.mutable_map_volume()->mutable_host() = make_host(credential_id);
    });
  }

  ClientId open_session(CredentialId credential_id) {
    proto::OpenSession request;
    request.set_credential_id(credential_id);
    EXPECT_TRUE(sessions_.open_session(request, /*epoch=*/1));
    access_.begin_session(sessions_.get_last_client_id(), request);
    return sessions_.get_last_client_id();
  }

  // Returns the number of pages whose memory the previous call did not see. Also compares the state
  // that the pages describe with access_.
  size_t encode_changed_pages() {
    const SharedPageList previous = std::exchange(pages_, access_.list_pages());
    catalog_.list_pages();
    proto::PoolMetadata metadata;
    EXPECT_TRUE(metadata.ParseFromString(std::string(view_as_text(concatenate_bytes(*pages_)))));
    EXPECT_TRUE(metadata.MergeFromString(
        std::string(view_as_text(concatenate_bytes(*access_.list_host_pages())))));
    access_.save_attributes(*metadata.mutable_access());
    AccessControl loaded(catalog_, sessions_);
    EXPECT_TRUE(loaded.load(metadata));
    for (VolumeId volume_id = 1; volume_id <= kVolumeCount; ++volume_id) {
      const bool is_saved = !catalog_.find_by_id(volume_id)->name().empty();
      EXPECT_EQ(loaded.describe_volume(volume_id).SerializeAsString(),
                is_saved ? access_.describe_volume(volume_id).SerializeAsString() : "")
          << volume_id;
    }
    std::set<const std::byte*> addresses;
    for (const SharedBytes& page : *pages_) addresses.insert(page.get_bytes().data());
    for (const SharedBytes& page : *previous) addresses.erase(page.get_bytes().data());
    return addresses.size();
  }

  VolumeCatalog catalog_;
  HostSessionTable sessions_;
  AccessControl access_{catalog_, sessions_};
  SharedPageList pages_ = access_.list_pages();
};

TEST_F(AccessPagesTest, ChangeOfOneVolumeEncodesOnePage) {
  const ClientId client_id = open_session(1);
  EXPECT_EQ(access_.list_pages(), pages_);
  const std::vector<std::function<void()>> changes{
      [&] { map_volume(100, 4); },
      [&] { apply_command(200, [](auto& command) { command.set_unmap_host_name("host2"); }); },
      [&] { apply_command(300, [](auto& command) { command.set_is_shared(true); }); },
      [&] { access_.record_write(client_id, 400); },
      [&] { access_.end_session(client_id, /*keeps_claims=*/false); },
      [&] { apply_command(500, [](auto& command) { command.set_writer_host_name("host1"); }); },
      [&] { apply_command(500, [](auto& command) { command.set_writer_host_name("host2"); }); },
      [&] { apply_command(500, [](auto& command) { command.set_unfence_writer_name("host1"); }); },
      [&] { access_.remove_volume(600); },
      [&] { catalog_.hide_volume(700); }};
  for (size_t index = 0; index < changes.size(); ++index) {
    changes[index]();
    EXPECT_EQ(encode_changed_pages(), 1) << "change " << index;
  }
}

TEST_F(AccessPagesTest, ChangeOfOneHostEncodesOneHostPage) {
  const auto put_host = [this](const proto::HostRecord& host) {
    apply_command(1, [&](auto& command) { *command.mutable_put_host() = host; });
  };
  for (CredentialId credential_id = 4; credential_id <= 640; ++credential_id) {
    put_host(make_host(credential_id));
  }
  const SharedPageList previous = access_.list_host_pages();
  map_volume(100, 4);
  EXPECT_EQ(access_.list_host_pages(), previous);

  proto::HostRecord host = make_host(300);
  host.set_version(2);
  put_host(host);
  const SharedPageList pages = access_.list_host_pages();
  ASSERT_EQ(pages->size(), 10);
  for (size_t index = 0; index < pages->size(); ++index) {
    EXPECT_EQ(pages->at(index).get_bytes().data() != previous->at(index).get_bytes().data(),
              index == 4);
  }
}

TEST_F(AccessPagesTest, ChangeOfAHostReachesAllOfItsVolumes) {
  access_.record_write(open_session(1), 400);
  apply_command(400, [](auto& command) { command.set_writer_host_name("host2"); });
  EXPECT_EQ(encode_changed_pages(), 1);
  proto::HostRecord deleted_host = make_host(1);
  deleted_host.set_version(2);
  deleted_host.clear_credential_id();
  apply_command(1, [&](auto& command) { *command.mutable_put_host() = deleted_host; });
  EXPECT_EQ(encode_changed_pages(), 16);
  access_.require_remap();
  EXPECT_EQ(encode_changed_pages(), 16);
}

}  // namespace
}  // namespace pairstore
