#include "cli/deployment/config_generator.h"

#include <fmt/format.h>

#include <bit>
#include <map>
#include <random>
#include <ranges>

#include "config/config_file.h"
#include "config/settings_table.h"
#include "config/tls_config.h"
#include "config/topology.h"
#include "config/units.h"
#include "config/validation.h"

namespace pairstore {
namespace {

// Journals are allocated and mapped in full, so the default size shrinks to keep this total.
constexpr uint64_t kDefaultJournalBudget = 8 * kGiB;

constexpr const char* kLoopbackHost = "127.0.0.1";

ShelfConfig create_shelf(const std::filesystem::path& directory, const PairConfig& pair,
                         size_t shelf_index, const Address& address) {
  const std::string name = fmt::format("{}-shelf{}", pair.name, shelf_index);
  return {.name = name, .address = address, .directory = directory / name};
}

PairConfig create_pair(const std::filesystem::path& directory, size_t pair_index,
                       const GeneratorOptions& options) {
  PairConfig pair{.name = fmt::format("pair{}", pair_index),
                  .journal_size_bytes = options.journal_size_bytes.value_or(kDefaultJournalSize)};
  pair.shelves.resize(options.pair_machines.empty()
                          ? options.shelf_count.value_or(kQuorumShelfCount)
                          : options.pair_machines[pair_index].size() - kControllerCount);
  const auto get_address = [&](size_t node_index) {
    return Address{options.pair_machines.empty() ? kLoopbackHost
                                                 : options.pair_machines[pair_index][node_index]};
  };
  for (size_t index = 0; index < kControllerCount; ++index) {
    const std::string name = pair.name + (index == 0 ? "-a" : "-b");
    pair.controllers[index] = {
        .name = name, .address = get_address(index), .directory = directory / name};
    if (!options.nvme_hosts.empty()) {
      pair.controllers[index].nvme_address.host = options.nvme_hosts[pair_index][index];
    }
    // iSCSI is not encrypted either.
    if (!options.iscsi_hosts.empty()) {
      pair.controllers[index].iscsi_address.host = options.iscsi_hosts[pair_index][index];
    } else if (is_loopback_host(get_address(index).host)) {
      pair.controllers[index].iscsi_address.host = get_address(index).host;
    }
    for (size_t number = 0; number < options.pools_per_controller.value_or(1); ++number) {
      PoolConfig pool{.name = fmt::format("{}-pool{}", name, number),
                      .home_owner_index = index,
                      .capacity_bytes = options.pool_size_bytes.value_or(kDefaultPoolSize)};
      pool.data_disk_size_bytes = get_default_data_disk_size(
          pool.capacity_bytes, pool.data_disks_per_shelf, pair.shelves.size());
      pair.pools.push_back(pool);
    }
  }
  for (size_t index = 0; index < pair.shelves.size(); ++index) {
    pair.shelves[index] =
        create_shelf(directory, pair, index, get_address(kControllerCount + index));
  }
  return pair;
}

// NVMe/TCP is not encrypted, so it leaves loopback only on a host that the operator has named.
Address choose_nvme_address(const ControllerConfig& controller, uint16_t port) {
  if (!controller.nvme_address.host.empty()) return {controller.nvme_address.host, port};
  if (is_loopback_host(controller.address.host)) return {controller.address.host, port};
  return {};
}

bool needs_iscsi_port(const ControllerConfig& controller) {
  return !controller.iscsi_address.host.empty();
}

Status assign_ports(ClusterConfig& config, uint64_t base_port) {
  std::map<std::string, uint64_t> port_counts;  // By host.
  const auto allocate_ports = [&](const auto& node, size_t port_count) {
    uint64_t& used_count = port_counts[node.address.host];
    const uint64_t port = base_port + std::exchange(used_count, used_count + port_count);
    return Address{node.address.host, static_cast<uint16_t>(port)};
  };
  for (PairConfig& pair : config.pairs) {
    const size_t pool_count = pair.pools.size();
    for (ControllerConfig& controller : pair.controllers) {
      controller.address = allocate_ports(controller, pool_count);
      controller.link_address = allocate_ports(controller, pool_count);
    }
    for (ShelfConfig& shelf : pair.shelves) shelf.address = allocate_ports(shelf, pool_count);
    for (ControllerConfig& controller : pair.controllers) {
      controller.nvme_address =
          choose_nvme_address(controller, allocate_ports(controller, pool_count).port);
    }
    for (ControllerConfig& controller : pair.controllers) {
      controller.metrics_address = Address{kLoopbackHost, allocate_ports(controller, 1).port};
      controller.watchdog_metrics_address =
          Address{kLoopbackHost, allocate_ports(controller, 1).port};
    }
    for (ShelfConfig& shelf : pair.shelves) {
      shelf.metrics_address = Address{kLoopbackHost, allocate_ports(shelf, 1).port};
    }
    // The managers' ports follow the first pair's, so that adding a pair changes no existing port.
    if (&pair == &config.pairs.front()) {
      for (ManagerConfig& manager : config.managers) {
        manager.address = allocate_ports(manager, 1);
        manager.metrics_address = Address{kLoopbackHost, allocate_ports(manager, 1).port};
      }
      for (EtcdMemberConfig& member : config.etcd_members) {
        member.address = allocate_ports(member, 2);
      }
    }
    // A pair of an earlier release has none, and so the later pairs keep their ports.
    for (ControllerConfig& controller : pair.controllers | std::views::filter(needs_iscsi_port)) {
      controller.iscsi_address.port = allocate_ports(controller, pool_count).port;
    }
  }
  uint64_t next_port = base_port;
  for (const auto& [host, count] : port_counts) next_port = std::max(next_port, base_port + count);
  if (next_port - 1 <= UINT16_MAX) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the cluster needs ports {} to {}, which exceeds 65535; use a lower --base-port", base_port,
      next_port - 1);
}

// Returns the port after the highest one of a cluster on loopback.
uint64_t get_next_free_port(const ClusterConfig& config) {
  uint64_t next_port = 0;
  const auto add_ports = [&](const std::optional<Address>& address, size_t port_count) {
    if (address) next_port = std::max<uint64_t>(next_port, address->port + port_count);
  };
  for (const PairConfig& pair : config.pairs) {
    for (const ControllerConfig& controller : pair.controllers) {
      for (const Address& address : {controller.address, controller.link_address,
                                     controller.nvme_address, controller.iscsi_address}) {
        add_ports(address, pair.pools.size());
      }
      add_ports(controller.metrics_address, 1);
      add_ports(controller.watchdog_metrics_address, 1);
    }
    for (const ShelfConfig& shelf : pair.shelves) {
      add_ports(shelf.address, pair.pools.size());
      add_ports(shelf.metrics_address, 1);
    }
  }
  for (const ManagerConfig& manager : config.managers) {
    add_ports(manager.address, 1);
    add_ports(manager.metrics_address, 1);
  }
  for (const EtcdMemberConfig& member : config.etcd_members) add_ports(member.address, 2);
  return next_port;
}

Status check_geometry(const ClusterConfig& config, const GeneratorOptions& options) {
  const PairConfig& pair = config.pairs.front();
  using Dimension = std::tuple<std::string_view, std::optional<uint64_t>, uint64_t>;
  for (const auto& [option, requested, current] :
       {Dimension("--pairs", options.pair_count, config.pairs.size()),
        Dimension("--shelves", options.shelf_count, pair.shelves.size()),
        Dimension("--pools-per-controller", options.pools_per_controller,
                  pair.pools.size() / kControllerCount),
        Dimension("--pool-size", options.pool_size_bytes, pair.pools.front().capacity_bytes),
        Dimension("--journal-size", options.journal_size_bytes, pair.journal_size_bytes)}) {
    if (!requested || *requested == current) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot change {} of an existing cluster from {} to {}; omit the option or "
                      "use a new directory",
                      option, format_size(current), format_size(*requested));
  }
  return {};
}

}  // namespace

