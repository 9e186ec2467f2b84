// The console's files hold no data about the cluster, and are served without a token.
#include "base/audit.h"
#include "manager/console/assets.h"
#include "manager/routes/route.h"

namespace pairstore {
namespace {

Result<ApiResponse> make_asset_response(const std::string& file_name) {
  const std::optional<ConsoleAsset> asset = find_console_asset(file_name);
  if (!asset) return make_error(ErrorCode::kNotFound, "the console has no file '{}'", file_name);
  return ApiResponse{.body = std::string(asset->contents),
                     .content_type = std::string(asset->content_type)};
}

Result<ApiResponse> get_page(Manager&, const ApiRequest&) {
  return make_asset_response("index.html");
}

Result<ApiResponse> get_asset(Manager&, const ApiRequest& request) {
  return make_asset_response(request.parameters.at("name"));
}

Result<ApiResponse> describe_session(Manager&, const ApiRequest& request) {
  const std::string& name = request.caller.token_name;
  return make_json_response({{"name", name.empty() ? kClusterSecretPrincipal : name},
                             {"role", format_role(request.role)}});
}

}  // namespace

std::vector<Route> list_console_routes() {
  return {{"GET", "/", Role::kAnonymous, get_page},
          {"GET", "/console/{name}", Role::kAnonymous, get_asset},
          {.method = "GET",
           .path = "/v1/session",
           .required_role = Role::kReadOnly,
           .handle = describe_session,
           .is_for_recovery = true}};
}

}  // namespace pairstore
