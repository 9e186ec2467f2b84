#include "simulation/simulator/workload.h"

#include <algorithm>

namespace pairstore::simulation {
namespace {

constexpr std::array kSharedVolumeNames{"shared0", "shared1"};

}  // namespace

Workload::Workload(RunContext& context)
    : context_(context), shared_volumes_{RequestHistory(context.world)}, catalog_host_(context) {
  for (uint32_t index = 0; index < context.profile.host_count; ++index) {
    hosts_.push_back(&shared_volume_hosts_.emplace_back(context, shared_volumes_, index));
  }
  hosts_.push_back(&catalog_host_);
  if (context.profile.has_access_host) hosts_.push_back(&access_host_.emplace(context));
  if (context.profile.has_iscsi_targets()) hosts_.push_back(&reservation_host_.emplace(context));
  for (size_t index = 0; index < context.profile.neighbour_count; ++index) {
    hosts_.push_back(&neighbours_.emplace_back(
        context, index,
        std::vector<std::string>(kSharedVolumeNames.begin(), kSharedVolumeNames.end())));
  }
}

uint64_t Workload::get_request_count() const {
  uint64_t count = 0;
  for (const Host* host : hosts_) count += host->get_request_count();
  return count;
}

void Workload::start_hosts() {
  run_with_new_client("creating the volumes",
                      [this](PoolClient& client) { return create_shared_volumes(client); });
  if (context_.violation) return;
  for (Host* host : hosts_) host->start_client();
}

void Workload::start_burst() {
  for (Host* host : hosts_) {
    if (context_.random.draw_bool(0.7)) host->start_burst();
  }
}

void Workload::restart_random_host() {
  context_.random.choose_element(shared_volume_hosts_).restart_client();
}

void Workload::stop_hosts() {
  for (Host* host : hosts_) host->stop_requests();
  for (Host* host : hosts_) {
    if (!context_.cluster.poll_until([&] { return host->has_stopped() || context_.violation; })) {
      context_.report_violation("liveness: a request of {} is never answered",
                                host->get_process().get_name());
    }
  }
}

void Workload::read_back_volumes(bool is_rollback_allowed) {
  run_with_new_client("reading back the volumes", [&](PoolClient& client) {
    return read_volumes(client, is_rollback_allowed);
  });
}

void Workload::check_linearizability() {
  if (const auto violation = shared_volumes_.history.find_violation()) {
    context_.report_violation("wrong read: {}", violation->to_string());
  }
}

Task<> Workload::create_shared_volumes(PoolClient& client) {
  for (const std::string name : kSharedVolumeNames) {
    const Result<VolumeId> volume_id =
        co_await create_volume(client, name, SharedVolumes::kSectorCount * kSectorSize,
                               context_.profile.compresses_volumes);
    if (!volume_id) {
      context_.report_violation("unexpected error: {}", volume_id.error().message);
      co_return;
    }
    shared_volumes_.volume_ids.push_back(*volume_id);
  }
}

Task<> Workload::read_volumes(PoolClient& client, bool is_rollback_allowed) {
  for (const VolumeId volume_id : shared_volumes_.volume_ids) {
    const SectorRange range{volume_id, 0, SharedVolumes::kSectorCount};
    const Duration start_time = context_.world.get_elapsed_time();
    const Result<SectorValues> values = co_await read_sectors(client, range);
    // A rollback can undo the creation of the volume.
    if (!values && is_rollback_allowed && values.error().code == ErrorCode::kNotFound) continue;
    if (!values) {
      context_.report_violation("unexpected error: {}", values.error().message);
    } else if (!is_rollback_allowed) {
      shared_volumes_.history.record_read(hosts_.size(), range, start_time, *values);
    }
  }
  if (!is_rollback_allowed) co_await catalog_host_.verify_volumes(client);
}

void Workload::run_with_new_client(std::string_view purpose,
                                   const std::function<Task<>(PoolClient&)>& start_task) {
  SimulatedCluster& cluster = context_.cluster;
  const auto client = create_pool_client(cluster.get_operator_process(), cluster.get_pool());
  const Task<> task = start_task(*client);
  if (!cluster.poll_until([&] { return !task.is_running() || context_.violation; })) {
    context_.report_violation("liveness: {} does not finish", purpose);
  }
}

}  // namespace pairstore::simulation
