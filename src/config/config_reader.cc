#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "base/secret_text.h"
#include "config/config_file.h"
#include "config/settings_table.h"
#include "config/table_reader.h"
#include "config/tls_config.h"
#include "config/topology.h"
#include "config/units.h"
#include "config/validation.h"

namespace pairstore {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMinSecretLength = 16;
constexpr uint64_t kMaxFileSize = 16 * kMiB;
// Releases below feature level 5 wrote a loopback iscsi_address behind this prefix.
constexpr const char* kVersionedLinePrefix = "#@since-0.2 ";

Result<std::string> read_text_file(const fs::path& path) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  if (error) return make_error(ErrorCode::kIoError, "{}", error.message());
  if (size > kMaxFileSize) {
    return make_error(ErrorCode::kInvalidArgument, "larger than {}", format_size(kMaxFileSize));
  }
  std::string text(size, '\0');
  if (std::ifstream(path).read(text.data(), std::ssize(text))) return text;
  return make_error(ErrorCode::kIoError, "{}", std::generic_category().message(errno));
}

Status check_private_mode(std::string_view key, const fs::path& path) {
  std::error_code error;  // An error yields perms::unknown, which is refused.
  const fs::perms permissions = fs::status(path, error).permissions();
  if ((permissions & (fs::perms::group_all | fs::perms::others_all)) != fs::perms::none) {
    return make_error(ErrorCode::kPermissionDenied,
                      "{2} {0} has mode {1:o}, so other users can access it; run "
                      "`chmod 600 {0}`",
                      path.string(), std::to_underlying(permissions), key);
  }
  return {};
}

// Returns the contents of the file as they are.
Result<std::string> read_secret(std::string_view key, const fs::path& path) {
  Result<std::string> secret = read_text_file(path);
  if (!secret) {
    return make_error(secret.error().code,
                      "cannot read {} {}: {}; copy it from another node of the cluster, or for a "
                      "new cluster generate it with `openssl rand -hex 32`",
                      key, path.string(), secret.error().message);
  }
  if (const Status status = check_private_mode(key, path); !status) return forward_error(status);
  if (decode_secret_text(*secret).size() < kMinSecretLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} {} holds fewer than {} characters; generate a secret with "
                      "`openssl rand -hex 32`",
                      key, path.string(), kMinSecretLength);
  }
  return secret;
}

Result<Uuid> parse_uuid(std::string_view text) {
  if (const std::optional<Uuid> uuid = Uuid::from_text(text)) return *uuid;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not a UUID; generate one with `uuidgen`",
                    text);
}

template <typename NodeConfig>
void read_node(TableReader& table, const fs::path& base_directory, NodeConfig& node) {
  table.read_string("name", node.name);
  if constexpr (requires { node.directory; }) {
    std::string directory = node.name;
    table.read_string("directory", directory);
    node.directory = (base_directory / directory / "").lexically_normal().parent_path();
  }
  table.read_value("address", parse_address, node.address);
  if constexpr (requires { node.metrics_address; }) {
    table.read_value("metrics_address", parse_address, node.metrics_address);
  }
  if constexpr (requires { node.device_patterns; }) {
    for (const std::string& pattern : table.read_strings("devices")) {
      node.device_patterns.push_back(base_directory / pattern);
    }
    table.read_boolean("has_data_disks", node.has_data_disks);
  }
  if constexpr (requires { node.link_address; }) {
    table.read_value("watchdog_metrics_address", parse_address, node.watchdog_metrics_address);
    table.read_value("link_address", parse_address, node.link_address);
    table.read_value("nvme_address", parse_address, node.nvme_address);
    table.read_value("iscsi_address", parse_address, node.iscsi_address);
    table.check_keys({"link_address"});
  }
  table.check_keys({"name", "address"});
}

// Returns min_count empty nodes after an error.
template <typename NodeConfig>
std::vector<NodeConfig> read_nodes(TableReader& pair_table, std::string_view key,
                                   const fs::path& base_directory, size_t min_count,
                                   size_t max_count) {
  std::vector<NodeConfig> nodes(min_count);
  std::vector<TableReader> tables = pair_table.read_tables(key);
  if (tables.empty()) return nodes;  // check_keys() reports the misspelled or missing key.
  if (tables.size() < min_count || tables.size() > max_count) {
    const std::string expected_count = min_count == max_count
                                           ? fmt::format("exactly {}", min_count)
                                           : fmt::format("{} to {}", min_count, max_count);
    pair_table.report_error(key, fmt::format("a pair needs {} [[pairs.{}]] tables, not {}",
                                             expected_count, key, tables.size()));
    return nodes;
  }
  nodes.resize(tables.size());
  for (size_t index = 0; index < tables.size(); ++index) {
    read_node(tables[index], base_directory, nodes[index]);
  }
  return nodes;
}

