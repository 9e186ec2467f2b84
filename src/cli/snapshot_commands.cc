#include <absl/time/time.h>

#include <ctime>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "config/units.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

struct SnapshotArguments {
  SnapshotSet snapshots;
  bool is_confirmed = false;
  bool is_json = false;
};

using SnapshotAction = Task<Status> (*)(ClusterClient&, const SnapshotArguments&);

// Accepts VOLUME@NAME as the short form of NAME --volume VOLUME.
SnapshotSet get_snapshot_set(const SnapshotArguments& arguments) {
  const SnapshotSet& given = arguments.snapshots;
  if (!given.volume_names.empty() || !is_snapshot_name(given.name)) return given;
  const auto [volume_name, name] = split_snapshot_name(given.name);
  return {.name = name, .volume_names = {volume_name}};
}

Json convert_to_json(const VolumeDescription& snapshot) {
  const auto [volume_name, name] = split_snapshot_name(snapshot.name);
  const absl::Time creation_time = absl::FromUnixSeconds(snapshot.snapshot_unix_time);
  return {{"volume", volume_name},
          {"name", name},
          {"created", absl::FormatTime("%FT%TZ", creation_time, absl::UTCTimeZone())},
          {"size_bytes", snapshot.size_bytes},
          {"pool", snapshot.pool.get_pool().name}};
}

Task<Status> list_snapshots(ClusterClient& client, const SnapshotArguments& arguments) {
  const VolumeListing listing = co_await client.list_volumes();
  const auto& volume_names = arguments.snapshots.volume_names;
  Json snapshots = Json::array();
  Table table{{"SNAPSHOT", "CREATED", "SIZE", "POOL"}};
  for (const VolumeDescription& snapshot : listing.snapshots) {
    const Json entry = convert_to_json(snapshot);
    const std::string volume_name = entry["volume"];
    if (!volume_names.empty() && std::ranges::count(volume_names, volume_name) == 0) continue;
    snapshots.push_back(entry);
    table.push_back(
        {snapshot.name, entry["created"], format_rounded_size(snapshot.size_bytes), entry["pool"]});
  }
  if (arguments.is_json) {
    print_json({{"snapshots", snapshots}});
  } else {
    print_table(table);
  }
  co_return combine_errors(listing.pool_errors);
}

Task<Status> create_snapshots(ClusterClient& client, const SnapshotArguments& arguments) {
  return client.create_snapshots(get_snapshot_set(arguments), std::time(nullptr));
}

Task<Status> delete_snapshots(ClusterClient& client, const SnapshotArguments& arguments) {
  return client.delete_snapshots(get_snapshot_set(arguments));
}

Task<Status> restore_snapshots(ClusterClient& client, const SnapshotArguments& arguments) {
  const SnapshotSet snapshots = get_snapshot_set(arguments);
  if (!arguments.is_confirmed) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "restoring snapshot '{}' discards everything written since it was "
                         "created; detach the volumes and repeat the command with --yes",
                         snapshots.name);
  }
  const auto restoration = client.restore_snapshots(snapshots);
  co_return co_await restoration;
}

}  // namespace

void add_snapshot_commands(Command& root) {
  Command snapshot = root.add_subcommand("snapshot", "Manage read-only snapshots of volumes");
  const auto arguments = std::make_shared<SnapshotArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               SnapshotAction action) {
    Command command = add_client_command(snapshot, name, description, [=](ClusterClient& client) {
      return action(client, *arguments);
    });
    const auto add_volume = [arguments](const std::string& volume_name) {
      arguments->snapshots.volume_names.push_back(volume_name);
      return Status();
    };
    command.add_repeated_option("--volume", "VOLUME", add_volume, "A volume; repeat for several");
    return command;
  };
  const Command create =
      add_command("create", "Snapshot volumes at one consistent point", create_snapshots);
  Command list = add_command("list", "List snapshots", list_snapshots);
  Command restore = add_command("restore", "Roll volumes back to a snapshot", restore_snapshots);
  const Command remove =
      add_command("delete", "Delete a snapshot; its clones remain", delete_snapshots);

  for (Command command : {create, restore, remove}) {
    command.add_option("NAME", arguments->snapshots.name, "Snapshot name, or VOLUME@NAME")
        .set_required();
  }
  restore.add_flag("--yes", arguments->is_confirmed, "Confirm that later writes are discarded");
  list.add_json_flag(arguments->is_json);
}

}  // namespace pairstore
