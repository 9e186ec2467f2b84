#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/time/clock.h>

#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/units.h"
#include "manager/admin/audit_report.h"
#include "protocol/api/api_client.h"
#include "telemetry/audit/audit_reader.h"

namespace pairstore {
namespace {

struct AuditArguments {
  proto::AuditQuery query;
  std::string principal;
  std::string text;
  uint32_t limit = kDefaultAuditLimit;
  bool is_json = false;
};

// text is a time, or a duration before now.
Result<int64_t> parse_audit_time(const std::string& text) {
  absl::Time time;
  if (const Result<Duration> duration = parse_duration(text)) {
    time = absl::Now() - absl::FromChrono(*duration);
  } else if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is neither a duration such as 2h nor a time such as "
                      "2027-01-31T23:00:00Z",
                      text);
  }
  return std::max<int64_t>(absl::ToUnixMicros(time), 1);
}

// Clients supply most of the text, so control characters must not reach the terminal.
std::string escape_audit_text(const Json& value) {
  return absl::StrReplaceAll(
      absl::CHexEscape(value.is_string() ? value.get<std::string>() : format_json(value)),
      {{"\\'", "'"}, {"\\\"", "\""}});
}

std::string describe_audited_action(const Json& record) {
  std::string text = escape_audit_text(record["action"]);
  if (record.contains("pool")) text.insert(0, escape_audit_text(record["pool"]) + ": ");
  if (const Json body = record.value("body", Json()); !body.empty()) {
    text += " " + escape_audit_text(body);
  }
  if (record.contains("command")) text += " [" + escape_audit_text(record["command"]) + "]";
  if (record.contains("error")) text += " failed: " + escape_audit_text(record["error"]);
  return text;
}

void print_audit_table(const Json& report) {
  Table table{{"TIME", "NODE", "PRINCIPAL", "USER", "ACTION"}};
  for (const Json& record : report["records"]) {
    const std::string principal = escape_audit_text(record["principal"]);
    table.push_back({escape_audit_text(record["time"]), escape_audit_text(record["node"]),
                     principal.empty() ? "-" : principal,
                     escape_audit_text(record.value("user", Json("-"))),
                     describe_audited_action(record)});
  }
  print_table(table);
  if (report["truncated"].get<bool>() && table.size() > 1) {
    print_notice(fmt::format("There are earlier records; list them with --until {}", table[1][0]));
  }
}

Task<Status> run_audit_list(std::shared_ptr<AuditArguments> arguments, Runtime& runtime,
                            const ClusterConfig& config) {
  if (Status status = check_administrator(config); !status) co_return status;
  proto::AuditQuery& query = arguments->query;
  query.set_principal(make_valid_text(arguments->principal));
  query.set_text(make_valid_text(arguments->text));
  query.set_limit(arguments->limit);
  Result<Json> report;
  if (config.token.empty()) {
    report = co_await fetch_audit_report(runtime, config, query);
  } else {
    report = send_api_request(config,
                              {.path = "/v1/audit", .parameters = format_audit_parameters(query)});
  }
  co_return print_response(report, arguments->is_json, print_audit_table);
}

}  // namespace

void add_audit_commands(Command& root) {
  const auto arguments = std::make_shared<AuditArguments>();
  Command list =
      root.add_subcommand("audit", "Show who did what")
          .add_subcommand("list", "Merge the audit logs of the managers and controllers");
  const auto add_time_option = [&](const char* name, auto set_time, const char* description) {
    const auto parse_value = [arguments, set_time](const std::string& text) -> Status {
      const Result<int64_t> time = parse_audit_time(text);
      if (!time) return forward_error(time);
      (arguments->query.*set_time)(*time);
      return {};
    };
    list.add_repeated_option(name, "DURATION", parse_value, description);
  };
  add_time_option("--since", &proto::AuditQuery::set_since_unix_microseconds,
                  "Only records since this long ago, or since a time in RFC 3339");
  add_time_option("--until", &proto::AuditQuery::set_until_unix_microseconds,
                  "Only records before this long ago, or before a time in RFC 3339");
  list.add_option("--principal", arguments->principal, "Only records of this token or host");
  list.add_option("--text", arguments->text,
                  "Only records that contain this, such as a volume's name");
  list.add_option("--limit", arguments->limit, "Number of the newest records to show")
      .set_range(1, kMaxAuditRecordCount);
  list.add_json_flag(arguments->is_json);
  list.set_cluster_task(std::bind_front(run_audit_list, arguments));
}

}  // namespace pairstore
