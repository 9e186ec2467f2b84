#include "manager/capacity_probe.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <random>

#include "config/topology.h"
#include "manager/admin/pair_load.h"
#include "manager/pool_views.h"
#include "manager/request_executor.h"

namespace pairstore {
namespace {

constexpr const char* kCapacityPrefix = "capacities/";
// The value names the controller's temporary volume, so that a manager's crash leaks none.
constexpr const char* kProbeVolumeKeyPrefix = "probe-volumes/";
constexpr const char* kProbeVolumePrefix = "capacity-probe-";
constexpr size_t kProbeThreadCount = 4;
constexpr size_t kProbeQueueDepth = 64;
constexpr uint64_t kProbeWriteSize = 8 * kKiB;
constexpr uint64_t kMaxProbeVolumeSize = 16 * kGiB;
constexpr uint64_t kFreeBytesPerProbeByte = 4;

struct ProbeVolume {
  PoolLocator pool;
  VolumeId id = 0;
  uint64_t size_bytes = 0;
};

Task<Status> write_until(Runtime& runtime, PoolClient& client, const ProbeVolume& volume,
                         TimePoint deadline) {
  std::mt19937_64 generator(std::random_device{}());
  std::vector<uint64_t> words(kProbeWriteSize / sizeof(uint64_t));  // Incompressible.
  std::ranges::generate(words, std::ref(generator));
  Status status;
  while (status && runtime.get_time() < deadline) {
    const uint64_t offset = generator() % (volume.size_bytes / kProbeWriteSize) * kProbeWriteSize;
    Completion<Status> completion;
    client.write(volume.id, offset, std::as_bytes(std::span(words)), completion.make_callback());
    status = co_await completion;
  }
  co_return status;
}

Task<Status> run_probe_client(Runtime& runtime, ProbeVolume volume, Duration duration) {
  const auto client = create_pool_client(
      runtime, volume.pool, {.request_timeout = kDefaultApiTimeout, .is_logging_enabled = false});
  const TimePoint deadline = runtime.get_time() + duration;
  std::vector<Task<Status>> writers(kProbeQueueDepth);
  for (Task<Status>& writer : writers) writer = write_until(runtime, *client, volume, deadline);
  Status result;
  for (const Task<Status>& writer : writers) {
    const Status status = co_await writer;
    if (!status) result = status;
  }
  std::ignore = co_await client->close_session(std::chrono::seconds(1));
  co_return result;
}

Status run_probe_thread(const ProbeVolume& volume, Duration duration) {
  const auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  return (*runtime)->run_task(run_probe_client(**runtime, volume, duration));
}

// Returns the views of the pools that the controller serves, of which there is at least one. Fails
// unless its pair is fully redundant, because a saturation would delay a repair.
Result<std::vector<PoolView>> fetch_served_views(Manager& manager, const std::string& name) {
  const auto controller = find_controller(manager.cluster_file.load_config(), name);
  auto views = controller ? fetch_pool_views(manager.pools, controller->pair_pools)
                          : forward_error(controller);
  if (!views) return views;
  for (const PoolView& view : *views) {
    if (const std::string problem = view.get_redundancy_problem(); !problem.empty()) {
      return make_error(ErrorCode::kFailedPrecondition, "{} is not measured, because {} {}", name,
                        view.pool.get_pool().name, problem);
    }
  }
  std::erase_if(*views, [&controller](const PoolView& view) {
    return view.get_server_index() != controller->controller_index;
  });
  if (!views->empty()) return views;
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} serves no pool, and so cannot be measured; see `pairstore status`", name);
}

Result<double> measure_served_load(Manager& manager, const std::string& name, Duration duration) {
  const auto first_views = fetch_served_views(manager, name);
  if (!first_views) return forward_error(first_views);
  const auto start_time = std::chrono::steady_clock::now();
  std::this_thread::sleep_for(duration);
  const auto last_views = fetch_served_views(manager, name);
  if (!last_views) return forward_error(last_views);
  const double seconds = to_seconds(std::chrono::steady_clock::now() - start_time);
  const auto get_epoch = [](const PoolView& view) { return view.record.epoch(); };
  if (!std::ranges::equal(*first_views, *last_views, {}, get_epoch, get_epoch)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a pool of {} has changed its owner during the measurement", name);
  }
  double write_count = 0;
  for (size_t index = 0; index < first_views->size(); ++index) {
    const proto::PoolLoad& first = (*first_views)[index].get_best_reply().load();
    const proto::PoolLoad& last = (*last_views)[index].get_best_reply().load();
    write_count += count_equivalent_writes(
        last.read_count() - first.read_count(), last.read_bytes() - first.read_bytes(),
        last.write_count() - first.write_count(), last.write_bytes() - first.write_bytes());
  }
  if (write_count > 0) return write_count / seconds;
  return make_error(ErrorCode::kFailedPrecondition, "{} has served no request in {:.1f} s", name,
                    seconds);
}

// Unlike the placer's free bytes, it does not count on a purge of deleted volumes.
uint64_t get_unclaimed_bytes(const PoolView& view) {
  const uint64_t claimed_bytes =
      get_taken_bytes(view) + view.get_best_reply().space().deleted_bytes();
  return get_capacity_bytes(view) - std::min(get_capacity_bytes(view), claimed_bytes);
}

Status store_probe_value(Manager& manager, const std::string& key, const std::string& value) {
  const Result<bool> is_committed = manager.store->commit_transaction({.writes = {{key, value}}});
  return is_committed ? Status() : forward_error(is_committed);
}

Status purge_probe_volume(Manager& manager, const std::string& name) {
  const Result<Json> response = execute_own_request(
      manager, "DELETE", make_resource_path("volumes", name), {{"purge", true}, {"force", true}});
  if (response || response.error().code == ErrorCode::kNotFound) return {};
  return forward_error(response);
}

// Keeps the key if a later measurement has replaced its value.
Status release_probe_volume(Manager& manager, const std::string& key, const std::string& name) {
  if (Status status = purge_probe_volume(manager, name); !status) return status;
  const Result<bool> is_committed = manager.store->commit_transaction(
      {.expected_values = {{key, name}}, .writes = {{key, std::nullopt}}});
  return is_committed ? Status() : forward_error(is_committed);
}

Result<ProbeVolume> create_probe_volume(Manager& manager, const PoolView& view,
                                        const std::string& name) {
  const std::string& pool_name = view.pool.get_pool().name;
  const uint64_t size_bytes = align_down(
      std::min(get_unclaimed_bytes(view) / kFreeBytesPerProbeByte, kMaxProbeVolumeSize), kMiB);
  if (size_bytes == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "pool {} has too little free space for a measurement", pool_name);
  }
  Result<Json> response = execute_own_request(
      manager, "POST", "/v1/volumes",
      {{"name", name}, {"size_bytes", size_bytes}, {"controller", pool_name}, {"shared", true}});
  if (response) {
    response = execute_own_request(manager, "PATCH", make_resource_path("volumes", name, "/limits"),
                                   {{"weight", 1U}});
  }
  const auto contents = response ? manager.pools.query_pool(view.pool, name, kDefaultApiTimeout)
                                 : forward_error(response);
  if (!contents) return forward_error(contents);
  if (const proto::VolumeInfo* volume = find_volume_info(*contents, name)) {
    return ProbeVolume{.pool = view.pool, .id = volume->id(), .size_bytes = size_bytes};
  }
  return make_error(ErrorCode::kFailedPrecondition, "another measurement has deleted '{}'", name);
}

