#include "config/validation.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <set>

#include "config/tls_config.h"
#include "config/topology.h"
#include "config/units.h"

namespace pairstore {
namespace {

constexpr size_t kMaxNameLength = 63;
constexpr uint64_t kMaxJournalRegionSize = 64 * kGiB;
constexpr uint64_t kMaxPoolCapacity = 1024 * kTiB;

bool is_safe_name(std::string_view name) {
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("-_.").contains(character);
  };
  return !name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name.front()) &&
         std::ranges::all_of(name, is_name_character);
}

// Keeps the first violation.
class Validator {
 public:
  Status check_cluster(const ClusterConfig& config) {
    check_settings(config.settings);
    require(is_safe_name(config.principal.host_name),
            "host.name '{}' is not a valid name; write the file again with `pairstore host export`",
            config.principal.host_name);
    require(!config.pairs.empty(), "the cluster has no pair; add a [[pairs]] table");
    for (const PairConfig& pair : config.pairs) check_pair(pair);
    for (const ManagerConfig& manager : config.managers) check_node(manager, /*pool_count=*/1);
    for (const EtcdMemberConfig& member : config.etcd_members) {
      check_name(member.name);
      register_ports(member.address, /*pool_count=*/1, "address of " + member.name);
    }
    require(config.managers.empty() || !config.etcd_members.empty(),
            "the managers have no catalog; add an [[etcd]] table for each etcd member");
    return status_;
  }

 private:
  template <typename... Args>
  void require(bool condition, fmt::format_string<Args...> format, Args&&... args) {
    if (condition || !status_) return;
    status_ = make_error(ErrorCode::kInvalidArgument, format, std::forward<Args>(args)...);
  }

  void check_settings(const Settings& settings) {
    const Settings::Detection& detection = settings.detection;
    for (const auto& [name, timeout] : {std::pair("peer_timeout", detection.peer_timeout),
                                        std::pair("shelf_timeout", detection.shelf_timeout),
                                        std::pair("host_timeout", detection.host_timeout)}) {
      require(timeout >= 2 * detection.heartbeat_interval,
              "detection.{} ({}) must be at least twice detection.heartbeat_interval ({})", name,
              format_duration(timeout), format_duration(detection.heartbeat_interval));
    }
    require(settings.watchdog.reset_timeout >= settings.watchdog.hang_timeout,
            "watchdog.reset_timeout ({}) must be at least watchdog.hang_timeout ({})",
            format_duration(settings.watchdog.reset_timeout),
            format_duration(settings.watchdog.hang_timeout));
    require(settings.session.expiry >= detection.host_timeout,
            "session.expiry ({}) must be at least detection.host_timeout ({})",
            format_duration(settings.session.expiry), format_duration(detection.host_timeout));
  }

  void check_pair(const PairConfig& pair) {
    check_name(pair.name);
    const size_t pool_count = pair.pools.size();
    require(pool_count >= 1 && pool_count <= kMaxPoolsPerPair,
            "pair '{}' has {} pools; give it 1 to {} [[pairs.pools]] tables", pair.name, pool_count,
            kMaxPoolsPerPair);
    require(pair.journal_size_bytes >= pool_count * kMinJournalRegionSize &&
                pair.journal_size_bytes <= pool_count * kMaxJournalRegionSize,
            "pair '{}' has journal size {}; its {} pools need from {} to {}", pair.name,
            format_size(pair.journal_size_bytes), pool_count,
            format_size(pool_count * kMinJournalRegionSize),
            format_size(pool_count * kMaxJournalRegionSize));
    for (const ControllerConfig& controller : pair.controllers) {
      check_node(controller, pool_count);
      register_name(get_watchdog_name(controller));
      register_metrics_port(controller.address, get_watchdog_metrics_address(controller),
                            "watchdog_metrics_address of " + controller.name);
      register_ports(controller.link_address, pool_count, "link_address of " + controller.name);
      if (controller.has_nvme_target()) {
        register_ports(controller.nvme_address, pool_count, "nvme_address of " + controller.name);
      }
      if (controller.has_iscsi_target()) {
        register_ports(controller.iscsi_address, pool_count, "iscsi_address of " + controller.name);
      }
    }
    check_shelves(pair);
    for (const PoolConfig& pool : pair.pools) check_pool(pool, pair);
  }

