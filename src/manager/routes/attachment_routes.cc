// Lets the holder of a token attach volumes and snapshots, without a host file.
#include "manager/access/token_hosts.h"
#include "manager/routes/volume_queries.h"
#include "protocol/host_rules.h"
#include "protocol/principal.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

// Never narrows a mapping, which would fence another gateway of the same token.
Status extend_mapping(Manager& manager, const ApiRequest& request, const std::string& name,
                      proto::AccessCommand command) {
  const Result<LocatedVolume> volume = fetch_volume(manager, name, request.timeout);
  if (!volume) return forward_error(volume);
  auto& mapping = *command.mutable_map_volume();
  if (is_snapshot_name(name)) mapping.set_is_read_only(true);
  if (mapping.is_read_only()) mapping.set_allows_duplicate_writes(false);
  for (const proto::VolumeAccess::Mapping& existing : volume->info.access().mappings()) {
    if (existing.host_name() == mapping.host().name() && !existing.needs_remap() &&
        (mapping.is_read_only() || !existing.is_read_only()) &&
        (existing.allows_duplicate_writes() || !mapping.allows_duplicate_writes())) {
      return {};
    }
  }
  Change change{.name = name};
  command.set_volume_name(name);
  *change.command.mutable_access() = command;
  return manager.changes.execute_change(change, generate_random_hex(16), request.timeout);
}

Result<ApiResponse> create_attachment(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::vector<std::string> names = body.read_strings("volumes");
  proto::AccessCommand command;
  command.mutable_map_volume()->set_is_read_only(body.read_boolean("read_only").value_or(false));
  command.mutable_map_volume()->set_allows_duplicate_writes(
      body.read_boolean("allow_duplicate_writes").value_or(false));
  Status status = body.check_keys({"volumes"});
  if (status && !std::ranges::all_of(names, is_snapshot_name)) {
    status = check_role(request, Role::kOperator);
  }
  if (!status) return forward_error(status);
  if (request.token_id.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this route needs a named token; the cluster secret reaches every volume");
  }
  const Result<proto::HostRecord> host = register_token_host(manager, request);
  if (!host) return forward_error(host);
  *command.mutable_map_volume()->mutable_host() = *host;
  for (const std::string& name : names) {
    if (status) status = extend_mapping(manager, request, name, command);
  }
  if (!status) return forward_error(status);
  const Principal principal{host->name(), list_valid_credentials(*host).front()};
  return make_json_response(
      {{"host", principal.host_name},
       {"credential_id", format_credential_id(principal.credential_id)},
       {"secret", derive_handshake_key(manager.cluster_file.load_config().secret, principal)}});
}

}  // namespace

std::vector<Route> list_attachment_routes() {
  return {{.method = "POST",
           .path = "/v1/attachments",
           .required_role = Role::kBackup,
           .handle = create_attachment,
           .has_secret_response = true,
           .is_repeatable = true}};
}

}  // namespace pairstore
