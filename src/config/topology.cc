#include "config/topology.h"

#include <fmt/format.h>

namespace pairstore {

namespace {

// A wide pool has many small disks, each of which would otherwise waste up to 1 MiB.
uint64_t align_disk_size(uint64_t size_bytes, size_t shelf_count) {
  return align_up(size_bytes, shelf_count == kQuorumShelfCount ? kMiB : 64 * kKiB);
}

}  // namespace

Result<ControllerLocator> find_controller(const ClusterConfig& config, std::string_view name) {
  std::vector<std::string_view> known_names;
  for (const PairConfig& pair : config.pairs) {
    for (size_t index = 0; index < kControllerCount; ++index) {
      if (known_names.emplace_back(pair.controllers[index].name) != name) continue;
      return ControllerLocator{*find_pair_pools(config, pair.name), index};
    }
  }
  return make_error(ErrorCode::kNotFound, "the cluster has no controller '{}'; use one of: {}",
                    name, fmt::join(known_names, ", "));
}

std::vector<PoolLocator> list_pools(const ClusterConfig& config) {
  std::vector<PoolLocator> pools;
  for (size_t pair_index = 0; pair_index < config.pairs.size(); ++pair_index) {
    for (size_t pool_index = 0; pool_index < config.pairs[pair_index].pools.size(); ++pool_index) {
      pools.push_back({&config, pair_index, pool_index});
    }
  }
  return pools;
}

Result<PoolLocator> find_pool(const ClusterConfig& config, std::string_view name) {
  std::vector<std::string_view> known_names;
  for (const PoolLocator& pool : list_pools(config)) {
    if (known_names.emplace_back(pool.get_pool().name) == name) return pool;
  }
  return make_error(ErrorCode::kNotFound, "the cluster has no pool '{}'; use one of: {}", name,
                    fmt::join(known_names, ", "));
}

Result<std::vector<PoolLocator>> find_pair_pools(const ClusterConfig& config,
                                                 std::string_view pair_name) {
  std::vector<PoolLocator> pools = list_pools(config);
  std::erase_if(pools, [&](const PoolLocator& pool) { return pool.get_pair().name != pair_name; });
  if (!pools.empty()) return pools;
  return make_error(ErrorCode::kNotFound,
                    "there is no pair '{}' in {}; check the name, or add its [[pairs]] table",
                    pair_name, config.path);
}

std::string get_watchdog_name(const ControllerConfig& controller) {
  return controller.name + "-watchdog";
}

Address make_loopback_address(const Address& address, uint16_t port_offset) {
  const int port = address.port + port_offset;
  return {"127.0.0.1",
          static_cast<uint16_t>(port <= UINT16_MAX ? port : address.port - port_offset)};
}

Address get_watchdog_metrics_address(const ControllerConfig& controller) {
  return controller.watchdog_metrics_address.value_or(
      make_loopback_address(controller.address, /*port_offset=*/2000));
}

uint64_t get_default_data_disk_size(uint64_t capacity_bytes, size_t data_disks_per_shelf,
                                    size_t shelf_count) {
  // All shelves but one hold data. The space beyond the capacity keeps garbage collection cheap in
  // a full pool, and a small pool needs relatively more for its free segments. Wide stripes write
  // less parity, so they can afford more garbage collection (journal/4500).
  const uint64_t eighth_bytes = capacity_bytes / 8;
  const uint64_t reserve_bytes = std::min(capacity_bytes / 2, 128 * kMiB) + (4 * kMiB);
  const uint64_t data_bytes = shelf_count == kQuorumShelfCount
                                  ? (11 * eighth_bytes) + reserve_bytes
                                  : (9 * eighth_bytes) + std::max(eighth_bytes, reserve_bytes);
  return std::max(
      align_disk_size(data_bytes / ((shelf_count - 1) * data_disks_per_shelf), shelf_count),
      4 * kMiB);
}

size_t get_columns_per_shelf(const PoolConfig& pool) {
  return std::min(pool.data_disks_per_shelf, kMaxColumnsPerShelf);
}

uint64_t get_target_data_disk_size(const PoolConfig& pool, size_t columns_per_shelf,
                                   size_t shelf_count) {
  if (pool.capacity_bytes == 0) return pool.data_disk_size_bytes;
  const uint64_t full_width_size =
      get_default_data_disk_size(pool.capacity_bytes, pool.data_disks_per_shelf, shelf_count);
  return std::max(pool.data_disk_size_bytes,
                  add_parity_reserve(full_width_size, columns_per_shelf, shelf_count));
}

uint64_t add_parity_reserve(uint64_t size_bytes, size_t columns_per_shelf, size_t shelf_count) {
  const uint64_t data_column_count = (shelf_count - 1) * columns_per_shelf;
  return align_disk_size(size_bytes * data_column_count / (data_column_count - 1), shelf_count);
}

const std::string& get_home_owner(const PoolLocator& pool) {
  return pool.get_pair().controllers[pool.get_pool().home_owner_index].name;
}

}  // namespace pairstore
