#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/topology.h"
#include "config/units.h"
#include "manager/admin/disk_operations.h"
#include "manager/admin/running_configuration.h"
#include "manager/admin/shelf_operations.h"

namespace pairstore {
namespace {

struct DiskArguments {
  std::string name;  // Of a disk, a shelf or a pool.
  bool is_json = false;
  bool accepts_data_loss = false;
  bool skips_wait = false;
};
using Arguments = std::shared_ptr<DiskArguments>;

Json describe_disk(const PoolView& view, const proto::DataDiskStatus& disk) {
  const PoolLocator& pool = view.pool;
  const DiskAddress address{static_cast<uint16_t>(disk.shelf_index()),
                            static_cast<uint16_t>(disk.slot_index())};
  std::string health = proto::DiskHealth_Name(disk.health());
  if (disk.health() == proto::DISK_HEALTH_ONLINE) {
    if (disk.is_draining()) health = "draining";
    if (disk.is_slow()) health = "slow";
  }
  const Uuid uuid = Uuid::from_bytes(disk.disk_uuid()).value_or(Uuid());
  return {{"name", get_data_disk_name(pool, address)},
          {"uuid", uuid.is_nil() ? "" : uuid.to_text()},
          {"pool", pool.get_pool().name},
          {"shelf", get_shelf_name(pool, address.shelf_index)},
          {"state", absl::AsciiStrToLower(absl::StripPrefix(health, "DISK_HEALTH_"))},
          {"size_bytes",
           disk.size_bytes() != 0
               ? disk.size_bytes()
               : get_running_configuration(pool, view.get_best_reply()).pool.data_disk_size_bytes},
          {"used_bytes", disk.used_bytes()},
          {"missing_bytes", disk.missing_bytes()},
          {"repaired_block_count", disk.repaired_block_count()}};
}

void print_disks(const Json& disks) {
  Table table{{"DISK", "STATE", "SIZE", "USED", "TO_REBUILD", "REPAIRED_BLOCKS"}};
  for (const Json& disk : disks) {
    table.push_back({disk["name"], disk["state"], format_rounded_size(disk["size_bytes"]),
                     format_rounded_size(disk["used_bytes"]),
                     format_rounded_size(disk["missing_bytes"]),
                     disk["repaired_block_count"].dump()});
  }
  print_table(table);
  const auto lacks_original = [](const Json& disk) {
    return disk["state"] == "missing" || disk["state"] == "rolled_back";
  };
  if (std::any_of(disks.begin(), disks.end(), lacks_original)) {
    fmt::print(
        "\nA pool waits for original disk files. Restore them and restart their shelves, or run "
        "`pairstore disk replace DISK`.\n");
  }
}

Task<Status> run_list(Arguments arguments, Runtime& runtime, const ClusterConfig& config) {
  const auto views = co_await fetch_pool_views(runtime, config, kDefaultStatusTimeout);
  Json disks = Json::array();
  std::vector<Error> errors;
  for (const PoolView& view : views) {
    const Result<proto::RedundancyStatus> redundancy = get_redundancy_status(view);
    if (!redundancy) {
      errors.push_back(redundancy.error());
      continue;
    }
    for (const auto& disk : redundancy->disks()) disks.push_back(describe_disk(view, disk));
  }
  if (arguments->is_json) {
    print_json({{"disks", disks}});
  } else {
    print_disks(disks);
  }
  co_return combine_errors(errors);
}

Task<Status> run_fail(Arguments arguments, Runtime& runtime, const ClusterConfig& config) {
  const Result<DiskLocator> disk = find_data_disk(config, arguments->name);
  if (!disk) co_return forward_error(disk);
  const Status status = co_await fail_disk(runtime, *disk);
  if (status) fmt::print("{} is out of service until `pairstore disk replace`\n", arguments->name);
  co_return status;
}

Task<Status> run_replace(Arguments arguments, Runtime& runtime, const ClusterConfig& config) {
  const Result<DiskLocator> disk = find_data_disk(config, arguments->name);
  if (!disk) co_return forward_error(disk);
  const Status status = co_await replace_disk(runtime, *disk, arguments->accepts_data_loss);
  if (status) fmt::print("Replaced {}; `pairstore status` shows the rebuild\n", arguments->name);
  co_return status;
}

Task<Status> run_add(Arguments arguments, Runtime& runtime, const ClusterConfig& config) {
  const Result<PoolLocator> pool = find_pool(config, arguments->name);
  if (!pool) co_return forward_error(pool);
  const Result<size_t> disk_count = co_await add_disks(runtime, *pool);
  if (!disk_count) co_return forward_error(disk_count);
  if (*disk_count == 0) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "pool {} already has {} data disks per shelf; first raise its "
                         "data_disks_per_shelf in every copy of the cluster file",
                         arguments->name, pool->get_pool().data_disks_per_shelf);
  }
  fmt::print("Added {} disks to {}\n", *disk_count, arguments->name);
  co_return Status();
}

