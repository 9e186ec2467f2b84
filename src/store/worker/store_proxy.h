#pragma once

#include "base/lifetime_guard.h"
#include "base/remote_task_runner.h"
#include "shelf/client/shelf_reservation.h"
#include "store/map/block_map.h"
#include "store/worker/store_worker.h"

namespace pairstore {

class LogStore;

// A Store for a pool's event loop that runs a LogStore on the StoreWorker, so that checkpoints,
// garbage collection and disk reads take no time from the hosts' requests. Calls keep their order.
// Status queries return what the worker last published: it does so after each checkpoint and each
// change of a disk's state, and periodically. Only an operator's disk commands wait for the worker.
class StoreProxy final : public Store, private DiskManager {
 public:
  // environment.disks is reservation. The environment's callbacks run on the pool's event loop.
  StoreProxy(StoreWorker& worker, ShelfReservation& reservation, StoreEnvironment environment);
  StoreProxy(const StoreProxy&) = delete;
  StoreProxy& operator=(const StoreProxy&) = delete;
  ~StoreProxy() override;

  // Blocks until the worker has stopped using the memory of the checkpoint's batch and of reads.
  // Call it before that memory is freed. No callback runs afterwards, and only destruction may
  // follow.
  void close();

  Task<Status> open(std::string root) override;
  Task<Result<Bytes>> read_metadata() override;
  void read_sectors(BlockRange range, SectorMasks unneeded_sectors, MutableByteSpan destination,
                    Callback<Status> on_complete) override;
  Task<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override;
  Task<Result<VolumeDifference>> compare_volumes(BlockRange range, VolumeId base_id) override;
  Task<std::vector<BlockSharing>> find_block_sharing(BlockRange range) override;
  Task<ExclusiveBlockCounts> count_exclusive_blocks(uint64_t position) override;
  Task<Result<std::string>> write_checkpoint(const CheckpointBatch& batch) override;
  void confirm_checkpoint() override;
  void handle_disk_state_change() override;

  [[nodiscard]] uint64_t get_used_bytes() const override;
  [[nodiscard]] uint64_t get_volume_used_bytes(VolumeId volume_id) const override;
  [[nodiscard]] uint64_t get_volume_private_bytes(VolumeId volume_id) const override;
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
  void start_scrub() override;

  // Returns a callback for one call on the worker, which runs callback on the pool's loop.
  template <typename T>
  Callback<T> bind_to_pool_loop(Callback<T> callback) const;
  // Starts a task on the worker, and returns its result.
  template <typename T>
  Task<T> run_task(std::function<Task<T>(LogStore&)> start_task);

  // Blocks until the worker has run command, and makes its effect visible in status_.
  void run_disk_command(absl::FunctionRef<void(DiskManager&)> command);
  void set_status(std::shared_ptr<const PublishedStatus> status);

  // The remaining methods run on the worker.
  void create_backend(Epoch epoch);
  void post_to_pool_loop(Callback<> callback) const;
  Task<> commit_root(std::string root);
  std::shared_ptr<const PublishedStatus> collect_status();
  void publish_status();
  template <typename T>
  Task<std::pair<T, BlockMapState>> publish_state_after(Task<T> task);

  StoreWorker& worker_;
  WorkerLoop& loop_;
  ShelfReservation& reservation_;
  StoreEnvironment environment_;
  LifetimeGuard lifetime_;  // Until close().
  RemoteTaskRunner task_runner_;
  std::unique_ptr<Backend> backend_;  // Only for the worker.
  // Copies of the store's, so that the used space changes at the moment of confirm_checkpoint().
  BlockMapState confirmed_map_;
  BlockMapState unconfirmed_map_;
  std::shared_ptr<const PublishedStatus> status_;
  Task<> commit_task_;
};

}  // namespace pairstore
