#include <fmt/ranges.h>

#include <filesystem>

#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/listing_options.h"
#include "cli/output.h"
#include "config/config_file.h"
#include "config/private_file.h"
#include "config/units.h"
#include "manager/admin/host_path_report.h"
#include "protocol/api/credentials.h"

namespace pairstore {
namespace {

struct HostArguments {
  std::string name;
  std::string output_path;
  std::string nqn;
  std::vector<std::string> iqns;
  std::optional<Json> overlap;  // The body of the request.
  std::string group_name;
  Json label_changes;
  ListingArguments listing;
  bool allows_nqn_alone = false;
  bool requires_tls = false;
  bool allows_multiple_addresses = false;
  bool is_json = false;

  [[nodiscard]] std::string get_path(std::string_view suffix = "") const {
    return make_resource_path("hosts", name, suffix);
  }
  [[nodiscard]] Json describe_nvme_identity() const {
    return {{"nqn", nqn},
            {"allow_nqn_alone", allows_nqn_alone},
            {"require_tls", requires_tls},
            {"allow_multiple_addresses", allows_multiple_addresses}};
  }
  [[nodiscard]] Json describe_iscsi_identity() const {
    return {{"iqns", iqns}, {"allow_multiple_addresses", allows_multiple_addresses}};
  }
};

void print_host_table(const Json& hosts) {
  Table table{{"HOST", "CREDENTIAL ID", "NQN", "NQN ALONE", "NVME TLS", "IQNS", "OVERLAP", "GROUP",
               "LABELS"}};
  for (const Json& host : hosts) {
    const std::string nqn = host["nqn"];
    const Json overlap = host.value("overlap", Json());
    std::string overlap_end = "-";
    if (!overlap.is_null()) overlap_end = "until " + overlap.value("end_time", "finished");
    const auto iqns = host.value("iqns", std::vector<std::string>{"-"});
    table.push_back({host["name"], host["credential_id"], nqn.empty() ? "-" : nqn,
                     host["allow_nqn_alone"].get<bool>() ? "allowed" : "refused",
                     host.value("require_tls", false) ? "required" : "optional",
                     fmt::format("{}", fmt::join(iqns, ",")), overlap_end, host.value("group", "-"),
                     format_labels(host)});
  }
  print_table(table);
}

Status check_replaceable(const std::string& path, const std::string& host_name) {
  std::error_code ignored_error;  // Writing the file reports it.
  if (!std::filesystem::exists(path, ignored_error)) return {};
  const Result<ClusterConfig> existing = load_cluster_config(path);
  if (existing && !existing->principal.is_administrator() &&
      existing->principal.host_name == host_name)
    return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "{} exists and is not a host file of '{}'; choose another path with --output",
                    path, host_name);
}

// With the cluster secret the keys are derived here, so that none passes through the API.
Result<std::string> make_host_file(const ApiCaller& api, const HostArguments& arguments,
                                   const Json& description) {
  const bool has_token = !api.config.token.empty();
  const Result<Json> host =
      has_token ? api.send_request("POST", arguments.get_path("/secrets")) : description;
  const auto credential_id =
      host ? parse_credential_id(host->value("credential_id", "")) : forward_error(host);
  if (!credential_id) return forward_error(credential_id);
  ClusterConfig config = api.config;
  config.principal = {arguments.name, *credential_id};
  std::map<std::string, std::string> secrets =
      has_token ? host->value("secrets", std::map<std::string, std::string>())
                : derive_host_secrets(api.config.secret, config.principal, host->contains("iqns"));
  config.secret = secrets["secret"];
  secrets.erase("secret");
  return format_host_config(config, secrets);
}

Status request_host_file(const ApiCaller& api, const HostArguments& arguments,
                         const ApiRequest& request) {
  const std::string path =
      arguments.output_path.empty() ? arguments.name + ".toml" : arguments.output_path;
  if (Status status = check_replaceable(path, arguments.name); !status) return status;
  const Result<Json> host = api.send_request(request.method, request.path, request.body);
  if (!host && host.error().is_retryable() && request.method != "GET") {
    return make_error(
        host.error().code,
        "{}; if the change is in effect, write the file with 'pairstore host export {}'",
        host.error().message, arguments.name);
  }
  if (!host) return forward_error(host);
  const Result<std::string> text = make_host_file(api, arguments, *host);
  if (const Status status = text ? write_private_file(path, *text) : forward_error(text); !status) {
    return make_error(status.error().code, "{}; write the file with 'pairstore host export {}'",
                      status.error().message, arguments.name);
  }
  print_notice(fmt::format("wrote {}; copy it to the host and pass it as --config", path));
  return print_response(host, arguments.is_json,
                        [](const Json& entry) { print_host_table(Json::array({entry})); });
}

Status create_host(const ApiCaller& api, const HostArguments& arguments) {
  Json body = arguments.describe_nvme_identity();
  body["name"] = arguments.name;
  body.update(arguments.describe_iscsi_identity());
  return request_host_file(api, arguments, {.method = "POST", .path = "/v1/hosts", .body = body});
}

Status rotate_credential(const ApiCaller& api, const HostArguments& arguments) {
  return request_host_file(
      api, arguments,
      {.method = "POST",
       .path = arguments.get_path(arguments.overlap ? "/overlap" : "/credential"),
       .body = arguments.overlap.value_or(Json::object())});
}

Status finish_rotation(const ApiCaller& api, const HostArguments& arguments) {
  return check_response(api.send_request("DELETE", arguments.get_path("/overlap")));
}

Status parse_overlap(HostArguments& arguments, const std::string& text) {
  arguments.overlap = Json::object();
  if (text == "manual") return {};
  const Result<Duration> duration = parse_duration(text);
  if (!duration) return forward_error(duration);
  (*arguments.overlap)["duration_seconds"] =
      std::chrono::ceil<std::chrono::seconds>(*duration).count();
  return {};
}

Status export_host(const ApiCaller& api, const HostArguments& arguments) {
  return request_host_file(api, arguments, {.path = arguments.get_path()});
}

Status set_host_nqn(const ApiCaller& api, const HostArguments& arguments) {
  return check_response(
      api.send_request("PATCH", arguments.get_path(), arguments.describe_nvme_identity()));
}

Status set_host_iqns(const ApiCaller& api, const HostArguments& arguments) {
  const Status status = check_response(
      api.send_request("PATCH", arguments.get_path(), arguments.describe_iscsi_identity()));
  if (status && !arguments.iqns.empty()) {
    print_notice(fmt::format("'pairstore host export {}' writes a host file with the CHAP secrets",
                             arguments.name));
  }
  return status;
}

Status delete_host(const ApiCaller& api, const HostArguments& arguments) {
  return check_response(api.send_request("DELETE", arguments.get_path()));
}

Status list_hosts(const ApiCaller& api, const HostArguments& arguments) {
  return print_response(arguments.listing.fetch_listing(api, "/v1/hosts", "hosts"),
                        arguments.is_json, [](const Json& listing) {
                          print_host_table(listing.at("hosts"));
                          print_next_page_notice(listing);
                        });
}

Status label_host(const ApiCaller& api, const HostArguments& arguments) {
  return check_response(api.send_request("PATCH", arguments.get_path("/labels"),
                                         {{"labels", arguments.label_changes}}));
}

Status set_host_group(const ApiCaller& api, const HostArguments& arguments) {
  return check_response(
      api.send_request("PUT", arguments.get_path("/group"), {{"group", arguments.group_name}}));
}

void print_path_table(const Json& hosts) {
  Table table{{"HOST", "PROTOCOL", "POOL", "CONTROLLER", "ROLE", "PATH"}};
  for (const Json& host : hosts) {
    for (const Json& path : host["paths"]) {
      table.push_back({host["name"], host["protocol"], host["pool"], path["controller"],
                       path["owner"].get<bool>() ? "owner" : "partner", path["state"]});
    }
  }
  print_table(table);
}

Task<Status> print_host_paths(std::shared_ptr<HostArguments> arguments, Runtime& runtime,
                              const ClusterConfig& config) {
  const auto views = co_await fetch_pool_views(runtime, config, kDefaultStatusTimeout);
  const Json report = describe_host_paths(views);
  for (const PoolView& view : views) {
    if (view.replies[0] || view.replies[1]) continue;
    print_notice(fmt::format("the hosts of {} are unknown: {}", view.pool.get_pool().name,
                             view.replies[0].error().message));
  }
  if (report["unknown_pools"].size() == views.size()) {
    co_return make_error(ErrorCode::kUnavailable, "no controller answers; see 'pairstore status'");
  }
  arguments->is_json ? print_json(report) : print_path_table(report["hosts"]);
  co_return Status();
}

}  // namespace

