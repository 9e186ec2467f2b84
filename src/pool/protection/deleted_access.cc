#include "pool/protection/deleted_access.h"

#include <absl/algorithm/container.h>

#include "pool/moves/item_registrations.h"
#include "protocol/host_rules.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

const proto::HostGroupMapping* find_group_mapping(const proto::VolumeProtection& protection,
                                                  const proto::HostRecord& host) {
  const auto entry = std::ranges::find(protection.host_groups(), host.group_name(),
                                       &proto::HostGroupMapping::group_name);
  return entry == protection.host_groups().end() ? nullptr : &*entry;
}

// Returns null unless item maps the volume to this registration of the host.
const proto::VolumeAccess::Mapping* find_stored_mapping(const proto::MoveItem& item,
                                                        const proto::HostRecord& host) {
  for (int index = 0; index < item.access().mappings_size(); ++index) {
    if (item.access().mappings(index).host_name() != host.name()) continue;
    const uint64_t id = index < item.registration_ids_size() ? item.registration_ids(index) : 0;
    if (id == 0 || id == host.registration_id()) return &item.access().mappings(index);
  }
  return nullptr;
}

// Revises the stored access of one deleted volume at a time, by the rules of WriterClaims.
class DeletedAccessEditor {
 public:
  DeletedAccessEditor(const HostChange& change, const AccessControl& access,
                      const HostSessionTable& sessions, const VolumeCatalog& catalog)
      : change_(change),
        hosts_(access.get_hosts()),
        claims_(
            catalog, sessions, [] { return std::vector<WriterSession>(); },
            [](const std::string&) { return false; }, [](VolumeId) {}) {
    claims_.set_typed_writers(access.has_typed_writers());
    claims_.set_strict_fences(access.get_claims().has_strict_fences());
    claims_.set_single_writers(access.get_claims().has_single_writers());
  }

  [[nodiscard]] bool has_effect() const {
    return !is_same_host_ || previous_.group_name() != current_.group_name() ||
           previous_names_ != current_names_;
  }

  [[nodiscard]] bool affects_volume(const proto::VolumeProtection& protection) const {
    const proto::MoveItem& item = protection.deletion().item();
    const auto is_of_host = [this](const proto::VolumeAccess::Fence& fence) {
      return get_stored_identity(fence, fence.host_name()).host_name == previous_.name();
    };
    return find_group_mapping(protection, current_) != nullptr ||
           find_stored_mapping(item, previous_) != nullptr ||
           absl::c_any_of(item.access().fences(), is_of_host);
  }

  void revise_access(proto::VolumeProtection& protection) {
    proto::MoveItem& item = *protection.mutable_deletion()->mutable_item();
    claims_.load_volume(kVolumeId, item.access());
    const proto::VolumeAccess::Mapping* previous_mapping = find_stored_mapping(item, previous_);
    const bool was_writable = previous_mapping != nullptr && !previous_mapping->is_read_only();
    const bool may_resend = was_writable && may_resend_writes();
    fence_former_names(may_resend);
    if (!is_same_host_ && !previous_.name().empty()) claims_.remove_host(previous_.name());

    std::optional<proto::VolumeAccess::Mapping> mapping =
        choose_mapping(protection, is_same_host_ ? previous_mapping : nullptr);
    if (mapping && !mapping->is_read_only()) {
      if (!was_writable || !is_same_host_) {
        mapping->set_generation(claims_.count_writable_mapping(kVolumeId));
      }
      if (!was_writable || !is_same_host_ || has_new_name()) {
        claims_.apply_forgotten_nqn_fences(kVolumeId, current_);
      }
    } else if (is_same_host_ && may_resend) {
      claims_.fence_scope(kVolumeId, make_stock_scope(previous_.name()));
    }
    store_access(mapping, item);
    claims_.remove_all_volumes();
  }

 private:
  static constexpr VolumeId kVolumeId = 1;  // claims_ holds one volume.

  [[nodiscard]] bool has_new_name() const {
    return absl::c_any_of(current_names_, [this](const std::string& name) {
      return !absl::c_linear_search(previous_names_, name);
    });
  }

