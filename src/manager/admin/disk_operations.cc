#include "manager/admin/disk_operations.h"

#include <algorithm>
#include <set>

#include "config/topology.h"
#include "config/units.h"
#include "manager/admin/admin_client.h"
#include "protocol/disk_health.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(5);
constexpr Duration kAcceptanceTimeout = std::chrono::seconds(30);
constexpr Duration kCommitTimeout = std::chrono::seconds(120);
constexpr Duration kShelfReconnectTimeout = std::chrono::seconds(3);
constexpr Duration kPollInterval = std::chrono::milliseconds(50);

std::unexpected<Error> make_no_server_error(const PoolView& view) {
  return make_error(ErrorCode::kUnavailable, "pool {} {}; see `pairstore status`",
                    view.pool.get_pool().name, view.get_redundancy_problem());
}

Task<Result<proto::AdminReply>> ask_owner(Runtime& runtime, PoolLocator pool,
                                          proto::AdminRequest request) {
  const PoolView view = co_await fetch_pool_view(runtime, pool, kRequestTimeout);
  if (!view.get_server_index()) co_return make_no_server_error(view);
  co_return co_await send_admin_request(runtime, pool, *view.get_server_index(), request,
                                        kRequestTimeout);
}

Task<Status> send_to_owner(Runtime& runtime, PoolLocator pool, proto::AdminRequest request) {
  const Result<proto::AdminReply> reply = co_await ask_owner(runtime, pool, std::move(request));
  co_return reply ? Status() : forward_error(reply);
}

Result<proto::DataDiskStatus> find_disk_status(const PoolView& view, const DiskLocator& disk) {
  const Result<proto::RedundancyStatus> redundancy = get_redundancy_status(view);
  if (!redundancy) return forward_error(redundancy);
  for (const proto::DataDiskStatus& status : redundancy->disks()) {
    if (status.shelf_index() == disk.address.shelf_index &&
        status.slot_index() == disk.address.slot_index) {
      return status;
    }
  }
  return make_error(ErrorCode::kNotFound, "disk {} is not installed; run `pairstore disk add {}`",
                    get_data_disk_name(disk.pool, disk.address), disk.pool.get_pool().name);
}

Task<Result<proto::DataDiskStatus>> fetch_disk_status(Runtime& runtime, DiskLocator disk) {
  const PoolView view = co_await fetch_pool_view(runtime, disk.pool, kRequestTimeout);
  co_return find_disk_status(view, disk);
}

// A shelf that loses or gains a disk briefly disconnects from the owner, which then lacks all its
// disks. So a refusal for lack of redundancy counts only if it outlasts a reconnection.
Task<Status> retry_refused_request(Runtime& runtime, std::function<Task<Status>()> send_request) {
  const TimePoint deadline = runtime.get_time() + kShelfReconnectTimeout;
  while (true) {
    const Status status = co_await send_request();
    const bool is_refused = !status && status.error().code == ErrorCode::kFailedPrecondition;
    if (!is_refused || runtime.get_time() >= deadline) co_return status;
    co_await sleep_for(runtime, kPollInterval);
  }
}

Task<Status> check_disk_out_of_service(Runtime& runtime, DiskLocator disk) {
  const Result<proto::DataDiskStatus> status = co_await fetch_disk_status(runtime, disk);
  if (!status) co_return forward_error(status);
  if (!is_disk_in_service(*status)) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "disk {0} is in service; run `pairstore disk fail {0}` first",
                       get_data_disk_name(disk.pool, disk.address));
}

// The installation gives the file a new ID, even if it is the original.
Task<Status> check_disk_redundant(Runtime& runtime, DiskLocator disk) {
  const Result<proto::DataDiskStatus> status = co_await fetch_disk_status(runtime, disk);
  if (!status) co_return forward_error(status);
  if (!status->is_required()) co_return Status();
  co_return make_required_disk_error(get_data_disk_name(disk.pool, disk.address));
}

Task<Status> accept_replacement(Runtime& runtime, DiskLocator disk, bool accepts_data_loss) {
  proto::AdminRequest request;
  request.mutable_accept_replacement()->set_shelf_index(disk.address.shelf_index);
  request.mutable_accept_replacement()->set_slot_index(disk.address.slot_index);
  request.mutable_accept_replacement()->set_accepts_data_loss(accepts_data_loss);
  return send_disk_change(runtime, disk.pool, request);
}

bool has_devices(const PoolLocator& pool, size_t shelf_index) {
  return shelf_index < pool.get_shelf_count() && pool.get_pair().shelves[shelf_index].has_devices();
}

