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

proto::MovePaths PinnedHosts::list_users(std::span<const Volume* const> volumes) const {
  std::set<std::pair<std::string, std::string>> users;  // Host names and instance names.
  std::string description;
  for (const Volume* volume : volumes) {
    const proto::VolumeAccess access = access_.describe_volume(volume->id());
    for (const proto::VolumeAccess::Mapping& mapping : access.mappings()) {
      const proto::HostRecord& host = *access_.get_hosts().find_by_name(mapping.host_name());
      for (const std::string& instance_name : list_protocols(host)) {
        users.emplace(host.name(), instance_name);
        description += fmt::format("{} {} {}\n", volume->id(), host.name(), instance_name);
      }
    }
  }
  proto::MovePaths paths;
  for (const auto& [host_name, instance_name] : users) {
    proto::MovePaths::Host& host = *paths.add_hosts();
    host.set_name(host_name);
    host.set_instance_name(instance_name);
  }
  if (!users.empty()) paths.set_host_digest(derive_writer_id(description));
  return paths;
}

std::vector<std::string> PinnedHosts::list_protocols(const proto::HostRecord& host) const {
  std::vector<std::string> instance_names;
  if (!host.iqns().empty() && get_login_mask(host.name(), kIscsiInstanceName) != 0) {
    instance_names.emplace_back(kIscsiInstanceName);
  }
  if (!host.nqn().empty() && get_login_mask(host.name(), kStockInstanceName) != 0) {
    instance_names.emplace_back(kStockInstanceName);
  }
  if (instance_names.empty() &&
      (access_.has_stock_session(host) || (is_pinned(host.name()) && can_be_stock_host(host)))) {
    instance_names.emplace_back();
  }
  return instance_names;
}

}  // namespace pairstore
