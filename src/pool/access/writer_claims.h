#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "pool/access/volume_claim.h"
#include "pool/state/session_table.h"

namespace pairstore {

// The writers and fences of each volume. A writer is attached from its first attach or write until
// its last session detaches in order, or until it is fenced. The writers of a volume that is not
// shared hold its claim, which excludes all others. They are one gateway, one initiator, or the
// library processes of one boot.
//
// A fence refuses the clients that its scope had for good, and later clients until an operator
// lifts it.
class WriterClaims {
 public:
  // on_change is called for each volume whose save_volume() may change, except by
  // remove_all_volumes(). A change of the rules must be followed by identify_writers().
  // AccessControl describes may_reconnect.
  WriterClaims(const VolumeCatalog& catalog, const HostSessionTable& sessions,
               std::function<std::vector<WriterSession>()> list_open_sessions,
               std::function<bool(const std::string& /*host_name*/)> may_reconnect,
               std::function<void(VolumeId)> on_change)
      : catalog_(catalog),
        sessions_(sessions),
        list_open_sessions_(std::move(list_open_sessions)),
        may_reconnect_(std::move(may_reconnect)),
        on_change_(std::move(on_change)) {}

  [[nodiscard]] ClaimRules get_rules() const;
  void set_typed_writers(bool has_typed_writers) { has_typed_writers_ = has_typed_writers; }
  // The rules of feature level 4: a full table forgets no fence, and writer_change_count also
  // counts the writers of a shared volume.
  [[nodiscard]] bool has_strict_fences() const { return has_strict_fences_; }
  void set_strict_fences(bool has_strict_fences) { has_strict_fences_ = has_strict_fences; }
  // The rules of feature level 5: rivals exclude each other. See are_rival_writers().
  [[nodiscard]] bool has_single_writers() const { return has_single_writers_; }
  void set_single_writers(bool has_single_writers) { has_single_writers_ = has_single_writers; }

  void load_volume(VolumeId volume_id, const proto::VolumeAccess& access);
  void save_volume(VolumeId volume_id, bool includes_client_ids, proto::VolumeAccess& access) const;
  void remove_volume(VolumeId volume_id);
  // For a new writable mapping, whose host may have been unmapped while its gateway was stopped.
  // Returns its Mapping.generation.
  uint32_t count_writable_mapping(VolumeId volume_id);
  // For the start of feature level 4. Counts one join of each shared volume that several boots have
  // attached, so that its writable mappings are counted before a gateway restarts.
  void count_attached_shared_writers();
  void remove_all_volumes();
  // Gives the sessions that the previous rules took for one writer their own identities.
  void identify_writers(absl::FunctionRef<WriterIdentity(ClientId)> get_identity);

  // Returns, in any order, the volumes whose claim may differ from that of a new volume.
  [[nodiscard]] std::vector<VolumeId> list_volume_ids() const;
  [[nodiscard]] const VolumeClaim& get_claim(VolumeId volume_id) const;
  [[nodiscard]] std::vector<WriterIdentity> list_writers(VolumeId volume_id) const;
  [[nodiscard]] bool has_writer(VolumeId volume_id, const WriterIdentity& identity) const {
    return get_claim(volume_id).writers.contains(identity);
  }
  [[nodiscard]] bool is_shared(VolumeId volume_id) const { return get_claim(volume_id).is_shared; }
  [[nodiscard]] std::vector<VolumeId> list_session_volumes(ClientId client_id) const;
  [[nodiscard]] bool has_session(VolumeId volume_id, ClientId client_id) const {
    return volumes_by_client_.contains({client_id, volume_id});
  }
  // True if add_writer() would change anything.
  [[nodiscard]] bool is_new_writer(VolumeId volume_id, ClientId client_id) const;
  // Fails with kReservationConflict, or with kLimitExceeded beyond kMaxWriterCount.
  [[nodiscard]] Status check_write(const Volume& volume, const WriterSession& writer) const;
  [[nodiscard]] Status check_exclusive(const Volume& volume) const;
  // Returns the writers that replace_boot() would fence: other boots, or else rivals that are not
  // gateways. Empty if the session could not write even without them.
  [[nodiscard]] std::vector<WriterIdentity> list_other_boots(const Volume& volume,
                                                             const WriterSession& writer) const;

  // Requires that check_write() succeeds.
  void add_writer(VolumeId volume_id, const WriterSession& writer);
  Status attach_writer(const Volume& volume, const WriterSession& writer,
                       const proto::AccessCommand::AttachVolume& command);
  // Fences list_other_boots(), and gives their claim to the session. Fences the session's boot
  // instead if VolumeClaim::is_replaced_path().
  void replace_boot(const Volume& volume, const WriterSession& writer);
  // Fences the writers of other hosts, and lifts this host's fence. An empty name frees the claim.
  void assign_claim(VolumeId volume_id, const std::string& host_name);
  // Fences the clients that the scope has now, and detaches them. Later ones are unaffected.
  void fence_clients(VolumeId volume_id, const WriterIdentity& scope,
                     ClientId exempt_client_id = 0);
  // The same, and fences its later clients until an operator lifts the fence.
  void fence_scope(VolumeId volume_id, const WriterIdentity& scope, ClientId exempt_client_id = 0);
  // Detaches the writer, and fences only its expired clients. Requires that the volume has had a
  // writer.
  void remove_writer(VolumeId volume_id, const WriterIdentity& identity);
  // name is that of a fence's scope, or of its machine or host.
  Status lift_fences(const Volume& volume, std::string_view name);
  // Keeps a fence for an NQN that has left its host, until transfer_nqn_fence().
  void fence_nqn(VolumeId volume_id, std::string_view nqn);
  // If the host's NQN is fenced, fences the host's initiators instead.
  void transfer_nqn_fence(VolumeId volume_id, const proto::HostRecord& host);
  // For a host that has gained an initiator name or a read-write mapping. Fences its initiators if
  // the volume has forgotten a fenced NQN.
  void apply_forgotten_nqn_fences(VolumeId volume_id, const proto::HostRecord& host);
  // Requires that no client of the host can open a session any longer.
  void remove_host(const std::string& host_name);
  // Call before remove_session(). The client may be paused, and does not learn of a later detach.
  void record_expiry(ClientId client_id);
  // If keeps_claims, the writer stays attached even if this was its last session.
  void remove_session(ClientId client_id, bool keeps_claims);
  void update_peer_address(const WriterSession& writer);
  // Merges what identity states of its paths into every writer with this identity.
  void update_controller_mask(const WriterIdentity& identity);
  void set_shared(VolumeId volume_id, bool is_shared);