PoolConfig read_pool(TableReader& table, const PairConfig& pair) {
  PoolConfig pool;
  std::string home_owner;
  table.read_string("name", pool.name);
  table.read_string("home_owner", home_owner);
  table.read_value("capacity", parse_size, pool.capacity_bytes);
  table.read_value("data_disks_per_shelf", parse_count, pool.data_disks_per_shelf);
  pool.data_disk_size_bytes = get_default_data_disk_size(
      pool.capacity_bytes, pool.data_disks_per_shelf, pair.shelves.size());
  table.read_value("data_disk_size", parse_size, pool.data_disk_size_bytes);
  table.check_keys({"name", "home_owner", "capacity"});

  pool.home_owner_index = home_owner == pair.controllers[0].name ? 0 : 1;
  if (home_owner != pair.controllers[pool.home_owner_index].name) {
    table.report_error("home_owner",
                       fmt::format("home_owner '{}' is not in pair '{}'; use {} or {}", home_owner,
                                   pair.name, pair.controllers[0].name, pair.controllers[1].name));
  }
  return pool;
}

PairConfig read_pair(TableReader& table, const fs::path& base_directory) {
  PairConfig pair;
  table.read_string("name", pair.name);
  table.read_value("journal_size", parse_size, pair.journal_size_bytes);
  std::ranges::move(read_nodes<ControllerConfig>(table, "controllers", base_directory,
                                                 kControllerCount, kControllerCount),
                    pair.controllers.begin());
  pair.shelves =
      read_nodes<ShelfConfig>(table, "shelves", base_directory, kQuorumShelfCount, kMaxShelfCount);
  std::vector<TableReader> pool_tables = table.read_tables("pools");
  table.check_keys({"name", "journal_size", "controllers", "shelves", "pools"});
  for (TableReader& pool_table : pool_tables) pair.pools.push_back(read_pool(pool_table, pair));
  return pair;
}

Settings read_settings(TableReader& table) {
  Settings settings;
  std::set<std::string> sections;
  for (const FormattedSetting& setting : format_settings(settings)) {
    sections.insert(setting.key.substr(0, setting.key.find('.')));
  }
  for (const std::string& section : sections) {
    table.read_section(section, std::bind_front(apply_setting, std::ref(settings)));
  }
  return settings;
}

void read_host(TableReader& table, ClusterConfig& config) {
  table.read_string("name", config.principal.host_name);
  table.read_value("credential_id", parse_credential_id, config.principal.credential_id);
  table.read_string("secret", config.secret);
  table.read_string("nvme_secret", config.nvme_secrets.host);
  table.read_string("nvme_controller_secret", config.nvme_secrets.controller);
  table.read_string("iscsi_secret", config.iscsi_secrets.host);
  table.read_string("iscsi_target_secret", config.iscsi_secrets.target);
  table.read_string("ca_certificate", config.authority_pem);
  table.check_keys({"name", "credential_id", "secret"});
}

Result<ClusterConfig> read_cluster(const fs::path& path, const std::string& token) {
  const Result<toml::table> document = parse_toml_file(path);
  if (!document) return forward_error(document);
  const fs::path base_directory = fs::absolute(path).parent_path();
  Status status;
  TableReader table(*document, status);

  uint64_t version = kClusterFileVersion;
  table.read_value("version", parse_count, version);
  if (version != kClusterFileVersion) {
    table.report_error("version",
                       fmt::format("version {} is not supported; this release reads version {}",
                                   version, kClusterFileVersion));
  }
  std::string secret_file(kDefaultSecretFileName);
  table.read_string("secret_file", secret_file);
  std::string key_file(kDefaultKeyFileName);
  table.read_string("key_file", key_file);
  ClusterConfig config{.key_file = base_directory / key_file, .settings = read_settings(table)};
  table.read_value("uuid", parse_uuid, config.uuid);
  std::string certificate_directory(kDefaultCertificateDirectoryName);
  table.read_string("certificate_directory", certificate_directory);
  config.certificate_directory = base_directory / certificate_directory;
  if (auto host_table = table.read_table("host")) read_host(*host_table, config);
  for (TableReader& pair_table : table.read_tables("pairs")) {
    config.pairs.push_back(read_pair(pair_table, base_directory));
  }
  for (TableReader& manager_table : table.read_tables("managers")) {
    read_node(manager_table, base_directory, config.managers.emplace_back());
  }
  for (TableReader& member_table : table.read_tables("etcd")) {
    read_node(member_table, base_directory, config.etcd_members.emplace_back());
  }
  config.path = fs::absolute(path);
  table.check_keys({"version", "pairs"});
  if (status) status = validate_cluster_config(config);
  const bool is_host_file = !config.principal.is_administrator();
  if (status && is_host_file) status = check_private_mode("host file", path);
  if (!status) return forward_error(status);
  if (is_host_file) return config;
  config.token = token;
  if (!token.empty()) return config;

  Result<std::string> secret = read_secret("secret_file", base_directory / secret_file);
  if (!secret && secret.error().code == ErrorCode::kIoError) {
    secret.error().message += "; an operator needs only PAIRSTORE_TOKEN or --token-file";
  }
  if (!secret) return forward_error(secret);
  config.secret = decode_secret_text(*secret);
  return config;
}