Task<Status> run_grow(Arguments arguments, Runtime& runtime, const ClusterConfig& config) {
  std::vector<PoolLocator> pools = list_pools(config);
  if (!arguments->name.empty()) {
    const Result<PoolLocator> pool = find_pool(config, arguments->name);
    if (!pool) co_return forward_error(pool);
    pools.assign(1, *pool);
  }
  std::vector<Error> errors;
  for (const PoolLocator& pool : pools) {
    const Result<uint64_t> size_bytes = co_await grow_disks(runtime, pool);
    if (size_bytes && pool.get_pair().has_devices()) {
      fmt::print("{} uses the current sizes of its disks\n", pool.get_pool().name);
    } else if (size_bytes) {
      fmt::print("The data disks of {} have {} each\n", pool.get_pool().name,
                 format_rounded_size(*size_bytes));
    } else {
      errors.push_back(size_bytes.error());
    }
  }
  co_return combine_errors(errors);
}

Task<Status> run_add_shelf(Arguments arguments, Runtime& runtime, const ClusterConfig& config) {
  const Result<ShelfLocator> shelf = find_shelf(config, arguments->name);
  if (!shelf) co_return forward_error(shelf);
  const Status status = co_await add_shelf(runtime, *shelf);
  if (status) {
    fmt::print("Added {}; `pairstore status` shows the data that is not restriped yet\n",
               arguments->name);
  }
  co_return status;
}

void print_drain_progress(const PoolLocator& pool, uint64_t remaining_bytes) {
  fmt::print(stderr, "{}: {} left to restripe\n", pool.get_pool().name,
             format_rounded_size(remaining_bytes));
}

Task<Status> run_retire_shelf(Arguments arguments, Runtime& runtime, const ClusterConfig& config) {
  const Result<ShelfLocator> shelf = find_shelf(config, arguments->name);
  if (!shelf) co_return forward_error(shelf);
  const Status status =
      co_await retire_shelf(runtime, *shelf, !arguments->skips_wait, print_drain_progress);
  if (!status) co_return status;
  if (shelf->shelf_index < kQuorumShelfCount) {
    fmt::print("{} {}, but keeps its mailbox and log; docs/shelves.md shows how to move those\n",
               arguments->name, arguments->skips_wait ? "is being drained" : "holds no more data");
  } else if (arguments->skips_wait) {
    fmt::print("Draining {}; stop it once `pairstore status` shows it as unused\n",
               arguments->name);
  } else {
    fmt::print("{} holds no more data, and can be stopped\n", arguments->name);
  }
  co_return status;
}

Task<Status> run_scrub(Arguments arguments, Runtime& runtime, const ClusterConfig& config) {
  const Result<PoolLocator> pool = find_pool(config, arguments->name);
  if (!pool) co_return forward_error(pool);
  const Status status = co_await start_scrub(runtime, *pool);
  if (status) fmt::print("Scrubbing {}; `pairstore status` shows the progress\n", arguments->name);
  co_return status;
}

}  // namespace

void add_disk_commands(Command& root) {
  const auto arguments = std::make_shared<DiskArguments>();
  Command disk = root.add_subcommand("disk", "Manage data disks and data shelves");
  Command list = disk.add_subcommand("list", "Show the state of every data disk");
  list.add_json_flag(arguments->is_json);
  list.set_cluster_task(std::bind_front(run_list, arguments));

  const auto add_command = [&](const std::string& name, const std::string& operand,
                               const std::string& description, auto run_command) {
    Command command = disk.add_subcommand(name, description);
    const char* source = operand == "DISK" ? "disk list" : "status";
    command.add_option(operand, arguments->name, fmt::format("A name from `pairstore {}`", source))
        .set_required();
    command.set_cluster_task(std::bind_front(run_command, arguments));
    return command;
  };
  add_command("fail", "DISK", "Take a disk out of service", run_fail);
  add_command("replace", "DISK",
              "Open a disk's file or a spare device as a new disk, and rebuild it", run_replace)
      .add_flag("--accept-data-loss", arguments->accepts_data_loss,
                "Give up the data that only the original disk could provide");
  add_command("add", "POOL", "Install the disks that were added to the cluster file", run_add);
  Command grow = disk.add_subcommand(
      "grow", "Extend the data disks, online, so that a full pool keeps parity with a shelf down");
  grow.add_option("POOL", arguments->name, "A name from `pairstore status` (default: every pool)");
  grow.set_cluster_task(std::bind_front(run_grow, arguments));
  add_command("add-shelf", "SHELF", "Widen the stripes of a pair's pools onto a new shelf",
              run_add_shelf);
  add_command("retire-shelf", "SHELF", "Move all data off a shelf", run_retire_shelf)
      .add_flag("--no-wait", arguments->skips_wait, "Return once the drain has started");
  add_command("scrub", "POOL", "Verify and repair all data and parity, online", run_scrub);
  add_device_commands(disk);
}

}  // namespace pairstore
