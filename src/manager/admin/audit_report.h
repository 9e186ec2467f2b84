#pragma once

#include "base/task.h"
#include "config/cluster_config.h"
#include "protocol/admin.pb.h"
#include "protocol/api/json.h"
#include "runtime/runtime.h"

namespace pairstore {

inline constexpr uint32_t kDefaultAuditLimit = 1000;

// Converts between a query and the parameters of GET /v1/audit.
std::map<std::string, std::string> format_audit_parameters(const proto::AuditQuery& query);
Result<proto::AuditQuery> parse_audit_parameters(std::map<std::string, std::string> parameters);

// Returns the body of GET /v1/audit for the log of one node.
Json describe_audit_records(const std::string& node_name, const proto::AuditRecords& records);

// Merges the logs of all managers and controllers into the body of GET /v1/audit. Requires the
// cluster secret.
Task<Result<Json>> fetch_audit_report(Runtime& runtime, const ClusterConfig& cluster,
                                      proto::AuditQuery query);

}  // namespace pairstore