// Returns the disk's new ID.
Task<Result<uint64_t>> install_disk(Runtime& runtime, DiskLocator disk, bool accepts_data_loss) {
  const std::string name = get_data_disk_name(disk.pool, disk.address);
  uint64_t min_size_bytes = 0;
  if (has_devices(disk.pool, disk.address.shelf_index)) {
    const Result<proto::DataDiskStatus> status = co_await fetch_disk_status(runtime, disk);
    if (status) min_size_bytes = status->required_size_bytes();
  }
  const ShelfRequest request{
      .offset = min_size_bytes,
      .disk_index = static_cast<uint16_t>(kFirstDataDiskIndex + disk.address.slot_index),
      .opcode = ShelfOpcode::kInstallDisk};
  const auto state =
      co_await send_shelf_request(runtime, disk.pool, disk.address.shelf_index, request);
  if (!state) co_return forward_error(state);
  if (request.disk_index >= state->disks_size()) {
    co_return make_error(ErrorCode::kProtocolError, "the shelf's reply lacks disk {}", name);
  }
  const proto::DiskInfo& info = state->disks(request.disk_index);
  if (!info.failure().empty()) {
    co_return make_error(ErrorCode::kIoError, "cannot install disk {}: {}", name, info.failure());
  }
  const TimePoint deadline = runtime.get_time() + kAcceptanceTimeout;
  while (runtime.get_time() < deadline) {
    const Result<proto::DataDiskStatus> status = co_await fetch_disk_status(runtime, disk);
    if (status && status->disk_id() == info.disk_id()) co_return info.disk_id();
    if (status && status->health() == proto::DISK_HEALTH_MISSING) {
      const Status accepted = co_await accept_replacement(runtime, disk, accepts_data_loss);
      if (!accepted && !accepted.error().is_retryable()) co_return forward_error(accepted);
    }
    co_await sleep_for(runtime, kPollInterval);
  }
  co_return make_error(ErrorCode::kTimeout,
                       "disk {} is installed, but its pool has not started to use it; see "
                       "`pairstore status`",
                       name);
}

// Sends a change of the disk, and waits until a checkpoint has stored it. A new owner forgets one
// that is not stored, so it is sent again whenever is_changed rejects the owner's report. With
// may_stay_uncommitted, it also returns while checkpoints wait for other repairs.
Task<Status> commit_disk_change(Runtime& runtime, DiskLocator disk,
                                std::function<bool(const proto::DataDiskStatus&)> is_changed,
                                std::function<Task<Status>()> send_change,
                                bool may_stay_uncommitted) {
  const Status sent = co_await send_change();
  if (!sent) co_return sent;
  const TimePoint deadline = runtime.get_time() + kCommitTimeout;
  while (runtime.get_time() < deadline) {
    const PoolView view = co_await fetch_pool_view(runtime, disk.pool, kRequestTimeout);
    const Result<proto::DataDiskStatus> status = find_disk_status(view, disk);
    if (status && !is_changed(*status)) {
      const Status repeated = co_await send_change();
      if (!repeated && !repeated.error().is_retryable()) co_return repeated;
    } else if (status &&
               (!status->is_record_uncommitted() ||
                (may_stay_uncommitted && !view.get_best_reply().checkpoint_obstacle().empty()))) {
      co_return Status();
    }
    co_await sleep_for(runtime, kPollInterval);
  }
  co_return make_error(ErrorCode::kTimeout,
                       "no checkpoint has stored the change of disk {}, so a takeover may undo it; "
                       "see `pairstore status`, and repeat the command",
                       get_data_disk_name(disk.pool, disk.address));
}

std::set<size_t> list_active_shelves(const PoolLocator& pool,
                                     const proto::RedundancyStatus& status) {
  std::set<size_t> shelf_indexes;
  for (const proto::DataDiskStatus& disk : status.disks()) {
    if (!disk.is_draining() && disk.shelf_index() < pool.get_shelf_count()) {
      shelf_indexes.insert(disk.shelf_index());
    }
  }
  return shelf_indexes;
}

// Returns the configured slots of the shelf that hold no disk.
Task<Result<std::vector<DiskAddress>>> list_empty_slots(Runtime& runtime, PoolLocator pool,
                                                        uint16_t shelf_index,
                                                        size_t columns_per_shelf) {
  const PoolConfig& config = pool.get_pool();
  const ShelfRequest request{.opcode = ShelfOpcode::kInspect};
  const auto state = co_await send_shelf_request(runtime, pool, shelf_index, request);
  if (!state) co_return forward_error(state);
  // Larger disks show that data_disk_size is derived from the new number of disks. A pool that was
  // created with three shelves has the largest reserve.
  const uint64_t max_size_bytes =
      add_parity_reserve(config.data_disk_size_bytes, columns_per_shelf, kQuorumShelfCount);
  std::vector<DiskAddress> slots;
  for (size_t slot_index = 0; slot_index < config.data_disks_per_shelf; ++slot_index) {
    const auto disk_index = static_cast<int>(kFirstDataDiskIndex + slot_index);
    if (disk_index >= state->disks_size()) {
      slots.push_back({shelf_index, static_cast<uint16_t>(slot_index)});
    } else if (!pool.get_pair().has_devices() &&
               state->disks(disk_index).size_bytes() > max_size_bytes) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "the cluster file gives pool {0} data disks of {1}, but they have {2}; "
                           "set data_disk_size = \"{2}\"",
                           config.name, format_size(config.data_disk_size_bytes),
                           format_size(state->disks(disk_index).size_bytes()));
    }
  }
  co_return slots;
}

