#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <toml++/toml.h>

#include <filesystem>
#include <sstream>

#include "config/config_file.h"
#include "config/settings_table.h"
#include "config/tls_config.h"
#include "config/topology.h"
#include "config/units.h"

namespace pairstore {
namespace {

// toml::table sorts its keys, so lines are written one by one to keep each name first.
void write_string(std::ostream& output, std::string_view key, std::string_view text) {
  const toml::value<std::string> value{std::string(text)};
  output << key << " = " << toml::toml_formatter(value, toml::format_flags::none) << '\n';
}

void write_path(std::ostream& output, std::string_view key, const std::string& path,
                const std::string& base_directory) {
  write_string(output, key, std::string(absl::StripPrefix(path, base_directory + "/")));
}

void write_optional_address(std::ostream& output, std::string_view key,
                            const std::optional<Address>& address) {
  if (address) write_string(output, key, address->to_string());
}

void write_settings(std::ostream& output, const std::vector<FormattedSetting>& settings) {
  std::string current_section;
  for (const FormattedSetting& setting : settings) {
    const std::pair<std::string, std::string> key_parts = absl::StrSplit(setting.key, '.');
    const auto& [section, name] = key_parts;
    if (section != current_section) output << "\n[" << section << "]\n";
    current_section = section;
    output << name << " = " << setting.toml_value << '\n';
  }
}

// Returns the settings that hosts use, and those that they are validated against. A host may run
// an earlier release, which would refuse a setting that it does not know.
std::vector<FormattedSetting> format_host_settings(Settings settings) {
  settings.detection.is_peer_timeout_adaptive = false;  // An earlier release refuses "auto".
  constexpr auto kHostKeys = std::to_array<std::string_view>(
      {"detection.heartbeat_interval", "detection.peer_timeout", "detection.shelf_timeout",
       "detection.host_timeout", "session.expiry", "tls.mode"});
  std::vector<FormattedSetting> formatted = format_settings(settings);
  std::erase_if(formatted, [&](const FormattedSetting& setting) {
    return std::ranges::count(kHostKeys, setting.key) == 0;
  });
  return formatted;
}

// Omits these settings unless they differ from their defaults. Gateways of release 6cec25df, which
// does not know most of them, can then read the file.
std::vector<FormattedSetting> format_cluster_settings(const Settings& settings) {
  constexpr auto kNewKeys = std::to_array<std::string_view>(
      {"detection.peer_timeout", "watchdog.hang_timeout", "threads.mode",
       "upgrade.allow_duplicate_writes", "detection.compare_speed", "journal.log",
       "journal.forward", "watchdog.portal_takeover_port", "protection.deleted_volume_retention",
       "protection.max_lock", "rebuild.bytes_per_second", "rebuild.spare_delay",
       "scrub.bytes_per_second"});
  const std::vector<FormattedSetting> defaults = format_settings({});
  std::vector<FormattedSetting> formatted = format_settings(settings);
  std::erase_if(formatted, [&](const FormattedSetting& setting) {
    return std::ranges::count(kNewKeys, setting.key) > 0 &&
           std::ranges::find(defaults, setting.key, &FormattedSetting::key)->toml_value ==
               setting.toml_value;
  });
  return formatted;
}

template <typename NodeConfig>
void write_node(std::ostream& output, const NodeConfig& node, const std::string& base_directory) {
  write_string(output, "name", node.name);
  if constexpr (requires { node.directory; }) {
    write_path(output, "directory", node.directory, base_directory);
  }
  write_string(output, "address", node.address.to_string());
  if constexpr (requires { node.metrics_address; }) {
    write_optional_address(output, "metrics_address", node.metrics_address);
  }
  if constexpr (requires { node.watchdog_metrics_address; }) {
    write_optional_address(output, "watchdog_metrics_address", node.watchdog_metrics_address);
  }
}

void write_pair(std::ostream& output, const PairConfig& pair, const std::string& base_directory) {
  output << "\n[[pairs]]\n";
  write_string(output, "name", pair.name);
  write_string(output, "journal_size", format_size(pair.journal_size_bytes));
  for (const ControllerConfig& controller : pair.controllers) {
    output << "\n[[pairs.controllers]]\n";
    write_node(output, controller, base_directory);
    write_string(output, "link_address", controller.link_address.to_string());
    if (controller.has_nvme_target()) {
      write_string(output, "nvme_address", controller.nvme_address.to_string());
    }
    if (controller.has_iscsi_target()) {
      write_string(output, "iscsi_address", controller.iscsi_address.to_string());
    }
  }
  for (const ShelfConfig& shelf : pair.shelves) {
    output << "\n[[pairs.shelves]]\n";
    write_node(output, shelf, base_directory);
    if (shelf.has_devices()) {
      toml::array patterns;
      for (const std::string& pattern : shelf.device_patterns) patterns.push_back(pattern);
      output << "devices = " << toml::toml_formatter(patterns, toml::format_flags::none) << '\n';
    }
    if (!shelf.has_data_disks) output << "has_data_disks = false\n";
  }
  for (const PoolConfig& pool : pair.pools) {
    output << "\n[[pairs.pools]]\n";
    write_string(output, "name", pool.name);
    write_string(output, "home_owner", pair.controllers[pool.home_owner_index].name);
    write_string(output, "capacity", format_size(pool.capacity_bytes));
    output << "data_disks_per_shelf = " << pool.data_disks_per_shelf << '\n';
    write_string(output, "data_disk_size", format_size(pool.data_disk_size_bytes));
  }
}

void write_tables(std::ostream& output, const ClusterConfig& config,
                  const std::string& base_directory) {
  for (const ManagerConfig& manager : config.managers) {
    write_node(output << "\n[[managers]]\n", manager, base_directory);
  }
  for (const EtcdMemberConfig& member : config.etcd_members) {
    write_node(output << "\n[[etcd]]\n", member, base_directory);
  }
  for (const PairConfig& pair : config.pairs) write_pair(output, pair, base_directory);
}

}  // namespace

std::string format_cluster_config(const ClusterConfig& config, const std::string& base_directory) {
  std::ostringstream output;
  output << "version = " << kClusterFileVersion << '\n';
  if (!config.uuid.is_nil()) write_string(output, "uuid", config.uuid.to_text());
  write_string(output, "secret_file", kDefaultSecretFileName);
  write_path(output, "key_file", config.key_file, base_directory);
  if (!config.certificate_directory.empty()) {
    write_path(output, "certificate_directory", config.certificate_directory, base_directory);
  }
  write_settings(output, format_cluster_settings(config.settings));
  write_tables(output, config, base_directory);
  return output.str();
}

std::string format_host_config(const ClusterConfig& config,
                               const std::map<std::string, std::string>& initiator_secrets) {
  std::ostringstream output;
  output << "version = " << kClusterFileVersion << "\n\n[host]\n";
  write_string(output, "name", config.principal.host_name);
  write_string(output, "credential_id", format_credential_id(config.principal.credential_id));
  write_string(output, "secret", config.secret);
  for (const auto& [key, secret] : initiator_secrets) write_string(output, key, secret);
  if (!config.authority_pem.empty()) write_string(output, "ca_certificate", config.authority_pem);
  write_settings(output, format_host_settings(config.settings));
  ClusterConfig topology = config;
  // Only a host with an IQN uses iscsi_address.
  if (!initiator_secrets.contains("iscsi_secret")) {
    for (PairConfig& pair : topology.pairs) {
      for (ControllerConfig& controller : pair.controllers) controller.iscsi_address = {};
    }
  }
  // Hosts use no shelf, and gateways of release 6cec25df refuse more than three.
  for (PairConfig& pair : topology.pairs) {
    pair.shelves.resize(kQuorumShelfCount);
    for (ShelfConfig& shelf : pair.shelves) {
      shelf.device_patterns.clear();
      shelf.has_data_disks = true;
    }
    for (PoolConfig& pool : pair.pools) {
      pool.data_disk_size_bytes =
          std::max(pool.data_disk_size_bytes,
                   get_default_data_disk_size(pool.capacity_bytes, pool.data_disks_per_shelf));
    }
  }
  write_tables(output, topology, std::filesystem::path(config.path).parent_path());
  return output.str();
}

}  // namespace pairstore
