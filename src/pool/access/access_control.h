#pragma once

#include <absl/container/btree_map.h>

#include "pool/access/host_table.h"
#include "pool/access/writer_claims.h"
#include "pool/state/session_table.h"

namespace pairstore {

// Which host may read and write which volume. It changes only through journal records.
class AccessControl {
 public:
  AccessControl(const VolumeCatalog& catalog, SessionTable& sessions)
      : catalog_(catalog), sessions_(sessions) {}

  Status load(const proto::AccessState& state);
  void save(proto::AccessState& state) const;

  [[nodiscard]] const HostTable& get_hosts() const { return hosts_; }
  [[nodiscard]] const WriterClaims& get_claims() const { return claims_; }
  // Returns an empty name for an unknown or revoked credential.
  [[nodiscard]] std::string_view get_host_name(CredentialId credential_id) const;
  [[nodiscard]] proto::VolumeAccess describe_volume(VolumeId volume_id) const;
  // Like VolumeCatalog::select_volumes(), among the volumes of a registered host.
  [[nodiscard]] std::vector<std::reference_wrapper<const Volume>> select_mapped_volumes(
      CredentialId credential_id, const std::string& selector) const;

  [[nodiscard]] Status check_credential(CredentialId credential_id) const;
  // Succeeds for an ID that is not in the catalog, which has the error for it.
  [[nodiscard]] Status check_mapping(CredentialId credential_id, VolumeId volume_id,
                                     bool is_write) const;
  // Checks the mapping and the writer claim. Requires an open session.
  [[nodiscard]] Status check_write(ClientId client_id, VolumeId volume_id) const;
  // Fails if a host has the volume as an NVMe namespace, which cannot follow it to another pool.
  [[nodiscard]] Status check_movable(const Volume& volume) const;
  // Checks a client against the last access state of a volume that has moved, whose new pool does
  // not know which clients were fenced here. Requires an open session.
  [[nodiscard]] Status check_follower(ClientId client_id, const proto::VolumeAccess& access) const;
  // Checks a client that follows a volume into this pool. It predates every fence that was set here
  // on that volume, even if its client ID is higher. Requires an open session.
  [[nodiscard]] Status check_incoming_follower(ClientId client_id,
                                               const proto::VolumeAccess& access) const;
  static Status check_command(CredentialId credential_id, const proto::Command& command);
  // Fails if a registered host holds the writer claim of the volume.
  [[nodiscard]] Status check_unclaimed(const std::string& volume_name) const;

  Status apply_command(const proto::AccessCommand& command, ClientId client_id);
  // Takes the writer claim, if it is free.
  void record_write(ClientId client_id, VolumeId volume_id);
  void end_session(ClientId client_id, bool keeps_claims) {
    claims_.remove_session(client_id, keeps_claims);
  }
  void set_shared(VolumeId volume_id, bool is_shared) { claims_.set_shared(volume_id, is_shared); }
  // Fences the registered host that holds the writer claim, if any.
  void fence_registered_writer(const std::string& volume_name);
  void import_volume(VolumeId volume_id, proto::VolumeAccess access);
  // Undoes remove_volume(), given the result of an earlier describe_volume().
  void restore_volume(VolumeId volume_id, proto::VolumeAccess access);
  void remove_volume(VolumeId volume_id);

 private:
  [[nodiscard]] WriterSession get_writer(ClientId client_id, const SessionOwner& owner) const;
  void load_volume(VolumeId volume_id, const proto::VolumeAccess& access);
  Status attach_volume(const proto::AccessCommand::AttachVolume& command, ClientId client_id);
  Status put_host(const proto::HostRecord& host);
  Status map_volume(const Volume& volume, const proto::AccessCommand::MapVolume& command);
  void unmap_volume(VolumeId volume_id, const std::string& host_name);
  Status assign_writer(const Volume& volume, const std::string& host_name);
  void add_mapping(VolumeId volume_id, const std::string& host_name, bool is_read_only);
  void remove_mapping(VolumeId volume_id, const std::string& host_name);

  const VolumeCatalog& catalog_;
  SessionTable& sessions_;
  HostTable hosts_;
  WriterClaims claims_;
  // Two indexes of the mappings. The values tell whether a mapping is read-only.
  absl::flat_hash_map<CredentialId, absl::btree_map<VolumeId, bool>> mappings_by_credential_;
  absl::flat_hash_map<VolumeId, std::map<std::string, bool>> mappings_by_volume_;
};

}  // namespace pairstore
