#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <functional>

#include "pool/access/host_table.h"
#include "pool/access/lun_allocator.h"
#include "pool/access/persistent_reservation_table.h"
#include "pool/access/view_versions.h"
#include "pool/access/writer_claims.h"
#include "pool/access/writer_sessions.h"

namespace pairstore {

// See proto::VolumeAccess::Mapping.
struct MappingOptions {
  bool is_read_only = false;
  bool allows_duplicate_writes = false;
  bool needs_remap = false;
  std::optional<uint16_t> lun;
  uint32_t generation = 0;

  [[nodiscard]] bool excludes_sharing() const { return !is_read_only && !allows_duplicate_writes; }
};

using HostStandbyMappings = std::map<VolumeId, proto::StandbyMapping>;

// Which host may read and write which volume. It changes only through journal records.
class AccessControl {
 public:
  // may_reconnect tells whether a stock host has connected, and has not shut down in order since.
  // has_login tells whether proto::StockLogins has a controller for its iSCSI sessions.
  // on_host_removal is called, from feature level 4, when a host's registration ends.
  AccessControl(
      const VolumeCatalog& catalog, HostSessionTable& sessions,
      std::function<bool(const std::string& /*host_name*/)> may_reconnect =
          [](const std::string& /*host_name*/) { return true; },
      std::function<bool(const std::string& /*host_name*/)> has_login =
          [](const std::string& /*host_name*/) { return false; },
      std::function<void(const std::string& /*host_name*/)> on_host_removal =
          [](const std::string& /*host_name*/) {})
      : catalog_(catalog),
        sessions_(sessions),
        may_reconnect_(std::move(may_reconnect)),
        has_login_(std::move(has_login)),
        on_host_removal_(std::move(on_host_removal)) {}

  // Requires that the catalog has been loaded.
  Status load(const proto::PoolMetadata& metadata);
  // The attributes are everything but the hosts and the state of each volume, which have pages.
  void save_attributes(proto::AccessState& state) const;
  // See VolumePages.
  bool encode_pages(size_t max_page_count);
  // Must precede the catalog's list_pages(), because only volumes with a name are saved.
  SharedPageList list_pages();
  SharedPageList list_host_pages() { return hosts_.list_pages(); }