  // A deletion keeps only the writers that are NVMe or iSCSI initiators.
  [[nodiscard]] bool may_resend_writes() const {
    return can_be_stock_host(previous_) &&
           (change_.may_reconnect ||
            std::ranges::count(claims_.list_writers(kVolumeId), previous_.name(),
                               &WriterIdentity::host_name) > 0);
  }

  void fence_former_names(bool may_resend) {
    const WriterIdentity initiators = make_stock_scope(previous_.name());
    const auto blocks_initiator = [&initiators](const auto& entry) {
      return !entry.second.is_lifted() && entry.first.get_machine_scope().contains(initiators);
    };
    if (!may_resend && absl::c_none_of(claims_.get_claim(kVolumeId).fences, blocks_initiator)) {
      return;
    }
    for (const std::string& name : previous_names_) {
      if (is_same_host_ && absl::c_linear_search(current_names_, name)) continue;
      claims_.fence_nqn(kVolumeId, name);
    }
  }

  [[nodiscard]] std::optional<proto::VolumeAccess::Mapping> choose_mapping(
      const proto::VolumeProtection& protection, const proto::VolumeAccess::Mapping* stored) const {
    std::optional<proto::VolumeAccess::Mapping> mapping;
    if (stored != nullptr) mapping = *stored;
    if (is_same_host_ && previous_.group_name() == current_.group_name()) return mapping;
    const proto::HostGroupMapping* group = find_group_mapping(protection, current_);
    if (group == nullptr) {
      return find_group_mapping(protection, previous_) == nullptr ? mapping : std::nullopt;
    }
    if (!mapping) mapping.emplace().set_host_name(current_.name());
    mapping->set_is_read_only(group->is_read_only());
    mapping->set_allows_duplicate_writes(group->allows_duplicate_writes());
    return mapping;
  }

  // Replaces the changed host's mapping by mapping, and the claim by that in claims_.
  void store_access(const std::optional<proto::VolumeAccess::Mapping>& mapping,
                    proto::MoveItem& item) {
    const proto::VolumeAccess stored = get_current_access(hosts_, item);
    proto::VolumeAccess& access = *item.mutable_access();
    access.Clear();
    for (const proto::VolumeAccess::Mapping& other : stored.mappings()) {
      if (other.host_name() != previous_.name() && other.host_name() != current_.name()) {
        *access.add_mappings() = other;
      }
    }
    if (mapping) *access.add_mappings() = *mapping;
    for (const proto::VolumeAccess::Mapping& entry : access.mappings()) {
      const proto::HostRecord* host = hosts_.find_by_name(entry.host_name());
      if (host != nullptr && !entry.is_read_only()) claims_.transfer_nqn_fence(kVolumeId, *host);
    }
    claims_.save_volume(kVolumeId, /*includes_client_ids=*/true, access);
    access.set_has_same_controllers(stored.has_same_controllers());
    if (stored.has_target_identity()) *access.mutable_target_identity() = stored.target_identity();
    if (stored.has_persistent_reservation()) {
      *access.mutable_persistent_reservation() = stored.persistent_reservation();
    }
    record_registrations(hosts_, item);
  }

  const HostChange& change_;
  const proto::HostRecord& previous_ = change_.previous;
  const proto::HostRecord& current_ = change_.current;
  const std::vector<std::string> previous_names_ = list_initiator_names(previous_);
  const std::vector<std::string> current_names_ = list_initiator_names(current_);
  const bool is_same_host_ = previous_.name() == current_.name() &&
                             previous_.registration_id() == current_.registration_id();
  const HostTable& hosts_;
  WriterClaims claims_;
};

}  // namespace

void apply_to_deleted_volumes(const HostChange& change, const AccessControl& access,
                              const HostSessionTable& sessions, VolumeCatalog& catalog) {
  DeletedAccessEditor editor(change, access, sessions, catalog);
  if (!editor.has_effect()) return;
  for (const VolumeId volume_id : VolumeIdSet(catalog.get_protection_index().get_deleted_ids())) {
    if (!editor.affects_volume(catalog.find_by_id(volume_id)->protection())) continue;
    catalog.update_protection(volume_id,
                              std::bind_front(&DeletedAccessEditor::revise_access, &editor));
  }
}

}  // namespace pairstore
