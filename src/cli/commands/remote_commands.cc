#include <fmt/ranges.h>

#include <filesystem>
#include <fstream>

#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/private_file.h"
#include "config/units.h"
#include "protocol/replication_rules.h"

namespace pairstore {
namespace {

constexpr size_t kMaxRemoteFileSize = kMiB;

struct RemoteArguments {
  std::string name;
  std::string path;
  std::vector<std::string> pair_names;
  std::optional<uint64_t> quota_bytes;
  bool is_rotation = false;
  bool is_json = false;
};

Result<Json> read_remote_file(const std::string& path) {
  std::ifstream file(path);
  std::string text(kMaxRemoteFileSize, '\0');
  text.resize(file.read(text.data(), std::ssize(text)).gcount());
  if (file.bad() || !file.is_open()) {
    return make_error(ErrorCode::kNotFound, "cannot read {}: {}; check the path", path,
                      std::generic_category().message(errno));
  }
  // The parser's message would quote the secret.
  if (Result<Json> contents = parse_json_object(text)) return contents;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is not JSON; use the file that 'pairstore remote export' has written",
                    path);
}

Status export_remote(const ApiCaller& api, const RemoteArguments& arguments) {
  const std::string& path = arguments.path;
  std::error_code ignored_error;  // Writing the file reports it.
  if (std::filesystem::file_size(path, ignored_error) > 0 && !ignored_error &&
      read_remote_file(path).value_or(Json::object())["host_name"] !=
          make_remote_host_name(arguments.name)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} exists and is not a credential for '{}'; choose another --output", path,
                      arguments.name);
  }
  Json body{{"rotate", arguments.is_rotation}, {"pairs", arguments.pair_names}};
  if (arguments.quota_bytes) body["quota_bytes"] = *arguments.quota_bytes;
  const Result<Json> file =
      api.send_request("POST", make_resource_path("remotes", arguments.name, "/credential"), body);
  if (!file) return forward_error(file);
  if (Status status = write_private_file(path, file->dump(2) + "\n"); !status) return status;
  print_notice(fmt::format(
      "wrote {}; copy it to cluster '{}', run 'pairstore remote add' there, and then delete it",
      path, arguments.name));
  if (file->value("ca_certificate", "").empty()) {
    print_notice("warning: this cluster does not use TLS, so replicas arrive unencrypted");
  }
  return {};
}

Status add_remote(const ApiCaller& api, const RemoteArguments& arguments) {
  const Result<Json> file = read_remote_file(arguments.path);
  if (!file) return forward_error(file);
  return check_response(
      api.send_request("PUT", make_resource_path("remotes", arguments.name), *file));
}

// Succeeds if it has removed the credential of either direction.
Status remove_remote(const ApiCaller& api, const RemoteArguments& arguments) {
  const auto is_missing = [](const Status& status) {
    return !status && status.error().code == ErrorCode::kNotFound;
  };
  Status revocation = check_response(
      api.send_request("DELETE", make_resource_path("remotes", arguments.name, "/credential")));
  if (!revocation && !is_missing(revocation)) return revocation;
  const Status removal =
      check_response(api.send_request("DELETE", make_resource_path("remotes", arguments.name)));
  return is_missing(removal) ? revocation : removal;
}

void print_remote_table(const Json& listing) {
  const auto format_flag = [](const Json& flag) {
    if (flag.is_null()) return "-";
    return flag == true ? "yes" : "no";
  };
  Table table{{"REMOTE", "CAN SEND HERE", "QUOTA", "CAN RECEIVE", "TLS", "POOLS"}};
  for (const Json& remote : listing.at("remotes")) {
    const auto quota_bytes = remote.value<uint64_t>("quota_bytes", 0);
    table.push_back({remote["name"], format_flag(remote["can_send_here"]),
                     quota_bytes == 0 ? "-" : format_size(quota_bytes),
                     format_flag(remote["can_receive"]), format_flag(remote["tls"]),
                     std::to_string(remote["pools"].size())});
  }
  print_table(table);
}

}  // namespace

void add_remote_commands(Command& root) {
  Command remote = root.add_subcommand("remote", "Connect this cluster to another for replication");
  const auto arguments = std::make_shared<RemoteArguments>();
  const auto add_named_command = [&](const char* name, const char* description, auto action) {
    Command command = add_api_command(
        remote, name, description, [=](const ApiCaller& api) { return action(api, *arguments); });
    command.add_option("NAME", arguments->name, "This cluster's name for the other one")
        .set_required();
    return command;
  };
  Command export_command = add_named_command(
      "export", "Write the credential with which another cluster sends replicas here",
      export_remote);
  export_command.add_option("--output", arguments->path, "The file to write").set_required();
  export_command.add_option("--pair", arguments->pair_names, "List only these pairs in the file");
  const auto parse_quota = [arguments](const std::string& text) -> Status {
    const Result<uint64_t> size = text == "0" ? 0 : parse_size(text);
    if (!size) return forward_error(size);
    arguments->quota_bytes = *size;
    return {};
  };
  export_command.add_repeated_option(
      "--quota", "SIZE", parse_quota,
      "Limit on the total size of its volumes in each pool; 0 is no limit");
  export_command.add_flag("--rotate", arguments->is_rotation, "Revoke the previous credential");
  add_named_command("add", "Add or replace the credential for sending to another cluster",
                    add_remote)
      .add_option("--file", arguments->path, "The file that 'remote export' has written there")
      .set_required();
  add_named_command("remove", "Revoke and forget the credentials of both directions",
                    remove_remote);
  add_api_command(remote, "list", "List the other clusters", [arguments](const ApiCaller& api) {
    return print_response(api.send_request("GET", "/v1/remotes"), arguments->is_json,
                          print_remote_table);
  }).add_json_flag(arguments->is_json);
}

}  // namespace pairstore
