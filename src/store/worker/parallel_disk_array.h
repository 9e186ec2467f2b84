#pragma once

#include <absl/container/btree_map.h>

#include "base/lifetime_guard.h"
#include "store/worker/delegated_sessions.h"
#include "store/worker/store_worker.h"

namespace pairstore {

// The disks of a store's worker. An encoder thread encrypts and sends the writes of the SharedSends
// that it has produced, over its own connections. All else uses the worker's connections.
//
// To its caller it behaves like one connection to each shelf: a session that fails on any thread
// has ended on the worker before the first of its writes fails there.
class ParallelDiskArray final : public DiskArray {
 public:
  // Only for the worker's thread, on which the callbacks run too.
  ParallelDiskArray(StoreWorker& worker, Epoch epoch, DelegatedShelfSessions::Callbacks callbacks);
  ParallelDiskArray(const ParallelDiskArray&) = delete;
  ParallelDiskArray& operator=(const ParallelDiskArray&) = delete;
  // Blocks until the encoder threads have dropped their sessions.
  ~ParallelDiskArray() override;

  // See DelegatedShelfSessions::set_session().
  void set_session(size_t shelf_index, ShelfSession session) {
    sessions_.set_session(shelf_index, std::move(session));
  }

  [[nodiscard]] EncoderThreads get_encoder_threads();

  [[nodiscard]] DiskState get_disk_state(DiskAddress disk) const override {
    return sessions_.get_disk_state(disk);
  }
  void read(DiskAddress disk, uint64_t offset, size_t length,
            Callback<Result<ByteSpan>> on_complete) override {
    sessions_.read(disk, offset, length, std::move(on_complete));
  }
  void write(DiskAddress disk, uint64_t offset, std::span<const ByteSpan> parts,
             Durability durability, Callback<Status> on_complete) override;
  // A shelf's sync covers the answered writes of all connections.
  void sync(DiskAddress disk, Callback<Status> on_complete) override {
    sessions_.sync(disk, std::move(on_complete));
  }
  void reinstall_disk(DiskAddress disk, uint64_t size_bytes) override {
    sessions_.reinstall_disk(disk, size_bytes);
  }
  void install_spare(DiskAddress disk, uint64_t size_bytes) override {
    sessions_.install_spare(disk, size_bytes);
  }

 private:
  struct Sender {
    WorkerLoop& loop;
    std::optional<DelegatedShelfSessions> sessions;  // Only for the thread of loop.
  };

  struct PendingWrite {
    size_t shelf_index;
    uint64_t session_token;
    Callback<Status> on_complete;
  };

  DelegatedShelfSessions::Callbacks intercept_state_changes(
      DelegatedShelfSessions::Callbacks callbacks);
  void add_sender(StoreThread& thread, Epoch epoch);
  // Passes each session that has started or ended on the worker to the senders.
  void forward_sessions();
  // For the senders' threads.
  void post_to_worker(Callback<> callback) const;
  void finish_write(uint64_t write_id, Status status);

  WorkerLoop& worker_loop_;
  LifetimeGuard lifetime_;
  std::deque<Sender> senders_;
  std::vector<uint64_t> forwarded_tokens_;  // By shelf index.
  absl::btree_map<uint64_t, PendingWrite> pending_writes_;
  uint64_t last_write_id_ = 0;
  DelegatedShelfSessions sessions_;
};

}  // namespace pairstore
