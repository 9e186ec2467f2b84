#include "store/worker/store_proxy.h"

#include "protocol/disks.pb.h"
#include "store/log/log_store.h"
#include "store/map/block_sharing.h"
#include "store/worker/parallel_disk_array.h"
#include "store/worker/store_reader.h"

namespace pairstore {
namespace {

template <typename T>
using WithView = std::pair<T, std::shared_ptr<const ReadView>>;  // Null after an error.

constexpr Duration kStatusInterval = std::chrono::milliseconds(100);

Task<> forward_completion(Task<> task, Callback<> on_complete) {
  co_await task;
  on_complete();
}

Task<std::monostate> add_empty_result(Task<> task) {
  co_await task;
  co_return std::monostate();
}

}  // namespace

struct StoreProxy::Backend {
  ParallelDiskArray disks;
  std::optional<LogStore> store;
  std::optional<ReadExecutor> executor;
  std::map<uint64_t, std::shared_ptr<const PinnedCheckpoint>> pins;  // By checkpoint number.
  std::unique_ptr<Timer> status_timer;  // Null until the store is open.
  uint64_t status_count = 0;
  Task<> prefetch_task;
};

struct StoreProxy::PublishedStatus {
  uint64_t sequence_number = 0;
  StoreUsage usage;
  std::string checkpoint_obstacle;
  proto::RedundancyStatus redundancy;
  std::shared_ptr<const LossReport> losses = std::make_shared<LossReport>();
  std::shared_ptr<const stripes::ArrayLayout> layout;  // Null without readers.
};

StoreProxy::StoreProxy(StoreWorker& worker, ShelfReservation& reservation,
                       StoreEnvironment environment)
    : worker_(worker),
      loop_(worker.get_loop()),
      reservation_(reservation),
      environment_(std::move(environment)),
      task_runner_(std::bind_front(&WorkerLoop::post_to_worker, &loop_),
                   std::bind_front(&StoreProxy::post_to_pool_loop, this, std::ref(loop_))),
      caches_(std::make_shared<StoreCaches>(environment_.pool)),
      readers_(worker.get_readers().size()),
      status_(std::make_shared<PublishedStatus>()) {
  dispatcher_.emplace(environment_.runtime,
                      ReadDispatcher::Callbacks{
                          .send_batch = std::bind_front(&StoreProxy::send_read_batch, this),
                          .unpin_checkpoint = [this](uint64_t number) {
                            loop_.post_to_worker([this, number] { backend_->pins.erase(number); });
                          }});
  const Epoch epoch = reservation.get_epoch();
  loop_.post_to_worker([this, epoch] { create_backend(epoch); });
  for (size_t index = 0; index < readers_.size(); ++index) {
    worker_.get_readers()[index].get_loop().post_to_worker(
        [this, index, epoch] { create_reader(index, epoch); });
  }
  handle_disk_state_change();
}

StoreProxy::~StoreProxy() { close(); }

void StoreProxy::close() {
  if (!lifetime_.is_alive()) return;
  for (size_t index = 0; index < readers_.size(); ++index) {
    worker_.get_readers()[index].get_loop().run_on_worker([&] { readers_[index].reset(); });
  }
  loop_.run_on_worker([this] {
    task_runner_.cancel_tasks();
    backend_->prefetch_task = {};
    worker_.get_state().cache_release_task = backend_->store->release_caches();
    backend_.reset();
  });
  lifetime_.end_lifetime();
  dispatcher_.reset();
  // Freeing the layers of many snapshots would delay a handover.
  loop_.post_to_worker([view = std::exchange(confirmed_view_, std::make_shared<ReadView>())] {});
  commit_task_ = {};
}

DelegatedShelfSessions::Callbacks StoreProxy::make_session_callbacks(
    WorkerLoop& loop, Callback<> on_disk_state_change) {
  return {.on_disk_state_change = std::move(on_disk_state_change),
          .on_session_failure =
              [this, &loop](size_t shelf_index, uint64_t token, const Error& cause) {
                post_to_pool_loop(
                    loop, [=, this] { reservation_.end_session(shelf_index, token, cause); });
              },
          .on_conflict =
              [this, &loop](const Error& error) {
                post_to_pool_loop(
                    loop, [this, error] { reservation_.handle_reservation_conflict(error); });
              }};
}

Callback<ReadBatch> StoreProxy::make_result_callback(WorkerLoop& loop) {
  return [this, &loop](ReadBatch batch) {
    post_to_pool_loop(loop,
                      [this, batch = std::move(batch)] { dispatcher_->handle_results(batch); });
  };
}

void StoreProxy::create_backend(Epoch epoch) {
  DelegatedShelfSessions::Callbacks callbacks = make_session_callbacks(loop_, [this] {
    backend_->store->handle_disk_state_change();
    publish_status();
  });
  // NOLINTNEXTLINE(modernize-make-unique): it cannot take designated initializers.
  backend_.reset(new Backend{.disks = {worker_, epoch, std::move(callbacks)}});
  StoreEnvironment environment{
      .runtime = loop_.get_runtime(),
      .disks = backend_->disks,
      .pool = environment_.pool,
      .logger = environment_.logger,
      .request_checkpoint =
          [this] { post_to_pool_loop(loop_, [this] { environment_.request_checkpoint(); }); },
      .commit_root = std::bind_front(&StoreProxy::commit_root, this),
      .encoder_threads = backend_->disks.get_encoder_threads(),
      .host_latencies = &worker_.get_host_latencies(),
      .make_cipher = environment_.make_cipher};
  LogStore& store = backend_->store.emplace(std::move(environment), TreeShape(), caches_);
  backend_->executor.emplace(
      loop_.get_runtime(),
      [&store](const ReadView& view, StoreRead& read) {
        store.read_view(view, read, std::move(read.on_complete));
      },
      make_result_callback(loop_));
}

void StoreProxy::create_reader(size_t reader_index, Epoch epoch) {
  StoreThread& thread = worker_.get_readers()[reader_index];
  WorkerLoop& loop = thread.get_loop();
  const auto read_on_worker = [this](const ReadView& view, const StoreRead& read,
                                     Callback<Status> on_complete) {
    loop_.post_to_worker([this, &view, &read, on_complete = std::move(on_complete)]() mutable {
      backend_->store->read_view(view, read, std::move(on_complete));
    });
  };
  readers_[reader_index] = std::make_unique<StoreReader>(
      StoreReader::Dependencies{.loop = loop,
                                .shelves = thread.get_state().shelves,
                                .epoch = epoch,
                                .session_callbacks = make_session_callbacks(loop, [] {}),
                                .caches = caches_,
                                .make_cipher = environment_.make_cipher,
                                .read_on_worker = read_on_worker,
                                .on_results = make_result_callback(loop)});
}

void StoreProxy::post_to_pool_loop(WorkerLoop& loop, Callback<> callback) const {
  loop.post_to_parent(
      [lifetime = lifetime_.make_observer(), callback = std::move(callback)]() mutable {
        if (!lifetime.expired()) callback();
      });
}

template <typename Function>
void StoreProxy::post_to_readers(const Function& function) {
  for (size_t index = 0; index < readers_.size(); ++index) {
    worker_.get_readers()[index].get_loop().post_to_worker(
        [this, index, function] { function(*readers_[index]); });
  }
}

void StoreProxy::send_read_batch(ReadBatch batch) {
  if (readers_.empty()) {
    loop_.post_to_worker(
        [this, batch = std::move(batch)] { backend_->executor->start_reads(batch); });
    return;
  }
  const size_t index = read_batch_count_++ % readers_.size();
  get_loop(index).post_to_worker([this, index, batch = std::move(batch)] {
    readers_[index]->get_executor().start_reads(batch);
  });
}

void StoreProxy::switch_view(std::shared_ptr<const ReadView> view) {
  dispatcher_->switch_view(view);
  post_to_readers([view = std::move(view)](StoreReader& reader) { reader.switch_view(*view); });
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
                      .usage = store.get_usage(),
                      .checkpoint_obstacle = store.get_checkpoint_obstacle(),
                      .redundancy = store.get_disk_manager().get_redundancy_status(),
                      .losses = store.get_loss_report(),
                      .layout = readers_.empty() ? nullptr : store.refresh_layout()});
}