  void check_shelves(const PairConfig& pair) {
    for (const ShelfConfig& shelf : pair.shelves) {
      check_node(shelf, pair.pools.size());
      require(shelf.has_data_disks || !shelf.has_devices(),
              "{} has both devices and has_data_disks = false; remove one of these keys",
              shelf.name);
    }
    const size_t count = std::ranges::count_if(pair.shelves, &ShelfConfig::has_data_disks);
    require(count >= kMinDataShelfCount,
            "pair '{}' has {} shelves with data disks, but needs {}; add a shelf, or remove "
            "has_data_disks = false",
            pair.name, count, kMinDataShelfCount);
  }

  template <typename NodeConfig>
  void check_node(const NodeConfig& node, size_t pool_count) {
    check_name(node.name);
    register_ports(node.address, pool_count, "address of " + node.name);
    register_metrics_port(node.address, get_metrics_address(node),
                          "metrics_address of " + node.name);
    const auto [entry, is_new] =
        directory_users_.try_emplace({node.address.host, node.directory}, node.name);
    require(is_new, "{} and {} both use directory {}; give each node its own", entry->second,
            node.name, node.directory);
  }

  void check_pool(const PoolConfig& pool, const PairConfig& pair) {
    check_name(pool.name);
    require(pool.data_disks_per_shelf <= kMaxDataDisksPerShelf,
            "pool '{}' has data_disks_per_shelf = {}; use 1 to {}", pool.name,
            pool.data_disks_per_shelf, kMaxDataDisksPerShelf);
    for (const auto& [key, size] : {std::pair("capacity", pool.capacity_bytes),
                                    std::pair("data_disk_size", pool.data_disk_size_bytes)}) {
      require(size >= kMiB && size <= kMaxPoolCapacity && size % kBlockSize == 0,
              "pool '{}' has {} {}; use a multiple of 4K from 1M to {}", pool.name, key,
              format_size(size), format_size(kMaxPoolCapacity));
    }
    // Devices can exceed data_disk_size. The owner limits the capacity to what they hold.
    if (pair.has_devices()) return;
    // Smaller disks would let the pool acknowledge writes that no checkpoint can store.
    const uint64_t min_disk_size = get_default_data_disk_size(
        pool.capacity_bytes, pool.data_disks_per_shelf, pair.shelves.size());
    require(pool.data_disk_size_bytes >= min_disk_size,
            "pool '{}' has data_disk_size {}, but capacity {} needs {}; lower capacity, or raise "
            "data_disks_per_shelf",
            pool.name, format_size(pool.data_disk_size_bytes), format_size(pool.capacity_bytes),
            format_size(min_disk_size));
  }

  void check_name(const std::string& name) {
    require(is_safe_name(name),
            "'{}' is not a valid name; use 1 to {} letters, digits, '-', '_' or '.', starting with "
            "a letter or digit",
            name, kMaxNameLength);
    require(name != kAuthorityName, "the name '{}' is reserved for the certificate authority",
            name);
    register_name(name);
  }

  void register_name(const std::string& name) {
    require(names_.insert(name).second,
            "the name '{}' is used twice; give every pair, node and pool its own", name);
  }

  // Nodes on different machines can use the same loopback or wildcard address.
  void register_metrics_port(const Address& node_address, const Address& metrics_address,
                             const std::string& user) {
    register_ports({node_address.host, metrics_address.port}, /*pool_count=*/1, user);
  }

  void register_ports(const Address& first_address, size_t pool_count, const std::string& user) {
    require(first_address.port + pool_count - 1 <= UINT16_MAX,
            "{} needs {} consecutive ports from {}, which exceeds 65535; use a lower port", user,
            pool_count, first_address.port);
    for (size_t pool_index = 0; pool_index < pool_count; ++pool_index) {
      const Address address = get_pool_address(first_address, pool_index);
      const auto [entry, is_new] = port_users_.try_emplace(address, user);
      require(is_new, "{} and {} overlap at {}; each needs {} consecutive ports, one per pool",
              entry->second, user, address.to_string(), pool_count);
    }
  }

  Status status_;
  std::set<std::string> names_;
  std::map<Address, std::string> port_users_;
  std::map<std::pair<std::string, std::string>, std::string> directory_users_;  // By host and path.
};

}  // namespace

Status validate_cluster_config(const ClusterConfig& config) {
  return Validator().check_cluster(config);
}

}  // namespace pairstore
