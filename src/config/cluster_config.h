#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/uuid.h"
#include "config/principal.h"
#include "config/settings.h"
#include "runtime/network.h"

namespace pairstore {

// Each pool has its own event loop in every process, and listens on a node's configured port plus
// the pool's index in PairConfig::pools.
inline Address get_pool_address(const Address& node_address, size_t pool_index) {
  return {node_address.host, static_cast<uint16_t>(node_address.port + pool_index)};
}

struct ControllerConfig {
  std::string name;
  Address address;        // For hosts, operators and the partner's watchdog.
  Address link_address;   // This controller's end of the pair link.
  std::string directory;  // Holds the file "journal".
  std::optional<Address> metrics_address;
  std::optional<Address> watchdog_metrics_address;
  Address nvme_address;       // For NVMe/TCP hosts. Optional.
  Address iscsi_address;      // For iSCSI hosts. Optional.
  std::string resolved_host;  // Of address. Only a running controller sets it, for its own pair.

  [[nodiscard]] bool has_nvme_target() const { return nvme_address.port != 0; }
  [[nodiscard]] bool has_iscsi_target() const { return iscsi_address.port != 0; }
  // Returns what hosts are told for nvme_address or iscsi_address, which may be a wildcard.
  [[nodiscard]] Address get_announced_address(Address portal) const {
    if (!portal.host.empty() && portal.host.find_first_not_of("0.:") == std::string::npos) {
      portal.host = resolved_host.empty() ? address.host : resolved_host;
    }
    return portal;
  }
};

// The addresses on which a controller serves stock hosts, one for each protocol.
inline constexpr std::array kPortalAddressMembers{&ControllerConfig::nvme_address,
                                                  &ControllerConfig::iscsi_address};

struct ShelfConfig {
  std::string name;
  Address address;
  std::string directory;  // Holds the "*.disk" files.
  std::optional<Address> metrics_address;
  // Glob patterns of the block devices that can be data disks. Without any, data disks are files.
  std::vector<std::string> device_patterns;
  bool has_data_disks = true;  // False for a quorum shelf with only the mailbox and the log.

  [[nodiscard]] bool has_devices() const { return !device_patterns.empty(); }
};

// The narrowest stripes that keep a parity column with a shelf down span this many shelves.
inline constexpr size_t kMinDataShelfCount = 3;
inline constexpr size_t kMaxDataDisksPerShelf = 8;
// A segment has as many parity columns as it has columns on one shelf, such as 4+2 or 14+2.
inline constexpr size_t kMaxColumnsPerShelf = 3;

struct PoolConfig {
  std::string name;
  size_t home_owner_index = 0;  // Index in PairConfig::controllers.
  uint64_t capacity_bytes = 0;  // Usable capacity.
  size_t data_disks_per_shelf = 2;
  uint64_t data_disk_size_bytes = 0;  // A minimum, without the disk's label.
};

// The smallest journal region that a cluster file may configure.
inline constexpr uint64_t kMinJournalRegionSize = 2 * kMiB;

struct PairConfig {
  std::string name;
  std::array<ControllerConfig, kControllerCount> controllers;
  // The quorum shelves, and then the data shelves.
  std::vector<ShelfConfig> shelves = std::vector<ShelfConfig>(kQuorumShelfCount);
  std::vector<PoolConfig> pools;
  uint64_t journal_size_bytes = 0;  // Of each controller's journal file.

  // Each pool has one region in both journal files, and a log disk of this size in each quorum
  // shelf.
  [[nodiscard]] uint64_t get_journal_region_size() const {
    return align_down(journal_size_bytes / pools.size(), kBlockSize);
  }
  [[nodiscard]] bool has_devices() const {
    return std::ranges::any_of(shelves, &ShelfConfig::has_devices);
  }
};

struct ManagerConfig {
  std::string name;
  Address address;        // Of the REST API.
  std::string directory;  // Holds the audit log.
  std::optional<Address> metrics_address;
};

struct EtcdMemberConfig {
  std::string name;
  Address address;  // For clients.
  std::string directory;
};

// DHHC-1 strings, with which an NVMe host and the controllers authenticate each other.
struct NvmeSecrets {
  std::string host;
  std::string controller;
};

// CHAP secrets, with which an iSCSI host and the targets authenticate each other.
struct IscsiSecrets {
  std::string host;
  std::string target;
};

// The operator on whose behalf a process sends requests. See proto::Caller.
struct Caller {
  std::string token_name;
  std::string user;
  std::string command;
};

struct ClusterConfig {
  std::string secret;    // Contents of the secret file.
  std::string key_file;  // Path of the file whose contents wrap the pools' encryption keys.
  // Not the administrator if this is a host file. secret is then the host's handshake key.
  Principal principal;
  // An operator's token. If it is not empty, secret is, and every request goes to a manager.
  std::string token;
  Caller caller;
  std::string certificate_directory;
  std::string authority_pem;  // The certificates that sign those of the nodes.
  Settings settings;
  std::vector<PairConfig> pairs;
  std::vector<ManagerConfig> managers;
  std::vector<EtcdMemberConfig> etcd_members;
  std::string path;            // Of the cluster file.
  Uuid uuid;                   // Nil if the file gives none.
  NvmeSecrets nvme_secrets;    // Only a host file has them.
  IscsiSecrets iscsi_secrets;  // Only the file of a host with an IQN has them.
};

// Identifies one pool of a ClusterConfig, which must outlive it.
struct PoolLocator {
  const ClusterConfig* cluster = nullptr;
  size_t pair_index = 0;
  size_t pool_index = 0;

  [[nodiscard]] const Settings& get_settings() const { return cluster->settings; }
  [[nodiscard]] const PairConfig& get_pair() const { return cluster->pairs[pair_index]; }
  [[nodiscard]] const PoolConfig& get_pool() const { return get_pair().pools[pool_index]; }
  [[nodiscard]] size_t get_shelf_count() const { return get_pair().shelves.size(); }
};

}  // namespace pairstore
