#include "pool/moves/item_registrations.h"

namespace pairstore {
namespace {

uint64_t get_registration_id(const HostTable& hosts, const std::string& host_name) {
  const proto::HostRecord* host = hosts.find_by_name(host_name);
  return host == nullptr ? 0 : host->registration_id();
}

}  // namespace

void record_registrations(const HostTable& hosts, proto::MoveItem& item) {
  item.clear_registration_ids();
  for (const auto& mapping : item.access().mappings()) {
    item.add_registration_ids(get_registration_id(hosts, mapping.host_name()));
  }
}

proto::VolumeAccess get_current_access(const HostTable& hosts, const proto::MoveItem& item) {
  proto::VolumeAccess access = item.access();
  if (item.registration_ids_size() != access.mappings_size()) return access;
  access.clear_mappings();
  for (int index = 0; index < item.registration_ids_size(); ++index) {
    const proto::VolumeAccess::Mapping& mapping = item.access().mappings(index);
    const uint64_t recorded_id = item.registration_ids(index);
    if (recorded_id == 0 || recorded_id == get_registration_id(hosts, mapping.host_name())) {
      *access.add_mappings() = mapping;
    }
  }
  return access;
}

}  // namespace pairstore
