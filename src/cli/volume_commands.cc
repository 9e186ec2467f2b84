#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "config/units.h"

namespace pairstore {
namespace {

struct VolumeArguments {
  std::string name;
  uint64_t size_bytes = 0;
  VolumePlacement placement;
  std::string source_name;
  Duration timeout = *ClusterClientOptions().control_timeout;
  bool is_json = false;
};

using VolumeAction = Task<Status> (*)(ClusterClient&, const VolumeArguments&);

const std::string& get_home_owner(const VolumeDescription& volume) {
  return volume.pool.get_pair().controllers[volume.pool.get_pool().home_owner_index].name;
}

Json convert_to_json(const VolumeDescription& volume) {
  return {{"name", volume.name},
          {"size_bytes", volume.size_bytes},
          {"used_bytes", volume.used_bytes},
          {"pool", volume.pool.get_pool().name},
          {"home_owner", get_home_owner(volume)}};
}

void print_volume_table(const std::vector<VolumeDescription>& volumes) {
  Table table{{"VOLUME", "SIZE", "USED", "POOL", "HOME OWNER"}};
  for (const VolumeDescription& volume : volumes) {
    table.push_back({volume.name, format_rounded_size(volume.size_bytes),
                     format_rounded_size(volume.used_bytes), volume.pool.get_pool().name,
                     get_home_owner(volume)});
  }
  print_table(table);
}

Task<Status> print_volume(Task<Result<VolumeDescription>> operation, bool is_json) {
  const Result<VolumeDescription> volume = co_await operation;
  if (!volume) co_return forward_error(volume);
  if (is_json) {
    print_json(convert_to_json(*volume));
  } else {
    print_volume_table({*volume});
  }
  co_return Status();
}

Task<Status> create_volume(ClusterClient& client, const VolumeArguments& arguments) {
  return print_volume(
      client.create_volume(arguments.name, arguments.size_bytes, arguments.placement),
      arguments.is_json);
}

Task<Status> clone_volume(ClusterClient& client, const VolumeArguments& arguments) {
  return print_volume(client.clone_volume(arguments.name, arguments.source_name),
                      arguments.is_json);
}

Task<Status> show_volume(ClusterClient& client, const VolumeArguments& arguments) {
  return print_volume(client.find_volume(arguments.name), arguments.is_json);
}

Task<Status> resize_volume(ClusterClient& client, const VolumeArguments& arguments) {
  return print_volume(client.resize_volume(arguments.name, arguments.size_bytes),
                      arguments.is_json);
}

Task<Status> delete_volume(ClusterClient& client, const VolumeArguments& arguments) {
  const auto snapshot_names = co_await client.delete_volume(arguments.name);
  if (!snapshot_names) co_return forward_error(snapshot_names);
  if (!snapshot_names->empty()) {
    print_notice(fmt::format(
        "these snapshots remain and keep their data until `pairstore snapshot delete`: {}",
        fmt::join(*snapshot_names, ", ")));
  }
  co_return Status();
}

Task<Status> list_volumes(ClusterClient& client, const VolumeArguments& arguments) {
  const VolumeListing listing = co_await client.list_volumes();
  if (arguments.is_json) {
    Json volumes = Json::array();
    for (const auto& volume : listing.volumes) volumes.push_back(convert_to_json(volume));
    print_json({{"volumes", volumes}});
  } else {
    print_volume_table(listing.volumes);
  }
  co_return combine_errors(listing.pool_errors);
}

}  // namespace

void add_volume_commands(Command& root) {
  Command volume = root.add_subcommand("volume", "Manage thin-provisioned volumes");
  const auto arguments = std::make_shared<VolumeArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               VolumeAction action) {
    return add_client_command(volume, name, description,
                              [=](ClusterClient& client) { return action(client, *arguments); });
  };
  Command create = add_command("create", "Create a volume", create_volume);
  Command clone =
      add_command("clone", "Create a volume from a snapshot, without copying", clone_volume);
  const Command list = add_command("list", "List all volumes", list_volumes);
  const Command show = add_command("show", "Show one volume", show_volume);
  const Command resize = add_command("resize", "Grow a volume", resize_volume);
  const Command remove = add_command("delete", "Delete a volume and its data", delete_volume);

  for (Command command : {create, clone, show, resize, remove}) {
    command.add_option("NAME", arguments->name, "Volume name").set_required();
  }
  for (Command command : {create, resize}) {
    command.add_size_option("--size", arguments->size_bytes, "Size, such as 256M").set_required();
  }
  for (Command command : {create, clone, list, show, resize})
    command.add_json_flag(arguments->is_json);
  create.add_option("--controller", arguments->placement.controller_name,
                    "Home owner (default: that of the least provisioned pool)");
  create.add_option("--beside", arguments->placement.beside_volume_name,
                    "Use this volume's pool, so that one snapshot can cover both");
  clone.add_option("--from", arguments->source_name, "VOLUME@SNAPSHOT, or a volume as it is now")
      .set_required();
}

}  // namespace pairstore
