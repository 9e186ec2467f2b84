#include "protocol/volume_identity.h"

#include <cstring>

#include "protocol/principal.h"

namespace pairstore {

Uuid derive_legacy_uuid(const PoolLocator& pool, VolumeId volume_id) {
  const std::string name = fmt::format("nvme uuid {} {}", pool.get_pool().name, volume_id);
  const Bytes digest = compute_hmac_sha256(pool.cluster->secret, view_as_bytes(name));
  Uuid uuid;
  std::memcpy(uuid.octets.data(), digest.data(), uuid.octets.size());
  uuid.octets[6] = (uuid.octets[6] & 0x0fU) | 0x80U;  // Version 8.
  uuid.octets[8] = (uuid.octets[8] & 0x3fU) | 0x80U;  // Variant 2.
  return uuid;
}

std::string format_volume_uuid(const proto::VolumeIdentity& identity) {
  return Uuid::from_bytes(identity.uuid()).value_or(Uuid()).to_text();
}

Status check_volume_identity(std::string_view volume_name, const proto::VolumeIdentity& expected,
                             const proto::VolumeIdentity& actual) {
  if (expected.uuid().empty() || actual.uuid().empty()) return {};
  if (expected.uuid() != actual.uuid()) {
    return make_error(ErrorCode::kNotFound,
                      "'{}' was volume {} when it was attached, and is now volume {}; discard the "
                      "cached data and attach it again",
                      volume_name, format_volume_uuid(expected), format_volume_uuid(actual));
  }
  if (expected.content_id() == actual.content_id()) return {};
  return make_error(ErrorCode::kDataLoss,
                    "volume '{}' has been restored from a snapshot or rolled back since it was "
                    "attached; discard the cached data and attach it again",
                    volume_name);
}

}  // namespace pairstore