  // These concern the clients that a writer has lost, and are in absent_clients.cc.
  // Returns the writer's absent_instance_digests, with those that a move would add.
  [[nodiscard]] absl::btree_set<uint64_t> list_instance_digests(
      VolumeId volume_id, const WriterIdentity& identity) const;
  // Returns the other sessions of the writers that the session belongs to, unless superseded.
  [[nodiscard]] ClientIdSet list_sibling_sessions(ClientId client_id) const;
  [[nodiscard]] bool is_session_superseded(ClientId client_id) const;
  // See proto::WriterRecord.
  void supersede_sessions(ClientId client_id, std::span<const ClientId> silent_client_ids);
  void confirm_session(ClientId client_id);
  void release_superseded_claim(VolumeId volume_id);

  // These apply the rules of feature level 5, and are in rival_writers.cc.
  // Returns the holders of the writer's own boot that exclude it.
  [[nodiscard]] std::vector<WriterIdentity> list_rivals(VolumeId volume_id,
                                                        const WriterSession& writer) const;
  // Fails with kReservationConflict if the writer has a rival. One that is attached already, from
  // before level 5, passes unless is_gateway_start.
  [[nodiscard]] Status check_rivals(const Volume& volume, const WriterSession& writer,
                                    bool is_gateway_start = false) const;

 private:
  [[nodiscard]] bool is_rival(const VolumeClaim::WriterMap::value_type& holder,
                              const WriterSession& writer) const;
  // True for an initiator that has shut down all its paths in order, and so resends nothing.
  [[nodiscard]] bool has_departed(const VolumeClaim::WriterMap::value_type& holder) const;
  void remove_departed_rivals(VolumeId volume_id, const WriterSession& writer);
  void fence_rival(VolumeId volume_id, const WriterIdentity& rival, const WriterSession& successor);
  // Requires that the gateway is a writer of the volume.
  void record_gateway_start(VolumeId volume_id, const WriterSession& gateway,
                            const proto::GatewayStart& start);

  // Empty for a session that has ended.
  [[nodiscard]] std::string_view get_instance_name(ClientId client_id) const;
  void add_instance_digest(const WriterIdentity& identity, ClientId client_id,
                           absl::btree_set<uint64_t>& digests) const;
  // Detaches a writer whose only client was an earlier incarnation of successor without a session.
  void replace_absent_instance(VolumeId volume_id, const WriterSession& successor);
  // Adds the session to entry, a writer of the volume, without taking the claim.
  void join_writer(VolumeId volume_id, VolumeClaim::Writer& entry, const WriterSession& writer);
  VolumeClaim& get_mutable_claim(VolumeId volume_id);
  // VolumeClaim::check_fences(), which from feature level 4 covers an initiator's other path too.
  [[nodiscard]] Status check_fences(const Volume& volume, const VolumeClaim& claim,
                                    const WriterSession& writer, bool lifts_fence) const;
  // Merges those of the administrator, and of the writer's host.
  void merge_lifted_fences(VolumeClaim& claim, const WriterSession& writer) const;
  // Adds client_ids to destination, which belongs to claim, and enforces kMaxExpiredClientCount.
  void merge_expired_clients(const ClientIdSet& client_ids, ClientIdSet& destination,
                             VolumeClaim& claim) const;
  // Fences a writer that loses the claim to successor, or to nobody if that is null.
  void fence_holder(VolumeId volume_id, const WriterIdentity& holder,
                    const WriterSession* successor, bool includes_machine);
  // The clients that follow a moved volume are unknown here until they arrive, so their writer can
  // be detached without them. Fences them once successor has taken the claim.
  void fence_followers(VolumeId volume_id, const WriterIdentity& scope,
                       const WriterSession& successor);
  void take_claim_by_force(VolumeId volume_id, const WriterSession& writer);
  // See AttachVolume.replaced_writer_names.
  void replace_gateway(VolumeId volume_id, const std::string& gateway_name,
                       const WriterSession& successor);

  const VolumeCatalog& catalog_;
  const HostSessionTable& sessions_;
  std::function<std::vector<WriterSession>()> list_open_sessions_;
  std::function<bool(const std::string&)> may_reconnect_;
  std::function<void(VolumeId)> on_change_;
  bool has_typed_writers_ = false;
  bool has_strict_fences_ = false;
  bool has_single_writers_ = false;
  absl::flat_hash_map<VolumeId, VolumeClaim> claims_;
  absl::btree_set<std::pair<ClientId, VolumeId>> volumes_by_client_;
};

}  // namespace pairstore