  [[nodiscard]] const HostTable& get_hosts() const { return hosts_; }
  [[nodiscard]] const WriterClaims& get_claims() const { return claims_; }
  [[nodiscard]] const PersistentReservationTable& get_persistent_reservations() const {
    return persistent_reservations_;
  }
  [[nodiscard]] size_t get_mapping_count() const { return mapping_count_; }
  [[nodiscard]] std::optional<uint16_t> find_lun(CredentialId credential_id,
                                                 VolumeId volume_id) const;
  [[nodiscard]] size_t count_retired_luns(const std::string& host_name) const;
  // By host name. No element is empty.
  [[nodiscard]] const std::map<std::string, HostStandbyMappings>& get_standby_mappings() const {
    return standby_mappings_;
  }
  [[nodiscard]] const HostStandbyMappings& get_standby_mappings(const std::string& host_name) const;
  [[nodiscard]] const std::map<VolumeId, proto::TargetIdentity>& get_target_identities() const {
    return target_identities_;
  }
  // Empty unless the volume has moved here under a stock host, or began as a replica.
  [[nodiscard]] const proto::TargetIdentity& get_target_identity(VolumeId volume_id) const;
  [[nodiscard]] bool has_stock_session(const proto::HostRecord& host) const {
    return sessions_.has_stock_session(host.credential_id());
  }
  [[nodiscard]] VolumeId get_last_volume_id_without_nguid() const {
    return last_volume_id_without_nguid_;
  }
  [[nodiscard]] bool has_mapping(VolumeId volume_id, const std::string& host_name) const;
  // Returns an empty name for an unknown or revoked credential.
  [[nodiscard]] std::string_view get_host_name(CredentialId credential_id) const;
  [[nodiscard]] bool has_typed_writers() const {
    return claims_.get_rules() >= ClaimRules::kTypedWriters;
  }
  [[nodiscard]] const WriterSessions& get_writer_sessions() const { return writer_sessions_; }
  // Requires that the session exists.
  [[nodiscard]] WriterSession get_writer(ClientId client_id) const;
  // Empty for a session that has ended.
  [[nodiscard]] const WriterIdentity& get_writer_identity(ClientId client_id) const {
    return get_session_identity(writer_sessions_.get_session(client_id));
  }
  // See proto::VolumeInfo.writer_change_count.
  [[nodiscard]] uint64_t get_writer_change_count(VolumeId volume_id,
                                                 CredentialId credential_id) const;
  // What a registered host may know of describe_volume().
  [[nodiscard]] proto::VolumeAccess describe_own_writers(VolumeId volume_id,
                                                         CredentialId credential_id) const;
  // Omits the sessions of the writers.
  [[nodiscard]] proto::VolumeAccess describe_volume(VolumeId volume_id) const;
  // The same without the IDs of expired and unaffected clients, which have no meaning in another
  // pool.
  [[nodiscard]] proto::VolumeAccess describe_exported_volume(VolumeId volume_id) const;
  // Returns the named volumes that may have a mapping, a writer or a fence, by ID. Most snapshots
  // have none.
  [[nodiscard]] std::vector<std::reference_wrapper<const Volume>> list_controlled_volumes() const;
  [[nodiscard]] size_t count_host_mappings(const std::string& host_name) const;
  // Applies the selector of VolumeCatalog::select_volumes() to the volumes of a registered host.
  [[nodiscard]] std::vector<std::reference_wrapper<const Volume>> select_mapped_volumes(
      CredentialId credential_id, const std::string& selector) const;

  [[nodiscard]] Status check_credential(CredentialId credential_id) const;
  // Fails unless the credential is that of another cluster.
  [[nodiscard]] Result<std::string> find_remote_name(CredentialId credential_id) const;
  // Succeeds for an ID that is not in the catalog, which has the error for it.
  [[nodiscard]] Status check_mapping(CredentialId credential_id, VolumeId volume_id,
                                     bool is_write) const;
  // The further conditions for a stock host's request. See can_be_stock_host().
  [[nodiscard]] Status check_stock_request(CredentialId credential_id, VolumeId volume_id,
                                           bool is_write) const;
  // Checks the mapping and the writer claim. Requires an open session.
  [[nodiscard]] Status check_write(ClientId client_id, uint64_t sequence_number,
                                   VolumeId volume_id) const;
  [[nodiscard]] Status check_persistent_reservation(CredentialId credential_id,
                                                    InitiatorId initiator_id, VolumeId volume_id,
                                                    bool is_write) const;
  // Fails if a fence or another writer's claim keeps the stock host from writing, so that it must
  // not exclude those that may.
  [[nodiscard]] Status check_reserver(const Volume& volume, const WriterSession& writer) const;
  // Checks a client against the last access state of a volume that has moved, whose new pool does
  // not know which clients were fenced here. Requires an open session.
  [[nodiscard]] Status check_follower(ClientId client_id, const proto::VolumeAccess& access) const;
  // Checks a client that follows a volume into this pool. It predates every fence that was set here
  // on that volume, even if its client ID is higher. Requires an open session.
  [[nodiscard]] Status check_incoming_follower(ClientId client_id,
                                               const proto::VolumeAccess& access) const;
  // Fails if the volume has a writer.
  [[nodiscard]] Status check_detached(const std::string& volume_name) const;
  // Also fails if the volume has a persistent reservation, whose holder need not be attached.
  [[nodiscard]] Status check_unused(const std::string& volume_name) const;

