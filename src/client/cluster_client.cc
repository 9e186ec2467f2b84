#include "client/cluster_client.h"

#include <algorithm>

#include "client/placement.h"
#include "config/topology.h"
#include "io/condition.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

constexpr Duration kControlSessionCloseTimeout = std::chrono::seconds(1);

std::pair<size_t, size_t> get_pool_key(const PoolLocator& pool) {
  return {pool.pair_index, pool.pool_index};
}

proto::Command make_delete_command(const std::string& name) {
  proto::Command command;
  command.mutable_delete_volume()->set_name(name);
  return command;
}

}  // namespace

// Queries every pool concurrently.
class ClusterClient::PoolSurvey {
 public:
  PoolSurvey(const ClusterClient& parent, const std::string& volume_name)
      : condition_(parent.runtime_) {
    for (const PoolLocator& pool : list_pools(parent.cluster_)) {
      queries_.push_back(query_pool(parent.create_control_client(pool), pool, volume_name));
    }
  }

  Task<VolumeListing> wait_for_all_pools() { return wait_for_listing(/*stops_at_volume=*/false); }
  Task<VolumeListing> wait_for_first_volume() { return wait_for_listing(/*stops_at_volume=*/true); }

 private:
  Task<> query_pool(std::unique_ptr<PoolClient> client, PoolLocator pool, std::string volume_name) {
    const auto result = co_await client->query_volumes(std::move(volume_name));
    if (result) {
      for (const proto::VolumeInfo& volume : result->volumes()) {
        auto& entries = is_snapshot_name(volume.name()) ? listing_.snapshots : listing_.volumes;
        entries.push_back({.pool = pool,
                           .id = volume.id(),
                           .name = volume.name(),
                           .size_bytes = volume.size_bytes(),
                           .used_bytes = volume.used_bytes(),
                           .snapshot_unix_time = volume.snapshot_unix_time()});
      }
    } else {
      listing_.pool_errors.push_back(result.error());
    }
    condition_.notify_all();
  }

  Task<VolumeListing> wait_for_listing(bool stops_at_volume) {
    while (std::ranges::any_of(queries_, &Task<>::is_running) &&
           (!stops_at_volume || (listing_.volumes.empty() && listing_.snapshots.empty()))) {
      co_await condition_.wait();
    }
    std::ranges::sort(listing_.volumes, {}, &VolumeDescription::name);
    std::ranges::sort(listing_.snapshots, {}, &VolumeDescription::name);
    co_return listing_;
  }

  Condition condition_;
  VolumeListing listing_;
  std::vector<Task<>> queries_;
};

ClusterClient::ClusterClient(Runtime& runtime, const ClusterConfig& cluster,
                             ClusterClientOptions options)
    : runtime_(runtime), cluster_(cluster), options_(std::move(options)) {}

Task<Result<VolumeDescription>> ClusterClient::find_volume(std::string name) {
  if (const Status status = validate_volume_or_snapshot_name(name); !status) {
    co_return forward_error(status);
  }
  PoolSurvey survey(*this, name);
  const VolumeListing listing = co_await survey.wait_for_first_volume();
  auto volume = find_listed_volume(listing, name);
  if (!volume && !listing.pool_errors.empty()) {
    const Error& error = listing.pool_errors.front();
    co_return make_error(error.code, "cannot find volume '{}': {}", name, error.message);
  }
  co_return volume;
}

Task<VolumeListing> ClusterClient::list_volumes() {
  PoolSurvey survey(*this, "");
  co_return co_await survey.wait_for_all_pools();
}

Task<Result<VolumeDescription>> ClusterClient::create_volume(std::string name, uint64_t size_bytes,
                                                             VolumePlacement placement) {
  if (const Status status = validate_volume_size(size_bytes); !status) {
    co_return forward_error(status);
  }
  proto::Command command;
  command.mutable_create_volume()->set_name(name);
  command.mutable_create_volume()->set_size_bytes(size_bytes);
  const auto creation = add_volume(name, std::move(placement), command);
  co_return co_await creation;
}

Task<Result<VolumeDescription>> ClusterClient::clone_volume(const std::string& name,
                                                            const std::string& source_name) {
  proto::Command command;
  command.mutable_clone_volume()->set_name(name);
  command.mutable_clone_volume()->set_source_name(source_name);
  return add_volume(name, {.beside_volume_name = source_name}, command);
}