void StoreProxy::publish_status() {
  if (!backend_->status_timer) return;
  post_to_pool_loop(loop_, [this, status = collect_status()] { set_status(status); });
  backend_->status_timer->start(loop_.get_runtime().get_tick_delay(kStatusInterval));
}

void StoreProxy::set_status(std::shared_ptr<const PublishedStatus> status) {
  if (status->sequence_number <= status_->sequence_number) return;
  if (status->layout != status_->layout) {
    post_to_readers([layout = status->layout](StoreReader& reader) { reader.set_layout(*layout); });
  }
  status_ = std::move(status);
}

std::shared_ptr<const ReadView> StoreProxy::publish_checkpoint() {
  if (!backend_->status_timer) {
    backend_->status_timer = loop_.get_runtime().create_timer([this] { publish_status(); });
  }
  publish_status();
  const std::shared_ptr<const PinnedCheckpoint> pin = backend_->store->pin_latest_checkpoint();
  backend_->pins[pin->view->checkpoint_number] = pin;
  return pin->view;
}

template <typename T>
Task<WithView<T>> StoreProxy::publish_state_after(Task<T> task) {
  T result = co_await task;
  if (result) co_return WithView<T>(std::move(result), publish_checkpoint());
  publish_status();
  co_return WithView<T>(std::move(result), nullptr);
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
  Callback<> on_commit = [this, view = publish_checkpoint(),
                          resume = completion.make_callback()]() mutable {
    switch_view(std::move(view));
    loop_.post_to_worker(std::bind_front(std::move(resume), std::monostate()));
  };
  post_to_pool_loop(
      loop_, [this, root = std::move(root), on_commit = std::move(on_commit)]() mutable {
        commit_task_ =
            forward_completion(environment_.commit_root(std::move(root)), std::move(on_commit));
      });
  co_await completion;
}

