#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/error.h"

namespace pairstore {

struct EtcdIdentity {
  uint64_t member_id = 0;
  uint64_t cluster_id = 0;
};

// Returns false if etcd would start as a new member in directory, its --data-dir.
bool has_etcd_log(const std::filesystem::path& directory);

// Returns the IDs under which etcd would start in directory, or nullopt if they are unreadable.
std::optional<EtcdIdentity> read_etcd_identity(const std::filesystem::path& directory);

// Renames the member's data to member.removed-ID, so that etcd starts as a new member in directory.
Status archive_etcd_data(const std::filesystem::path& directory, uint64_t member_id);

}  // namespace pairstore
