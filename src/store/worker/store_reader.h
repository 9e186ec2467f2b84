#pragma once

#include "base/lifetime_guard.h"
#include "base/test_hooks.h"
#include "store/log/block_reader.h"
#include "store/stripes/array_replica.h"
#include "store/worker/delegated_sessions.h"
#include "store/worker/read_executor.h"

namespace pairstore {

// What a front-end thread holds of a pool's store during one epoch. It writes nothing and reports
// no damage: the worker repeats each read that fails here.
class StoreReader {
 public:
  struct Dependencies {
    WorkerLoop& loop;
    ShelfClients& shelves;
    Epoch epoch;
    DelegatedShelfSessions::Callbacks session_callbacks;
    std::shared_ptr<StoreCaches> caches;
    CipherFactory make_cipher;
    // Starts the read on the worker, where its last argument then runs.
    Callback<const ReadView&, const StoreRead&, Callback<Status>> read_on_worker;
    Callback<ReadBatch> on_results;
  };

  explicit StoreReader(Dependencies dependencies)
      : loop_(dependencies.loop),
        read_on_worker_(std::move(dependencies.read_on_worker)),
        sessions_(dependencies.shelves, dependencies.epoch,
                  std::move(dependencies.session_callbacks),
                  DelegatedShelfSessions::Access::kReadOnly),
        caches_(std::move(dependencies.caches)),
        array_(loop_.get_runtime(), sessions_),
        pages_(array_, caches_->pages),
        blocks_(
            loop_.get_runtime(), pages_, caches_->data, [](FamilyId, BlockInterval) {},
            dependencies.make_cipher, &read_ahead_),
        executor_(loop_.get_runtime(), std::bind_front(&StoreReader::start_read, this),
                  std::move(dependencies.on_results)) {}

  DelegatedShelfSessions& get_sessions() { return sessions_; }
  ReadExecutor& get_executor() { return executor_; }
  void set_layout(const stripes::ArrayLayout& layout) { array_.set_layout(layout); }
  void switch_view(const ReadView& view) { blocks_.switch_view(view); }

  // Implements StoreReaders::start_read().
  void start_read(const ReadView& view, StoreRead& read) {
    blocks_.read_sectors(view, read, [this, &view, &read](const Status& status) {
      status ? read.on_complete({}) : repeat_on_worker(view, read);
    });
  }

 private:
  void repeat_on_worker(const ReadView& view, StoreRead& read) {
    record_probe("store.read_repeated_on_worker");
    read_on_worker_(view, read,
                    [&loop = loop_, &read, lifetime = lifetime_.make_observer()](Status status) {
                      loop.post_to_worker([&read, lifetime, status = std::move(status)] {
                        if (!lifetime.expired()) read.on_complete(status);
                      });
                    });
  }

  WorkerLoop& loop_;
  Callback<const ReadView&, const StoreRead&, Callback<Status>> read_on_worker_;
  DelegatedShelfSessions sessions_;
  std::shared_ptr<StoreCaches> caches_;
  stripes::ArrayReplica array_;
  PageStore pages_;
  ReadAhead read_ahead_{array_};
  BlockReader blocks_;
  ReadExecutor executor_;
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
