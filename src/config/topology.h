// Values that are derived from a ClusterConfig.
#pragma once

#include <string>
#include <vector>

#include "config/cluster_config.h"

namespace pairstore {

struct ControllerLocator {
  std::vector<PoolLocator> pair_pools;  // Every pool of the controller's pair.
  size_t controller_index = 0;
};

Result<ControllerLocator> find_controller(const ClusterConfig& config, std::string_view name);

std::vector<PoolLocator> list_pools(const ClusterConfig& config);
Result<PoolLocator> find_pool(const ClusterConfig& config, std::string_view name);
Result<std::vector<PoolLocator>> find_pair_pools(const ClusterConfig& config,
                                                 std::string_view pair_name);

std::string get_watchdog_name(const ControllerConfig& controller);

// Returns the loopback address whose port is port_offset above that of address, or that far below
// it if the port would exceed 65535.
Address make_loopback_address(const Address& address, uint16_t port_offset);

template <typename NodeConfig>
Address get_metrics_address(const NodeConfig& node) {
  return node.metrics_address.value_or(make_loopback_address(node.address, /*port_offset=*/1000));
}
Address get_watchdog_metrics_address(const ControllerConfig& controller);

// Returns the size of a data disk with which the pool holds its capacity in full-width segments.
// It is the default and the minimum of data_disk_size.
uint64_t get_default_data_disk_size(uint64_t capacity_bytes, size_t data_disks_per_shelf,
                                    size_t shelf_count = kQuorumShelfCount);

// Returns how many columns of each segment a shelf holds, if the pool is created now.
size_t get_columns_per_shelf(const PoolConfig& pool);

// Returns the size of a data disk with which the pool holds its capacity while one shelf is down,
// in segments that keep a parity column. That is at least data_disk_size. columns_per_shelf is
// fixed when the pool is created.
uint64_t get_target_data_disk_size(const PoolConfig& pool, size_t columns_per_shelf,
                                   size_t shelf_count = kQuorumShelfCount);
// Returns the size of a data disk that holds as much in such segments as a disk of size_bytes holds
// at full width.
uint64_t add_parity_reserve(uint64_t size_bytes, size_t columns_per_shelf, size_t shelf_count);

// Returns the name of the controller that serves pool while both controllers are up.
const std::string& get_home_owner(const PoolLocator& pool);

}  // namespace pairstore
