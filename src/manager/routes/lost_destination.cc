#include "manager/routes/lost_destination.h"

#include <system_error>

#include "config/topology.h"
#include "host/client/pool_location.h"
#include "manager/admin/admin_client.h"
#include "manager/admin/pool_view.h"

namespace pairstore {
namespace {

constexpr Duration kMinInspectionTimeout = std::chrono::seconds(1);

// No process listens on the pool's port, or a firewall rejects the manager.
bool is_connection_refused(const Error& error) {
  return error.message.contains(std::generic_category().message(ECONNREFUSED));
}

// An outdated cluster file can lack a member pair, or a pool of one.
bool is_pair_removed(const Membership& membership, const std::string& controller_name) {
  const Result<ControllerLocator> controller = find_controller(*membership.config, controller_name);
  if (!controller) return membership.revision != 0 && membership.check_pairs_are_configured();
  return membership.get_state(controller->pair_pools.front().get_pair().name) == PairState::kUnused;
}

// Only a controller that restarts withholds its copy. One that times out may be partitioned or
// frozen.
Task<Status> check_controllers_stopped(Runtime& runtime, PoolLocator pool, bool is_removed,
                                       Duration timeout) {
  proto::AdminRequest request;
  request.mutable_get_status();
  std::vector<Task<Result<proto::AdminReply>>> queries;
  queries.reserve(kControllerCount);
  for (size_t index = 0; index < kControllerCount; ++index) {
    queries.push_back(send_admin_request(runtime, pool, index, request, timeout));
  }
  const std::string& name = pool.get_pool().name;
  Status status;
  for (size_t index = 0; index < kControllerCount; ++index) {
    const auto& query = queries[index];
    const Result<proto::AdminReply> reply = co_await query;
    const std::string& controller_name = pool.get_pair().controllers[index].name;
    if (reply && reply->status().is_serving()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "pool {} is online and may have newer data; the move ends by itself "
                           "once a manager reaches it, see `pairstore move list`",
                           name);
    }
    if (reply || is_authentication_error(reply.error())) {
      status = make_error(ErrorCode::kFailedPrecondition,
                          "controller {} is running, so pool {} may serve the volumes again; stop "
                          "both of its controllers first",
                          controller_name, name);
    } else if (status && !is_removed && !is_connection_refused(reply.error())) {
      status = make_error(ErrorCode::kFailedPrecondition,
                          "controller {} may still serve pool {} to hosts: {}; stop its process "
                          "while the manager reaches its machine, or power off both controllers, "
                          "delete their pair from the cluster file and run `pairstore pair remove`",
                          controller_name, name, reply.error().message);
    }
  }
  co_return status;
}

Status check_destination_is_lost(Manager& manager, const proto::MoveExport& state,
                                 Duration timeout) {
  const std::string& name = state.destination().pool_name();
  if (!state.is_prepared()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "release 0.1.0 committed the move, so only pool {} has the volumes", name);
  }
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  ClusterConfig config = *membership->config;
  Result<PoolLocator> pool = find_pool(config, name);
  if (!pool) pool = configure_unlisted_pool(state.destination(), config);
  if (!pool) return forward_error(pool);
  const bool is_removed = is_pair_removed(*membership, pool->get_pair().controllers[0].name);
  return manager.pools.run_task<void>([&](Runtime& runtime) {
    return check_controllers_stopped(runtime, *pool, is_removed,
                                     std::max(kMinInspectionTimeout, timeout / 2));
  });
}

}  // namespace

// Sets the catalog first: if the revert then fails, the move is still listed for a retry.
Status abandon_destination(Manager& manager, const PoolLocator& source,
                           const proto::MoveExport& state, bool is_confirmed_stopped,
                           Duration timeout) {
  // A mover advances this generation before it lets a restarted destination serve.
  const auto family = manager.pools.query_family(source, state.volume_names(0), timeout);
  Status status =
      family ? check_destination_is_lost(manager, state, timeout) : forward_error(family);
  const std::string& lost_pool_name = state.destination().pool_name();
  if (status && !is_confirmed_stopped) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the manager does not reach pool {}, which may still serve its hosts; make "
                      "sure that both of its controllers are stopped or powered off, and confirm "
                      "that with --destination-stopped",
                      lost_pool_name);
  }
  for (const std::string& name : state.volume_names()) {
    if (status) status = manager.catalog.reassign_name(name, source, lost_pool_name);
  }
  if (!status) return status;
  // Most pools may be lost, so this cannot be required. A reconciler retries it.
  std::ignore = manager.records.confirm_records(timeout / 2);
  const Move move{.source = source, .id = state.move_id()};
  status = manager.pools.run_task<void>([&](Runtime& runtime) {
    return force_revert(runtime, move, "an operator gave up the destination pool",
                        family->catalog_generation());
  });
  if (status || status.error().code != ErrorCode::kStaleRequest) return status;
  return make_error(ErrorCode::kUnavailable,
                    "pool {} may have returned during the request, so the move was not cancelled; "
                    "repeat the request",
                    lost_pool_name);
}

}  // namespace pairstore
