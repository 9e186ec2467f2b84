#pragma once

#include <future>
#include <map>
#include <thread>

#include "base/task_set.h"
#include "host/client/pool_client.h"
#include "runtime/linux/uring_runtime.h"

namespace pairstore {

// Blocking, thread-safe access to the pools, through one persistent PoolClient for each on an event
// loop thread. A call waits only for the pools that it names.
class PoolGateway {
 public:
  // The thread of execute_queries() calls on_answer with the name of each pool that has answered.
  explicit PoolGateway(std::unique_ptr<UringRuntime> runtime,
                       std::function<void(const std::string&)> on_answer = nullptr);
  ~PoolGateway();

  // Calls start on the event loop thread, and waits for the task that it returns.
  template <typename T>
  Result<T> run_task(std::function<Task<Result<T>>(Runtime&)> start) {
    std::promise<Result<T>> promise;
    auto future = promise.get_future();
    start_task([&start, promise = std::move(promise)](Runtime& runtime) mutable {
      return fulfill_promise(std::move(promise), start(runtime));
    });
    try {
      return future.get();
    } catch (const std::future_error&) {
      return make_error(ErrorCode::kUnavailable, "the manager is stopping");
    }
  }

  // Queries all of pools concurrently. The result is in their order.
  std::vector<Result<proto::QueryResult>> query_pools(const std::vector<PoolLocator>& pools,
                                                      const std::string& selector,
                                                      Duration timeout);
  Result<proto::QueryResult> query_pool(const PoolLocator& pool, const std::string& selector,
                                        Duration timeout);
  std::vector<Result<proto::QueryResult>> execute_queries(const std::vector<PoolLocator>& pools,
                                                          const proto::Query& query,
                                                          Duration timeout);
  // Queries the family of a volume or snapshot name, or every family if name is empty. Of a
  // family's snapshots, the result may have only one, and name itself. See proto::Query for
  // request_digest.
  std::vector<Result<proto::QueryResult>> query_families(const std::vector<PoolLocator>& pools,
                                                         const std::string& name, Duration timeout,
                                                         uint64_t request_digest = 0);
  Result<proto::QueryResult> query_family(const PoolLocator& pool, const std::string& name,
                                          Duration timeout, uint64_t request_digest = 0);
  // Sends query to all of pools concurrently. The result is in their order.
  std::vector<Result<proto::MoveQueryResult>> query_moves(const std::vector<PoolLocator>& pools,
                                                          const proto::MoveQuery& query,
                                                          Duration timeout);
  // After a retryable error the command may still be applied.
  Status execute_command(const PoolLocator& pool, const proto::Command& command, Duration timeout);
  // Sends command, which must be idempotent, to all of pools concurrently. The result is in their
  // order.
  std::vector<Status> execute_commands(const std::vector<PoolLocator>& pools,
                                       const proto::Command& command, Duration timeout);

  // Only its thread-safe methods may be called.
  UringRuntime& get_runtime() { return *runtime_; }

  // Fails every unfinished and every later call.
  void cancel_tasks();

 private:
  template <typename T>
  using ClientCall = std::function<Task<Result<T>>(PoolClient&)>;

  template <typename T>
  static Task<> fulfill_promise(std::promise<T> promise, Task<T> task) {
    // As a local variable, a cancelled task is destroyed before the promise releases its caller.
    const Task<T> running_task = std::move(task);
    promise.set_value(co_await running_task);
  }

  void start_task(std::move_only_function<Task<>(Runtime&)> start);
  template <typename T>
  Task<Result<T>> call_pool(PoolLocator pool, ClientCall<T> call, Duration timeout);
  template <typename T>
  Task<Result<T>> send_query(PoolLocator pool, ClientCall<T> call, Duration timeout);
  template <typename T>
  Task<Result<std::vector<Result<T>>>> send_queries(const std::vector<PoolLocator>& pools,
                                                    ClientCall<T> call, Duration timeout);
  template <typename T>
  std::vector<Result<T>> run_queries(const std::vector<PoolLocator>& pools,
                                     const ClientCall<T>& call, Duration timeout);

  std::unique_ptr<UringRuntime> runtime_;
  const std::function<void(const std::string&)> on_answer_;
  // The members up to is_cancelled_ belong to the event loop thread.
  std::map<std::string, std::shared_ptr<PoolClient>> clients_;  // By pool name.
  std::map<std::string, size_t> call_counts_;                   // By pool name.
  TaskSet tasks_;
  bool is_cancelled_ = false;
  std::jthread thread_;
};

}  // namespace pairstore
