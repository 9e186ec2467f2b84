#include <deque>
#include <future>

#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/topology.h"

namespace pairstore {
namespace {

// An eighth of the requests that a manager serves at once.
constexpr size_t kMaxConcurrentCreationCount = 16;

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
  // An error starts no further request, and the results of the running ones are still printed.
  std::deque<std::future<Result<Json>>> responses;
  std::vector<Error> errors;
  for (size_t index = 0; index < pools->size(); ++index) {
    while (errors.empty() && index + responses.size() < pools->size() &&
           responses.size() < kMaxConcurrentCreationCount) {
      const std::string& name = (*pools)[index + responses.size()].get_pool().name;
      responses.push_back(std::async(std::launch::async, [&] {
        return api.send_request("PUT", make_resource_path("pools", name),
                                {{"recreate", arguments->may_recreate}});
      }));
    }
    if (responses.empty()) break;
    const Result<Json> response = responses.front().get();
    responses.pop_front();
    if (!response) {
      errors.push_back(response.error());
      continue;
    }
    fmt::print("{} {}\n", (*pools)[index].get_pool().name,
               response->value("created", false) ? "is created" : "already exists");
  }
  return combine_errors(errors);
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
