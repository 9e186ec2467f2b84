// The LUNs of mappings.
#include "pool/access/access_control.h"
#include "protocol/host_rules.h"

namespace pairstore {

std::optional<uint16_t> AccessControl::find_lun(CredentialId credential_id,
                                                VolumeId volume_id) const {
  const MappingOptions* mapping = find_mapping(credential_id, volume_id);
  return mapping == nullptr ? std::nullopt : mapping->lun;
}

void AccessControl::assign_luns(const std::string& host_name) {
  const proto::HostRecord* host = hosts_.find_by_name(host_name);
  if (!has_typed_writers() || host == nullptr || host->iqns().empty()) return;
  LunSet used_luns = collect_used_luns(host_name);
  LunAllocator& allocator =
      lun_allocators_.try_emplace(host_name, catalog_.get_data_generation()).first->second;
  const bool reuses_retired_luns = !catalog_.is_strict();
  for (auto& [volume_id, options] : mappings_by_credential_[host->credential_id()]) {
    if (options.lun) continue;
    options.lun = allocator.allocate_lun(used_luns, reuses_retired_luns);
    view_versions_.invalidate_volume(host_name, volume_id);
    mappings_by_volume_[volume_id][host_name] = options;
    pages_.invalidate_volume(volume_id);
  }
  if (!standby_mappings_.contains(host_name)) return;
  for (auto& [volume_id, standby] : standby_mappings_.at(host_name)) {
    if (standby.has_lun()) continue;
    if (const auto lun = allocator.allocate_lun(used_luns, reuses_retired_luns)) {
      standby.set_lun(*lun);
    }
    view_versions_.invalidate_volumes(host_name);
  }
}

void AccessControl::release_lun(const std::string& host_name, uint16_t lun, bool is_read_only) {
  const auto allocator = lun_allocators_.find(host_name);
  if (allocator == lun_allocators_.end()) return;
  if (has_login_(host_name)) {
    allocator->second.retire_lun(lun);
  } else if (may_reconnect_(host_name)) {
    allocator->second.record_stale_lun(lun, is_read_only, count_host_mappings(host_name));
  }
}

LunSet AccessControl::collect_used_luns(const std::string& host_name) const {
  LunSet luns;
  for (const auto& [volume_id, standby] : get_standby_mappings(host_name)) {
    if (standby.has_lun() && standby.lun() < luns.size()) luns[standby.lun()] = true;
  }
  const proto::HostRecord* host = hosts_.find_by_name(host_name);
  if (host == nullptr || !mappings_by_credential_.contains(host->credential_id())) return luns;
  for (const auto& [volume_id, options] : mappings_by_credential_.at(host->credential_id())) {
    if (options.lun) luns[*options.lun] = true;
  }
  return luns;
}

size_t AccessControl::count_retired_luns(const std::string& host_name) const {
  const auto allocator = lun_allocators_.find(host_name);
  return allocator == lun_allocators_.end() ? 0 : allocator->second.get_retired_count();
}

void AccessControl::retire_lost_luns(uint64_t loss_count,
                                     std::map<std::string, size_t> moving_counts) {
  // One record can issue the LUNs of all these mappings.
  std::map<std::string, size_t> pending_counts;
  if (loss_count > 0 && claims_.has_strict_fences()) {
    for (const auto& [name, host] : hosts_.get_records()) {
      const size_t count = moving_counts[name] + count_host_mappings(name) +
                           get_standby_mappings(name).size() - collect_used_luns(name).count();
      if (count == 0) continue;
      pending_counts[name] = count;
      lun_allocators_.try_emplace(name, catalog_.get_data_generation());
    }
  }
  for (auto& [host_name, allocator] : lun_allocators_) {
    allocator.record_data_losses(loss_count, collect_used_luns(host_name),
                                 pending_counts[host_name]);
  }
}

void AccessControl::release_retired_luns(CredentialId credential_id) {
  const auto entry = lun_allocators_.find(std::string(get_host_name(credential_id)));
  if (entry == lun_allocators_.end() || entry->second.get_retired_count() == 0) return;
  entry->second.release_retired_luns();
  if (catalog_.is_strict()) assign_luns(entry->first);
}

}  // namespace pairstore