Result<ClusterConfig> read_cluster_and_authority(const std::string& path, const std::string& token,
                                                 AuthorityCertificate authority) {
  Result<ClusterConfig> config = read_cluster(path, token);
  if (config && authority == AuthorityCertificate::kRequired && config->authority_pem.empty() &&
      is_tls_required(*config)) {
    if (const Status status = load_authority(*config); !status) config = forward_error(status);
  }
  if (config) return config;
  return make_error(config.error().code, "cluster file {}: {}", path, config.error().message);
}

}  // namespace

Result<toml::table> parse_toml_file(const std::string& path) {
  const Result<std::string> text = read_text_file(path);
  if (!text) return make_error(text.error().code, "{}; check the path", text.error().message);
  try {
    return toml::parse(
        absl::StrReplaceAll(*text, {{std::string("\n") + kVersionedLinePrefix, "\n"}}));
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "line {}: invalid TOML: {}",
                      error.source().begin.line, error.description());
  }
}

Result<std::string> load_master_key(const ClusterConfig& config) {
  Result<std::string> key = read_secret("key_file", config.key_file);
  if (key) absl::StripAsciiWhitespace(&*key);  // unwrap_pool_key() needs the encoding.
  return config.settings.encryption.enabled ? key : key.value_or("");
}

std::string get_new_key_path(const ClusterConfig& config) { return config.key_file + ".new"; }

Result<std::vector<std::string>> load_master_keys(const ClusterConfig& config) {
  // In this order, a concurrent rename of the new file cannot hide its key.
  std::vector<std::string> keys;
  const std::string new_path = get_new_key_path(config);
  if (std::error_code error; fs::exists(new_path, error)) {
    const Result<std::string> new_key = read_secret("the new key file", new_path);
    if (!new_key) return forward_error(new_key);
    keys.emplace_back(absl::StripAsciiWhitespace(*new_key));
  }
  const Result<std::string> key = load_master_key(config);
  if (!key) return forward_error(key);
  keys.push_back(*key);
  return keys;
}

Status load_authority(ClusterConfig& config) {
  const std::string path = get_certificate_path(config, kAuthorityName);
  const Result<std::string> text = read_text_file(path);
  if (!text) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot read the TLS authority {}: {}; {}",
                      path, text.error().message, kCertificateAdvice);
  }
  config.authority_pem = *text;
  return {};
}

Status check_administrator(const ClusterConfig& config) {
  if (config.principal.is_administrator()) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "{} is a host file; this command needs the cluster file", config.path);
}

Result<ClusterConfig> load_cluster_config(const std::string& path, AuthorityCertificate authority) {
  return read_cluster_and_authority(path, /*token=*/"", authority);
}

Result<ClusterConfig> load_cluster_config_with_token(const std::string& path,
                                                     const std::string& token) {
  return read_cluster_and_authority(path, token, AuthorityCertificate::kRequired);
}

Result<std::string> load_token_file(const std::string& path) {
  const Result<std::string> text = read_text_file(path);
  if (!text) {
    return make_error(text.error().code, "cannot read the token file {}: {}", path,
                      text.error().message);
  }
  if (const Status status = check_private_mode("token file", path); !status) {
    return forward_error(status);
  }
  return decode_secret_text(*text);
}

ClusterConfig reload_host_credential(ClusterConfig config) {
  if (config.principal.is_administrator() || config.path.empty()) return config;
  const Result<ClusterConfig> current = load_cluster_config(config.path);
  if (current && current->principal.host_name == config.principal.host_name) {
    config.principal = current->principal;
    config.secret = current->secret;
    config.nvme_secrets = current->nvme_secrets;
    config.iscsi_secrets = current->iscsi_secrets;
  }
  return config;
}

}  // namespace pairstore
