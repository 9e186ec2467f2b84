#include "manager/admin/admin_client.h"

#include "config/units.h"
#include "host/client/pool_client.h"
#include "manager/admin/relay_client.h"
#include "protocol/endpoints.h"
#include "protocol/request_policy.h"
#include "runtime/condition.h"
#include "shelf/client/shelf_client.h"

namespace pairstore {
namespace {

// glibc waits 5 s for each of up to three name servers.
constexpr Duration kNameLookupTimeout = std::chrono::seconds(11);
constexpr Duration kNameLookupPollInterval = std::chrono::milliseconds(5);
constexpr Duration kActionRecordTimeout = std::chrono::seconds(1);
// A shelf's client has its own timeout. This one only bounds the wait for the manager.
constexpr Duration kRelayedShelfTimeout = std::chrono::minutes(2);

// A slow name server must not use up a request's timeout, or the node would be reported as down.
Task<> wait_for_name_lookup(Runtime& runtime, Address address) {
  const TimePoint deadline = runtime.get_time() + kNameLookupTimeout;
  while (runtime.is_first_lookup_pending(address) && runtime.get_time() < deadline) {
    co_await sleep_for(runtime, kNameLookupPollInterval);
  }
}

Result<proto::AdminReply> parse_reply(const std::string& controller_name, FrameType type,
                                      ByteSpan body) {
  std::optional<proto::AdminReply> reply = parse_message<proto::AdminReply>(body);
  if (type != FrameType::kAdminReply || !reply) {
    return make_error(ErrorCode::kProtocolError,
                      "{} sent a frame of type {} with {} bytes, which is not a valid AdminReply",
                      controller_name, std::to_underlying(type), body.size());
  }
  if (reply->error_code() == 0) return std::move(*reply);
  return make_error(static_cast<ErrorCode>(reply->error_code()), "{}", reply->message());
}

// A shelf does not know the caller, so the first controller that answers records the action.
Task<> record_shelf_action(Runtime& runtime, PoolLocator pool, std::string action) {
  proto::AdminRequest request;
  request.mutable_record_action()->set_action(action);
  for (size_t index = 0; index < kControllerCount; ++index) {
    const auto reply =
        co_await send_admin_request(runtime, pool, index, request, kActionRecordTimeout);
    if (reply) break;
  }
}

}  // namespace

Task<Result<proto::AdminReply>> send_admin_request(Runtime& runtime, PoolLocator pool,
                                                   size_t controller_index,
                                                   proto::AdminRequest request, Duration timeout) {
  const bool is_change = get_request_policy(pool, request).role != Role::kReadOnly;
  if (needs_relay(pool)) {
    proto::RelayedCall call = make_relayed_call(pool, controller_index, timeout);
    *call.mutable_admin_request() = request;
    const auto relayed = co_await relay_call(runtime, *pool.cluster, call, is_change);
    if (!relayed) co_return forward_error(relayed);
    co_return relayed->admin_reply();
  }
  request.clear_caller();
  if (const Caller& caller = pool.cluster->caller; is_change) {
    request.mutable_caller()->set_token_name(caller.token_name);
    request.mutable_caller()->set_user(caller.user);
    request.mutable_caller()->set_command(caller.command);
  }
  const Endpoint endpoint = get_controller_endpoint(pool, controller_index);
  co_await wait_for_name_lookup(runtime, endpoint.address);
  Result<proto::AdminReply> result =
      make_error(ErrorCode::kTimeout, "{} at {} did not answer within {}", endpoint.node_name,
                 endpoint.address.to_string(), format_duration(timeout));
  Condition finished(runtime);
  auto connection = open_connection(runtime, runtime, endpoint, Service::kAdmin);
  const auto finish_request = [&](Result<proto::AdminReply> outcome) {
    result = std::move(outcome);
    finished.notify_all();
    connection.reset();
  };
  connection->set_callbacks({
      .on_frame =
          [&](FrameType type, ByteSpan body) {
            finish_request(parse_reply(endpoint.node_name, type, body));
          },
      .on_close =
          [&](const Error& error) {
            finish_request(
                make_error(error.code, "cannot reach {}: {}", endpoint.node_name, error.message));
          },
  });
  connection->send_message(FrameType::kAdminRequest, request);
  co_await finished.wait(timeout);
  co_return result;
}

Task<Result<proto::ShelfState>> send_shelf_request(Runtime& runtime, PoolLocator pool,
                                                   size_t shelf_index, ShelfRequest request) {
  const RequestPolicy policy = get_request_policy(pool, shelf_index, request);
  if (needs_relay(pool)) {
    const bool is_change = policy.role != Role::kReadOnly;
    proto::RelayedCall call = make_relayed_call(pool, shelf_index, kRelayedShelfTimeout);
    call.mutable_shelf_call()->set_opcode(std::to_underlying(request.opcode));
    call.mutable_shelf_call()->set_disk_index(request.disk_index);
    call.mutable_shelf_call()->set_offset(request.offset);
    const auto relayed = co_await relay_call(runtime, *pool.cluster, call, is_change);
    if (!relayed) co_return forward_error(relayed);
    co_return relayed->shelf_state();
  }
  if (!policy.action.empty()) co_await record_shelf_action(runtime, pool, policy.action);
  co_await wait_for_name_lookup(runtime, get_shelf_endpoint(pool, shelf_index).address);
  Result<proto::ShelfState> result;
  Condition finished(runtime);
  ShelfClient shelf(runtime, pool, shelf_index, std::nullopt);
  shelf.send_request(request, {}, [&](const Result<ByteSpan>& reply) {
    if (const auto state = reply ? parse_message<proto::ShelfState>(*reply) : std::nullopt) {
      result = *state;
    } else if (!reply && reply.error().code == ErrorCode::kNotFound) {
      result = make_error(ErrorCode::kNotFound, "{}: {}", shelf.get_name(), reply.error().message);
    } else {
      result = make_error(
          ErrorCode::kUnavailable, "{}: {}; check that the shelf is running", shelf.get_name(),
          reply ? fmt::format("the reply of {} bytes is not a valid ShelfState", reply->size())
                : reply.error().message);
    }
    finished.notify_all();
  });
  co_await finished.wait();
  co_return result;
}

Task<Result<proto::QueryResult>> send_pool_query(Runtime& runtime, PoolLocator pool,
                                                 proto::Query query, Duration timeout) {
  if (needs_relay(pool)) {
    proto::RelayedCall call = make_relayed_call(pool, /*node_index=*/0, timeout);
    *call.mutable_query() = query;
    const auto relayed = co_await relay_call(runtime, *pool.cluster, call, /*is_change=*/false);
    if (!relayed) co_return forward_error(relayed);
    co_return relayed->query_result();
  }
  const PoolClientOptions options{.request_timeout = timeout, .is_logging_enabled = false};
  const auto client = create_pool_client(runtime, pool, options);
  co_return co_await client->execute_query(query);
}

}  // namespace pairstore
