#include "copier/move_copier.h"

#include "copier/range_copier.h"
#include "host/client/pool_location.h"

namespace pairstore {
namespace {

// Outlasts a takeover, and is shorter than the mover's, which then learns which pool is silent.
constexpr Duration kCopyRequestTimeout = std::chrono::seconds(14);
constexpr Duration kIdleRoundTimeout = std::chrono::seconds(5);

}  // namespace

struct MoveCopier::RoundClients {
  ClusterConfig destination_config;
  std::unique_ptr<PoolClient> source;
  std::unique_ptr<PoolClient> destination;
  std::optional<CopyChannel> channel;
  Task<Result<proto::MoveQueryResult>> registration;
  TimePoint last_job_time;
};

MoveCopier::MoveCopier(Runtime& runtime, const PoolLocator& pool)
    : runtime_(runtime),
      pool_(pool),
      cleanup_timer_(runtime, kIdleRoundTimeout, [this] { tasks_.add_task(close_idle_rounds()); }) {
}

void MoveCopier::start_job(proto::MoveQuery query, Callback<Status> on_complete) {
  tasks_.add_task(run_job(std::move(query), std::move(on_complete)));
}

Task<> MoveCopier::run_job(proto::MoveQuery query, Callback<Status> on_complete) {
  const Result<std::shared_ptr<RoundClients>> round = open_round(query);
  if (!round) {
    on_complete(forward_error(round));
    co_return;
  }
  const proto::CopyJob& job = query.copy_job();
  ChangeSet changes;
  changes.add_changes(job.changes());
  RangeCopier copier(runtime_, *(*round)->channel, [](uint64_t /*length*/) {});
  co_await copier.submit_changes(job.changes().volume_id(), job.image_id(), changes);
  Status status = co_await copier.wait_for_requests();
  (*round)->last_job_time = runtime_.get_time();
  on_complete(std::move(status));
}

Result<std::shared_ptr<MoveCopier::RoundClients>> MoveCopier::open_round(
    const proto::MoveQuery& query) {
  const std::pair key(query.move_id(), query.round());
  if (const auto entry = rounds_.find(key); entry != rounds_.end()) return entry->second;
  auto round = std::make_shared<RoundClients>();
  round->destination_config = *pool_.cluster;
  const Result<PoolLocator> destination =
      configure_unlisted_pool(query.copy_job().destination(), round->destination_config);
  if (!destination) return forward_error(destination);
  const PoolClientOptions options{.request_timeout = kCopyRequestTimeout,
                                  .is_logging_enabled = false};
  round->source = create_pool_client(runtime_, pool_, options);
  round->destination = create_pool_client(runtime_, *destination, options);
  round->channel.emplace(runtime_, *round->source, *round->destination);
  proto::MoveQuery registration = query;
  registration.mutable_register_copier();
  round->registration = round->source->query_move(std::move(registration));
  return rounds_[key] = round;
}

Task<> MoveCopier::close_idle_rounds() {
  std::vector<std::shared_ptr<RoundClients>> idle_rounds;
  std::erase_if(rounds_, [&](const auto& entry) {
    const bool is_idle = entry.second.use_count() == 1 &&
                         runtime_.get_time() - entry.second->last_job_time >= kIdleRoundTimeout;
    if (is_idle) idle_rounds.push_back(entry.second);
    return is_idle;
  });
  // A session that cannot be closed expires.
  for (const std::shared_ptr<RoundClients>& round : idle_rounds) {
    std::ignore = co_await round->source->close_session(std::chrono::seconds(1));
    std::ignore = co_await round->destination->close_session(std::chrono::seconds(1));
  }
}

}  // namespace pairstore