  Status apply_command(const proto::AccessCommand& command, ClientId client_id,
                       uint64_t sequence_number);
  Status apply_record(const proto::WriterRecord& record);
  Status change_persistent_reservation(const proto::PersistentReservationCommand& command);
  // Takes the writer claim, if it is free.
  void record_write(ClientId client_id, VolumeId volume_id);
  void begin_session(ClientId client_id, const proto::OpenSession& request) {
    writer_sessions_.add_session(client_id, get_host_name(request.credential_id()),
                                 claims_.get_rules(), request);
  }
  // Call before an expired session is closed.
  void record_expiry(ClientId client_id);
  void end_session(ClientId client_id, bool keeps_claims);
  // False if a controller of an earlier release may have described the volume to an NVMe host,
  // which was without an NGUID. Linux removes a device whose identifiers change.
  [[nodiscard]] bool has_nguid(VolumeId volume_id) const {
    return has_typed_writers() && volume_id > last_volume_id_without_nguid_;
  }
  // See proto::Command::FenceEarlierSessions.
  void fence_earlier_sessions(ClientId client_id);
  // Call when the catalog has begun its first lifetime.
  void upgrade_writers();
  // Call after a data loss. Their clients fail from then on, and must not exclude new attachments.
  void detach_administrator_writers();
  // Call with upgrade_writers(). The stock hosts that write shared volumes may continue to do so.
  void upgrade_mappings();
  // Sets needs_remap in every mapping.
  void require_remap();
  // Keeps new mappings from the LUNs that the records of loss_count data losses may have issued.
  // moving_counts has each host's mappings that the end of a move could have added.
  void retire_lost_luns(uint64_t loss_count, std::map<std::string, size_t> moving_counts);
  // Call when a stock host has shut down all of its connections in order.
  void release_retired_luns(CredentialId credential_id);
  void set_shared(VolumeId volume_id, bool is_shared) {
    claims_.set_shared(volume_id, is_shared);
    invalidate_views(volume_id);
  }
  // See TargetIdentity.scsi_uuid.
  void set_scsi_uuid(VolumeId volume_id, std::string uuid);
  // Call when a volume has changed in a way that its hosts can see.
  void invalidate_views(VolumeId volume_id);
  [[nodiscard]] const ViewVersions& get_view_versions() const { return view_versions_; }
  // Fences the writers for which check_detached() fails.
  void fence_writers(const std::string& volume_name);
  // The volume takes the LUNs and the TargetIdentity of its standby mappings, which end.
  void import_volume(VolumeId volume_id, proto::VolumeAccess access);
  // Adds a standby mapping for each stock host in access. fields has the members that do not depend
  // on the host. A LUN comes from access, or else from an earlier standby mapping of the volume.
  void add_standby_mappings(const proto::StandbyMapping& fields, const proto::VolumeAccess& access);
  void remove_standby_mappings(absl::FunctionRef<bool(const proto::StandbyMapping&)> is_removed);
  void remove_standby_mappings(uint64_t move_id);
  // Changes the move's standby mappings from DEPARTING to DEPARTED.
  void release_standby_mappings(uint64_t move_id);
  void update_standby_mappings(uint64_t move_id, const proto::StandbyAttributes& attributes);
  // Undoes remove_volume(), given the result of an earlier describe_volume().
  void restore_volume(VolumeId volume_id, proto::VolumeAccess access);
  void remove_volume(VolumeId volume_id);

