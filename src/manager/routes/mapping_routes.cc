#include "manager/access/reserved_hosts.h"
#include "manager/routes/route.h"
#include "manager/routes/uuid_conflicts.h"

namespace pairstore {
namespace {

Result<ApiResponse> change_access(Manager& manager, const ApiRequest& request,
                                  const proto::AccessCommand& command) {
  Change change{.name = request.parameters.at("name")};
  *change.command.mutable_access() = command;
  change.command.mutable_access()->set_volume_name(change.name);
  return make_status_response(manager.changes.execute_change(change, request.id, request.timeout));
}

Result<ApiResponse> map_volume(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  proto::AccessCommand command;
  command.mutable_map_volume()->set_is_read_only(body.read_boolean("read_only").value_or(false));
  command.mutable_map_volume()->set_allows_duplicate_writes(
      body.read_boolean("allow_duplicate_writes").value_or(false));
  Status status = body.check_keys();
  const auto host = status ? manager.hosts.find_host(request.parameters.at("host"), request.timeout)
                           : forward_error(status);
  status = host ? check_ordinary_host(*host, "cannot be given a volume") : forward_error(host);
  if (status) {
    status = check_hosts_lack_uuid(manager, request.parameters.at("name"), {host->name()},
                                   request.timeout);
  }
  if (!status) return forward_error(status);
  *command.mutable_map_volume()->mutable_host() = *host;
  return change_access(manager, request, command);
}

Result<ApiResponse> unmap_volume(Manager& manager, const ApiRequest& request) {
  // A misspelled name must not look like a successful revocation.
  const auto host = manager.hosts.find_host(request.parameters.at("host"), request.timeout);
  if (!host) return forward_error(host);
  proto::AccessCommand command;
  command.set_unmap_host_name(host->name());
  return change_access(manager, request, command);
}

Result<ApiResponse> set_shared(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  proto::AccessCommand command;
  command.set_is_shared(body.read_boolean("shared").value_or(false));
  if (const Status status = body.check_keys({"shared"}); !status) return forward_error(status);
  return change_access(manager, request, command);
}

Result<ApiResponse> set_writer(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  proto::AccessCommand command;
  command.set_writer_host_name(body.read_string("host"));
  if (const Status status = body.check_keys({"host"}); !status) return forward_error(status);
  return change_access(manager, request, command);
}

Result<ApiResponse> lift_fence(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::string writer_name = body.read_string("writer");
  if (const Status status = body.check_keys({"writer"}); !status) return forward_error(status);
  proto::AccessCommand command;
  command.set_unfence_writer_name(writer_name);
  return change_access(manager, request, command);
}

Result<ApiResponse> clear_persistent_reservation(Manager& manager, const ApiRequest& request) {
  proto::AccessCommand command;
  command.mutable_clear_persistent_reservation();
  return change_access(manager, request, command);
}

}  // namespace

std::vector<Route> list_mapping_routes() {
  return {
      {"PUT", "/v1/volumes/{name}/hosts/{host}", Role::kOperator, map_volume},
      {"DELETE", "/v1/volumes/{name}/hosts/{host}", Role::kOperator, refuse_options<unmap_volume>},
      {"PUT", "/v1/volumes/{name}/shared", Role::kOperator, set_shared},
      {"PUT", "/v1/volumes/{name}/writer", Role::kOperator, set_writer},
      {"POST", "/v1/volumes/{name}/unfence", Role::kOperator, lift_fence},
      {"DELETE", "/v1/volumes/{name}/persistent-reservation", Role::kOperator,
       refuse_options<clear_persistent_reservation>}};
}

}  // namespace pairstore
