#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/units.h"
#include "manager/admin/device_report.h"
#include "manager/admin/shelf_operations.h"
#include "shelf/formatting/device_formatter.h"

namespace pairstore {
namespace {

struct DeviceArguments {
  std::string shelf_name;
  std::vector<std::string> paths;
  FormatOptions format;
  bool is_json = false;
};

Task<Status> run_format(std::shared_ptr<DeviceArguments> arguments, Runtime& runtime,
                        const ClusterConfig& config) {
  if (Status status = check_administrator(config); !status) co_return status;
  const Result<ShelfLocator> shelf = find_shelf(config, arguments->shelf_name);
  if (!shelf) co_return forward_error(shelf);
  const PairConfig& pair = shelf->pair_pools.front().get_pair();
  const std::string& pool_name = arguments->format.pool_name;
  if (!pool_name.empty() && std::ranges::count(pair.pools, pool_name, &PoolConfig::name) == 0) {
    co_return make_error(ErrorCode::kNotFound,
                         "{} serves no pool '{}'; use a pool of {} from the cluster file",
                         arguments->shelf_name, pool_name, pair.name);
  }
  const Status status = format_devices(runtime, config, pair.shelves[shelf->shelf_index],
                                       arguments->paths, arguments->format);
  if (!status) co_return status;
  for (const std::string& path : arguments->paths) {
    fmt::print("{} is a spare of {}\n", path, arguments->shelf_name);
  }
  co_return Status();
}

Task<Status> run_list_devices(std::shared_ptr<DeviceArguments> arguments, Runtime& runtime,
                              const ClusterConfig& config) {
  if (Status status = check_administrator(config); !status) co_return status;
  const Json report = co_await fetch_device_report(runtime, config);
  std::vector<Error> errors;
  for (const Json& message : report["errors"]) errors.push_back({ErrorCode::kUnavailable, message});
  if (arguments->is_json) {
    print_json(report);
    co_return combine_errors(errors);
  }
  Table table{{"SHELF", "DEVICE", "STATE", "SIZE", "DISK_OR_POOL", "FAILURE"}};
  for (const Json& device : report["devices"]) {
    table.push_back({device["shelf"], device["path"], device["state"],
                     format_rounded_size(device["size_bytes"]),
                     device[device["disk"] == "" ? "pool" : "disk"], device["failure"]});
  }
  print_table(table);
  co_return combine_errors(errors);
}

}  // namespace

void add_device_commands(Command& disk) {
  const auto arguments = std::make_shared<DeviceArguments>();
  Command format =
      disk.add_subcommand("format", "Label block devices of this machine as spares of a shelf");
  format.add_option("SHELF", arguments->shelf_name, "A shelf with `devices` in the cluster file")
      .set_required();
  format.add_option("DEVICE", arguments->paths, "The path of a block device").set_required();
  format.add_option("--pool", arguments->format.pool_name,
                    "The only pool that may take them (default: any pool of the shelf)");
  format.add_flag("--force", arguments->format.erases_data, "Destroy what the devices hold");
  format.set_cluster_task(std::bind_front(run_format, arguments));

  Command list = disk.add_subcommand("devices", "Show the block devices of every shelf");
  list.add_json_flag(arguments->is_json);
  list.set_cluster_task(std::bind_front(run_list_devices, arguments));
}

}  // namespace pairstore