 private:
  [[nodiscard]] WriterSession get_writer(ClientId client_id, const SessionOwner& owner) const;
  [[nodiscard]] const WriterIdentity& get_session_identity(
      const WriterSessions::Session& session) const;
  [[nodiscard]] proto::VolumeAccess describe_volume(VolumeId volume_id,
                                                    bool includes_client_ids) const;
  // Returns null unless the volume is mapped to the registered host.
  [[nodiscard]] const MappingOptions* find_mapping(CredentialId credential_id,
                                                   VolumeId volume_id) const;
  // Fails if the host could not use the mapping while the volume is shared.
  [[nodiscard]] Status check_sharing(const Volume& volume, const proto::HostRecord& host,
                                     const MappingOptions& options) const;
  // Fails if writer is a gateway that could not write the volume while it is shared. is_allowed is
  // its GatewayStart.allows_duplicate_writes.
  [[nodiscard]] Status check_gateway_sharing(const Volume& volume, const WriterIdentity& writer,
                                             bool is_allowed) const;
  // True if the stock host has a read-write mapping, and can have writes to resend when it
  // reconnects, which it does by itself and as a new client.
  [[nodiscard]] bool may_resend_writes(VolumeId volume_id, const proto::HostRecord& host) const;
  [[nodiscard]] std::vector<WriterSession> list_open_sessions() const;
  void begin_typed_writers();
  void confirm_partner_path(ClientId client_id,
                            const proto::AccessCommand::ConfirmPartnerPath& command);
  // An initiator is known by its NQN or IQN, so its fences must outlast the record that had it.
  void fence_former_names(const proto::HostRecord& previous, std::span<const std::string> names);
  void transfer_nqn_fences(VolumeId volume_id);
  [[nodiscard]] bool has_writable_mapping(const proto::HostRecord& host, VolumeId volume_id) const;
  void load_volume(VolumeId volume_id, const proto::VolumeAccess& access);
  void save_volume(VolumeId volume_id, proto::PoolMetadata& page) const;
  Status attach_volume(const proto::AccessCommand::AttachVolume& command, ClientId client_id,
                       uint64_t sequence_number);
  Status put_host(const proto::HostRecord& host);
  void revoke_credential(const proto::HostRecord& previous, bool is_rotation);
  Status map_volume(const Volume& volume, const proto::AccessCommand::MapVolume& command);
  Status share_volume(const Volume& volume, bool is_shared);
  void unmap_volume(VolumeId volume_id, const std::string& host_name);
  Status assign_writer(const Volume& volume, const std::string& host_name);
  void add_mapping(VolumeId volume_id, const std::string& host_name, MappingOptions options);
  void remove_mapping(VolumeId volume_id, const std::string& host_name);
  // Gives a LUN to each mapping of the host that lacks one, if the host has an IQN.
  void assign_luns(const std::string& host_name);
  [[nodiscard]] LunSet collect_used_luns(const std::string& host_name) const;
  // For the LUN of a mapping or standby mapping that has ended.
  void release_lun(const std::string& host_name, uint16_t lun, bool is_read_only);
  // Sets the LUNs and the target_identity in access, and removes those standby mappings.
  void adopt_standby_mappings(VolumeId volume_id, proto::VolumeAccess& access);
  void replace_volume(VolumeId volume_id, const proto::VolumeAccess& access);

  const VolumeCatalog& catalog_;
  HostSessionTable& sessions_;
  std::function<bool(const std::string&)> may_reconnect_;
  std::function<bool(const std::string&)> has_login_;
  std::function<void(const std::string&)> on_host_removal_;
  HostTable hosts_;
  VolumePages pages_;
  ViewVersions view_versions_;
  WriterClaims claims_{catalog_, sessions_, [this] { return list_open_sessions(); }, may_reconnect_,
                       [this](VolumeId volume_id) { pages_.invalidate_volume(volume_id); }};
  WriterSessions writer_sessions_;
  PersistentReservationTable persistent_reservations_;
  // Two indexes of the mappings.
  absl::flat_hash_map<CredentialId, absl::btree_map<VolumeId, MappingOptions>>
      mappings_by_credential_;
  absl::flat_hash_map<VolumeId, std::map<std::string, MappingOptions>> mappings_by_volume_;
  size_t mapping_count_ = 0;
  std::map<std::string, HostStandbyMappings> standby_mappings_;
  std::map<VolumeId, proto::TargetIdentity> target_identities_;
  std::map<std::string, LunAllocator> lun_allocators_;  // By host name.
  VolumeId last_volume_id_without_nguid_ = 0;
};

}  // namespace pairstore