Result<ClusterConfig> generate_cluster_config(const std::filesystem::path& directory,
                                              GeneratorOptions options) {
  ClusterConfig config{.key_file = std::filesystem::path(directory) / kDefaultKeyFileName};
  std::random_device entropy;
  std::uniform_int_distribution<uint64_t> draw_word;
  config.uuid = Uuid::from_random(draw_word(entropy), draw_word(entropy));
  const uint64_t journal_count =
      options.pair_machines.empty() ? options.pair_count.value_or(1) * kControllerCount : 1;
  const std::filesystem::path data_directory = directory / options.data_directory;
  options.journal_size_bytes = options.journal_size_bytes.value_or(
      std::min(kDefaultJournalSize, std::bit_floor(kDefaultJournalBudget / journal_count)));
  config.certificate_directory =
      std::filesystem::path(directory) / kDefaultCertificateDirectoryName;
  for (size_t index = 0; index < options.pair_count.value_or(1); ++index) {
    config.pairs.push_back(create_pair(data_directory, index, options));
  }
  config.path = directory / kClusterFileName;
  for (const std::string& machine : options.manager_machines) {
    const std::string suffix =
        options.manager_machines.size() == 1 ? "" : std::to_string(config.managers.size());
    config.managers.push_back({.name = "manager" + suffix,
                               .address = {machine},
                               .directory = data_directory / ("manager" + suffix)});
    config.etcd_members.push_back({.name = "etcd" + suffix,
                                   .address = {machine},
                                   .directory = data_directory / ("etcd" + suffix)});
  }
  options.base_port = options.base_port.value_or(kDefaultBasePort);
  return update_cluster_config(std::move(config), options);
}

