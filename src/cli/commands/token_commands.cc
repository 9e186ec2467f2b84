#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/output.h"

namespace pairstore {
namespace {

struct TokenArguments {
  std::string name;
  std::string role = "read-only";
  bool is_json = false;
};

using SharedTokenArguments = std::shared_ptr<TokenArguments>;

Status create_token(const SharedTokenArguments& arguments, const ApiCaller& api) {
  const Json body{{"name", arguments->name}, {"role", arguments->role}};
  return print_response(api.send_request("POST", "/v1/tokens", body), arguments->is_json,
                        [](const Json& token) {
                          print_notice("Store this token now; it cannot be shown again:");
                          fmt::print("{}\n", token.at("token").get<std::string>());
                        });
}

void print_token_table(const Json& listing) {
  Table table(1, {"TOKEN", "ROLE"});
  for (const Json& token : listing.at("tokens")) table.push_back({token["name"], token["role"]});
  print_table(table);
}

Status list_tokens(const SharedTokenArguments& arguments, const ApiCaller& api) {
  return print_response(api.send_request("GET", "/v1/tokens"), arguments->is_json,
                        print_token_table);
}

Status revoke_token(const SharedTokenArguments& arguments, const ApiCaller& api) {
  return check_response(api.send_request("DELETE", make_resource_path("tokens", arguments->name)));
}

}  // namespace

void add_token_commands(Command& root) {
  Command token = root.add_subcommand("token", "Manage the bearer tokens of the REST API");
  const auto arguments = std::make_shared<TokenArguments>();
  Command create = add_api_command(token, "create", "Create a token and print it",
                                   std::bind_front(create_token, arguments));
  Command list = add_api_command(token, "list", "List the names and roles of the tokens",
                                 std::bind_front(list_tokens, arguments));
  const Command revoke = add_api_command(token, "revoke", "Make a token invalid at once",
                                         std::bind_front(revoke_token, arguments));
  for (Command command : {create, revoke}) {
    command.add_option("NAME", arguments->name, "Name of the token").set_required();
  }
  create.add_option("--role", arguments->role, "What the token may do")
      .set_choices({"read-only", "administrator"});
  create.add_json_flag(arguments->is_json);
  list.add_json_flag(arguments->is_json);
}

}  // namespace pairstore
