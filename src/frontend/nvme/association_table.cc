#include "frontend/nvme/association_table.h"

#include <ranges>

namespace pairstore::nvme {
namespace {

// After this silence, an initiator without keep-alives yields to another machine with its NQN.
constexpr Duration kIdleTimeout = std::chrono::seconds(10);
constexpr Duration kSecondMachineEventInterval = std::chrono::minutes(1);
constexpr uint16_t kControllerIdsPerNode = 0x7000;
// For the subsystems of other pools. The range follows both nodes' own, and ends below 0xfff0.
constexpr uint16_t kMovedControllerIdsPerNode = 0x0ff0;
constexpr size_t kMaxAssociationsPerHost = 8;

// Without keep-alives, only a further connection from its address shows that a host has abandoned
// an association.
bool is_replaced_by(const Association& earlier, const Association& newest) {
  return earlier.get_initiator() != newest.get_initiator() ||
         (!earlier.has_keep_alive_timeout() &&
          earlier.get_source_address() == newest.get_source_address());
}

// Requires the initiator of a registered host.
StockMachine describe_machine(const Initiator& initiator) {
  return {initiator.identity.value_or(WriterIdentity()), initiator.peer_address};
}

// True if the host has volumes in the subsystem `name`, and this pool serves none of them.
bool has_only_standby_volumes(const HostView& host, const SubsystemName& name,
                              const SubsystemName& own_name) {
  bool has_volumes = false;
  for (const auto& [volume_id, volume] : *host.volumes) {
    if ((volume.subsystem ? *volume.subsystem : own_name) != name) continue;
    if (!volume.is_standby()) return false;
    has_volumes = true;
  }
  return has_volumes;
}

}  // namespace

Association* AssociationTable::create_association(const HostView* host, const SubsystemName& name,
                                                  const ConnectData& request, Queue& admin_queue,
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
    if (has_only_standby_volumes(*host, name, subsystem_.get_name()) &&
        subsystem_.port.is_clone_of_incoming_writer(describe_machine(initiator))) {
      return nullptr;
    }
  }
  const std::optional<uint16_t> controller_id = allocate_controller_id(name);
  if (!controller_id) return nullptr;
  const AdminQueue::Options options{.controller_id = *controller_id,
                                    .is_discovery = host == nullptr,
                                    .subsystem = name,
                                    .keep_alive_timeout_ms = keep_alive_timeout_ms,
                                    .host_nqn = parse_nqn(request.host_nqn),
                                    .host_identifier = request.get_host_identifier()};
  return &associations_
              .try_emplace({format_subsystem_nqn(name), *controller_id}, subsystem_, host,
                           initiator, admin_queue, options)
              .first->second;
}

Association* AssociationTable::find_association(const std::string& subsystem_nqn,
                                                uint16_t controller_id) {
  const auto entry = associations_.find({subsystem_nqn, controller_id});
  return entry == associations_.end() || entry->second.is_closed() ? nullptr : &entry->second;
}

std::vector<const Association*> AssociationTable::list_associations(
    CredentialId credential_id) const {
  std::vector<const Association*> associations;
  for (auto entry = associations_by_host_.lower_bound({credential_id, ""});
       entry != associations_by_host_.end() && entry->first.first == credential_id; ++entry) {
    associations.insert(associations.end(), entry->second.begin(), entry->second.end());
  }
  return associations;
}

bool AssociationTable::has_live_path(CredentialId credential_id) const {
  return std::ranges::any_of(list_associations(credential_id), &Association::is_live_path);
}

bool AssociationTable::lacks_subsystem(const Association& path) const {
  std::set<std::optional<SubsystemName>> live_names;
  for (const Association* association : list_associations(path.get_path().credential_id)) {
    if (!association->is_live_path()) continue;
    live_names.insert(association->get_subsystem_name());
    if (association->get_subsystem_name() == subsystem_.get_name()) live_names.insert(std::nullopt);
  }
  return !std::ranges::includes(live_names, path.get_required_subsystems());
}

