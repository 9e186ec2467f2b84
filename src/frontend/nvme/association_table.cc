#include "frontend/nvme/association_table.h"

#include <ranges>

namespace pairstore::nvme {
namespace {

// After this silence, an initiator without keep-alives yields to another machine with its NQN.
constexpr Duration kIdleTimeout = std::chrono::seconds(10);
constexpr Duration kSecondMachineEventInterval = std::chrono::minutes(1);
constexpr uint16_t kControllerIdsPerNode = 0x7000;
constexpr size_t kMaxAssociationsPerHost = 8;

// Without keep-alives, only a further connection from its address shows that a host has abandoned
// an association.
bool is_replaced_by(const Association& earlier, const Association& newest) {
  return earlier.get_initiator() != newest.get_initiator() ||
         (!earlier.has_keep_alive_timeout() &&
          earlier.get_source_address() == newest.get_source_address());
}

}  // namespace

Association* AssociationTable::create_association(const HostView* host, const ConnectData& request,
                                                  Queue& admin_queue,
                                                  uint32_t keep_alive_timeout_ms) {
  Initiator initiator{.peer_address = admin_queue.peer_address};
  if (host != nullptr) {
    if (host->record.allows_multiple_addresses()) initiator.peer_address.clear();
    initiator.identity = make_stock_identity(host->record.name(), request.get_host_identifier(),
                                             initiator.peer_address, controller_index_);
    if (refuse_second_machine(get_host_identity(*host), initiator, admin_queue.peer_address))
      return nullptr;
    if (subsystem_.port.is_clone_of_writer(host->record.credential_id(), *initiator.identity,
                                           initiator.peer_address)) {
      return nullptr;
    }
  }
  const std::optional<uint16_t> controller_id = allocate_controller_id();
  if (!controller_id) return nullptr;
  const AdminQueue::Options options{.controller_id = *controller_id,
                                    .is_discovery = host == nullptr,
                                    .keep_alive_timeout_ms = keep_alive_timeout_ms,
                                    .host_nqn = parse_nqn(request.host_nqn),
                                    .host_identifier = request.get_host_identifier()};
  return &associations_
              .try_emplace(*controller_id, subsystem_, host, initiator, admin_queue, options)
              .first->second;
}

Association* AssociationTable::find_association(uint16_t controller_id) {
  const auto entry = associations_.find(controller_id);
  return entry == associations_.end() || entry->second.is_closed() ? nullptr : &entry->second;
}

bool AssociationTable::has_live_path(CredentialId credential_id) const {
  const auto entry = associations_by_host_.find(credential_id);
  return entry != associations_by_host_.end() &&
         std::ranges::any_of(entry->second, &Association::is_live_path);
}

// IDs are unique across both controllers of the pair.
std::optional<uint16_t> AssociationTable::allocate_controller_id() {
  if (associations_.size() == kControllerIdsPerNode) return std::nullopt;
  while (true) {
    controller_counter_ = (controller_counter_ % kControllerIdsPerNode) + 1;
    const auto controller_id =
        static_cast<uint16_t>((controller_index_ * kControllerIdsPerNode) + controller_counter_);
    if (!associations_.contains(controller_id)) return controller_id;
  }
}

bool AssociationTable::refuse_second_machine(const HostIdentity& host, const Initiator& initiator,
                                             const std::string& source_address) {
  const auto entry = associations_by_host_.find(host.credential_id);
  if (entry == associations_by_host_.end()) return false;
  const auto holder = std::ranges::find_if(entry->second, [&initiator](const Association* other) {
    return other->get_initiator() != initiator && other->is_host_reachable(kIdleTimeout);
  });
  if (holder == entry->second.end()) return false;
  if (refusal_event_ages_.try_emplace(host.credential_id).second) {
    subsystem_.logger.make_event_logger("writer").log_warning(
        "refused a second machine at {} with the NQN of host '{}', which is connected from {}; "
        "give each machine its own /etc/nvme/hostnqn and /etc/nvme/hostid, or for one machine's "
        "further interface use 'pairstore host set-nqn --allow-multiple-addresses'",
        source_address, host.name, (*holder)->get_source_address());
  }
  return true;
}

void AssociationTable::handle_enable(Association& newest) {
  if (!newest.get_host()) return;
  if (refuse_second_machine(*newest.get_host(), newest.get_initiator(),
                            newest.get_source_address())) {
    newest.close("another machine is connected with its NQN");
    return;
  }
  HostAssociations& associations = associations_by_host_[newest.get_host()->credential_id];
  std::erase(associations, &newest);  // It has been reset.
  for (Association* earlier : associations) {
    if (is_replaced_by(*earlier, newest)) earlier->close("the host has connected again");
  }
  std::erase_if(associations, std::mem_fn(&Association::is_closed));
  if (associations.size() == kMaxAssociationsPerHost) {
    const auto standby = std::ranges::find(associations, false, &Association::is_active);
    (*standby)->close("the host has too many associations");
    associations.erase(standby);
  }
  associations.push_back(&newest);
  select_active_association(associations);
}

void AssociationTable::select_active_association(const HostAssociations& associations) {
  const auto active = std::ranges::find_if(associations, &Association::is_active);
  if (active != associations.end() && (*active)->is_in_use()) return;
  const auto newest_first = std::views::reverse(associations);
  const auto standby = std::ranges::find_if(newest_first, &Association::is_in_use);
  if (standby == newest_first.end()) return;
  if (active != associations.end()) (*active)->deactivate();
  (*standby)->activate();
}

void AssociationTable::activate_standbys() {
  for (const auto& [credential_id, associations] : associations_by_host_) {
    select_active_association(associations);
  }
}

void AssociationTable::destroy_closed_associations() {
  for (auto& [credential_id, associations] : associations_by_host_) {
    std::erase_if(associations, std::mem_fn(&Association::is_closed));
  }
  std::erase_if(associations_by_host_, [](const auto& entry) { return entry.second.empty(); });
  std::erase_if(associations_, [](const auto& entry) { return entry.second.is_closed(); });
}

void AssociationTable::handle_tick(Duration interval) {
  for (auto& [credential_id, age] : refusal_event_ages_) age.add_tick(interval);
  std::erase_if(refusal_event_ages_, [](const auto& entry) {
    return entry.second.has_exceeded(kSecondMachineEventInterval);
  });
  for (auto& [controller_id, association] : associations_) association.handle_tick(interval);
  activate_standbys();
}

}  // namespace pairstore::nvme