Result<double> saturate_controller(Manager& manager, const std::string& name,
                                   const ProbeVolume& volume, Duration duration) {
  std::vector<std::future<Status>> threads(kProbeThreadCount);
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, run_probe_thread, volume, duration);
  }
  // The journal absorbs the first writes faster than checkpoints drain it.
  std::this_thread::sleep_for(duration / 2);
  Result<double> capacity = measure_served_load(manager, name, duration / 2);
  for (auto& thread : threads) {
    if (const Status status = thread.get(); !status) capacity = forward_error(status);
  }
  return capacity;
}

}  // namespace

Result<double> measure_capacity(Manager& manager, const std::string& controller_name,
                                Duration duration) {
  const auto views = fetch_served_views(manager, controller_name);
  const std::string volume_key = kProbeVolumeKeyPrefix + controller_name;
  const auto earlier_name = views ? manager.store->read_key(volume_key) : forward_error(views);
  if (!earlier_name) return forward_error(earlier_name);
  Status status;
  if (earlier_name->is_present()) status = purge_probe_volume(manager, earlier_name->value);
  const std::string volume_name = kProbeVolumePrefix + generate_random_hex(8);
  if (status) status = store_probe_value(manager, volume_key, volume_name);
  if (!status) return forward_error(status);
  const PoolView& view = *std::ranges::max_element(*views, {}, get_unclaimed_bytes);
  const Result<ProbeVolume> volume = create_probe_volume(manager, view, volume_name);
  const Result<double> capacity =
      volume ? saturate_controller(manager, controller_name, *volume, duration)
             : forward_error(volume);
  status = release_probe_volume(manager, volume_key, volume_name);
  if (capacity && status) {
    status =
        store_probe_value(manager, kCapacityPrefix + controller_name, fmt::to_string(*capacity));
  }
  return status || !capacity ? capacity : forward_error(status);
}

Status purge_abandoned_probe_volumes(Manager& manager, StoredValues& previous_names) {
  Result<StoredValues> names = manager.store->read_prefix(kProbeVolumeKeyPrefix);
  if (!names) return forward_error(names);
  Status first_error;
  for (const auto& [controller_name, name] : *names) {
    if (previous_names[controller_name].value != name.value) continue;
    const Status status =
        release_probe_volume(manager, kProbeVolumeKeyPrefix + controller_name, name.value);
    if (first_error) first_error = status;
  }
  previous_names = std::move(*names);
  return first_error;
}

Result<std::map<std::string, double>> read_capacities(KeyValueStore& store) {
  const Result<StoredValues> values = store.read_prefix(kCapacityPrefix);
  if (!values) return forward_error(values);
  std::map<std::string, double> capacities;
  for (const auto& [name, stored] : *values) {
    if (double capacity = 0; absl::SimpleAtod(stored.value, &capacity)) capacities[name] = capacity;
  }
  return capacities;
}

}  // namespace pairstore