Result<ClusterConfig> append_pair(const std::filesystem::path& directory, ClusterConfig config) {
  const PairConfig& model = config.pairs.front();
  const GeneratorOptions options{.shelf_count = model.shelves.size(),
                                 .pools_per_controller = model.pools.size() / kControllerCount,
                                 .pool_size_bytes = model.pools.front().capacity_bytes,
                                 .journal_size_bytes = model.journal_size_bytes,
                                 .base_port = model.controllers.front().address.port};
  ClusterConfig extended = config;
  extended.pairs.push_back(create_pair(directory, config.pairs.size(), options));
  Status status = assign_ports(extended, *options.base_port);
  config.pairs.push_back(extended.pairs.back());
  if (status) status = validate_cluster_config(config);
  if (!status) return forward_error(status);
  return config;
}

Result<ClusterConfig> append_shelf(const std::filesystem::path& directory, ClusterConfig config,
                                   size_t pair_index) {
  PairConfig& pair = config.pairs[pair_index];
  if (pair.shelves.size() == kMaxShelfCount) {
    return make_error(ErrorCode::kLimitExceeded, "{} already has the maximum of {} shelves",
                      pair.name, kMaxShelfCount);
  }
  const uint64_t metrics_port = get_next_free_port(config);
  if (metrics_port + pair.pools.size() > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the shelf needs ports from {}, which exceeds 65535; use a lower --base-port",
                      metrics_port);
  }
  ShelfConfig shelf = create_shelf(directory, pair, pair.shelves.size(),
                                   {kLoopbackHost, static_cast<uint16_t>(metrics_port + 1)});
  shelf.metrics_address = Address{kLoopbackHost, static_cast<uint16_t>(metrics_port)};
  pair.shelves.push_back(std::move(shelf));
  if (const Status status = validate_cluster_config(config); !status) return forward_error(status);
  return config;
}

Result<ClusterConfig> update_cluster_config(ClusterConfig config, const GeneratorOptions& options) {
  Status status = check_geometry(config, options);
  if (status && options.base_port) status = assign_ports(config, *options.base_port);
  for (const std::string& assignment : options.assignments) {
    if (status) status = apply_assignment(config.settings, assignment);
  }
  if (status) status = validate_cluster_config(config);
  if (!status) return forward_error(status);
  return config;
}

}  // namespace pairstore
