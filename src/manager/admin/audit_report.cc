#include "manager/admin/audit_report.h"

#include <absl/strings/numbers.h>

#include "manager/admin/admin_client.h"
#include "manager/admin/member_pairs.h"
#include "protocol/api/api_client.h"
#include "runtime/blocking_call.h"
#include "telemetry/audit/audit_log.h"
#include "telemetry/audit/audit_reader.h"

namespace pairstore {
namespace {

// A node may read 2 GiB.
constexpr Duration kAuditReadTimeout = std::chrono::seconds(10);
constexpr Duration kAuditMembershipTimeout = std::chrono::seconds(1);

Result<int64_t> parse_time_parameter(const std::string& name, const std::string& text) {
  absl::Time time = absl::UnixEpoch();
  if (text.empty() ||
      (absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) && time > absl::UnixEpoch() &&
       time < absl::FromUnixSeconds(INT64_C(1) << 37))) {
    return absl::ToUnixMicros(time);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} '{}' is not a time such as 2027-01-31T23:00:00Z", name, text);
}

Task<Result<Json>> fetch_controller_records(Runtime& runtime, PoolLocator pool, size_t index,
                                            proto::AuditQuery query) {
  proto::AdminRequest request;
  *request.mutable_read_audit_log() = query;
  const auto reply = co_await send_admin_request(runtime, pool, index, request, kAuditReadTimeout);
  if (!reply) co_return forward_error(reply);
  co_return describe_audit_records(pool.get_pair().controllers[index].name, reply->audit_records());
}

Task<Result<Json>> fetch_manager_records(Clock& clock, const ClusterConfig& cluster,
                                         const ManagerConfig& manager,
                                         const proto::AuditQuery& query) {
  ApiRequest request{.path = "/v1/audit", .parameters = format_audit_parameters(query)};
  request.parameters["scope"] = "manager";
  return run_blocking_call<Json>(
      clock, "ask a manager",
      std::bind_front(send_manager_request, cluster, manager, request, kAuditReadTimeout));
}

std::string get_record_time(const Json& record) { return record.value("time", ""); }

}  // namespace

std::map<std::string, std::string> format_audit_parameters(const proto::AuditQuery& query) {
  std::map<std::string, std::string> parameters{{"limit", std::to_string(query.limit())},
                                                {"principal", query.principal()},
                                                {"text", query.text()}};
  for (const auto& [name, microseconds] : {std::pair("since", query.since_unix_microseconds()),
                                           std::pair("until", query.until_unix_microseconds())}) {
    if (microseconds != 0) parameters[name] = format_audit_time(absl::FromUnixMicros(microseconds));
  }
  return parameters;
}

Result<proto::AuditQuery> parse_audit_parameters(std::map<std::string, std::string> parameters) {
  const Result<int64_t> since = parse_time_parameter("since", parameters["since"]);
  const auto until = since ? parse_time_parameter("until", parameters["until"]) : since;
  if (!until) return forward_error(until);
  uint32_t limit = kDefaultAuditLimit;
  if (const std::string& text = parameters["limit"];
      !text.empty() &&
      (!absl::SimpleAtoi(text, &limit) || limit == 0 || limit > kMaxAuditRecordCount)) {
    return make_error(ErrorCode::kInvalidArgument, "limit '{}' is not a number from 1 to {}", text,
                      kMaxAuditRecordCount);
  }
  proto::AuditQuery query;
  query.set_since_unix_microseconds(*since);
  query.set_until_unix_microseconds(*until);
  query.set_principal(parameters["principal"]);
  query.set_text(parameters["text"]);
  query.set_limit(limit);
  return query;
}

Json describe_audit_records(const std::string& node_name, const proto::AuditRecords& records) {
  Json descriptions = Json::array();
  for (int index = records.lines_size() - 1; index >= 0; --index) {
    const Result<Json> record = parse_json_object(records.lines(index));
    if (!record) continue;
    Json description{{"time", ""}, {"node", node_name}, {"principal", ""}, {"action", ""}};
    description.update(*record);
    // Earlier releases give the API's requests no action.
    if (record->contains("method") && !record->contains("action")) {
      description["action"] = record->value("method", "") + " " + record->value("path", "");
    } else if (record->contains("omitted_count")) {
      description["action"] =
          fmt::format("{} records were omitted", record->at("omitted_count").dump());
    }
    descriptions.push_back(std::move(description));
  }
  return {
      {"records", descriptions}, {"truncated", records.is_truncated()}, {"errors", Json::array()}};
}

Task<Result<Json>> fetch_audit_report(Runtime& runtime, const ClusterConfig& cluster,
                                      proto::AuditQuery query) {
  std::vector<std::pair<std::string, Task<Result<Json>>>> fetches;
  fetches.reserve(cluster.managers.size() + (cluster.pairs.size() * kControllerCount));
  for (const ManagerConfig& manager : cluster.managers) {
    fetches.emplace_back(manager.name, fetch_manager_records(runtime, cluster, manager, query));
  }
  for (size_t pair_index = 0; pair_index < cluster.pairs.size(); ++pair_index) {
    const PoolLocator pool{&cluster, pair_index, /*pool_index=*/0};
    for (size_t index = 0; index < kControllerCount; ++index) {
      fetches.emplace_back(pool.get_pair().controllers[index].name,
                           fetch_controller_records(runtime, pool, index, query));
    }
  }
  const Task<Status> check =
      check_cluster_file_is_complete(runtime, cluster, kAuditMembershipTimeout);
  std::vector<Json> records;
  Json errors = Json::array();
  // Before it, the result would have the records of only some nodes. The next page ends before it,
  // so this one has all records of that time, even beyond the limit.
  std::string complete_time;
  const auto sort_and_truncate = [&] {
    std::ranges::stable_sort(records, {}, get_record_time);
    if (records.size() <= query.limit()) return;
    const std::string first_time = get_record_time(*(records.end() - query.limit()));
    const auto first = std::ranges::lower_bound(records, first_time, {}, get_record_time);
    if (first != records.begin()) complete_time = std::max(complete_time, first_time);
    records.erase(records.begin(), first);
  };
  for (auto& fetch : fetches) {
    Result<Json> part = co_await fetch.second;
    if (!part) {
      errors.push_back(
          fmt::format("the records of {} are missing: {}", fetch.first, part.error().message));
      continue;
    }
    Json& added = (*part)["records"];
    if (part->value("truncated", false) && !added.empty()) {
      complete_time = std::max(complete_time, get_record_time(added.front()));
    }
    std::move(added.begin(), added.end(), std::back_inserter(records));
    sort_and_truncate();
  }
  // The log is needed most while no pool answers.
  const Status completeness = co_await check;
  if (!completeness && completeness.error().code == ErrorCode::kFailedPrecondition) {
    errors.push_back("records are missing: " + completeness.error().message);
  }
  std::erase_if(records,
                [&](const Json& record) { return get_record_time(record) < complete_time; });
  Json report;
  report["records"] = records;
  report["truncated"] = !complete_time.empty();
  report["errors"] = errors;
  co_return report;
}

}  // namespace pairstore
