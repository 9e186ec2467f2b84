#include "manager/admin/admin_client.h"

#include "config/units.h"
#include "protocol/endpoints.h"
#include "runtime/condition.h"
#include "shelf/client/shelf_client.h"

namespace pairstore {
namespace {

// glibc waits 5 s for each of up to three name servers.
constexpr Duration kNameLookupTimeout = std::chrono::seconds(11);
constexpr Duration kNameLookupPollInterval = std::chrono::milliseconds(5);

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

}  // namespace

Task<Result<proto::AdminReply>> send_admin_request(Runtime& runtime, PoolLocator pool,
                                                   size_t controller_index,
                                                   proto::AdminRequest request, Duration timeout) {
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
  co_await wait_for_name_lookup(runtime, get_shelf_endpoint(pool, shelf_index).address);
  Result<proto::ShelfState> result;
  Condition finished(runtime);
  ShelfClient shelf(runtime, pool, shelf_index, std::nullopt);
  shelf.send_request(request, {}, [&](const Result<ByteSpan>& reply) {
    if (const auto state = reply ? parse_message<proto::ShelfState>(*reply) : std::nullopt) {
      result = *state;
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

}  // namespace pairstore