Task<Status> StoreProxy::open(std::string root) {
  const auto task = run_task<WithView<Status>>(
      [this, root](LogStore& store) { return publish_state_after(store.open(root)); });
  WithView<Status> result = co_await task;
  if (result.first) {
    confirmed_view_ = std::move(result.second);
    // The readers' queues fill with the backlog of a takeover, and the worker's stay short.
    if (!readers_.empty()) {
      loop_.post_to_worker([this] { backend_->prefetch_task = backend_->store->prefetch_map(); });
    }
    switch_view(confirmed_view_);
  }
  co_return result.first;
}

Task<Result<Bytes>> StoreProxy::read_metadata() {
  return run_task<Result<Bytes>>(&LogStore::read_metadata);
}

void StoreProxy::start_read(StoreRead read) { dispatcher_->start_read(std::move(read)); }

void StoreProxy::start_read(size_t reader_index, const ReadView& view, StoreRead& read) {
  readers_[reader_index]->start_read(view, read);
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

Task<std::optional<SharedBlockCount>> StoreProxy::count_shared_blocks(VolumeId volume_id,
                                                                      uint64_t first_block) {
  return run_task<std::optional<SharedBlockCount>>(
      [=](LogStore& store) { return store.count_shared_blocks(volume_id, first_block); });
}

Task<Result<std::string>> StoreProxy::write_checkpoint(const CheckpointBatch& batch) {
  const auto task = run_task<WithView<Result<std::string>>>([this, &batch](LogStore& store) {
    return publish_state_after(store.write_checkpoint(batch));
  });
  WithView<Result<std::string>> result = co_await task;
  unconfirmed_view_ = std::move(result.second);
  co_return result.first;
}

Task<> StoreProxy::compress_ahead(CheckpointBatch& batch) {
  if (batch.compressed_volumes.empty()) co_return;
  const auto task = run_task<std::monostate>(
      [&batch](LogStore& store) { return add_empty_result(store.compress_ahead(batch)); });
  co_await task;
}

void StoreProxy::defer_writes(Duration duration) {
  loop_.post_to_worker([this, duration] { backend_->store->defer_writes(duration); });
}

void StoreProxy::confirm_checkpoint() {
  confirmed_view_ = std::exchange(unconfirmed_view_, nullptr);
  switch_view(confirmed_view_);
  loop_.post_to_worker([this] { backend_->store->confirm_checkpoint(); });
}

void StoreProxy::handle_disk_state_change() {
  for (size_t index = 0; index < environment_.pool.get_shelf_count(); ++index) {
    const ShelfSession& session = reservation_.get_session(index);
    loop_.post_to_worker([this, index, session] { backend_->disks.set_session(index, session); });
    post_to_readers([index, session](StoreReader& reader) {
      reader.get_sessions().set_session(index, session);
    });
  }
}

uint64_t StoreProxy::get_used_bytes() const { return confirmed_view_->map.get_used_bytes(); }

uint64_t StoreProxy::get_saved_bytes() const { return confirmed_view_->map.saved_bytes; }

CompressedSize StoreProxy::get_family_size(VolumeId volume_id) const {
  return confirmed_view_->map.get_family_size(volume_id);
}

uint64_t StoreProxy::get_volume_used_bytes(VolumeId volume_id) const {
  return confirmed_view_->map.get_mapped_blocks(volume_id) * kBlockSize;
}

uint64_t StoreProxy::get_volume_private_bytes(VolumeId volume_id,
                                              std::optional<uint64_t> max_shared_bytes) const {
  return count_private_blocks(confirmed_view_->map, volume_id, max_shared_bytes) * kBlockSize;
}

bool StoreProxy::is_reclaiming() const { return confirmed_view_->map.has_sweep(); }

StoreUsage StoreProxy::get_usage() const {
  StoreUsage usage = status_->usage;
  usage.used_bytes = get_used_bytes();
  return usage;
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

Status StoreProxy::add_shelf(size_t shelf_index) {
  Status status;
  run_disk_command([&](DiskManager& disks) { status = disks.add_shelf(shelf_index); });
  return status;
}

Status StoreProxy::retire_shelf(size_t shelf_index) {
  Status status;
  run_disk_command([&](DiskManager& disks) { status = disks.retire_shelf(shelf_index); });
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
