#include <absl/time/clock.h>

#include <filesystem>

#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/private_file.h"
#include "config/topology.h"
#include "manager/admin/activity_report.h"
#include "manager/admin/event_reader.h"
#include "manager/admin/host_path_report.h"
#include "protocol/process_control.h"

namespace pairstore {
namespace {

Task<Status> write_support_bundle(std::shared_ptr<std::string> output_path, Runtime& runtime,
                                  const ClusterConfig& config) {
  if (Status status = check_administrator(config); !status) co_return status;
  if (std::error_code ignored_error; std::filesystem::exists(*output_path, ignored_error)) {
    co_return make_error(ErrorCode::kAlreadyExists, "{} exists; choose another --output",
                         *output_path);
  }
  Json bundle;
  bundle["version"] = get_program_version();
  bundle["time"] = absl::FormatTime(absl::RFC3339_sec, absl::Now(), absl::UTCTimeZone());
  // Not the file's own text, whose comments could hold anything.
  bundle["cluster_file"] =
      format_cluster_config(config, std::filesystem::path(config.path).parent_path());
  const auto views = co_await fetch_pool_views(runtime, config, kDefaultStatusTimeout);
  bundle["status"] = describe_cluster(config, views);
  bundle["host_paths"] = describe_host_paths(views);
  EventReader reader(list_pools(config), /*event_types=*/{});
  bundle["events"] = co_await reader.fetch_new_events(runtime, UINT64_MAX);
  bundle["top"] = co_await fetch_activity_report(runtime, list_pools(config), UINT64_MAX);
  const Status status = write_private_file(*output_path, format_json(bundle) + "\n");
  if (status) print_notice("The bundle has names and addresses, but no secret or volume data.");
  co_return status;
}

}  // namespace

void add_support_command(Command& root) {
  Command command =
      root.add_subcommand("support-bundle", "Write the cluster's state and events to one file");
  const auto output_path = std::make_shared<std::string>();
  command.add_option("--output", *output_path, "JSON file to create").set_required();
  command.set_cluster_task(std::bind_front(write_support_bundle, output_path));
}

}  // namespace pairstore
