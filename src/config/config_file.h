// The TOML cluster file. docs/configuration.md describes its format.
#pragma once

#include <map>
#include <string>

#include "config/cluster_config.h"

namespace pairstore {

inline constexpr uint64_t kClusterFileVersion = 1;
inline constexpr std::string_view kDefaultSecretFileName = "secret";
inline constexpr std::string_view kDefaultKeyFileName = "encryption-key";
inline constexpr std::string_view kDefaultCertificateDirectoryName = "certificates";

// Whether a cluster that uses TLS must already have its certificate authority.
enum class AuthorityCertificate : uint8_t { kRequired, kOptional };

// Reads and validates a host file, or the cluster file and its secret file. Every directory in the
// result is absolute.
Result<ClusterConfig> load_cluster_config(
    const std::string& path, AuthorityCertificate authority = AuthorityCertificate::kRequired);
// Reads a host file as load_cluster_config() does, or a cluster file without its secret file.
Result<ClusterConfig> load_cluster_config_with_token(const std::string& path,
                                                     const std::string& token);
// Reads a file that only its owner can access, in any encoding that a secret file can have.
Result<std::string> load_token_file(const std::string& path);
// Returns config with the credential that its host file has now. Returns it unchanged if that file
// cannot be read, or is not the same host's.
ClusterConfig reload_host_credential(ClusterConfig config);
// Reads config.authority_pem from the certificate directory.
Status load_authority(ClusterConfig& config);
// Fails if config is from a host file.
Status check_administrator(const ClusterConfig& config);

// Reads the key file, which only controllers need. If encryption is disabled, only pools that were
// created earlier need it, so an unusable file gives an empty result.
Result<std::string> load_master_key(const ClusterConfig& config);
// Returns the path of the file that holds the new key during a rotation.
std::string get_new_key_path(const ClusterConfig& config);
// Returns the contents of that file, if it exists, and then those of the key file.
Result<std::vector<std::string>> load_master_keys(const ClusterConfig& config);

// Returns the text of a cluster file to be stored in base_directory, which is absolute, beside a
// secret file named kDefaultSecretFileName. Paths inside base_directory are written as relative.
std::string format_cluster_config(const ClusterConfig& config, const std::string& base_directory);
// Returns the text of the host file of config.principal, whose handshake key is config.secret.
// initiator_secrets are further keys and values of its [host] table.
std::string format_host_config(const ClusterConfig& config,
                               const std::map<std::string, std::string>& initiator_secrets);

}  // namespace pairstore
