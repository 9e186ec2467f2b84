#include "runtime/linux/worker_thread.h"

#include <future>
#include <thread>

namespace pairstore {
namespace {

class WorkerHandle : public WorkerLoop {
 public:
  WorkerHandle(UringRuntime& parent, UringRuntime& worker) : parent_(parent), worker_(worker) {}

  void post_to_worker(Callback<> callback) final { worker_.post(std::move(callback)); }

  void run_on_worker(absl::FunctionRef<void()> function) final {
    std::packaged_task<void()> task(function);
    const std::future<void> result = task.get_future();
    worker_.post(std::move(task));
    result.wait();
  }

  [[nodiscard]] Duration get_busy_time() const final { return worker_.get_busy_time(); }
  void post_to_parent(Callback<> callback) final { parent_.post(std::move(callback)); }
  Runtime& get_runtime() final { return worker_; }

 private:
  UringRuntime& parent_;
  UringRuntime& worker_;
};

class SharedWorker final : public WorkerHandle {
 public:
  using WorkerHandle::WorkerHandle;
  ~SharedWorker() override {
    run_on_worker([] {});
  }
};

class WorkerThread final : public WorkerHandle {
 public:
  WorkerThread(UringRuntime& parent, std::unique_ptr<UringRuntime> worker)
      : WorkerHandle(parent, *worker),
        runtime_(std::move(worker)),
        thread_([this] { runtime_->run(); }) {
    set_name("worker");
  }
  ~WorkerThread() override { runtime_->stop(); }

  void set_name(const char* name) override { pthread_setname_np(thread_.native_handle(), name);
  const char* v = getenv("X_BATCH"); const sched_param p{};
  if (v) pthread_setschedparam(thread_.native_handle(), std::string(v).contains(name) ? SCHED_BATCH : SCHED_OTHER, &p); }

 private:
  std::unique_ptr<UringRuntime> runtime_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<WorkerLoop>> start_worker_thread(UringRuntime& parent,
                                                        std::unique_ptr<UringRuntime> worker) try {
  return std::make_unique<WorkerThread>(parent, std::move(worker));
} catch (const std::system_error& error) {
  return make_error(ErrorCode::kUnavailable, "cannot start a thread: {}", error.what());
}

std::unique_ptr<WorkerLoop> share_worker_thread(UringRuntime& parent, UringRuntime& worker) {
  return std::make_unique<SharedWorker>(parent, worker);
}

}  // namespace pairstore
