#pragma once

#include "frontend/nvme/association.h"

namespace pairstore::nvme {

// The associations of one pool on one controller. A host can have several with a subsystem, one for
// each of its interfaces, and it retries on one what it has abandoned on another. So only one of
// them is active, and the others are standbys that execute no I/O. spec/late_writes.pml models
// this.
class AssociationTable {
 public:
  // By subsystem NQN and controller ID. Discovery counts as the pool's own subsystem.
  using Associations = std::map<std::pair<std::string, uint16_t>, Association>;

  AssociationTable(Subsystem& subsystem, size_t controller_index)
      : subsystem_(subsystem), controller_index_(controller_index) {}

  // host is null for the discovery subsystem. Returns null if the host must try again later.
  Association* create_association(const HostView* host, const SubsystemName& name,
                                  const ConnectData& request, Queue& admin_queue,
                                  uint32_t keep_alive_timeout_ms);
  // Returns null if the association is unknown or closed.
  Association* find_association(const std::string& subsystem_nqn, uint16_t controller_id);
  [[nodiscard]] bool has_live_path(CredentialId credential_id) const;
  // True if the host has a volume in a subsystem to which it has no live path.
  [[nodiscard]] bool lacks_subsystem(const Association& path) const;
  // See FrontEnd.
  [[nodiscard]] std::optional<StockMachine> find_standby_machine(
      CredentialId credential_id, std::set<VolumeId> volume_ids) const;
  Associations& get_associations() { return associations_; }
  [[nodiscard]] const Associations& get_associations() const { return associations_; }

  // The host has enabled the association's controller.
  void handle_enable(Association& newest);
  // Replaces each active association that its host no longer uses, if the host has a standby.
  void activate_standbys();
  // Call after the queues of closed associations have been destroyed.
  void destroy_closed_associations();
  void handle_tick(Duration interval);

 private:
  using HostAssociations = std::vector<Association*>;  // In the order in which they were enabled.

  static void select_active_association(const HostAssociations& associations);
  std::optional<uint16_t> allocate_controller_id(const SubsystemName& name);
  [[nodiscard]] std::vector<const Association*> list_associations(CredentialId credential_id) const;
  // True if another machine with the host's NQN is connected and reachable. Records an event then.
  bool refuse_second_machine(const HostIdentity& host, const Initiator& initiator,
                             const std::string& source_address);
  [[nodiscard]] bool must_yield_to_writer(const Association& holder,
                                          const Initiator& initiator) const;

  Subsystem& subsystem_;
  size_t controller_index_;
  Associations associations_;
  // By credential and subsystem NQN.
  std::map<std::pair<CredentialId, std::string>, HostAssociations> associations_by_host_;
  // Since the last event about a second machine of each host.
  std::map<CredentialId, InactivityTimer> refusal_event_ages_;
  uint16_t controller_counter_ = 0;
  std::optional<uint16_t> moved_controller_counter_;
};

}  // namespace pairstore::nvme
