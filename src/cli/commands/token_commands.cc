#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/units.h"

namespace pairstore {
namespace {

struct TokenArguments {
  std::string name;
  std::string role = "read-only";
  std::optional<uint64_t> lifetime_seconds;  // 0 is no expiry.
  bool is_json = false;
};

using SharedTokenArguments = std::shared_ptr<TokenArguments>;

std::string get_text_member(const Json& token, const char* key, const char* absent_text) {
  const Json value = token.value(key, Json());
  return value.is_string() ? value.get<std::string>() : absent_text;
}

Status parse_lifetime(const SharedTokenArguments& arguments, const std::string& text) {
  const Result<Duration> duration = text == "never" ? Duration::zero() : parse_duration(text);
  if (!duration) return forward_error(duration);
  if (text != "never" && *duration < std::chrono::seconds(1)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is below 1s; use a longer one, or 'never'",
                      text);
  }
  arguments->lifetime_seconds = std::chrono::ceil<std::chrono::seconds>(*duration).count();
  return {};
}

Status create_token(const SharedTokenArguments& arguments, const ApiCaller& api) {
  Json body{{"name", arguments->name}, {"role", arguments->role}};
  if (arguments->lifetime_seconds) body["lifetime_seconds"] = *arguments->lifetime_seconds;
  return print_response(
      api.send_request("POST", "/v1/tokens", body), arguments->is_json, [](const Json& token) {
        print_notice(fmt::format("Store this token now; it cannot be shown again (expires: {}):",
                                 get_text_member(token, "expires", "never")));
        fmt::print("{}\n", token.at("token").get<std::string>());
      });
}

void print_token_table(const Json& listing) {
  Table table(1, {"TOKEN", "ROLE", "EXPIRES", "CREATOR"});
  for (const Json& token : listing.at("tokens")) {
    table.push_back(
        {token["name"], token["role"],
         token.value("expired", false) ? "expired" : get_text_member(token, "expires", "never"),
         get_text_member(token, "creator", "-")});
  }
  print_table(table);
}

Status list_tokens(const SharedTokenArguments& arguments, const ApiCaller& api) {
  return print_response(api.send_request("GET", "/v1/tokens"), arguments->is_json,
                        print_token_table);
}

Status revoke_token(const SharedTokenArguments& arguments, const ApiCaller& api) {
  return print_response(
      api.send_request("DELETE", make_resource_path("tokens", arguments->name)), arguments->is_json,
      [](const Json& response) {
        for (const auto& name : response.value("revoked", std::vector<std::string>())) {
          fmt::print("Revoked {}\n", name);
        }
      });
}

}  // namespace

void add_token_commands(Command& root) {
  Command token = root.add_subcommand("token", "Manage the tokens of operators and programs");
  const auto arguments = std::make_shared<TokenArguments>();
  Command create = add_api_command(token, "create", "Create a token and print it",
                                   std::bind_front(create_token, arguments));
  Command list = add_api_command(token, "list", "List the tokens with their roles and expiries",
                                 std::bind_front(list_tokens, arguments));
  Command revoke = add_api_command(token, "revoke", "Revoke a token and those that it has created",
                                   std::bind_front(revoke_token, arguments));
  for (Command command : {create, revoke}) {
    command.add_option("NAME", arguments->name, "Name of the token").set_required();
  }
  create.add_option("--role", arguments->role, "What the token may do")
      .set_choices({"read-only", "backup", "operator", "administrator"});
  create.add_repeated_option("--expires", "DURATION", std::bind_front(parse_lifetime, arguments),
                             "Its lifetime, or 'never' (default: 90d); at most that of your token");
  revoke.add_json_flag(arguments->is_json);
  create.add_json_flag(arguments->is_json);
  list.add_json_flag(arguments->is_json);
}

}  // namespace pairstore
