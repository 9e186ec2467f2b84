#include "replication/remote_cluster.h"

#include "config/topology.h"
#include "protocol/feature_level.h"
#include "replication/remote_survey.h"

namespace pairstore {
namespace {

constexpr Duration kUnusedPoolTimeout = std::chrono::seconds(30);

Task<> store_remote_answer(Task<Result<RemoteReplication>> task, RemoteAnswers::value_type& answer,
                           Condition& condition) {
  answer = co_await task;
  condition.notify_all();
}

bool has_replication(const RemoteAnswers::value_type& answer) {
  return answer && *answer && (*answer)->get_state().has_membership();
}

}  // namespace

RemotePool::RemotePool(Runtime& runtime, const SendingPool& local_pool,
                       std::shared_ptr<const ClusterConfig> remote_config,
                       const PoolLocator& remote_pool)
    : runtime_(runtime),
      local_pool_(local_pool),
      remote_config_(std::move(remote_config)),
      remote_pool_(remote_pool),
      control_(create_pool_client(
          runtime, remote_pool,
          {.request_timeout = kReplicationRequestTimeout, .is_logging_enabled = false})) {}

CopyChannel& RemotePool::get_channel() {
  if (channel_) return *channel_;
  source_ = create_pool_client(runtime_, local_pool_.locator, {.is_logging_enabled = false});
  channel_.emplace(runtime_, *source_, remote_pool_, CopyChannel::kMaxStreamCount);
  channel_->add_lanes(local_pool_.lane_threads, local_pool_.locator);
  return *channel_;
}

bool RemotePool::has_failed() const {
  return control_->get_statistics().has_failed || (channel_ && channel_->has_failed());
}

Task<Result<RemoteReplication>> describe_remote_replication(std::shared_ptr<RemotePool> pool,
                                                            proto::MoveQuery query) {
  Result<proto::MoveQueryResult> result = co_await pool->get_control().query_move(query);
  if (!result) co_return forward_error(result);
  if (!supports_feature(result->feature_level(), Feature::kRemoteReplication)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "its pool {} cannot hold a replica; upgrade both of its controllers",
                         pool->get_name());
  }
  RemoteReplication replication{.pool = pool, .result = std::move(*result)};
  co_return replication;
}

Task<Result<RemoteReplication>> RemoteCluster::locate_replication(proto::MoveQuery query,
                                                                  bool checks_names,
                                                                  bool had_replica) {
  const std::vector<PoolLocator> pools = list_pools(*config_);
  Condition condition(runtime_);
  RemoteAnswers answers(pools.size());
  std::vector<Task<>> tasks;
  tasks.reserve(pools.size());
  for (size_t index = 0; index < pools.size(); ++index) {
    tasks.push_back(store_remote_answer(describe_remote_replication(open_pool(pools[index]), query),
                                        answers[index], condition));
  }
  while (!std::ranges::all_of(answers, &RemoteAnswers::value_type::has_value)) {
    const auto holder = std::ranges::find_if(answers, has_replication);
    if (!checks_names && holder != answers.end()) co_return **holder;
    co_await condition.wait();
  }
  const auto holder = std::ranges::find_if(answers, has_replication);
  if (!checks_names && holder != answers.end()) co_return **holder;

  co_return choose_remote_pool(pools, answers, had_replica);
}

void RemoteCluster::close_unused_pools() {
  std::erase_if(pools_, [this](const auto& entry) {
    return entry.second.pool.use_count() == 1 &&
           runtime_.get_time() - entry.second.request_time > kUnusedPoolTimeout;
  });
}

std::shared_ptr<RemotePool> RemoteCluster::open_pool(const PoolLocator& pool) {
  CachedPool& entry = pools_[pool.get_pool().name];
  if (!entry.pool || entry.pool->has_failed()) {
    entry.pool = std::make_shared<RemotePool>(runtime_, local_pool_, config_, pool);
  }
  entry.request_time = runtime_.get_time();
  return entry.pool;
}

}  // namespace pairstore
