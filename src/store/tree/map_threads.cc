#include "store/tree/map_threads.h"

namespace pairstore {
namespace {

// Drops the callbacks of its outstanding reads when it is destroyed, although disks lives on.
class ReadOnlyDisks final : public DiskArray {
 public:
  explicit ReadOnlyDisks(DiskArray& disks) : disks_(disks) {}

  [[nodiscard]] DiskState get_disk_state(DiskAddress disk) const override {
    return disks_.get_disk_state(disk);
  }
  void read(DiskAddress disk, uint64_t offset, size_t length,
            Callback<Result<ByteSpan>> on_complete) override {
    disks_.read(disk, offset, length,
                [lifetime = lifetime_.make_observer(),
                 on_complete = std::move(on_complete)](Result<ByteSpan> result) mutable {
                  if (!lifetime.expired()) on_complete(std::move(result));
                });
  }
  void write(DiskAddress /*disk*/, uint64_t /*offset*/, std::span<const ByteSpan> /*parts*/,
             Durability /*durability*/, Callback<Status> /*on_complete*/) override {
    PAIRSTORE_CHECK(false);
  }
  void sync(DiskAddress /*disk*/, Callback<Status> /*on_complete*/) override {
    PAIRSTORE_CHECK(false);
  }

 private:
  DiskArray& disks_;
  LifetimeGuard lifetime_;
};

}  // namespace

struct MapThreads::ThreadState {
  ThreadState(Clock& clock, DiskArray& disk_array, PageCache& cache)
      : disks(disk_array), array(clock, disks), slicer(clock), pages(array, slicer, cache) {}

  ReadOnlyDisks disks;
  stripes::ArrayReplica array;
  std::shared_ptr<const stripes::ArrayLayout> layout;
  TimeSlicer slicer;
  PageStore pages;
  TaskSet jobs;
};

MapThreads::MapThreads(EncoderThreads threads, stripes::LayoutPublisher& layouts, PageCache& cache)
    : store_loop_(threads.store_loop), layouts_(layouts), threads_(threads.loops.size()) {
  for (size_t index = 0; index < threads_.size(); ++index) {
    Thread& thread = threads_[index];
    thread.loop = threads.loops[index];
    thread.loop->post_to_worker([&thread, &cache, index, get_disks = threads.get_disks] {
      thread.state =
          std::make_unique<ThreadState>(thread.loop->get_runtime(), get_disks(index), cache);
    });
  }
}

MapThreads::~MapThreads() {
  for (Thread& thread : threads_) thread.loop->run_on_worker([&thread] { thread.state.reset(); });
}

void MapThreads::post_job(Job<Callback<>> job) {
  Thread& thread = *std::ranges::min_element(threads_, {}, &Thread::job_count);
  ++thread.job_count;
  thread.loop->post_to_worker(
      [this, &thread, layout = layouts_.get_layout(), job = std::move(job)]() mutable {
        ThreadState& state = *thread.state;
        if (std::exchange(state.layout, layout) != layout) state.array.set_layout(*layout);
        state.jobs.add_task(run_job(thread, std::move(job)));
      });
}

Task<> MapThreads::run_job(Thread& thread, Job<Callback<>> job) {
  const Task<Callback<>> task = job({thread.state->array, thread.state->pages});
  Callback<> deliver_result = co_await task;
  store_loop_->post_to_worker([&thread, lifetime = lifetime_.make_observer(),
                               deliver_result = std::move(deliver_result)]() mutable {
    if (lifetime.expired()) return;
    --thread.job_count;
    deliver_result();
  });
}

}  // namespace pairstore