// Returns the owner's report once it uses every disk, and those of one shelf at the sizes in
// shelf_state.
Task<Result<proto::RedundancyStatus>> wait_for_disks(Runtime& runtime, PoolLocator pool,
                                                     size_t shelf_index,
                                                     proto::ShelfState shelf_state) {
  const auto is_ready = [&](const proto::DataDiskStatus& disk) {
    const auto disk_index = static_cast<int>(kFirstDataDiskIndex + disk.slot_index());
    return is_disk_in_service(disk) && disk.health() != proto::DISK_HEALTH_STALLED &&
           (disk.shelf_index() != shelf_index || disk_index >= shelf_state.disks_size() ||
            disk.size_bytes() >= shelf_state.disks(disk_index).size_bytes());
  };
  const TimePoint deadline = runtime.get_time() + kAcceptanceTimeout;
  while (runtime.get_time() < deadline) {
    const PoolView view = co_await fetch_pool_view(runtime, pool, kRequestTimeout);
    Result<proto::RedundancyStatus> redundancy = get_redundancy_status(view);
    if (redundancy && std::ranges::all_of(redundancy->disks(), is_ready)) co_return redundancy;
    co_await sleep_for(runtime, kPollInterval);
  }
  co_return make_error(ErrorCode::kTimeout,
                       "pool {} does not use all its disks at their new sizes; see `pairstore disk "
                       "list`, and repeat the command",
                       pool.get_pool().name);
}

}  // namespace

Task<Status> send_disk_change(Runtime& runtime, PoolLocator pool,
                              const proto::AdminRequest& request) {
  return retry_refused_request(runtime,
                               std::bind_front(send_to_owner, std::ref(runtime), pool, request));
}

Result<DiskLocator> find_data_disk(const ClusterConfig& config, std::string_view name) {
  for (const PoolLocator& pool : list_pools(config)) {
    for (size_t index = 0; index < pool.get_shelf_count() * pool.get_pool().data_disks_per_shelf;
         ++index) {
      const DiskAddress address{static_cast<uint16_t>(index % pool.get_shelf_count()),
                                static_cast<uint16_t>(index / pool.get_shelf_count())};
      if (get_data_disk_name(pool, address) == name) return DiskLocator{pool, address};
    }
  }
  return make_error(ErrorCode::kNotFound,
                    "the cluster has no data disk '{}'; use a name from `pairstore disk list`",
                    name);
}

Result<proto::RedundancyStatus> get_redundancy_status(const PoolView& view) {
  if (!view.get_server_index()) return make_no_server_error(view);
  return view.get_best_reply().redundancy();
}

Task<Status> fail_disk(Runtime& runtime, DiskLocator disk) {
  proto::AdminRequest request;
  request.mutable_fail_disk()->set_shelf_index(disk.address.shelf_index);
  request.mutable_fail_disk()->set_slot_index(disk.address.slot_index);
  const std::function<Task<Status>()> send_change =
      std::bind_front(send_disk_change, std::ref(runtime), disk.pool, request);
  const Result<proto::DataDiskStatus> initial = co_await fetch_disk_status(runtime, disk);
  // A spare may replace the disk at any time, and must not be failed in its place.
  const std::function<bool(const proto::DataDiskStatus&)> is_failed =
      [&initial](const proto::DataDiskStatus& status) {
        return status.health() == proto::DISK_HEALTH_FAILED ||
               (initial && initial->disk_id() != 0 && status.disk_id() != initial->disk_id());
      };
  co_return co_await commit_disk_change(runtime, disk, is_failed, send_change,
                                        /*may_stay_uncommitted=*/false);
}

Task<Status> start_scrub(Runtime& runtime, PoolLocator pool) {
  proto::AdminRequest request;
  request.mutable_start_scrub();
  return send_to_owner(runtime, pool, request);
}

Task<Result<proto::LossList>> fetch_losses(Runtime& runtime, PoolLocator pool) {
  proto::AdminRequest request;
  request.mutable_list_losses();
  const Result<proto::AdminReply> reply = co_await ask_owner(runtime, pool, std::move(request));
  if (!reply) co_return forward_error(reply);
  co_return reply->losses();
}