std::optional<StockMachine> AssociationTable::find_standby_machine(
    CredentialId credential_id, std::set<VolumeId> volume_ids) const {
  for (const Association* association : list_associations(credential_id)) {
    association->remove_usable_volumes(volume_ids);
    if (volume_ids.empty()) return describe_machine(association->get_initiator());
  }
  return std::nullopt;
}

// Linux refuses a new path whose ID another of its paths to the subsystem has. The two nodes of a
// pair, and the pool that has created a subsystem, have separate ranges. Other pools start at a
// random ID, so that a host's next attempt after a collision succeeds.
std::optional<uint16_t> AssociationTable::allocate_controller_id(const SubsystemName& name) {
  const bool is_own = name == subsystem_.get_name();
  if (!is_own && !moved_controller_counter_) {
    moved_controller_counter_ = static_cast<uint16_t>(subsystem_.runtime.generate_random());
  }
  uint16_t& counter = is_own ? controller_counter_ : *moved_controller_counter_;
  const uint16_t count = is_own ? kControllerIdsPerNode : kMovedControllerIdsPerNode;
  const size_t base_id =
      (is_own ? 0 : kControllerCount * kControllerIdsPerNode) + (controller_index_ * count);
  const std::string nqn = format_subsystem_nqn(name);
  for (uint16_t attempt = 0; attempt < count; ++attempt) {
    counter = (counter % count) + 1;
    const auto controller_id = static_cast<uint16_t>(base_id + counter);
    if (!associations_.contains({nqn, controller_id})) return controller_id;
  }
  return std::nullopt;
}

bool AssociationTable::refuse_second_machine(const HostIdentity& host, const Initiator& initiator,
                                             const std::string& source_address) {
  const std::vector<const Association*> associations = list_associations(host.credential_id);
  const auto holder = std::ranges::find_if(associations, [&](const Association* other) {
    return other->get_initiator() != initiator && other->is_host_reachable(kIdleTimeout) &&
           !must_yield_to_writer(*other, initiator);
  });
  if (holder == associations.end()) return false;
  if (refusal_event_ages_.try_emplace(host.credential_id).second) {
    subsystem_.logger.make_event_logger("writer").log_warning(
        "refused a second machine at {} with the NQN of host '{}', which is connected from {}; "
        "give each machine its own /etc/nvme/hostnqn and /etc/nvme/hostid, or for one machine's "
        "further interface use 'pairstore host set-nqn --allow-multiple-addresses'",
        source_address, host.name, (*holder)->get_source_address());
  }
  return true;
}

bool AssociationTable::must_yield_to_writer(const Association& holder,
                                            const Initiator& initiator) const {
  return holder.get_initiator() != initiator &&
         subsystem_.port.must_yield_to_writer(describe_machine(holder.get_initiator()),
                                              describe_machine(initiator));
}

void AssociationTable::handle_enable(Association& newest) {
  if (!newest.get_host()) return;
  if (refuse_second_machine(*newest.get_host(), newest.get_initiator(),
                            newest.get_source_address())) {
    newest.close("another machine is connected with its NQN");
    return;
  }
  for (const Association* other : list_associations(newest.get_host()->credential_id)) {
    if (other->is_closed() || !must_yield_to_writer(*other, newest.get_initiator())) continue;
    find_association(other->get_subsystem_nqn(), other->get_controller_id())
        ->close("another machine with its NQN writes a volume that is moving here");
  }
  HostAssociations& associations =
      associations_by_host_[{newest.get_host()->credential_id, newest.get_subsystem_nqn()}];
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
  for (const auto& [key, associations] : associations_by_host_) {
    select_active_association(associations);
  }
}

void AssociationTable::destroy_closed_associations() {
  for (auto& [key, associations] : associations_by_host_) {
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
  for (auto& [key, association] : associations_) association.handle_tick(interval);
  activate_standbys();
}

}  // namespace pairstore::nvme