Task<Result<VolumeDescription>> ClusterClient::resize_volume(std::string name,
                                                             uint64_t size_bytes) {
  if (const Status status = validate_volume_size(size_bytes); !status) {
    co_return forward_error(status);
  }
  auto volume = co_await find_volume(name);
  if (!volume) co_return volume;
  proto::Command command;
  command.mutable_resize_volume()->set_name(name);
  command.mutable_resize_volume()->set_size_bytes(size_bytes);
  const Status status = co_await execute_command(volume->pool, command);
  if (!status) co_return forward_error(status);
  volume->size_bytes = size_bytes;
  co_return volume;
}

Task<Result<std::vector<std::string>>> ClusterClient::delete_volume(std::string name) {
  const auto volume = co_await find_volume(name);
  if (!volume) co_return forward_error(volume);
  const auto client = create_control_client(volume->pool);
  const auto catalog = co_await client->query_volumes("");
  if (!catalog) co_return forward_error(catalog);
  const proto::Command command = make_delete_command(name);
  const Status status = co_await execute_command(volume->pool, command);
  if (!status) co_return forward_error(status);
  std::vector<std::string> snapshot_names;
  for (const proto::VolumeInfo& entry : catalog->volumes()) {
    if (entry.name().starts_with(name + kSnapshotSeparator)) snapshot_names.push_back(entry.name());
  }
  co_return snapshot_names;
}

PoolClient& ClusterClient::get_pool_client(const PoolLocator& pool) {
  auto& client = pool_clients_[get_pool_key(pool)];
  if (!client) client = create_pool_client(runtime_, pool, options_.pool_options);
  return *client;
}

Task<Status> ClusterClient::close_sessions(Duration timeout) {
  std::vector<Task<Status>> tasks;
  tasks.reserve(pool_clients_.size());
  for (const auto& [key, client] : pool_clients_) tasks.push_back(client->close_session(timeout));
  Status first_error;
  for (const auto& task : tasks) {
    const Status status = co_await task;
    if (first_error) first_error = status;
  }
  co_return first_error;
}

std::unique_ptr<PoolClient> ClusterClient::create_control_client(const PoolLocator& pool) const {
  return create_pool_client(
      runtime_, pool, {.request_timeout = options_.control_timeout, .is_logging_enabled = false});
}

Task<Status> ClusterClient::execute_command(PoolLocator pool, proto::Command command) {
  const auto client = create_control_client(pool);
  Status status = co_await client->execute_command(std::move(command));
  // The result of the command stands even if the session is left to expire.
  std::ignore = co_await client->close_session(kControlSessionCloseTimeout);
  if (!status && status.error().code == ErrorCode::kTimeout) {
    status.error().message.insert(0, "the change may or may not have been applied: ");
  }
  co_return status;
}

Task<Result<VolumeDescription>> ClusterClient::add_volume(std::string name,
                                                          VolumePlacement placement,
                                                          proto::Command command) {
  if (const Status status = validate_volume_name(name); !status) co_return forward_error(status);
  const VolumeListing listing = co_await list_volumes();
  const auto pool = choose_pool(cluster_, listing, name, placement);
  if (!pool) co_return forward_error(pool);
  const Status status = co_await execute_command(*pool, command);
  if (!status) co_return forward_error(status);
  co_return co_await confirm_unique_name(*pool, name);
}

// Two callers can create one name in different pools concurrently. Each looks again afterwards and
// deletes its own volume if there is another, so at most one of them succeeds.
Task<Result<VolumeDescription>> ClusterClient::confirm_unique_name(PoolLocator pool,
                                                                   std::string name) {
  PoolSurvey survey(*this, name);
  const VolumeListing listing = co_await survey.wait_for_all_pools();
  for (const VolumeDescription& volume : listing.volumes) {
    if (get_pool_key(volume.pool) == get_pool_key(pool)) continue;
    const proto::Command command = make_delete_command(name);
    const Status status = co_await execute_command(pool, command);
    co_return status ? make_duplicate_name_error(volume) : forward_error(status);
  }
  if (!listing.pool_errors.empty()) {
    const Error& error = listing.pool_errors.front();
    co_return make_error(error.code,
                         "volume '{}' was created in pool {}, but its name may not be unique: {}",
                         name, pool.get_pool().name, error.message);
  }
  if (!listing.volumes.empty()) co_return listing.volumes.front();
  co_return make_error(ErrorCode::kNotFound,
                       "volume '{}' was created and then deleted by another client", name);
}

}  // namespace pairstore
