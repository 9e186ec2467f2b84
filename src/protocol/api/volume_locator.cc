#include "protocol/api/volume_locator.h"

#include <csignal>

#include "config/config_file.h"
#include "config/topology.h"
#include "protocol/api/api_client.h"
#include "runtime/blocking_call.h"

namespace pairstore {
namespace {

// Short, because a host can also ask the pools.
constexpr Duration kLookupTimeout = std::chrono::milliseconds(300);

constexpr std::array kPortalMembers{std::pair("nvme", &ControllerConfig::nvme_address),
                                    std::pair("iscsi", &ControllerConfig::iscsi_address)};

ClusterConfig parse_pair(const ClusterConfig& cluster, const Json& location) {
  PairConfig pair{.name = location.at("pair")};
  for (size_t index = 0; index < kControllerCount; ++index) {
    const Json& controller = location.at("controllers").at(index);
    pair.controllers[index] = {.name = controller.at("name"),
                               .address = {controller.at("host"), controller.at("port")}};
    for (const auto& [key, member] : kPortalMembers) {
      if (!controller.contains(key)) continue;
      pair.controllers[index].*member = {controller[key].at("host"), controller[key].at("port")};
    }
  }
  for (const Json& name : location.at("pair_pools")) pair.pools.push_back({.name = name});
  ClusterConfig extension = cluster;
  extension.pairs = {pair};
  return extension;
}

Result<PoolLocator> parse_location(const ClusterConfig& cluster, const Json& location) {
  const std::string pool_name = location.at("pool");
  if (auto pool = find_pool(cluster, pool_name)) return pool;
  static std::mutex mutex;
  static auto& extensions = *new std::map<std::pair<std::string, std::string>, ClusterConfig>();
  const std::scoped_lock lock(mutex);
  const auto entry = extensions.try_emplace({cluster.secret, format_json(location)},
                                            parse_pair(cluster, location));
  return find_pool(entry.first->second, pool_name);
}

Result<Json> send_host_request(const ClusterConfig& cluster, const std::string& path) {
  sigset_t signals;
  sigfillset(&signals);  // Above all SIGPIPE, which would end the application.
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return send_api_request(reload_host_credential(cluster),
                          {.path = path, .timeout = kLookupTimeout});
}

Result<std::vector<PoolLocator>> request_pools(const ClusterConfig& cluster) {
  const Result<Json> listing = send_host_request(cluster, "/v1/locations");
  if (!listing) return forward_error(listing);
  std::vector<PoolLocator> pools;
  for (const Json& location : listing->at("locations")) {
    const Result<PoolLocator> pool = parse_location(cluster, location);
    if (!pool) return forward_error(pool);
    pools.push_back(*pool);
  }
  return pools;
}

Result<PoolLocator> request_location(const ClusterConfig& cluster, const std::string& name) {
  const Result<Json> location =
      send_host_request(cluster, make_resource_path("volumes", name, "/location"));
  if (!location) return forward_error(location);
  try {
    return parse_location(cluster, *location);
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::kProtocolError, "the location of volume '{}' cannot be parsed: {}",
                      name, error.what());
  }
}

}  // namespace

Json describe_location(const PoolLocator& pool) {
  const PairConfig& pair = pool.get_pair();
  Json location{{"pool", pool.get_pool().name}, {"pair", pair.name}};
  for (const ControllerConfig& controller : pair.controllers) {
    location["controllers"].push_back({{"name", controller.name},
                                       {"host", controller.address.host},
                                       {"port", controller.address.port}});
    for (const auto& [key, member] : kPortalMembers) {
      const Address& portal = controller.*member;
      if (portal.port != 0)
        location["controllers"].back()[key] = {{"host", portal.host}, {"port", portal.port}};
    }
  }
  for (const PoolConfig& member : pair.pools) location["pair_pools"].push_back(member.name);
  return location;
}

Task<Result<PoolLocator>> locate_volume_with_manager(Clock& clock, const ClusterConfig& cluster,
                                                     std::string name) {
  return run_blocking_call<PoolLocator>(
      clock, "ask a manager",
      std::bind_front(request_location, std::cref(cluster), std::move(name)));
}

Task<Result<std::vector<PoolLocator>>> list_pools_with_manager(Clock& clock,
                                                               const ClusterConfig& cluster) {
  return run_blocking_call<std::vector<PoolLocator>>(
      clock, "ask a manager", std::bind_front(request_pools, std::cref(cluster)));
}

}  // namespace pairstore
