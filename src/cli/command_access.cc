#include "cli/command_access.h"

#include <absl/strings/ascii.h>
#include <pwd.h>
#include <unistd.h>

#include "base/secret_text.h"
#include "protocol/api/api_client.h"

namespace pairstore {
namespace {

constexpr size_t kMaxCommandLineLength = 1024;

// They run a node or need its files, so they ignore a token.
constexpr std::array kNodeCommands{
    "controller",          "shelf",      "watchdog", "manager", "etcd", "check",
    "certificates create", "disk format"};
// They reach no node with the token, or exchange it for the credential of a host.
constexpr std::array kLocalCommands{"config validate", "config nodes", "console", "connect",
                                    "nvme tls-key",    "attach",       "bench"};
// Any other command that goes to the nodes counts as an operator's change. These lists only make a
// refusal early and clear. A manager authorizes each request by protocol/request_policy.h.
constexpr std::array kQueryCommands{"status",      "events",     "top",        "support-bundle",
                                    "disk list",   "loss list",  "host paths", "nvme list",
                                    "nvme device", "iscsi list", "audit list", "disk devices"};
constexpr std::array kDangerousCommands{"loss discard", "key rotate"};

bool is_listed(const auto& names, const std::string& name) {
  return std::ranges::count(names, name) != 0;
}

// Returns an empty string if there is none.
Result<std::string> find_token(const CommandInvocation& invocation) {
  const char* variable = std::getenv("PAIRSTORE_TOKEN");
  const bool has_file = !invocation.token_path.empty();
  // An empty variable is a script's mistake, after which it must not run with the secret's rights.
  if (!has_file && variable == nullptr) return "";
  Result<std::string> token =
      has_file ? load_token_file(invocation.token_path) : decode_secret_text(variable);
  if (!token || (!token->empty() && std::ranges::all_of(*token, absl::ascii_isgraph))) return token;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is empty or has several words; use the output of `pairstore token create`",
                    has_file ? invocation.token_path : "PAIRSTORE_TOKEN");
}

std::string describe_user() {
  std::array<char, HOST_NAME_MAX + 1> machine_name{};
  std::ignore = gethostname(machine_name.data(), machine_name.size() - 1);
  const char* name = std::getenv("SUDO_USER");
  if (const passwd* account = name == nullptr ? getpwuid(getuid()) : nullptr)
    name = account->pw_name;
  return fmt::format("{}@{}", name == nullptr ? std::to_string(getuid()) : name,
                     machine_name.data());
}

Status begin_relayed_command(const ClusterConfig& config, const CommandInvocation& invocation) {
  if (is_listed(kQueryCommands, invocation.name)) {
    const Result<Json> session = send_api_request(config, {.path = "/v1/session"});
    return session ? Status() : forward_error(session);
  }
  const bool is_dangerous =
      invocation.accepts_data_loss || is_listed(kDangerousCommands, invocation.name);
  const Result<Json> response = send_api_request(
      config,
      {.method = "POST",
       .path = "/v1/relay/commands",
       .body = {{"role", format_role(is_dangerous ? Role::kAdministrator : Role::kOperator)},
                {"endangers_locked_data", is_dangerous}}});
  return response ? Status() : forward_error(response);
}

}  // namespace

Result<ClusterConfig> load_command_config(const CommandInvocation& invocation) {
  const bool is_node_command = is_listed(kNodeCommands, invocation.name);
  const Result<std::string> token = is_node_command ? "" : find_token(invocation);
  if (!token) return forward_error(token);
  Result<ClusterConfig> config =
      token->empty() ? load_cluster_config(invocation.config_path, invocation.authority)
                     : load_cluster_config_with_token(invocation.config_path, *token);
  if (!config || is_node_command || !config->principal.is_administrator()) return config;
  config->caller = {
      .user = make_valid_text(describe_user()),
      .command = make_valid_text(invocation.command_line.substr(0, kMaxCommandLineLength))};
  if (token->empty() || is_listed(kLocalCommands, invocation.name)) return config;
  if (config->managers.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a token needs a manager; add [[managers]] and [[etcd]] tables to {}",
                      config->path);
  }
  const Status status = invocation.uses_api ? Status() : begin_relayed_command(*config, invocation);
  if (!status) return forward_error(status);
  return config;
}

}  // namespace pairstore
