#include "cli/deployment/cluster_files.h"

#include "config/certificates/certificate_directory.h"
#include "config/config_file.h"
#include "config/private_file.h"
#include "config/tls_config.h"
#include "protocol/api/credentials.h"

namespace pairstore {

namespace fs = std::filesystem;

Status write_cluster_file(const ClusterConfig& config, const fs::path& path) {
  if (is_tls_required(config)) {
    if (const auto names = create_missing_certificates(config); !names) return forward_error(names);
  }
  return write_private_file(path, format_cluster_config(config, path.parent_path()));
}

Status write_new_cluster_files(const ClusterConfig& config) {
  constexpr size_t kSecretSize = 32;
  const fs::path directory = fs::path(config.path).parent_path();
  fs::create_directories(directory);
  Status status;
  for (const fs::path& file : {directory / kDefaultSecretFileName, fs::path(config.key_file)}) {
    if (status && !fs::exists(file)) {
      status = write_private_file(file, generate_random_hex(kSecretSize));
    }
  }
  return status ? write_cluster_file(config, config.path) : status;
}

}  // namespace pairstore
