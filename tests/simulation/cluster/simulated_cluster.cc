#include "simulation/cluster/simulated_cluster.h"

#include <algorithm>

#include "config/topology.h"
#include "manager/admin/admin_client.h"
#include "runtime/condition.h"

namespace pairstore::simulation {
namespace {

constexpr Duration kAdminTimeout = std::chrono::seconds(30);
constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr uint16_t kServicePort = 7000;
constexpr uint16_t kLinkPort = 7100;

}  // namespace

bool is_waiting_for_absent_node(SimulatedController& controller) {
  return controller.get_status().takeover_obstacle().contains("can rule out a newer write");
}

void enable_adaptive_timeouts(Settings& settings) {
  settings.detection.is_peer_timeout_adaptive = true;
  settings.watchdog.is_hang_timeout_adaptive = true;
}

ClusterConfig make_cluster_config(uint64_t capacity_bytes, size_t data_disks_per_shelf,
                                  size_t shelf_count) {
  PairConfig pair{.name = "pair", .journal_size_bytes = kMinJournalRegionSize};
  for (size_t index = 0; index < kControllerCount; ++index) {
    const std::string name = fmt::format("controller{}", index);
    pair.controllers[index] = {name, {name, kServicePort}, {name, kLinkPort}, "/" + name};
  }
  pair.shelves.resize(shelf_count);
  for (size_t index = 0; index < shelf_count; ++index) {
    const std::string name = fmt::format("shelf{}", index);
    pair.shelves[index] = {name, {name, kServicePort}, "/" + name};
  }
  pair.pools.push_back({.name = "pool",
                        .capacity_bytes = capacity_bytes,
                        .data_disks_per_shelf = data_disks_per_shelf,
                        .data_disk_size_bytes = get_default_data_disk_size(
                            capacity_bytes, data_disks_per_shelf, shelf_count)});
  ClusterConfig config{.secret = "secret of the simulated cluster", .pairs = {pair}};
  config.settings.journal.sync = false;
  config.settings.journal.log = LogLocation::kShelves;
  config.settings.detection.compare_speed = false;
  config.settings.detection.is_peer_timeout_adaptive = false;
  config.settings.watchdog.is_hang_timeout_adaptive = false;
  return config;
}

void add_iscsi_addresses(ClusterConfig& config) {
  for (ControllerConfig& controller : config.pairs[0].controllers) {
    controller.iscsi_address = {.host = controller.name, .port = 3260};
  }
}

SimulatedCluster::SimulatedCluster(ClusterOptions options)
    : config_(std::move(options.config)),
      world_(options.seed),
      operator_process_(world_.add_process("operator")) {
  for (size_t index = 0; index < get_pool().get_shelf_count(); ++index) {
    shelves_.emplace_back(world_, get_pool(), index, options.core_count).power_on();
  }
  for (size_t index = 0; index < kControllerCount; ++index) {
    const PoolNodeOptions node_options{.pool = get_pool(),
                                       .controller_index = index,
                                       .master_key = options.master_key,
                                       .core_count = options.core_count,
                                       .memory_budget_bytes = options.memory_budget_bytes};
    controllers_.emplace_back(world_, node_options).power_on();
  }
  start_pool_creation(operator_process_, get_pool());
}

PoolClient& SimulatedCluster::add_client(const std::string& host_name, PoolClientOptions options) {
  Process& process = world_.add_process(host_name);
  return process.adopt_object(create_pool_client(process, get_pool(), std::move(options)));
}

Task<Status> SimulatedCluster::send_admin_request(size_t controller_index,
                                                  proto::AdminRequest request) {
  const PoolLocator pool = get_pool();
  const auto reply = co_await pairstore::send_admin_request(
      operator_process_, pool, controller_index, std::move(request), kAdminTimeout);
  co_return reply ? Status() : forward_error(reply);
}

Task<Status> SimulatedCluster::hand_over(size_t source_index) {
  proto::AdminRequest request;
  request.mutable_hand_over();
  return send_admin_request(source_index, request);
}

Task<Status> SimulatedCluster::take_over_from_disk_log(size_t controller_index) {
  proto::AdminRequest request;
  request.mutable_take_over()->set_from_disk_log(true);
  return send_admin_request(controller_index, request);
}

bool SimulatedCluster::start_without_partner(size_t controller_index) {
  SimulatedController& controller = get_controller(controller_index);
  controller.power_on();
  if (!poll_until([&] { return is_waiting_for_absent_node(controller); })) return false;
  std::ignore = world_.run_task(take_over_from_disk_log(controller_index));
  return true;
}

void SimulatedCluster::continue_without_stopped_partners() {
  operator_task_ = end_waits_for_stopped_partners();
}

Task<> SimulatedCluster::end_waits_for_stopped_partners() {
  while (true) {
    co_await sleep_for(get_operator_process(), kPollInterval);
    for (size_t index = 0; index < kControllerCount; ++index) {
      if (!get_controller(1 - index).is_running() &&
          is_waiting_for_absent_node(get_controller(index))) {
        std::ignore = co_await take_over_from_disk_log(index);
      }
    }
  }
}

Task<Status> SimulatedCluster::accept_data_loss(size_t controller_index) {
  proto::AdminRequest request;
  request.mutable_take_over()->set_accept_data_loss(true);
  return send_admin_request(controller_index, request);
}

void SimulatedCluster::set_pair_link_cut(bool is_cut) {
  world_.get_network().set_two_way_cut(controllers_[0].get_machine(), controllers_[1].get_machine(),
                                       is_cut, NetworkPlane::kPairLink);
}

void SimulatedCluster::set_controller_isolated(size_t controller_index, bool is_isolated) {
  const Machine& machine = controllers_[controller_index].get_machine();
  set_pair_link_cut(is_isolated);
  world_.get_network().set_two_way_cut(machine, controllers_[1 - controller_index].get_machine(),
                                       is_isolated);
  for (SimulatedShelf& shelf : shelves_) {
    world_.get_network().set_two_way_cut(machine, shelf.get_machine(), is_isolated);
  }
}

std::optional<size_t> SimulatedCluster::find_owner() const {
  std::optional<size_t> owner_index;
  Epoch highest_epoch = 0;
  for (size_t index = 0; index < kControllerCount; ++index) {
    const proto::PoolStatus status = controllers_[index].get_status();
    if (status.is_serving() && status.record().epoch() > highest_epoch) {
      highest_epoch = status.record().epoch();
      owner_index = index;
    }
  }
  return owner_index;
}

Status SimulatedCluster::check_health() const {
  const auto make_problem = [](const std::string& message) {
    return make_error(ErrorCode::kUnavailable, "{}", message);
  };
  const std::optional<size_t> owner_index = find_owner();
  if (!owner_index) return make_problem("no controller serves the pool");
  const proto::PoolStatus owner = controllers_[*owner_index].get_status();
  const proto::PoolStatus partner = controllers_[1 - *owner_index].get_status();
  if (!owner.handover_veto().empty()) return make_problem(owner.handover_veto());
  if (!partner.takeover_obstacle().empty()) return make_problem(partner.takeover_obstacle());
  if (partner.record().epoch() != owner.record().epoch()) {
    return make_problem("the partner has not seen the owner's epoch");
  }
  if (std::ranges::count(owner.shelves(), proto::PoolStatus::SHELF_STATE_UP) +
          std::ranges::count(owner.shelves(), proto::PoolStatus::SHELF_STATE_UNUSED) !=
      std::ssize(shelves_)) {
    return make_problem("a shelf is down or being repaired");
  }
  for (const proto::DataDiskStatus& disk : owner.redundancy().disks()) {
    if (disk.health() != proto::DISK_HEALTH_ONLINE) {
      return make_problem(fmt::format("data disk {} of shelf {} has {}", disk.slot_index(),
                                      disk.shelf_index(), proto::DiskHealth_Name(disk.health())));
    }
  }
  if (owner.degraded_bytes() > 0) return make_problem("degraded_bytes is not 0");
  return {};
}

bool SimulatedCluster::poll_until(const std::function<bool()>& predicate, Duration timeout) {
  for (Duration elapsed{}; elapsed < timeout; elapsed += kPollInterval) {
    if (predicate()) return true;
    world_.run_for(kPollInterval);
  }
  return predicate();
}

bool SimulatedCluster::wait_until_healthy() {
  return poll_until([this] { return check_health().has_value(); });
}

Task<Result<VolumeId>> create_volume(PoolClient& client, std::string name, uint64_t size_bytes,
                                     bool is_compressed) {
  proto::Command command;
  command.mutable_create_volume()->set_is_compressed(is_compressed);
  command.mutable_create_volume()->set_name(name);
  command.mutable_create_volume()->set_size_bytes(size_bytes);
  const Status status = co_await client.execute_command(command);
  if (!status) co_return forward_error(status);
  const Result<proto::QueryResult> result = co_await client.query_volumes(std::move(name));
  if (!result) co_return forward_error(result);
  PAIRSTORE_CHECK(result->volumes_size() == 1);
  co_return result->volumes(0).id();
}

Task<Result<Bytes>> read_volume(PoolClient& client, VolumeId volume_id, uint64_t offset,
                                size_t length) {
  Bytes data(length, std::byte{0xEE});  // Exposes bytes that the client leaves unwritten.
  Completion<Status> completion;
  client.read(volume_id, offset, data, completion.make_callback());
  const Status status = co_await completion;
  if (!status) co_return forward_error(status);
  co_return data;
}

Task<Status> write_volume(PoolClient& client, VolumeId volume_id, uint64_t offset, Bytes data) {
  Completion<Status> completion;
  client.write(volume_id, offset, data, completion.make_callback());
  co_return co_await completion;
}

Task<Status> zero_volume(PoolClient& client, VolumeId volume_id, uint64_t offset, uint64_t length) {
  Completion<Status> completion;
  client.zero(volume_id, offset, length, completion.make_callback());
  co_return co_await completion;
}

}  // namespace pairstore::simulation
