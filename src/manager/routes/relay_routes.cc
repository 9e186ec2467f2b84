// Sends nodes the requests of the commands that need no catalog, for a client that has only a
// token. A client can send any sequence of calls, so each is authorized by itself.
#include <absl/strings/escaping.h>

#include "config/topology.h"
#include "config/units.h"
#include "manager/admin/admin_client.h"
#include "manager/admin/mailbox_restoration.h"
#include "manager/admin/member_pairs.h"
#include "manager/admin/relay_client.h"
#include "manager/pool_views.h"
#include "manager/routes/route.h"
#include "protocol/disk_health.h"
#include "protocol/host_rules.h"
#include "protocol/request_policy.h"
#include "protocol/volume_identity.h"

namespace pairstore {
namespace {

using proto::RelayedCall;
using proto::RelayedResult;

constexpr Duration kMaxRelayTimeout = std::chrono::minutes(10);

struct LocatedCall {
  [[nodiscard]] ShelfRequest get_shelf_request() const {
    return {.offset = call.shelf_call().offset(),
            .disk_index = static_cast<uint16_t>(call.shelf_call().disk_index()),
            .opcode = static_cast<ShelfOpcode>(call.shelf_call().opcode())};
  }

  RelayedCall call;
  PoolLocator pool;
};

Result<std::vector<LocatedCall>> parse_calls(const ClusterConfig& config, const ApiRequest& request,
                                             size_t max_count) {
  ObjectReader body(request.body);
  const std::vector<std::string> encodings = body.read_strings("calls");
  if (const Status status = body.check_keys({"calls"}); !status) return forward_error(status);
  if (encodings.empty() || encodings.size() > max_count) {
    return make_error(ErrorCode::kInvalidArgument, "the request has {} calls; use 1 to {}",
                      encodings.size(), max_count);
  }
  std::vector<LocatedCall> calls;
  for (const std::string& encoding : encodings) {
    RelayedCall call;
    if (std::string bytes;
        !absl::Base64Unescape(encoding, &bytes) || !call.ParseFromString(bytes)) {
      return make_error(ErrorCode::kInvalidArgument, "call {} is not a RelayedCall", calls.size());
    }
    const Result<PoolLocator> pool = find_pool(config, call.pool_name());
    if (!pool) return make_error(pool.error().code, "on the manager: {}", pool.error().message);
    if (call.node_index() >= (call.has_shelf_call() ? pool->get_shelf_count() : kControllerCount)) {
      return make_error(ErrorCode::kNotFound,
                        "pool {} has no node of index {} in the manager's cluster file",
                        call.pool_name(), call.node_index());
    }
    calls.push_back({std::move(call), *pool});
  }
  return calls;
}

RequestPolicy get_call_policy(const LocatedCall& located) {
  const RelayedCall& call = located.call;
  switch (call.operation_case()) {
    case RelayedCall::kFetchView:
      return {Role::kReadOnly};
    case RelayedCall::kAdminRequest:
      return get_request_policy(located.pool, call.admin_request());
    case RelayedCall::kShelfCall:
      return get_request_policy(located.pool, call.node_index(), located.get_shelf_request());
    case RelayedCall::kQuery:
      // The other selectors include the manager's records.
      if (const std::string& selector = call.query().volume_name();
          !selector.starts_with('/') || selector == kHostRecordSelector ||
          selector == kMembershipSelector) {
        return {Role::kReadOnly};
      }
      break;
    case RelayedCall::kRestoreMailbox:
      return {Role::kAdministrator, "restore the mailbox, accepting data loss",
              /*endangers_locked_data=*/true};
    case RelayedCall::OPERATION_NOT_SET:
      break;
  }
  return {};
}

// An installation gives a disk a new ID, so the pool loses its contents. A shelf does not know
// whether the pool needs them, and the disks of one that is only disconnected are still in use.
bool is_slot_unused(const PoolView& view, size_t shelf_index, uint32_t disk_index) {
  const proto::PoolStatus& status = view.get_best_reply();
  if (!view.get_server_index() || disk_index < kFirstDataDiskIndex ||
      std::cmp_greater_equal(shelf_index, status.shelves_size())) {
    return false;
  }
  for (const proto::DataDiskStatus& disk : status.redundancy().disks()) {
    if (disk.shelf_index() == shelf_index &&
        disk.slot_index() == disk_index - kFirstDataDiskIndex) {
      return !is_disk_in_service(disk) && !disk.is_required() &&
             status.shelves(static_cast<int>(shelf_index)) != proto::PoolStatus::SHELF_STATE_DOWN;
    }
  }
  return true;
}

// Raises policy to that of a call that endangers locked data, unless the pool's state rules it out.
Status refine_shelf_policy(Manager& manager, const LocatedCall& located, RequestPolicy& policy) {
  const ShelfRequest request = located.get_shelf_request();
  const auto views = fetch_pool_views(manager.pools, {located.pool});
  if (!views) return forward_error(views);
  const PoolConfig& pool = located.pool.get_pool();
  uint64_t max_size_bytes = add_parity_reserve(pool.data_disk_size_bytes, 1, kQuorumShelfCount);
  for (const auto& disk : views->front().get_best_reply().redundancy().disks()) {
    max_size_bytes = std::max(max_size_bytes, disk.size_bytes());
  }
  // A file of that size could fill the shelf's file system.
  const bool has_files = !located.pool.get_pair().shelves[located.call.node_index()].has_devices();
  if (has_files && request.offset > max_size_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "disks of {} exceed the manager's cluster file, which allows {}; update it",
                      format_size(request.offset), format_size(max_size_bytes));
  }
  if (request.opcode == ShelfOpcode::kInstallDisk &&
      !is_slot_unused(views->front(), located.call.node_index(), request.disk_index)) {
    policy.endangers_locked_data = true;
  }
  return {};
}

Status authorize_call(Manager& manager, const ApiRequest& request, const LocatedCall& located,
                      bool is_change) {
  RequestPolicy policy = get_call_policy(located);
  if (!policy.role) {
    return make_error(ErrorCode::kPermissionDenied,
                      "this manager does not relay the request; upgrade it, or run the command on "
                      "a node, with the cluster secret");
  }
  const Role role = *policy.role;
  if (!is_change && role != Role::kReadOnly) {
    return make_error(ErrorCode::kInvalidArgument, "the call is a change; send it to {}",
                      kRelayedChangesPath);
  }
  Status status = check_role(request, role);
  if (status && is_change && located.call.has_shelf_call()) {
    status = refine_shelf_policy(manager, located, policy);
  }
  return status && policy.endangers_locked_data ? check_no_locks_exist(manager, request) : status;
}

void encode_view(const PoolView& view, RelayedResult& result) {
  *result.mutable_record() = view.record;
  // The client cannot derive it without the secret.
  if (view.record.epoch() != 0 && view.record.target_uuid().empty()) {
    result.mutable_record()->set_target_uuid(derive_legacy_uuid(view.pool, 0).to_bytes());
  }
  result.set_is_owner_unreachable(view.is_owner_unreachable);
  for (const Result<proto::PoolStatus>& status : view.replies) {
    proto::AdminReply& reply = *result.add_controller_replies();
    if (status) {
      *reply.mutable_status() = *status;
    } else {
      reply.set_error_code(std::to_underlying(status.error().code));
      reply.set_message(status.error().message);
    }
  }
}

template <typename T>
void store_relayed_value(Result<T> value, T& member, RelayedResult& result) {
  if (value) {
    member = std::move(*value);
  } else {
    result.set_error_code(std::to_underlying(value.error().code));
    result.set_message(value.error().message);
  }
}

Task<RelayedResult> execute_call(Runtime& runtime, LocatedCall located) {
  const RelayedCall& call = located.call;
  const PoolLocator pool = located.pool;
  const Duration timeout(std::min<uint64_t>(call.timeout_nanoseconds(), kMaxRelayTimeout.count()));
  RelayedResult result;
  if (call.has_fetch_view()) {
    const PoolView view = co_await fetch_pool_view(runtime, pool, timeout);
    encode_view(view, result);
  } else if (call.has_admin_request()) {
    const auto send =
        send_admin_request(runtime, pool, call.node_index(), call.admin_request(), timeout);
    auto reply = co_await send;
    store_relayed_value(std::move(reply), *result.mutable_admin_reply(), result);
  } else if (call.has_shelf_call()) {
    const ShelfRequest request = located.get_shelf_request();
    auto state = co_await send_shelf_request(runtime, pool, call.node_index(), request);
    store_relayed_value(std::move(state), *result.mutable_shelf_state(), result);
  } else if (call.has_query()) {
    const bool is_for_membership = call.query().volume_name() == kMembershipSelector;
    const auto send = is_for_membership ? fetch_membership_replica(runtime, pool, timeout)
                                        : send_pool_query(runtime, pool, call.query(), timeout);
    auto contents = co_await send;
    store_relayed_value(std::move(contents), *result.mutable_query_result(), result);
  } else {
    const auto restore =
        restore_mailbox_majority(runtime, pool, call.restore_mailbox().owner_name());
    auto report = co_await restore;
    store_relayed_value(std::move(report), *result.mutable_message(), result);
  }
  co_return result;
}

Task<Result<std::vector<RelayedResult>>> execute_calls(Runtime& runtime,
                                                       std::vector<LocatedCall> calls) {
  std::vector<Task<RelayedResult>> tasks;
  tasks.reserve(calls.size());
  for (const LocatedCall& call : calls) tasks.push_back(execute_call(runtime, call));
  std::vector<RelayedResult> results;
  results.reserve(tasks.size());
  for (const Task<RelayedResult>& task : tasks) results.push_back(co_await task);
  co_return results;
}

template <bool kIsChange>
Result<ApiResponse> relay_calls_to_nodes(Manager& manager, const ApiRequest& request) {
  const ClusterConfig config = make_caller_config(manager, request);
  const auto calls = parse_calls(config, request, kIsChange ? 1 : kMaxRelayedCallCount);
  if (!calls) return forward_error(calls);
  for (const LocatedCall& call : *calls) {
    const Status status = authorize_call(manager, request, call, kIsChange);
    if (!status) return forward_error(status);
  }
  const auto results = manager.pools.run_task<std::vector<RelayedResult>>(
      [&calls](Runtime& runtime) { return execute_calls(runtime, *calls); });
  if (!results) return forward_error(results);
  Json body;
  for (const RelayedResult& result : *results) {
    body["results"].push_back(absl::Base64Escape(result.SerializeAsString()));
    if (kIsChange && result.error_code() != 0) body["node_error"] = result.message();
  }
  return make_json_response(body);
}

std::string describe_relayed_change(Manager& manager, const ApiRequest& request) {
  const auto calls = parse_calls(manager.cluster_file.load_config(), request, 1);
  if (!calls) return "send an invalid request to a node";
  const std::string action = get_call_policy(calls->front()).action;
  return fmt::format("{}: {}", calls->front().call.pool_name(),
                     action.empty() ? "send a request to a node" : action);
}

// Refuses a command before its first change, also one that would turn out to need none. Only the
// checks of the calls protect the cluster.
Result<ApiResponse> begin_command(Manager& /*manager*/, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::string role = body.read_string("role");
  std::ignore = body.read_boolean("endangers_locked_data");
  if (const Status status = body.check_keys({"role"}); !status) return forward_error(status);
  if (parse_token_role(role) == Role::kAnonymous) {
    return make_error(ErrorCode::kInvalidArgument, "role '{}' is unknown", role);
  }
  return make_status_response(check_role(request, parse_token_role(role)));
}

}  // namespace

std::vector<Route> list_relay_routes() {
  return {{.method = "POST",
           .path = "/v1/relay/commands",
           .required_role = Role::kOperator,
           .handle = begin_command,
           .is_for_recovery = true,
           .is_repeatable = true,
           .endangers_locked_data =
               [](const ApiRequest& request) {
                 return is_option_set(request, "endangers_locked_data");
               },
           .describe_action = [](Manager&, const ApiRequest&) -> std::string {
             return "begin a command";
           }},
          {.method = "POST",
           .path = kRelayedQueriesPath,
           .required_role = Role::kReadOnly,
           .handle = relay_calls_to_nodes<false>,
           .is_for_recovery = true,
           .is_repeatable = true,
           .is_query = true},
          {.method = "POST",
           .path = kRelayedChangesPath,
           .required_role = Role::kOperator,
           .handle = relay_calls_to_nodes<true>,
           .is_for_recovery = true,
           .is_repeatable = true,
           .describe_action = describe_relayed_change}};
}

}  // namespace pairstore
