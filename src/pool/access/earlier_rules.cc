// What only the replay of an earlier release's journal needs: the claim rules below feature level
// 4, and the changes of the state with which each later level begins.
#include "pool/access/access_control.h"
#include "protocol/host_rules.h"
#include "protocol/writer_change_count.h"
#include "protocol/writer_name.h"

namespace pairstore {

void AccessControl::begin_typed_writers() {
  view_versions_.invalidate_all();
  if (!has_typed_writers()) last_volume_id_without_nguid_ = catalog_.get_last_volume_id();
  claims_.set_typed_writers(true);
  for (const auto& [client_id, session] : writer_sessions_.get_sessions()) {
    if (!session.identity.is_anonymous()) continue;
    // The origin of a registered host's session is not stored, but its instance name is.
    proto::OpenSession request;
    request.set_instance_name(sessions_.get_instance_name(client_id));
    writer_sessions_.set_identity(client_id,
                                  derive_session_identity(session.identity.host_name, request));
  }
  claims_.identify_writers(std::bind_front(&AccessControl::get_writer_identity, this));
  for (const auto& [name, host] : hosts_.get_records()) assign_luns(name);
}

void AccessControl::upgrade_writers() {
  claims_.identify_writers(std::bind_front(&AccessControl::get_writer_identity, this));
  // Release 0.1.0 recorded no writers of a shared volume, but a gateway's session names its volume.
  proto::PoolMetadata metadata;
  sessions_.save(metadata);
  for (const proto::PoolMetadata::HostSession& session : metadata.sessions()) {
    const Volume* volume =
        catalog_.find_by_name(parse_gateway_volume_name(session.instance_name()));
    if (volume == nullptr || session.is_fenced() || !claims_.is_shared(volume->id())) continue;
    if (check_write(session.client_id(), /*sequence_number=*/0, volume->id())) {
      record_write(session.client_id(), volume->id());
    }
  }
}

void AccessControl::upgrade_mappings() {
  view_versions_.invalidate_all();
  for (auto& [credential_id, mappings] : mappings_by_credential_) {
    const proto::HostRecord& host = *hosts_.find_by_credential(credential_id);
    for (auto& [volume_id, options] : mappings) {
      if (!can_be_stock_host(host) || options.is_read_only || !claims_.is_shared(volume_id))
        continue;
      options.allows_duplicate_writes = true;
      mappings_by_volume_[volume_id][host.name()] = options;
      pages_.invalidate_volume(volume_id);
    }
  }
}

void WriterClaims::identify_writers(absl::FunctionRef<WriterIdentity(ClientId)> get_identity) {
  const WriterIdentity administrator{.host_name = std::string(kAdministratorHostName)};
  for (auto& [volume_id, claim] : claims_) {
    on_change_(volume_id);
    claim.lift_fences(administrator);
    for (const WriterIdentity& identity : list_writers(volume_id)) {
      // The administrator's writers were identified in the first lifetime.
      if (identity.is_administrator() == has_typed_writers_ || !identity.is_anonymous() ||
          claim.writers[identity].client_ids.empty()) {
        continue;
      }
      const auto node = claim.writers.extract(identity);
      for (const ClientId client_id : node.mapped().client_ids) {
        claim.writers[get_identity(client_id)].client_ids.insert(client_id);
      }
      if (!has_typed_writers_) claim.last_writer = claim.writers.rbegin()->first.get_boot_scope();
    }
  }
}

void WriterClaims::count_attached_shared_writers() {
  for (auto& [volume_id, claim] : claims_) {
    if (!claim.is_shared || !claim.has_several_boots()) continue;
    claim.writer_change_count += kSharedWriterIncrement;
    on_change_(volume_id);
  }
}

void VolumeClaim::merge_boot_fences(const WriterIdentity& machine) {
  std::multimap<ClientId, WriterIdentity> boots;  // By last_client_id.
  for (const auto& [scope, fence] : fences) {
    if (scope.boot_id != 0 && !fence.is_lifted() && scope.has_same_machine(machine)) {
      boots.emplace(fence.last_client_id(), scope);
    }
  }
  for (; boots.size() > kMaxBootFenceCount; boots.erase(boots.begin())) {
    const auto& [last_client_id, scope] = *boots.begin();
    const auto [entry, is_new] = fences.try_emplace(scope.get_machine_scope());
    if (is_new) entry->second.set_is_lifted(true);
    entry->second.set_last_client_id(std::max(entry->second.last_client_id(), last_client_id));
    fences.erase(scope);
  }
}

WriterMatch VolumeClaim::match_untyped_holder(const WriterMap::value_type& holder,
                                              const WriterSession& writer) {
  const auto& [identity, state] = holder;
  const bool is_reservation = identity.is_anonymous() && state.client_ids.empty();
  const bool is_address_unknown = state.peer_address.empty() || writer.peer_address.empty();
  const bool is_same =
      identity.is_anonymous() || writer.identity.is_anonymous()
          ? is_reservation || is_address_unknown || state.peer_address == writer.peer_address
          : identity.has_same_machine(writer.identity);
  return is_same ? WriterMatch::kSameBoot : WriterMatch::kOtherMachine;
}

}  // namespace pairstore
