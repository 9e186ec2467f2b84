#include "unit/frontend/iscsi/iscsi_fixture.h"

namespace pairstore::iscsi {
namespace {

simulation::ClusterOptions make_cluster_options(uint64_t memory_budget_bytes) {
  simulation::ClusterOptions options{.master_key = std::string(64, 'k'),
                                     .memory_budget_bytes = memory_budget_bytes};
  options.config.settings.giveback.automatic = false;
  // CTest runs each test again with this variable.
  if (const char* mode = std::getenv("PAIRSTORE_THREAD_MODE");
      mode != nullptr && std::string_view(mode) == "always") {
    options.config.settings.threads.mode = ThreadMode::kAlways;
  }
  simulation::add_iscsi_addresses(options.config);
  return options;
}

}  // namespace

IscsiFixture::IscsiFixture(uint64_t memory_budget_bytes)
    : cluster_(make_cluster_options(memory_budget_bytes)) {
  EXPECT_TRUE(cluster_.wait_until_healthy());
  create_volume("data");
  host_ = register_host("alpha");
  map_volume("data", host_);
}

void IscsiFixture::administer(const std::function<void(proto::Command&)>& fill_command) {
  proto::Command command;
  fill_command(command);
  const Status status = world_.run_task(administrator_.execute_command(command));
  EXPECT_TRUE(status) << status.error().message;
}

void IscsiFixture::put_host(proto::HostRecord& host) {
  host.set_version(++host_record_count_);
  administer(
      [&](proto::Command& command) { *command.mutable_access()->mutable_put_host() = host; });
}

proto::HostRecord IscsiFixture::register_host(const std::string& name) {
  proto::HostRecord host;
  host.set_name(name);
  host.set_credential_id(host_record_count_ + 1);
  host.add_iqns("iqn.2027-01.test:" + name);
  put_host(host);
  return host;
}

void IscsiFixture::create_volume(const std::string& name) {
  EXPECT_TRUE(world_.run_task(simulation::create_volume(administrator_, name, kVolumeSize)));
}

void IscsiFixture::map_volume(const std::string& name, const proto::HostRecord& host,
                              bool is_read_only) {
  administer([&](proto::Command& command) {
    command.mutable_access()->set_volume_name(name);
    auto& mapping = *command.mutable_access()->mutable_map_volume();
    *mapping.mutable_host() = host;
    mapping.set_is_read_only(is_read_only);
    mapping.set_allows_duplicate_writes(true);
  });
}

void IscsiFixture::unmap_volume(const std::string& name) {
  administer([&](proto::Command& command) {
    command.mutable_access()->set_volume_name(name);
    command.mutable_access()->set_unmap_host_name(host_.name());
  });
}

void IscsiFixture::limit_request_rate(uint64_t requests_per_second) {
  administer([&](proto::Command& command) {
    auto& operation = *command.mutable_set_volume_limits();
    operation.set_name("data");
    operation.mutable_limits()->set_requests_per_second(requests_per_second);
  });
}

void IscsiFixture::wait_for_mirror() {
  EXPECT_TRUE(cluster_.poll_until([this] {
    const Status health = cluster_.check_health();
    return health || health.error().message.contains("attached hosts");
  }));
}

Task<Status> IscsiFixture::start_handover(size_t source_index) {
  proto::AdminRequest request;
  request.mutable_hand_over()->set_ignores_host_paths(true);
  return cluster_.send_admin_request(source_index, request);
}

void IscsiFixture::hand_over(size_t source_index) {
  wait_for_mirror();
  EXPECT_TRUE(world_.run_task(start_handover(source_index)));
  wait_for_owner(1 - source_index);
}

void IscsiFixture::wait_for_owner(size_t controller_index) {
  EXPECT_TRUE(cluster_.poll_until([&] { return cluster_.find_owner() == controller_index; }));
}

void IscsiFixture::wait_for_checkpoint() {
  world_.run_for(3 * cluster_.get_pool().get_settings().checkpoint.interval);
  EXPECT_EQ(
      cluster_.get_controller(cluster_.find_owner().value()).get_status().journal_used_bytes(), 0);
}

IscsiFixture::Path IscsiFixture::connect(size_t controller_index) {
  return std::make_unique<Initiator>(
      process_.connect(find_portal(cluster_.get_pool(), controller_index).value()),
      [this](const auto& predicate) {
        return world_.run_until(predicate, std::chrono::minutes(1));
      });
}

IscsiFixture::Path IscsiFixture::log_in(size_t controller_index, const LoginOptions& options) {
  Path path = connect(controller_index);
  EXPECT_EQ(path->log_in(options), LoginStatus::kSuccess);
  EXPECT_EQ(test_unit(path), SenseCode::kResetOccurred);
  return path;
}

std::vector<uint16_t> IscsiFixture::list_luns(const Path& path) {
  const Bytes list = execute(path, {.cdb = "a0000000000000010000", .read_size = 65536}).data;
  std::vector<uint16_t> luns;
  for (size_t offset = 8; offset < list.size(); offset += 8) {
    luns.push_back(scsi::decode_lun(scsi::read_big_endian(list, offset, 8)).value());
  }
  return luns;
}

Bytes IscsiFixture::read_natively(uint64_t offset, size_t size) {
  return world_.run_task(simulation::read_volume(administrator_, kVolumeId, offset, size)).value();
}

char IscsiFixture::read_block_natively() {
  const Bytes data = read_natively(0, kBlockSize);
  EXPECT_THAT(data, testing::Each(data.front()));
  return static_cast<char>(data.front());
}

}  // namespace pairstore::iscsi
