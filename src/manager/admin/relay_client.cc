#include "manager/admin/relay_client.h"

#include <absl/strings/escaping.h>

#include "protocol/api/api_client.h"
#include "runtime/blocking_call.h"

namespace pairstore {
namespace {

constexpr std::string_view kRelayErrorPrefix = "cannot query the nodes through a manager: ";

using RelayedResults = std::vector<proto::RelayedResult>;

Status exchange_calls(const ClusterConfig& cluster, std::span<const proto::RelayedCall> calls,
                      bool is_change, RelayedResults& results) {
  ApiRequest request{.method = "POST",
                     .path = is_change ? kRelayedChangesPath : kRelayedQueriesPath,
                     .timeout = Duration::zero()};
  for (const proto::RelayedCall& call : calls) {
    request.body["calls"].push_back(absl::Base64Escape(call.SerializeAsString()));
    request.timeout = std::max(request.timeout, Duration(call.timeout_nanoseconds()));
  }
  // The manager may first wait for a pool, to check the token or the locks.
  request.timeout = std::max(request.timeout, kDefaultApiTimeout);
  const Result<Json> response =
      is_change ? send_api_request_once(cluster, request) : send_api_request(cluster, request);
  if (!response) return forward_error(response);
  const size_t expected_count = results.size() + calls.size();
  for (const std::string& text : ObjectReader(*response).read_strings("results")) {
    if (std::string bytes; absl::Base64Unescape(text, &bytes)) {
      if (!results.emplace_back().ParseFromString(bytes)) results.pop_back();
    }
  }
  if (results.size() == expected_count) return {};
  return make_error(ErrorCode::kProtocolError,
                    "the manager's response lacks the results of {} calls", calls.size());
}

Result<RelayedResults> exchange_in_batches(const ClusterConfig& cluster,
                                           const std::vector<proto::RelayedCall>& calls,
                                           bool is_change) {
  RelayedResults results;
  for (std::span rest(calls); !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kMaxRelayedCallCount));
    const Status status = exchange_calls(cluster, batch, is_change, results);
    if (!status && is_change) return forward_error(status);
    if (!status) {
      return make_error(status.error().code, "{}{}", kRelayErrorPrefix, status.error().message);
    }
    rest = rest.subspan(batch.size());
  }
  return results;
}

Task<Result<RelayedResults>> relay_calls(Clock& clock, const ClusterConfig& cluster,
                                         std::vector<proto::RelayedCall> calls, bool is_change) {
  return run_blocking_call<RelayedResults>(
      clock, "ask a manager",
      std::bind_front(exchange_in_batches, std::cref(cluster), std::move(calls), is_change));
}

}  // namespace

proto::RelayedCall make_relayed_call(const PoolLocator& pool, size_t node_index, Duration timeout) {
  proto::RelayedCall call;
  call.set_pool_name(pool.get_pool().name);
  call.set_node_index(node_index);
  call.set_timeout_nanoseconds(timeout.count());
  return call;
}

Task<Result<RelayedResults>> relay_queries(Clock& clock, const ClusterConfig& cluster,
                                           std::vector<proto::RelayedCall> calls) {
  return relay_calls(clock, cluster, std::move(calls), /*is_change=*/false);
}

Task<Result<proto::RelayedResult>> relay_call(Clock& clock, const ClusterConfig& cluster,
                                              proto::RelayedCall call, bool is_change) {
  const auto exchange = relay_calls(clock, cluster, {std::move(call)}, is_change);
  Result<RelayedResults> results = co_await exchange;
  if (!results) co_return forward_error(results);
  proto::RelayedResult& result = results->front();
  if (result.error_code() == 0) co_return std::move(result);
  co_return make_error(static_cast<ErrorCode>(result.error_code()), "{}", result.message());
}

bool is_relay_error(const Error& error) { return error.message.starts_with(kRelayErrorPrefix); }

}  // namespace pairstore
