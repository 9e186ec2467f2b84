#include "pool/space/metadata_limits.h"

#include <algorithm>

namespace pairstore {
namespace {

constexpr uint64_t kMinFenceLimit = 16'384;
constexpr uint64_t kCapacityBytesPerFence = 4 * kKiB;
// A count visits every volume.
constexpr uint64_t kMappingsPerFenceCount = 256;

}  // namespace

Status MetadataLimits::check_command(const proto::AccessCommand& command) {
  if (!command.has_put_host() && !command.has_map_volume()) return {};
  Status status = state_.get_access().get_hosts().check_space(
      command.has_put_host() ? command.put_host() : command.map_volume().host(), pool_.name,
      pool_.capacity_bytes);
  if (status && command.has_map_volume()) status = check_fence_count(command);
  return status;
}

Status MetadataLimits::check_fence_count(const proto::AccessCommand& command) {
  if (unchecked_mapping_count_ > 0) {
    --unchecked_mapping_count_;
    return {};
  }
  const WriterClaims& claims = state_.get_access().get_claims();
  const std::string& host_name = command.map_volume().host().name();
  const Volume* volume = state_.get_catalog().find_by_name(command.volume_name());
  // The unmapping of a host that had the volume before replaces its fence.
  if (volume == nullptr || state_.get_access().has_mapping(volume->id(), host_name) ||
      claims.get_claim(volume->id()).fences.contains({.host_name = host_name})) {
    return {};
  }
  uint64_t fence_count = 0;
  for (const VolumeId volume_id : claims.list_volume_ids()) {
    fence_count += claims.get_claim(volume_id).fences.size();
  }
  const uint64_t limit = std::max(kMinFenceLimit, pool_.capacity_bytes / kCapacityBytesPerFence);
  if (fence_count >= limit) {
    return make_error(ErrorCode::kLimitExceeded,
                      "pool {} keeps {} fences of former writers and mappings, and its limit is "
                      "{}; delete unused hosts or volumes, or raise its capacity",
                      pool_.name, fence_count, limit);
  }
  unchecked_mapping_count_ = std::min(kMappingsPerFenceCount, limit - fence_count - 1);
  return {};
}

}  // namespace pairstore
