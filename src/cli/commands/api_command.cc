#include "cli/commands/api_command.h"

#include "cli/output.h"
#include "manager/manager_daemon.h"
#include "protocol/api/api_client.h"

namespace pairstore {

Result<Json> ApiCaller::send_request(std::string method, std::string path, Json body,
                                     std::map<std::string, std::string> parameters) const {
  const bool is_local = config.managers.empty() || !config.principal.is_administrator();
  const auto send = is_local ? handle_request_locally : send_api_request;
  return send(config, {.method = std::move(method),
                       .path = std::move(path),
                       .body = std::move(body),
                       .timeout = timeout,
                       .parameters = std::move(parameters)});
}

Command add_api_command(Command& parent, const std::string& name, const std::string& description,
                        std::function<Status(const ApiCaller&)> action) {
  Command command = parent.add_subcommand(name, description);
  const auto timeout = std::make_shared<Duration>(kDefaultApiTimeout);
  command.add_duration_option("--timeout", *timeout, "How long to wait for a pool");
  command.set_api_action([timeout, action = std::move(action)](const ClusterConfig& config) {
    return action({config, *timeout});
  });
  return command;
}

Status print_response(const Result<Json>& response, bool is_json,
                      const std::function<void(const Json&)>& print_text) {
  if (!response) return forward_error(response);
  if (is_json) {
    print_json(*response);
  } else {
    print_text(*response);
  }
  std::vector<Error> errors;
  for (const Json& message : response->value("errors", Json::array())) {
    errors.push_back({ErrorCode::kUnavailable, message});
  }
  return combine_errors(errors);
}

Status check_response(const Result<Json>& response) {
  return response ? Status() : forward_error(response);
}

}  // namespace pairstore
