#include "unit/frontend/nvme/nvme_fixture.h"

namespace pairstore::nvme {
namespace {

simulation::ClusterOptions make_cluster_options(bool is_giveback_automatic,
                                                uint64_t memory_budget_bytes) {
  simulation::ClusterOptions options{.memory_budget_bytes = memory_budget_bytes};
  options.config.settings.giveback.automatic = is_giveback_automatic;
  // CTest runs each test again with this variable.
  if (const char* mode = std::getenv("PAIRSTORE_THREAD_MODE");
      mode != nullptr && std::string_view(mode) == "always") {
    options.config.settings.threads.mode = ThreadMode::kAlways;
    options.master_key = "master key of the simulated cluster";
  }
  for (ControllerConfig& controller : options.config.pairs[0].controllers) {
    controller.nvme_address = {.host = controller.name, .port = 4420};
  }
  return options;
}

}  // namespace

NvmeFixture::NvmeFixture(bool is_giveback_automatic, uint64_t memory_budget_bytes)
    : cluster_(make_cluster_options(is_giveback_automatic, memory_budget_bytes)) {
  EXPECT_TRUE(cluster_.wait_until_healthy());
  EXPECT_EQ(world_.run_task(simulation::create_volume(administrator_, "data", kVolumeSize)),
            kVolumeId);
  host_ = register_host("alpha", /*allows_nqn_alone=*/true);
  map_volume("data", host_);
}

void NvmeFixture::administer(const std::function<void(proto::Command&)>& fill_command) {
  proto::Command command;
  fill_command(command);
  const Status status = world_.run_task(administrator_.execute_command(command));
  EXPECT_TRUE(status) << status.error().message;
}

proto::HostRecord NvmeFixture::register_host(const std::string& name, bool allows_nqn_alone) {
  proto::HostRecord host;
  host.set_name(name);
  host.set_version(++host_record_count_);
  host.set_credential_id(host_record_count_);
  host.set_nqn("nqn.2027-01.test:" + name);
  host.set_allows_nqn_alone(allows_nqn_alone);
  administer(
      [&](proto::Command& command) { *command.mutable_access()->mutable_put_host() = host; });
  return host;
}

void NvmeFixture::map_volume(const std::string& volume_name, const proto::HostRecord& host,
                             bool is_read_only) {
  administer([&](proto::Command& command) {
    command.mutable_access()->set_volume_name(volume_name);
    auto& mapping = *command.mutable_access()->mutable_map_volume();
    *mapping.mutable_host() = host;
    mapping.set_is_read_only(is_read_only);
  });
}

void NvmeFixture::limit_request_rate(uint64_t requests_per_second) {
  administer([&](proto::Command& command) {
    auto& operation = *command.mutable_set_volume_limits();
    operation.set_name("data");
    operation.mutable_limits()->set_requests_per_second(requests_per_second);
  });
}

void NvmeFixture::hand_over(size_t source_index) {
  EXPECT_TRUE(cluster_.wait_until_healthy());
  EXPECT_TRUE(world_.run_task(cluster_.hand_over(source_index)));
  wait_for_owner(1 - source_index);
}

void NvmeFixture::wait_for_owner(size_t controller_index) {
  EXPECT_TRUE(cluster_.poll_until([&] { return cluster_.find_owner() == controller_index; }));
}

void NvmeFixture::wait_for_mirror(size_t controller_index) {
  EXPECT_TRUE(cluster_.poll_until([&] {
    const proto::PoolStatus status = cluster_.get_controller(controller_index).get_status();
    return !status.is_serving() && status.takeover_obstacle().empty() &&
           status.record().current_owner() !=
               cluster_.get_pool().get_pair().controllers[controller_index].name &&
           status.record().mirror_state() == proto::MIRROR_STATE_IN_SYNC;
  }));
}

std::unique_ptr<InitiatorQueue> NvmeFixture::open_queue(size_t controller_index) {
  return std::make_unique<InitiatorQueue>(
      process_.connect(list_target_addresses(cluster_.get_pool())[controller_index]));
}

ConnectOptions NvmeFixture::make_connect_options(const proto::HostRecord& host) const {
  return {.host_nqn = host.nqn(), .subsystem_nqn = get_subsystem_nqn(cluster_.get_pool())};
}

Path NvmeFixture::connect_path(size_t controller_index, ConnectOptions options) {
  const auto expect_success = [this](InitiatorQueue& queue, const Capsule& capsule) {
    const Response response = execute_command(queue, capsule);
    EXPECT_EQ(response.status, StatusCode::kSuccess);
    return response.result;
  };
  Path path{.admin = open_queue(controller_index),
            .io = open_queue(controller_index),
            .controller_index = controller_index};
  path.controller_id = static_cast<uint16_t>(expect_success(*path.admin, make_connect(options)));
  expect_success(*path.admin, make_enable());
  options.queue_id = 1;
  options.controller_id = path.controller_id;
  expect_success(*path.io, make_connect(options));
  expect_success(*path.admin, make_enable_events());
  path.event_command_id = path.admin->submit_command({{.opcode = Opcode::kAsyncEventRequest}});
  return path;
}

std::unique_ptr<InitiatorQueue> NvmeFixture::connect_io_queue(const Path& path, uint16_t queue_id) {
  ConnectOptions options = make_connect_options(host_);
  options.queue_id = queue_id;
  options.controller_id = path.controller_id;
  auto queue = open_queue(path.controller_index);
  EXPECT_EQ(execute_command(*queue, make_connect(options)).status, StatusCode::kSuccess);
  return queue;
}

AnaState NvmeFixture::read_ana_state(const Path& path) {
  return read_field<AnaState>(
      execute_command(*path.admin, make_get_log(LogPage::kAna, 4, 32)).data);
}

void NvmeFixture::wait_for_ana_state(Path& path, AnaState expected) {
  while (read_ana_state(path) != expected || path.admin->has_response(path.event_command_id)) {
    acknowledge_event(path, kAnaEvent);
    if (HasFailure()) return;
  }
}

void NvmeFixture::acknowledge_event(Path& path, const Event& expected) {
  EXPECT_EQ(wait_for_response(*path.admin, path.event_command_id).result, expected.result);
  path.event_command_id = path.admin->submit_command({{.opcode = Opcode::kAsyncEventRequest}});
}

Response NvmeFixture::wait_for_response(InitiatorQueue& queue, uint16_t command_id) {
  EXPECT_TRUE(world_.run_until([&] { return queue.has_response(command_id) || queue.is_closed(); },
                               std::chrono::minutes(1)));
  return queue.has_response(command_id) ? queue.take_response(command_id)
                                        : Response{.status = kConnectionClosed};
}

uint16_t NvmeFixture::submit_write(InitiatorQueue& queue, char value) {
  return queue.submit_command(
      make_write(kVolumeId, 0, view_as_bytes(std::string(kBlockSize, value))));
}

char NvmeFixture::read_block_natively() {
  const Bytes data =
      world_.run_task(simulation::read_volume(administrator_, kVolumeId, 0, kBlockSize)).value();
  EXPECT_THAT(data, testing::Each(data.front()));
  return static_cast<char>(data.front());
}

}  // namespace pairstore::nvme
