#include "frontend/nvme/identifiers.h"

#include <fmt/format.h>

#include <span>

namespace pairstore::nvme {

std::vector<Address> list_target_addresses(const PoolLocator& pool) {
  std::vector<Address> addresses;
  for (const ControllerConfig& controller : pool.get_pair().controllers) {
    if (!controller.has_nvme_target()) continue;
    addresses.push_back(get_pool_address(controller.get_announced_address(controller.nvme_address),
                                         pool.pool_index));
  }
  return addresses;
}

std::string format_subsystem_nqn(const PoolLocator& pool, const Uuid& target_uuid) {
  return format_subsystem_nqn(SubsystemName{pool.get_pool().name, target_uuid});
}

std::string format_subsystem_nqn(const SubsystemName& name) {
  // Pool names repeat across clusters, and a host merges the paths of subsystems with equal NQNs.
  return fmt::format("nqn.2027-01.invalid.pairstore:{}:{:02x}", name.pool_name,
                     fmt::join(std::span(name.target_uuid.octets).first(6), ""));
}

std::string get_subsystem_nqn(const PoolLocator& pool, const proto::MailboxRecord& record) {
  return format_subsystem_nqn(pool, get_target_uuid(pool, record));
}

}  // namespace pairstore::nvme
