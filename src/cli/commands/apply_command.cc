#include "cli/apply/plan.h"
#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/topology.h"

namespace pairstore {
namespace {

struct ApplyArguments {
  std::string path;
  std::vector<std::string> pruned_kinds;
  bool is_dry_run = false;
};

// An object of a pool that does not answer would pass for a missing one.
Result<Json> fetch_complete_listing(const ApiCaller& api, std::string_view collection) {
  Result<Json> listing = api.send_request("GET", fmt::format("/v1/{}", collection));
  if (!listing) return listing;
  const Json errors = listing->value("errors", Json::array());
  if (errors.empty()) return listing;
  return make_error(ErrorCode::kUnavailable, "the list of {} is incomplete: {}", collection,
                    errors.front().get<std::string>());
}

Result<ClusterObjects> fetch_cluster_objects(const ApiCaller& api) {
  ClusterObjects cluster;
  for (const PoolLocator& pool : list_pools(api.config)) {
    cluster.placement_names.insert(
        {pool.get_pair().name, get_home_owner(pool), pool.get_pool().name});
  }
  for (const auto& [collection, objects] :
       {std::pair("hosts", &cluster.hosts), std::pair("volumes", &cluster.volumes),
        std::pair("groups", &cluster.groups), std::pair("schedules", &cluster.schedules)}) {
    const Result<Json> listing = fetch_complete_listing(api, collection);
    if (!listing) return forward_error(listing);
    for (const Json& object : listing->at(collection)) {
      if (objects->emplace(object["name"], object).second) continue;
      return make_error(ErrorCode::kFailedPrecondition, "two {} have the name {}; delete one",
                        collection, object["name"].dump());
    }
  }
  const Result<Json> deleted = fetch_complete_listing(api, "deleted-volumes");
  if (!deleted) return forward_error(deleted);
  for (const Json& volume : deleted->at("volumes")) cluster.deleted_volumes.push_back(volume);
  return cluster;
}

Result<Plan> prepare_plan(const ApplyArguments& arguments, const ApiCaller& api) {
  const Result<Manifest> manifest = load_manifest(arguments.path);
  const Status status = manifest ? check_administrator(api.config) : forward_error(manifest);
  const auto cluster = status ? fetch_cluster_objects(api) : forward_error(status);
  if (!cluster) return forward_error(cluster);
  // A truncated file must not delete everything.
  for (const std::string& kind : arguments.pruned_kinds) {
    if ((kind == "hosts" && manifest->hosts.empty() && !cluster->hosts.empty()) ||
        (kind == "volumes" && manifest->volumes.empty() && !cluster->volumes.empty())) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} has no {}, so --prune would delete all of them", arguments.path, kind);
    }
  }
  return make_plan(*manifest, *cluster,
                   {arguments.pruned_kinds.begin(), arguments.pruned_kinds.end()});
}

// Returns the text to append to the error of step.
std::string restore_deleted_object(const PlanStep& step, const ApiCaller& api) {
  if (step.restoring_body.is_null()) return "";
  const Status status =
      check_response(api.send_request(step.method, step.path, step.restoring_body));
  return status ? "\nthe former one was restored"
                : "\nthe former one could not be restored: " + status.error().message;
}

Status apply_manifest(const std::shared_ptr<ApplyArguments>& arguments, const ApiCaller& api) {
  const Result<Plan> plan = prepare_plan(*arguments, api);
  if (!plan) return make_error(plan.error().code, "nothing was changed: {}", plan.error().message);
  for (size_t index = 0; index < plan->steps.size(); ++index) {
    const PlanStep& step = plan->steps[index];
    const Status status = arguments->is_dry_run
                              ? Status()
                              : check_response(api.send_request(step.method, step.path, step.body));
    if (!status) {
      return make_error(
          status.error().code,
          "cannot {}: {}{}\n{} of {} changes were made; repeat the command to continue",
          step.description, status.error().message, restore_deleted_object(step, api), index,
          plan->steps.size());
    }
    fmt::print("{}\n", step.description);
    if (Status flushed = flush_output(); !flushed) return flushed;
  }
  for (const auto& [kind, count] : plan->unlisted_counts) {
    print_notice(
        fmt::format("{0} that the file lacks: {1}; --prune {0} removes them", kind, count));
  }
  print_notice(fmt::format("{} changes {}", plan->steps.size(),
                           arguments->is_dry_run ? "would be made" : "were made"));
  return {};
}

}  // namespace

void add_apply_command(Command& root) {
  const auto arguments = std::make_shared<ApplyArguments>();
  Command command = add_api_command(
      root, "apply", "Make hosts, volumes, mappings, groups and schedules match a file",
      std::bind_front(apply_manifest, arguments));
  command.add_option("-f,--file", arguments->path, "The TOML file").set_required();
  command.add_flag("--dry-run", arguments->is_dry_run, "Only print the changes");
  command
      .add_option("--prune", arguments->pruned_kinds, "Also remove these, if the file lacks them")
      .set_choices(list_prunable_kinds());
}

}  // namespace pairstore
