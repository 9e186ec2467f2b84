// The routes that work on the controllers directly, without the catalog.
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "manager/admin/device_report.h"
#include "manager/admin/event_reader.h"
#include "manager/admin/host_path_report.h"
#include "manager/admin/pool_move.h"
#include "manager/admin/status_report.h"
#include "manager/routes/request_fence.h"
#include "protocol/latency_buckets.h"

namespace pairstore {
namespace {

constexpr uint64_t kMaxEventLimit = 10000;
constexpr size_t kMaxPoolMoveAttemptCount = 8;
constexpr Duration kMoveTimeout = std::chrono::seconds(40);

Json describe_counters(uint64_t bytes, const proto::ReplyStatistics& replies) {
  return {{"bytes", bytes}, {"latency_bucket_counts", replies.latency_bucket_counts()}};
}

Json describe_load(std::span<const PoolView> views) {
  Json sources = Json::array();
  for (const PoolView& view : views) {
    for (size_t index = 0; index < kControllerCount; ++index) {
      if (!view.replies[index]) continue;
      const proto::PoolLoad& load = view.replies[index]->load();
      sources.push_back({{"pair", view.pool.get_pair().name},
                         {"pool", view.pool.get_pool().name},
                         {"controller", view.get_controller_name(index)},
                         {"read", describe_counters(load.read_bytes(), load.read_replies())},
                         {"write", describe_counters(load.write_bytes(), load.write_replies())}});
    }
  }
  return sources;
}

Task<Result<Json>> fetch_status(const ClusterConfig& config, Runtime& runtime) {
  const auto views = co_await fetch_pool_views(runtime, config, kDefaultStatusTimeout);
  Json report = describe_cluster(config, views);
  report["load"] = describe_load(views);
  for (size_t index = 0; index + 1 < kLatencyBucketCount; ++index) {
    report["latency_bounds_seconds"].push_back(get_latency_bound_seconds(index));
  }
  co_return report;
}

Task<Result<Json>> fetch_host_paths(const ClusterConfig& config, Runtime& runtime) {
  const auto views = co_await fetch_pool_views(runtime, config, kDefaultStatusTimeout);
  co_return describe_host_paths(views);
}

Task<Result<Json>> fetch_devices(const ClusterConfig& config, Runtime& runtime) {
  co_return co_await fetch_device_report(runtime, config);
}

Task<Result<Json>> fetch_events(EventReader reader, uint64_t limit, Runtime& runtime) {
  co_return co_await reader.fetch_new_events(runtime, limit);
}

// An error's message also names the pools that did move.
Task<Result<Json>> collect_move_results(Task<MoveResults> moves) {
  const MoveResults results = co_await moves;
  std::vector<std::string> lines;
  ErrorCode error_code = ErrorCode::kOk;
  for (const Result<std::string>& result : results) {
    lines.push_back(result ? *result : result.error().message);
    // One pool's refusal must not hide that another's outcome is unknown.
    if (!result && !Error{error_code, ""}.is_retryable()) error_code = result.error().code;
  }
  if (error_code != ErrorCode::kOk)
    co_return make_error(error_code, "{}", absl::StrJoin(lines, "\n"));
  Json body;
  body["results"] = lines;
  co_return body;
}

Result<ApiResponse> respond_with_task(Manager& manager,
                                      std::function<Task<Result<Json>>(Runtime&)> start_task) {
  const Result<Json> body = manager.pools.run_task<Json>(std::move(start_task));
  if (!body) return forward_error(body);
  return make_json_response(*body);
}

template <auto kFetchReport>
Result<ApiResponse> report_cluster_state(Manager& manager, const ApiRequest&) {
  return respond_with_task(
      manager, std::bind_front(kFetchReport, std::cref(manager.cluster_file.load_config())));
}

Result<ApiResponse> list_events(Manager& manager, const ApiRequest& request) {
  std::map<std::string, std::string> parameters = request.parameters;
  const ClusterConfig& config = manager.cluster_file.load_config();
  const auto pools = parameters.contains("pair") ? find_pair_pools(config, parameters["pair"])
                                                 : list_pools(config);
  if (!pools) return forward_error(pools);
  const Result<uint64_t> limit =
      parse_count_parameter(request, "limit", kDefaultEventLimit, 0, kMaxEventLimit);
  if (!limit) return forward_error(limit);
  const std::vector<std::string> types = absl::StrSplit(parameters["type"], ',', absl::SkipEmpty());
  for (const std::string& type : types) {
    if (std::ranges::count(EventReader::list_event_types(), type) != 0) continue;
    return make_error(ErrorCode::kInvalidArgument, "type '{}' is unknown; use any of: {}", type,
                      absl::StrJoin(EventReader::list_event_types(), ","));
  }
  return respond_with_task(manager,
                           std::bind_front(fetch_events, EventReader(*pools, types), *limit));
}

template <auto kMovePools>
Result<ApiResponse> move_pools(Manager& manager, const ApiRequest& request) {
  const ClusterConfig config = make_caller_config(manager, request);
  const Result<ControllerLocator> controller =
      find_controller(config, request.parameters.at("name"));
  if (!controller) return forward_error(controller);
  for (size_t count = 1;; ++count) {
    const auto views = fetch_views_before_response(manager, request, controller->pair_pools);
    if (!views) return forward_error(views);
    MoveOptions options{.timeout = kMoveTimeout};
    for (const PoolView& view : *views) {
      for (size_t index = 0; index < kControllerCount; ++index) {
        options.request_fences[{view.pool.get_pool().name, index}] =
            view.replies[index] ? view.replies[index]->request_fence() : 0;
      }
      if (view.record.epoch() == 0) continue;  // No node has answered.
      options.max_takeover_epochs[view.pool.get_pool().name] = view.record.epoch();
    }
    Result<ApiResponse> response = respond_with_task(manager, [&](Runtime& runtime) {
      return collect_move_results(kMovePools(runtime, *controller, options));
    });
    if (response || response.error().code != ErrorCode::kStaleRequest ||
        count == kMaxPoolMoveAttemptCount)
      return response;
  }
}

void fence_pool_moves(Manager& manager, const ApiRequest& request) {
  const Result<ControllerLocator> controller =
      find_controller(manager.cluster_file.load_config(), request.parameters.at("name"));
  if (controller) advance_request_fences(manager, controller->pair_pools);
}

Route make_monitoring_route(std::string_view path, decltype(Route::handle) handle,
                            std::vector<std::string_view> query_parameters = {}) {
  return {.method = "GET",
          .path = path,
          .required_role = Role::kReadOnly,
          .handle = handle,
          .query_parameters = std::move(query_parameters),
          .is_for_recovery = true};
}

}  // namespace

std::vector<Route> list_monitoring_routes() {
  return {make_monitoring_route("/v1/status", report_cluster_state<fetch_status>),
          make_monitoring_route("/v1/host-paths", report_cluster_state<fetch_host_paths>),
          make_monitoring_route("/v1/devices", report_cluster_state<fetch_devices>),
          make_monitoring_route("/v1/events", list_events, {"pair", "type", "limit"}),
          {.method = "POST",
           .path = "/v1/controllers/{name}/takeover",
           .required_role = Role::kOperator,
           .handle = refuse_options<move_pools<take_over_controller>>,
           .is_for_recovery = true,
           .fence_attempts = fence_pool_moves},
          {.method = "POST",
           .path = "/v1/controllers/{name}/giveback",
           .required_role = Role::kOperator,
           .handle = refuse_options<move_pools<give_back_to_controller>>,
           .is_for_recovery = true,
           .fence_attempts = fence_pool_moves}};
}

}  // namespace pairstore
