#include "pool/moves/pinned_hosts.h"

#include "protocol/host_rules.h"

namespace pairstore {

void PinnedHosts::load(const proto::PoolMetadata& metadata) {
  const auto& names = metadata.moves().pinned_host_names();
  host_names_ = {names.begin(), names.end()};
  if (!metadata.has_moves()) pin_all_hosts();  // Release 0.1.0 did not record them.
}

void PinnedHosts::save(proto::MoveState& state) const {
  state.mutable_pinned_host_names()->Add(host_names_.begin(), host_names_.end());
}

void PinnedHosts::set_pinned(CredentialId credential_id, bool is_pinned) {
  const std::string host_name(access_.get_host_name(credential_id));
  if (is_pinned) {
    host_names_.insert(host_name);
  } else {
    host_names_.erase(host_name);
  }
}

void PinnedHosts::pin_all_hosts() {
  for (const auto& [name, host] : access_.get_hosts().get_records()) {
    if (can_be_stock_host(host)) host_names_.insert(name);
  }
}

Status PinnedHosts::check_movable(const Volume& volume) const {
  const proto::VolumeAccess access = access_.describe_volume(volume.id());
  for (const proto::VolumeAccess::Mapping& mapping : access.mappings()) {
    if (!host_names_.contains(mapping.host_name()) ||
        !can_be_stock_host(*access_.get_hosts().find_by_name(mapping.host_name()))) {
      continue;
    }
    return make_pinned_host_error(volume.name(), mapping.host_name(), /*is_connected=*/false);
  }
  return {};
}

}  // namespace pairstore
