#pragma once

#include "base/lifetime_guard.h"
#include "base/remote_task_runner.h"
#include "shelf/client/shelf_reservation.h"
#include "store/worker/delegated_sessions.h"
#include "store/worker/read_dispatcher.h"
#include "store/worker/store_worker.h"

namespace pairstore {

class LogStore;
class StoreReader;
struct StoreCaches;

// A Store for a pool's event loop that runs a LogStore on the StoreWorker, and reads on its
// reader threads, so that checkpoints, garbage collection and disk reads take no time from the
// hosts' requests.
// Status queries return what the worker last published: it does so after each checkpoint and each
// change of a disk's state, and periodically. Only an operator's disk commands wait for the worker.
class StoreProxy final : public Store, private DiskManager, private StoreReaders {
 public:
  // environment.disks is reservation. The environment's callbacks run on the pool's event loop.
  StoreProxy(StoreWorker& worker, ShelfReservation& reservation, StoreEnvironment environment);
  StoreProxy(const StoreProxy&) = delete;
  StoreProxy& operator=(const StoreProxy&) = delete;
  ~StoreProxy() override;

  // Blocks until all threads have stopped using the memory of the checkpoint's batch and of reads.
  // Call it before that memory is freed. No callback runs afterwards, and only destruction may
  // follow.
  void close();

  Task<Status> open(std::string root) override;
  Task<Result<Bytes>> read_metadata() override;
  void start_read(StoreRead read) override;
  StoreReaders* find_readers() override {
    return readers_.empty() ? nullptr : static_cast<StoreReaders*>(this);
  }
  Task<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override;
  Task<Result<VolumeDifference>> compare_volumes(BlockRange range, VolumeId base_id) override;
  Task<std::vector<BlockSharing>> find_block_sharing(BlockRange range) override;
  Task<ExclusiveBlockCounts> count_exclusive_blocks(uint64_t position) override;
  Task<std::optional<SharedBlockCount>> count_shared_blocks(VolumeId volume_id,
                                                            uint64_t first_block) override;
  Task<Result<std::string>> write_checkpoint(const CheckpointBatch& batch) override;
  Task<> compress_ahead(CheckpointBatch& batch) override;
  void defer_writes(Duration duration) override;
  void confirm_checkpoint() override;
  void handle_disk_state_change() override;

  [[nodiscard]] uint64_t get_used_bytes() const override;
  [[nodiscard]] uint64_t get_saved_bytes() const override;
  [[nodiscard]] CompressedSize get_family_size(VolumeId volume_id) const override;
  [[nodiscard]] uint64_t get_volume_used_bytes(VolumeId volume_id) const override;
  [[nodiscard]] uint64_t get_volume_private_bytes(
      VolumeId volume_id, std::optional<uint64_t> max_shared_bytes) const override;
  [[nodiscard]] bool is_reclaiming() const override;
  [[nodiscard]] StoreUsage get_usage() const override;
  [[nodiscard]] std::string get_checkpoint_obstacle() const override;
  [[nodiscard]] std::shared_ptr<const LossReport> get_loss_report() const override;
  Status discard_unreadable_data() override;
  DiskManager& get_disk_manager() override { return *this; }

 private:
  struct Backend;
  struct PublishedStatus;

  [[nodiscard]] proto::RedundancyStatus get_redundancy_status() const override;
  Status fail_disk(DiskAddress disk) override;
  Status accept_replacement(DiskAddress disk, bool accepts_data_loss) override;
  Status add_shelf(size_t shelf_index) override;
  Status retire_shelf(size_t shelf_index) override;
  void start_scrub() override;

  [[nodiscard]] size_t get_count() const override { return readers_.size(); }
  [[nodiscard]] WorkerLoop& get_loop(size_t reader_index) const override {
    return worker_.get_readers()[reader_index].get_loop();
  }
  [[nodiscard]] const ReadView& get_view() const override { return dispatcher_->get_view(); }
  void pin_view(const ReadView& view) override { dispatcher_->pin_view(view); }
  void unpin_view(const ReadView& view) override { dispatcher_->unpin_view(view); }
  void start_read(size_t reader_index, const ReadView& view, StoreRead& read) override;

  // Starts a task on the worker, and returns its result.
  template <typename T>
  Task<T> run_task(std::function<Task<T>(LogStore&)> start_task);

  // Blocks until the worker has run command, and makes its effect visible in status_.
  void run_disk_command(absl::FunctionRef<void(DiskManager&)> command);
  void set_status(std::shared_ptr<const PublishedStatus> status);
  void switch_view(std::shared_ptr<const ReadView> view);
  void send_read_batch(ReadBatch batch);
  // Calls a copy of function with each StoreReader, on that reader's thread.
  template <typename Function>
  void post_to_readers(const Function& function);

  // For the thread of loop.
  void post_to_pool_loop(WorkerLoop& loop, Callback<> callback) const;
  DelegatedShelfSessions::Callbacks make_session_callbacks(WorkerLoop& loop,
                                                           Callback<> on_disk_state_change);
  Callback<ReadBatch> make_result_callback(WorkerLoop& loop);
  void create_reader(size_t reader_index, Epoch epoch);

  // The remaining methods run on the worker.
  void create_backend(Epoch epoch);
  Task<> commit_root(std::string root);
  std::shared_ptr<const PublishedStatus> collect_status();
  void publish_status();
  // Pins the latest checkpoint until the dispatcher unpins it, and publishes its segments.
  std::shared_ptr<const ReadView> publish_checkpoint();
  template <typename T>
  Task<std::pair<T, std::shared_ptr<const ReadView>>> publish_state_after(Task<T> task);

  StoreWorker& worker_;
  WorkerLoop& loop_;
  ShelfReservation& reservation_;
  StoreEnvironment environment_;
  LifetimeGuard lifetime_;  // Until close().
  RemoteTaskRunner task_runner_;
  std::shared_ptr<StoreCaches> caches_;
  std::unique_ptr<Backend> backend_;                   // Only for the worker.
  std::vector<std::unique_ptr<StoreReader>> readers_;  // Each is only for its own thread.
  size_t read_batch_count_ = 0;
  std::optional<ReadDispatcher> dispatcher_;  // Until close().
  // The used space changes at the moment of confirm_checkpoint().
  std::shared_ptr<const ReadView> confirmed_view_ = std::make_shared<ReadView>();
  std::shared_ptr<const ReadView> unconfirmed_view_;
  std::shared_ptr<const PublishedStatus> status_;
  Task<> commit_task_;
};

}  // namespace pairstore