void add_host_commands(Command& root) {
  Command host = root.add_subcommand("host", "Register the hosts that may use volumes");
  const auto arguments = std::make_shared<HostArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto action) {
    return add_api_command(host, name, description,
                           [=](const ApiCaller& api) { return action(api, *arguments); });
  };
  const Command create =
      add_command("create", "Register a host and write its host file", create_host);
  Command list = add_command("list", "List the registered hosts", list_hosts);
  Command rotate = add_command("rotate", "Revoke a host's credential and write a new host file",
                               rotate_credential);
  rotate.add_repeated_option(
      "--overlap", "DURATION",
      [arguments](const std::string& text) { return parse_overlap(*arguments, text); },
      "Keep the old credential valid for this long, or with 'manual' until finish-rotation");
  const Command finish = add_command(
      "finish-rotation", "Revoke the old credential of a rotation with --overlap", finish_rotation);
  const Command rewrite =
      add_command("export", "Write a host file again, with the current addresses", export_host);
  const Command set_nqn =
      add_command("set-nqn", "Replace the NVMe identity of a host", set_host_nqn);
  const Command set_iqn =
      add_command("set-iqn", "Replace the iSCSI initiator names of a host", set_host_iqns);
  const Command remove =
      add_command("delete", "Revoke a host and remove its mappings", delete_host);
  Command label = add_command("label", "Set or remove labels of a host", label_host);
  Command set_group = add_command(
      "set-group", "Move a host to a host group, whose volumes replace its former group's",
      set_host_group);
  const Command leave_group = add_command(
      "leave-group", "Unmap a host from its group's volumes, and remove it from the group",
      set_host_group);

  for (Command command :
       {create, rotate, finish, rewrite, set_nqn, set_iqn, remove, label, set_group, leave_group}) {
    command.add_option("NAME", arguments->name, "Host name").set_required();
  }
  add_label_operands(label, arguments->label_changes);
  set_group.add_option("GROUP", arguments->group_name, "The host group").set_required();
  arguments->listing.add_options(list);
  arguments->listing.add_filter(list, "group", "NAME", "Only those of this host group");
  for (Command command : {create, rotate, rewrite}) {
    command.add_option("--output", arguments->output_path,
                       "Path of the host file (default: NAME.toml)");
    command.add_json_flag(arguments->is_json);
  }
  for (Command command : {create, set_nqn}) {
    command.add_option("--nqn", arguments->nqn, "The host's /etc/nvme/hostnqn, for NVMe/TCP");
    command.add_flag("--allow-nqn-alone", arguments->allows_nqn_alone,
                     "Accept that NQN without DH-HMAC-CHAP, although any machine can claim it");
    command.add_flag("--require-tls", arguments->requires_tls,
                     "Refuse that NQN's connections without TLS");
  }
  for (Command command : {create, set_iqn}) {
    command.add_repeated_option(
        "--iqn", "IQN",
        [arguments](const std::string& iqn) {
          arguments->iqns.push_back(iqn);
          return Status();
        },
        "An iSCSI initiator name of the host; repeatable");
  }
  for (Command command : {create, set_nqn, set_iqn}) {
    command.add_flag("--allow-multiple-addresses", arguments->allows_multiple_addresses,
                     "Accept NVMe and iSCSI paths from several IP addresses, and so of clones");
  }
  list.add_json_flag(arguments->is_json);

  Command paths = host.add_subcommand("paths", "Show which controllers each attached host reaches");
  paths.add_json_flag(arguments->is_json);
  paths.set_cluster_task(std::bind_front(print_host_paths, arguments));
}

}  // namespace pairstore
