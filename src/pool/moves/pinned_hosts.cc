#include "pool/moves/pinned_hosts.h"

#include "protocol/host_rules.h"

namespace pairstore {

void PinnedHosts::load(const proto::PoolMetadata& metadata) {
  const auto& names = metadata.moves().pinned_host_names();
  host_names_ = {names.begin(), names.end()};
  login_masks_.clear();
  for (const proto::StockLogins& logins : metadata.moves().stock_logins()) set_login_mask(logins);
  if (!metadata.has_moves()) pin_all_hosts();  // Release 0.1.0 did not record them.
}

void PinnedHosts::save(proto::MoveState& state) const {
  state.mutable_pinned_host_names()->Add(host_names_.begin(), host_names_.end());
  for (const auto& [key, mask] : login_masks_) {
    proto::StockLogins& logins = *state.add_stock_logins();
    logins.set_host_name(key.first);
    logins.set_instance_name(key.second);
    logins.set_controller_mask(mask);
  }
}

bool PinnedHosts::is_pinned(const std::string& host_name) const {
  const auto login = login_masks_.lower_bound({host_name, ""});
  return host_names_.contains(host_name) ||
         (login != login_masks_.end() && login->first.first == host_name);
}

uint32_t PinnedHosts::get_login_mask(const std::string& host_name,
                                     const std::string& instance_name) const {
  const auto entry = login_masks_.find({host_name, instance_name});
  return entry == login_masks_.end() ? 0 : entry->second;
}

void PinnedHosts::set_login_mask(const proto::StockLogins& logins) {
  const std::pair key(logins.host_name(), logins.instance_name());
  if (logins.controller_mask() == 0) {
    login_masks_.erase(key);
  } else {
    login_masks_[key] = logins.controller_mask();
  }
}

void PinnedHosts::set_pinned(CredentialId credential_id, bool is_pinned) {
  const std::string host_name(access_.get_host_name(credential_id));
  if (is_pinned) {
    host_names_.insert(host_name);
  } else {
    host_names_.erase(host_name);
  }
}

void PinnedHosts::remove_host(const std::string& host_name) {
  host_names_.erase(host_name);
  std::erase_if(login_masks_, [&](const auto& entry) { return entry.first.first == host_name; });
}

void PinnedHosts::pin_all_hosts() {
  for (const auto& [name, host] : access_.get_hosts().get_records()) {
    if (can_be_stock_host(host)) host_names_.insert(name);
  }
}

Status PinnedHosts::check_movable(const Volume& volume) const {
  const proto::VolumeAccess access = access_.describe_volume(volume.id());
  for (const proto::VolumeAccess::Mapping& mapping : access.mappings()) {
    if (!is_pinned(mapping.host_name()) ||
        !can_be_stock_host(*access_.get_hosts().find_by_name(mapping.host_name()))) {
      continue;
    }
    return make_pinned_host_error(volume.name(), mapping.host_name(), /*is_connected=*/false);
  }
  return {};
}

}  // namespace pairstore
