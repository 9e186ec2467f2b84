#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"

namespace pairstore {
namespace {

struct MappingArguments {
  std::string volume_name;
  std::string host_name;
  bool is_host_group = false;
  bool is_read_only = false;
  bool allows_duplicate_writes = false;

  [[nodiscard]] std::string get_path(std::string_view suffix) const {
    return make_resource_path("volumes", volume_name, suffix);
  }
  [[nodiscard]] std::string get_mapping_path() const {
    return get_path((is_host_group ? "/host-groups/" : "/hosts/") + encode_path_segment(host_name));
  }
};

Result<Json> map_volume(const ApiCaller& api, const MappingArguments& arguments) {
  return api.send_request("PUT", arguments.get_mapping_path(),
                          {{"read_only", arguments.is_read_only},
                           {"allow_duplicate_writes", arguments.allows_duplicate_writes}});
}

Result<Json> unmap_volume(const ApiCaller& api, const MappingArguments& arguments) {
  return api.send_request("DELETE", arguments.get_mapping_path());
}

Result<Json> set_shared(bool is_shared, const ApiCaller& api, const MappingArguments& arguments) {
  return api.send_request("PUT", arguments.get_path("/shared"), {{"shared", is_shared}});
}

Result<Json> set_writer(const ApiCaller& api, const MappingArguments& arguments) {
  return api.send_request("PUT", arguments.get_path("/writer"), {{"host", arguments.host_name}});
}

Result<Json> lift_fence(const ApiCaller& api, const MappingArguments& arguments) {
  return api.send_request("POST", arguments.get_path("/unfence"),
                          {{"writer", arguments.host_name}});
}

Result<Json> clear_reservation(const ApiCaller& api, const MappingArguments& arguments) {
  return api.send_request("DELETE", arguments.get_path("/persistent-reservation"));
}

}  // namespace

void add_mapping_commands(Command& volume) {
  const auto arguments = std::make_shared<MappingArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto action) {
    Command command = add_api_command(volume, name, description, [=](const ApiCaller& api) {
      return check_response(action(api, *arguments));
    });
    command.add_option("NAME", arguments->volume_name, "Volume name").set_required();
    return command;
  };
  Command map = add_command("map", "Let a host use a volume or a snapshot", map_volume);
  const Command unmap = add_command("unmap", "Revoke a host's access at once", unmap_volume);
  add_command("share", "Let several hosts write a volume", std::bind_front(set_shared, true));
  add_command("unshare", "Let only one host write a volume", std::bind_front(set_shared, false));
  Command claim = add_command("claim", "Fence the writing host and let another write", set_writer);
  add_command("release", "Fence the writing host", set_writer);
  Command unfence = add_command("unfence", "Let a fenced host attach and write again", lift_fence);
  unfence.add_option("HOST", arguments->host_name, "Host or writer, as `volume show` lists it")
      .set_required();
  add_command("clear-persistent-reservation",
              "Remove the SCSI or NVMe reservation and all registered keys", clear_reservation);

  for (Command command : {map, unmap}) {
    command.add_option("HOST", arguments->host_name, "Host name").set_required();
    command.add_flag("--host-group", arguments->is_host_group,
                     "HOST is a host group: all of its present and future hosts");
  }
  map.add_flag("--read-only", arguments->is_read_only, "Refuse the host's writes");
  map.add_flag(
      "--allow-duplicate-writes", arguments->allows_duplicate_writes,
      "Let the host write a shared volume over NBD, NVMe or iSCSI, which can apply a retry twice");
  claim.add_option("--host", arguments->host_name, "The new writer").set_required();
}

}  // namespace pairstore
