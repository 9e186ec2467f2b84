#include "frontend/nvme/identifiers.h"

#include <fmt/format.h>

#include "frontend/nvme/chap_crypto.h"

namespace pairstore::nvme {

std::vector<Address> list_target_addresses(const PoolLocator& pool) {
  std::vector<Address> addresses;
  for (const ControllerConfig& controller : pool.get_pair().controllers) {
    if (!controller.has_nvme_target()) continue;
    addresses.push_back(get_pool_address(controller.nvme_address, pool.pool_index));
  }
  return addresses;
}

std::string get_subsystem_nqn(const PoolLocator& pool) {
  // Pool names repeat across clusters, and a host merges the paths of subsystems with equal NQNs.
  const Uuid uuid = get_namespace_uuid(pool, 0);
  return fmt::format("nqn.2027-01.invalid.pairstore:{}:{:02x}", pool.get_pool().name,
                     fmt::join(std::span(uuid).first(6), ""));
}

Uuid get_namespace_uuid(const PoolLocator& pool, VolumeId volume_id) {
  const std::string name = fmt::format("nvme uuid {} {}", pool.get_pool().name, volume_id);
  const Digest digest = compute_hmac(view_as_bytes(pool.cluster->secret), {view_as_bytes(name)});
  Uuid uuid{};
  std::memcpy(uuid.data(), digest.data(), uuid.size());
  uuid[6] = (uuid[6] & 0x0fU) | 0x80U;  // Version 8.
  uuid[8] = (uuid[8] & 0x3fU) | 0x80U;  // Variant 2.
  return uuid;
}

std::string format_uuid(const Uuid& uuid) {
  std::string text = fmt::format("{:02x}", fmt::join(uuid, ""));
  for (const size_t index : {8U, 13U, 18U, 23U}) text.insert(index, 1, '-');
  return text;
}

}  // namespace pairstore::nvme
