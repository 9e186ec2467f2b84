#include "store/worker/store_proxy.h"

#include "protocol/disks.pb.h"
#include "store/log/log_store.h"
#include "store/map/block_sharing.h"
#include "store/worker/delegated_sessions.h"

namespace pairstore {
namespace {

template <typename T>
using WithMap = std::pair<T, BlockMapState>;

constexpr Duration kStatusInterval = std::chrono::milliseconds(100);

Task<> forward_completion(Task<> task, Callback<> on_complete) {
  co_await task;
  on_complete();
}

}  // namespace

struct StoreProxy::Backend {
  DelegatedShelfSessions disks;
  std::optional<LogStore> store;
  std::unique_ptr<Timer> status_timer;  // Null until the store is open.
  uint64_t status_count = 0;
};

struct StoreProxy::PublishedStatus {
  uint64_t sequence_number = 0;
  uint64_t degraded_bytes = 0;
  std::string checkpoint_obstacle;
  proto::RedundancyStatus redundancy;
  std::shared_ptr<const LossReport> losses = std::make_shared<LossReport>();
};

StoreProxy::StoreProxy(StoreWorker& worker, ShelfReservation& reservation,
                       StoreEnvironment environment)
    : worker_(worker),
      loop_(worker.get_loop()),
      reservation_(reservation),
      environment_(std::move(environment)),
      task_runner_(std::bind_front(&WorkerLoop::post_to_worker, &loop_),
                   std::bind_front(&StoreProxy::post_to_pool_loop, this)),
      status_(std::make_shared<PublishedStatus>()) {
  loop_.post_to_worker([this, epoch = reservation.get_epoch()] { create_backend(epoch); });
  handle_disk_state_change();
}

StoreProxy::~StoreProxy() { close(); }

void StoreProxy::close() {
  if (!lifetime_.is_alive()) return;
  loop_.run_on_worker([this] {
    task_runner_.cancel_tasks();
    worker_.get_state().cache_release_task = backend_->store->release_caches();
    backend_.reset();
  });
  lifetime_.end_lifetime();
  commit_task_ = {};
}

void StoreProxy::create_backend(Epoch epoch) {
  DelegatedShelfSessions::Callbacks callbacks{
      .on_disk_state_change =
          [this] {
            backend_->store->handle_disk_state_change();
            publish_status();
          },
      .on_session_failure =
          [this](size_t shelf_index, uint64_t token, const Error& cause) {
            post_to_pool_loop([=, this] { reservation_.end_session(shelf_index, token, cause); });
          },
      .on_conflict =
          [this](const Error& error) {
            post_to_pool_loop([this, error] { reservation_.handle_reservation_conflict(error); });
          }};
  // NOLINTNEXTLINE(modernize-make-unique): it cannot take designated initializers.
  backend_.reset(new Backend{.disks = {worker_.get_state().shelves, epoch, std::move(callbacks)}});
  backend_->store.emplace(StoreEnvironment{
      .runtime = loop_.get_runtime(),
      .disks = backend_->disks,
      .pool = environment_.pool,
      .logger = environment_.logger,
      .request_checkpoint =
          [this] { post_to_pool_loop([this] { environment_.request_checkpoint(); }); },
      .commit_root = std::bind_front(&StoreProxy::commit_root, this)});
}

void StoreProxy::post_to_pool_loop(Callback<> callback) const {
  loop_.post_to_parent(
      [lifetime = lifetime_.make_observer(), callback = std::move(callback)]() mutable {
        if (!lifetime.expired()) callback();
      });
}

template <typename T>
Callback<T> StoreProxy::bind_to_pool_loop(Callback<T> callback) const {
  return [this, callback = std::move(callback)](T value) mutable {
    post_to_pool_loop([callback = std::move(callback), value = std::move(value)]() mutable {
      callback(std::move(value));
    });
  };
}

template <typename T>
Task<T> StoreProxy::run_task(std::function<Task<T>(LogStore&)> start_task) {
  return task_runner_.run_task<T>(
      [this, start_task = std::move(start_task)] { return start_task(*backend_->store); });
}

std::shared_ptr<const StoreProxy::PublishedStatus> StoreProxy::collect_status() {
  LogStore& store = *backend_->store;
  return std::make_shared<PublishedStatus>(
      PublishedStatus{.sequence_number = ++backend_->status_count,
                      .degraded_bytes = store.get_usage().degraded_bytes,
                      .checkpoint_obstacle = store.get_checkpoint_obstacle(),
                      .redundancy = store.get_disk_manager().get_redundancy_status(),
                      .losses = store.get_loss_report()});
}

void StoreProxy::publish_status() {
  if (!backend_->status_timer) return;
  post_to_pool_loop([this, status = collect_status()] { set_status(status); });
  backend_->status_timer->start(kStatusInterval);
}

void StoreProxy::set_status(std::shared_ptr<const PublishedStatus> status) {
  if (status->sequence_number > status_->sequence_number) status_ = std::move(status);
}

template <typename T>
Task<WithMap<T>> StoreProxy::publish_state_after(Task<T> task) {
  T result = co_await task;
  if (result && !backend_->status_timer) {
    backend_->status_timer = loop_.get_runtime().create_timer([this] { publish_status(); });
  }
  publish_status();
  co_return WithMap<T>(std::move(result), backend_->store->get_latest_map());
}

void StoreProxy::run_disk_command(absl::FunctionRef<void(DiskManager&)> command) {
  std::shared_ptr<const PublishedStatus> status;
  loop_.run_on_worker([&] {
    command(backend_->store->get_disk_manager());
    status = collect_status();
  });
  set_status(std::move(status));
}

Task<> StoreProxy::commit_root(std::string root) {
  Completion<std::monostate> completion;
  Callback<> on_commit = [this, resume = completion.make_callback()]() mutable {
    loop_.post_to_worker(std::bind_front(std::move(resume), std::monostate()));
  };
  post_to_pool_loop([this, root = std::move(root), on_commit = std::move(on_commit)]() mutable {
    commit_task_ =
        forward_completion(environment_.commit_root(std::move(root)), std::move(on_commit));
  });
  co_await completion;
}

Task<Status> StoreProxy::open(std::string root) {
  const auto task = run_task<WithMap<Status>>(
      [this, root](LogStore& store) { return publish_state_after(store.open(root)); });
  WithMap<Status> result = co_await task;
  confirmed_map_ = std::move(result.second);
  co_return result.first;
}

Task<Result<Bytes>> StoreProxy::read_metadata() {
  return run_task<Result<Bytes>>(&LogStore::read_metadata);
}

void StoreProxy::read_sectors(BlockRange range, SectorMasks unneeded_sectors,
                              MutableByteSpan destination, Callback<Status> on_complete) {
  loop_.post_to_worker([this, range, unneeded = std::move(unneeded_sectors), destination,
                        on_result = bind_to_pool_loop(std::move(on_complete))]() mutable {
    loop_.get_runtime().request_polling();
    backend_->store->read_sectors(range, std::move(unneeded), destination, std::move(on_result));
  });
}

Task<Result<std::vector<BlockRange>>> StoreProxy::find_allocated_ranges(BlockRange range) {
  return run_task<Result<std::vector<BlockRange>>>(
      [range](LogStore& store) { return store.find_allocated_ranges(range); });
}

Task<Result<VolumeDifference>> StoreProxy::compare_volumes(BlockRange range, VolumeId base_id) {
  return run_task<Result<VolumeDifference>>(
      [range, base_id](LogStore& store) { return store.compare_volumes(range, base_id); });
}

Task<std::vector<BlockSharing>> StoreProxy::find_block_sharing(BlockRange range) {
  return run_task<std::vector<BlockSharing>>(
      [range](LogStore& store) { return store.find_block_sharing(range); });
}

Task<ExclusiveBlockCounts> StoreProxy::count_exclusive_blocks(uint64_t position) {
  return run_task<ExclusiveBlockCounts>(
      [position](LogStore& store) { return store.count_exclusive_blocks(position); });
}

Task<Result<std::string>> StoreProxy::write_checkpoint(const CheckpointBatch& batch) {
  const auto task = run_task<WithMap<Result<std::string>>>([this, &batch](LogStore& store) {
    return publish_state_after(store.write_checkpoint(batch));
  });
  WithMap<Result<std::string>> result = co_await task;
  unconfirmed_map_ = std::move(result.second);
  co_return result.first;
}

void StoreProxy::confirm_checkpoint() {
  confirmed_map_ = std::exchange(unconfirmed_map_, {});
  loop_.post_to_worker([this] { backend_->store->confirm_checkpoint(); });
}

void StoreProxy::handle_disk_state_change() {
  for (size_t index = 0; index < kShelfCount; ++index) {
    loop_.post_to_worker([this, index, session = reservation_.get_session(index)]() mutable {
      backend_->disks.set_session(index, std::move(session));
    });
  }
}

uint64_t StoreProxy::get_used_bytes() const { return confirmed_map_.used_blocks * kBlockSize; }

uint64_t StoreProxy::get_volume_used_bytes(VolumeId volume_id) const {
  return confirmed_map_.get_mapped_blocks(volume_id) * kBlockSize;
}

uint64_t StoreProxy::get_volume_private_bytes(VolumeId volume_id) const {
  return count_private_blocks(confirmed_map_, volume_id) * kBlockSize;
}

bool StoreProxy::is_reclaiming() const { return confirmed_map_.has_sweep(); }

StoreUsage StoreProxy::get_usage() const {
  return {.used_bytes = get_used_bytes(), .degraded_bytes = status_->degraded_bytes};
}

std::string StoreProxy::get_checkpoint_obstacle() const { return status_->checkpoint_obstacle; }

std::shared_ptr<const LossReport> StoreProxy::get_loss_report() const { return status_->losses; }

proto::RedundancyStatus StoreProxy::get_redundancy_status() const { return status_->redundancy; }

Status StoreProxy::fail_disk(DiskAddress disk) {
  Status status;
  run_disk_command([&](DiskManager& disks) { status = disks.fail_disk(disk); });
  return status;
}

Status StoreProxy::accept_replacement(DiskAddress disk, bool accepts_data_loss) {
  Status status;
  run_disk_command(
      [&](DiskManager& disks) { status = disks.accept_replacement(disk, accepts_data_loss); });
  return status;
}

Status StoreProxy::discard_unreadable_data() {
  Status status;
  loop_.run_on_worker([&] { status = backend_->store->discard_unreadable_data(); });
  return status;
}

void StoreProxy::start_scrub() {
  run_disk_command([](DiskManager& disks) { disks.start_scrub(); });
}

}  // namespace pairstore
