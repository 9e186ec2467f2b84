#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/topology.h"
#include "manager/admin/disk_operations.h"

namespace pairstore {
namespace {

struct LossArguments {
  std::string pool_name;  // Empty for all pools.
  bool is_json = false;
  bool is_confirmed = false;
};

void append_losses(const std::string& pool_name, const proto::LossList& list, Json& losses) {
  for (const proto::LossList::Volume& volume : list.volumes()) {
    for (const proto::LossList::Range& range : volume.ranges()) {
      const std::string& cause = proto::LossCause_Name(range.cause());
      losses.push_back({{"pool", pool_name},
                        {"volume", volume.name()},
                        {"offset", range.offset()},
                        {"length", range.length()},
                        {"cause", absl::AsciiStrToLower(absl::StripPrefix(cause, "LOSS_CAUSE_"))}});
    }
  }
}

void print_losses(const Json& losses, const Json& truncated_pools) {
  Table table{{"POOL", "VOLUME", "OFFSET", "LENGTH", "CAUSE"}};
  for (const Json& loss : losses) {
    table.push_back({loss["pool"], loss["volume"], loss["offset"].dump(), loss["length"].dump(),
                     loss["cause"]});
  }
  print_table(table);
  for (const Json& name : truncated_pools) {
    fmt::print(
        "{0} has more losses than it tracks; deal with these, then run `pairstore disk scrub "
        "{0}`\n",
        name.get<std::string>());
  }
}

Task<Status> run_loss_list(std::shared_ptr<LossArguments> arguments, Runtime& runtime,
                           const ClusterConfig& config) {
  std::vector<PoolLocator> pools = list_pools(config);
  if (!arguments->pool_name.empty()) {
    const Result<PoolLocator> pool = find_pool(config, arguments->pool_name);
    if (!pool) co_return forward_error(pool);
    pools = {*pool};
  }
  std::vector<Task<Result<proto::LossList>>> requests;
  requests.reserve(pools.size());
  for (const PoolLocator& pool : pools) requests.push_back(fetch_losses(runtime, pool));

  Json losses = Json::array();
  Json truncated_pools = Json::array();
  std::vector<Error> errors;
  for (size_t index = 0; index < pools.size(); ++index) {
    const Result<proto::LossList> list = co_await requests[index];
    if (!list) {
      errors.push_back(list.error());
      continue;
    }
    append_losses(pools[index].get_pool().name, *list, losses);
    if (list->is_truncated()) truncated_pools.push_back(pools[index].get_pool().name);
  }
  if (arguments->is_json) {
    print_json({{"losses", losses}, {"truncated_pools", truncated_pools}});
  } else {
    print_losses(losses, truncated_pools);
  }
  co_return combine_errors(errors);
}

Task<Status> run_loss_discard(std::shared_ptr<LossArguments> arguments, Runtime& runtime,
                              const ClusterConfig& config) {
  const Result<PoolLocator> pool = find_pool(config, arguments->pool_name);
  if (!pool) co_return forward_error(pool);
  if (!arguments->is_confirmed) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "unreadable blocks of {} would stay lost even if their disks return; "
                         "repeat with --yes to confirm",
                         arguments->pool_name);
  }
  const Status status = co_await discard_losses(runtime, *pool);
  if (status) {
    fmt::print("Discarding unreadable blocks of {}; `pairstore loss list` shows them\n",
               arguments->pool_name);
  }
  co_return status;
}

}  // namespace

void add_loss_commands(Command& root) {
  const auto arguments = std::make_shared<LossArguments>();
  Command loss = root.add_subcommand("loss", "List or discard the data that cannot be read");
  Command list = loss.add_subcommand("list", "List the unreadable ranges by volume and offset");
  list.add_option("POOL", arguments->pool_name,
                  "A name from `pairstore status`; default: all pools");
  list.add_json_flag(arguments->is_json);
  list.set_cluster_task(std::bind_front(run_loss_list, arguments));

  Command discard =
      loss.add_subcommand("discard", "Give up the unreadable blocks that make checkpoints fail");
  discard.add_option("POOL", arguments->pool_name, "A name from `pairstore status`").set_required();
  discard.add_flag("--yes", arguments->is_confirmed, "Confirm that those blocks never return");
  discard.set_cluster_task(std::bind_front(run_loss_discard, arguments));
}

}  // namespace pairstore
