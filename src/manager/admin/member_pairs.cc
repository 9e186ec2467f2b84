#include "manager/admin/member_pairs.h"

#include "config/topology.h"
#include "manager/admin/admin_client.h"
#include "manager/admin/relay_client.h"
#include "protocol/api/json.h"
#include "protocol/manager_record_rules.h"

namespace pairstore {

Task<Result<proto::QueryResult>> fetch_membership_replica(Runtime& runtime, PoolLocator pool,
                                                          Duration timeout) {
  proto::Query query;
  query.set_volume_name(needs_relay(pool) ? kMembershipSelector : kManagerRecordSelector);
  const auto records = co_await send_pool_query(runtime, pool, query, timeout);
  if (!records) co_return forward_error(records);
  proto::QueryResult replica;
  for (const proto::ManagerRecord& record : records->manager_records()) {
    if (record.name() == kMembershipKey) *replica.add_manager_records() = record;
  }
  co_return replica;
}

Task<Status> check_cluster_file_is_complete(Runtime& runtime, const ClusterConfig& cluster,
                                            Duration timeout, bool needs_every_pool) {
  if (cluster.managers.empty()) co_return Status();  // The file alone defines such a cluster.
  const std::vector<PoolLocator> pools = list_pools(cluster);
  std::vector<Task<Result<proto::QueryResult>>> fetches;
  fetches.reserve(pools.size());
  for (const PoolLocator& pool : pools) {
    fetches.push_back(fetch_membership_replica(runtime, pool, timeout));
  }
  proto::ManagerRecord newest;
  Status failure;
  bool has_answer = false;
  for (const auto& fetch : fetches) {
    const Result<proto::QueryResult> replica = co_await fetch;
    if (!replica) {
      failure = make_error(ErrorCode::kUnavailable, "cannot check that {} has every pair: {}",
                           cluster.path, replica.error().message);
      continue;
    }
    has_answer = true;
    for (const proto::ManagerRecord& record : replica->manager_records()) {
      if (record.version() > newest.version()) newest = record;
    }
  }
  const Json states = parse_json_object(newest.value()).value_or(Json::object());
  for (auto state = states.begin(); state != states.end(); ++state) {
    if (find_pair_pools(cluster, state.key())) continue;
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} belongs to the cluster, but is missing from {}; use a cluster file "
                         "that has every pair",
                         state.key(), cluster.path);
  }
  co_return has_answer && !needs_every_pool ? Status() : failure;
}

}  // namespace pairstore
