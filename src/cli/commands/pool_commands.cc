#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "config/topology.h"

namespace pairstore {
namespace {

struct PoolArguments {
  std::vector<std::string> names;
  bool may_recreate = false;
};

// Each of names is a pair or a pool.
Result<std::vector<PoolLocator>> find_named_pools(const ClusterConfig& config,
                                                  const std::vector<std::string>& names) {
  std::vector<PoolLocator> pools;
  for (const std::string& name : names) {
    const size_t previous_count = pools.size();
    std::ranges::copy_if(list_pools(config), std::back_inserter(pools), [&](const auto& pool) {
      return pool.get_pool().name == name || pool.get_pair().name == name;
    });
    if (pools.size() > previous_count) continue;
    return make_error(ErrorCode::kNotFound, "{} has no pair or pool '{}'; use a name such as {}",
                      config.path, name, config.pairs.front().name);
  }
  return pools;
}

Status create_pools(const std::shared_ptr<PoolArguments>& arguments, const ApiCaller& api) {
  const auto pools = find_named_pools(api.config, arguments->names);
  if (!pools) return forward_error(pools);
  for (const PoolLocator& pool : *pools) {
    const std::string& name = pool.get_pool().name;
    const Result<Json> response = api.send_request("PUT", make_resource_path("pools", name),
                                                   {{"recreate", arguments->may_recreate}});
    if (!response) return forward_error(response);
    fmt::print("{} {}\n", name,
               response->value("created", false) ? "is created" : "already exists");
  }
  return {};
}

}  // namespace

void add_pool_commands(Command& root) {
  const auto arguments = std::make_shared<PoolArguments>();
  Command pool = root.add_subcommand("pool", "Create pools");
  Command create = add_api_command(pool, "create", "Create empty pools on running nodes",
                                   std::bind_front(create_pools, arguments));
  create.add_option("NAME", arguments->names, "Pairs or pools of the cluster file").set_required();
  create.add_flag("--recreate", arguments->may_recreate,
                  "Proceed although the pool has existed before, which gives up its volumes");
}

}  // namespace pairstore