Task<Status> discard_losses(Runtime& runtime, PoolLocator pool) {
  proto::AdminRequest request;
  request.mutable_discard_losses();
  return send_to_owner(runtime, pool, request);
}

Task<Status> replace_disk(Runtime& runtime, DiskLocator disk, bool accepts_data_loss) {
  Status status = co_await check_disk_out_of_service(runtime, disk);
  if (status && !accepts_data_loss) {
    const auto check = retry_refused_request(
        runtime, std::bind_front(check_disk_redundant, std::ref(runtime), disk));
    status = co_await check;
    // The disk may have returned meanwhile.
    if (status) status = co_await check_disk_out_of_service(runtime, disk);
  }
  if (!status) co_return status;
  const Result<uint64_t> disk_id = co_await install_disk(runtime, disk, accepts_data_loss);
  if (!disk_id) co_return forward_error(disk_id);
  const std::function<Task<Status>()> send_change =
      std::bind_front(accept_replacement, std::ref(runtime), disk, accepts_data_loss);
  const std::function<bool(const proto::DataDiskStatus&)> is_accepted =
      [&disk_id](const proto::DataDiskStatus& current) { return current.disk_id() == *disk_id; };
  // After a loss of several disks, the pool can write only once the others are replaced too.
  co_return co_await commit_disk_change(runtime, disk, is_accepted, send_change,
                                        /*may_stay_uncommitted=*/true);
}

Task<Result<size_t>> add_disks(Runtime& runtime, PoolLocator pool) {
  const PoolView view = co_await fetch_pool_view(runtime, pool, kRequestTimeout);
  const Result<proto::RedundancyStatus> redundancy = get_redundancy_status(view);
  if (!redundancy) co_return forward_error(redundancy);
  const size_t columns_per_shelf = std::max(redundancy->parity_column_count(), 1U);
  std::vector<DiskLocator> new_disks;
  for (const size_t shelf_index : list_active_shelves(pool, *redundancy)) {
    const auto slots = co_await list_empty_slots(runtime, pool, shelf_index, columns_per_shelf);
    if (!slots) co_return forward_error(slots);
    for (const DiskAddress address : *slots) new_disks.push_back({pool, address});
  }
  // An installation gives the file a new ID, which would make the pool's own disk a replacement.
  for (const DiskLocator& disk : new_disks) {
    const Result<proto::DataDiskStatus> status = find_disk_status(view, disk);
    if (!status || status->used_bytes() == 0) continue;
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "disk {} was added earlier and holds data, but its shelf has not opened it; "
        "restore its file and the shelf's cluster file, and restart the shelf",
        get_data_disk_name(pool, disk.address));
  }
  // One at a time, because each installation briefly disconnects a shelf from the owner.
  for (const DiskLocator& disk : new_disks) {
    const Result<uint64_t> disk_id =
        co_await install_disk(runtime, disk, /*accepts_data_loss=*/false);
    if (!disk_id) co_return forward_error(disk_id);
  }
  co_return new_disks.size();
}

Task<Result<uint64_t>> grow_disks(Runtime& runtime, PoolLocator pool) {
  const PoolView view = co_await fetch_pool_view(runtime, pool, kRequestTimeout);
  Result<proto::RedundancyStatus> redundancy = get_redundancy_status(view);
  if (!redundancy) co_return forward_error(redundancy);
  if (!std::ranges::all_of(redundancy->disks(), is_disk_in_service)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "pool {} has a disk that is out of service; start or replace those that "
                         "`pairstore disk list` shows, and repeat the command",
                         pool.get_pool().name);
  }
  const uint64_t size_bytes =
      get_target_data_disk_size(pool.get_pool(), std::max(redundancy->parity_column_count(), 1U),
                                list_active_shelves(pool, *redundancy).size());
  const ShelfRequest request{.offset = size_bytes, .opcode = ShelfOpcode::kGrowDisks};
  // One at a time, because each request briefly disconnects a shelf from the owner.
  for (const size_t shelf_index : list_active_shelves(pool, *redundancy)) {
    const auto state = co_await send_shelf_request(runtime, pool, shelf_index, request);
    if (!state) co_return forward_error(state);
    redundancy = co_await wait_for_disks(runtime, pool, shelf_index, *state);
    if (!redundancy) co_return forward_error(redundancy);
  }
  if (!redundancy->lacks_parity_reserve()) co_return size_bytes;
  if (pool.get_pair().has_devices()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the devices of pool {} are too small for its capacity with the parity "
                         "reserve; lower the capacity, or add disks or shelves",
                         pool.get_pool().name);
  }
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "disks of {} are too small for the capacity that the owner of pool {} runs "
                       "with; use the controllers' cluster file, or first run `pairstore disk add`",
                       format_size(size_bytes), pool.get_pool().name);
}

}  // namespace pairstore
