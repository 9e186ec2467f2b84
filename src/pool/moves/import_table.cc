#include "pool/moves/import_table.h"

#include <absl/algorithm/container.h>

#include <ranges>
#include <set>

#include "base/test_hooks.h"
#include "pool/moves/deletion_transit.h"
#include "pool/moves/item_registrations.h"
#include "protocol/move_rules.h"
#include "protocol/protection_rules.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

using proto::Import;
using proto::MoveImage;
using proto::MoveItem;

auto find_image(const Import& move, VolumeId item_id) {
  return absl::c_find_if(
      move.images(), [item_id](const MoveImage& image) { return image.item().id() == item_id; });
}

// Returns the index of the first withheld image whose item has at least that ID.
int find_withheld_index(const Import& move, VolumeId item_id) {
  const auto& ids = move.withheld_item_ids();
  return static_cast<int>(absl::c_lower_bound(ids, item_id) - ids.begin());
}

// Returns 0 unless the item's image is withheld.
VolumeId find_withheld_id(const Import& move, VolumeId item_id) {
  const int index = find_withheld_index(move, item_id);
  return index < move.withheld_item_ids_size() && move.withheld_item_ids(index) == item_id
             ? move.withheld_volume_ids(index)
             : 0;
}

bool is_temporary(const MoveItem& item) { return item.kind() == MoveItem::TEMPORARY_SNAPSHOT; }

bool has_valid_catalog_entry(const VolumeCatalog& catalog, const MoveItem& item) {
  Volume entry;
  if (!entry.ParseFromString(item.catalog_entry())) return false;
  const proto::VolumeProtection& protection = entry.protection();
  const auto is_valid = [](const auto& schedule) {
    return validate_schedule(schedule).has_value();
  };
  return (catalog.has_pool_time() || !entry.has_protection()) &&
         (!protection.has_deletion() ||
          (item.kind() == MoveItem::VOLUME && protection.deletion().has_transit())) &&
         !protection.has_staging() && absl::c_all_of(protection.schedules(), is_valid);
}

// Checks everything that the activation relies on.
Status validate_item(const VolumeCatalog& catalog, const Import& move, const MoveItem& item) {
  if (Status status = validate_volume_size(item.size_bytes()); !status) return status;
  if (Status status = validate_volume_or_snapshot_name(item.name()); !status) return status;
  const auto has_same_name = [&item](const MoveImage& other) {
    return other.item().name() == item.name() && other.item().id() != item.id() &&
           !is_temporary(other.item()) && !is_temporary(item);
  };
  const Volume* namesake = catalog.find_withheld_snapshot(item.name());
  if ((namesake != nullptr && namesake->id() != find_withheld_id(move, item.id())) ||
      !absl::c_linear_search(move.volume_names(), split_snapshot_name(item.name()).first) ||
      absl::c_any_of(move.images(), has_same_name) || !has_valid_catalog_entry(catalog, item)) {
    return make_error(ErrorCode::kInvalidArgument, "item {} ({}) is invalid for move {:016x}",
                      item.id(), item.name(), move.move_id());
  }
  return {};
}

bool is_name_free(const VolumeCatalog& catalog, const std::string& name) {
  return !catalog.is_name_reserved(name) && catalog.get_digest(name).count == 0;
}

// Linux shares the state of a volume's target port group among all paths with that group's ID.
uint32_t choose_port_group_offset(uint64_t move_id, uint32_t source_offset) {
  constexpr uint32_t kOffsetCount = 32766;
  const uint32_t offset = 2 * static_cast<uint32_t>(1 + ((move_id >> 1U) % kOffsetCount));
  return offset == source_offset ? offset + 2 : offset;
}

proto::TargetIdentity make_target_identity(uint64_t move_id, const proto::SourceTarget& source,
                                           const MoveItem& item, bool has_nvme_host) {
  proto::TargetIdentity identity = item.access().target_identity();
  identity.set_port_group_offset(choose_port_group_offset(move_id, identity.port_group_offset()));
  if (has_nvme_host && !identity.has_subsystem()) {
    *identity.mutable_subsystem() = source.subsystem();
    identity.set_namespace_id(item.id() - source.id_offset());
    identity.set_has_nguid(item.id() > source.last_volume_id_without_nguid());
  }
  return identity;
}

std::string make_abandoned_name(const VolumeCatalog& catalog, const std::string& name,
                                uint64_t move_id) {
  for (auto number = static_cast<uint32_t>(move_id >> 32U);; ++number) {
    const std::string suffix = fmt::format("-abandoned-{:08x}", number);
    std::string new_name = name.substr(0, kMaxVolumeNameLength - suffix.size()) + suffix;
    if (is_name_free(catalog, new_name)) return new_name;
  }
}

}  // namespace

void ImportTable::load(const proto::PoolMetadata& metadata) {
  imports_.clear();
  activations_.clear();
  for (const Import& move : metadata.imports()) {
    const bool is_activated = move.state() == Import::ACTIVATED;
    (is_activated ? activations_ : imports_)[move.move_id()] = move;
    if (is_activated && !move.is_suspended()) continue;
    for (const std::string& name : move.volume_names()) catalog_.set_name_reserved(name, true);
  }
}

void ImportTable::save(proto::PoolMetadata& metadata) const {
  for (const auto& [move_id, move] : imports_) *metadata.add_imports() = move;
  for (const auto& [move_id, move] : activations_) *metadata.add_imports() = move;
}

uint64_t ImportTable::get_reserved_bytes() const {
  uint64_t reserved_bytes = 0;
  for (const auto& [move_id, move] : imports_) reserved_bytes += move.reserved_bytes();
  return reserved_bytes;
}

Status ImportTable::check_round(uint64_t move_id, uint64_t round) const {
  const auto entry = imports_.find(move_id);
  if (entry != imports_.end() && entry->second.round() == round) return {};
  return make_error(ErrorCode::kStaleRequest, "import {:016x} is not in round {}", move_id, round);
}

bool ImportTable::has_suspendable_import() const {
  return std::ranges::any_of(std::views::values(imports_), has_safe_revert<Import>) ||
         std::ranges::any_of(std::views::values(activations_), has_safe_revert<Import>);
}

bool ImportTable::has_unsuspended_import() const {
  const auto is_unsuspended = [](const auto& entry) {
    return has_safe_revert(entry.second) && !entry.second.is_suspended();
  };
  return absl::c_any_of(imports_, is_unsuspended) || absl::c_any_of(activations_, is_unsuspended);
}

bool ImportTable::is_volume_suspended(VolumeId volume_id) const {
  if (activations_.empty()) return false;
  // Only a suspension reserves the name of a volume that is in the catalog.
  const Volume* volume = catalog_.find_by_id(volume_id);
  return volume != nullptr && catalog_.is_name_reserved(volume->name());
}

std::vector<MoveImage> ImportTable::list_images(const Import& move, VolumeId first_item_id,
                                                size_t max_count) const {
  std::map<VolumeId, const MoveImage*> hidden_images;  // By item ID.
  for (const MoveImage& image : move.images()) {
    if (image.item().id() < first_item_id) continue;
    hidden_images[image.item().id()] = &image;
    if (hidden_images.size() > max_count) hidden_images.erase(std::prev(hidden_images.end()));
  }
  std::vector<MoveImage> images;
  auto hidden = hidden_images.begin();
  for (int index = find_withheld_index(move, first_item_id); images.size() < max_count;) {
    if (index < move.withheld_item_ids_size() &&
        (hidden == hidden_images.end() || move.withheld_item_ids(index) < hidden->first)) {
      images.push_back(describe_withheld_image(move, index++));
    } else if (hidden != hidden_images.end()) {
      images.push_back(*(hidden++)->second);
      images.back().mutable_item()->clear_registration_ids();
    } else {
      break;
    }
  }
  return images;
}

ImportTable::Operations ImportTable::apply_command(const proto::MoveCommand& command) {
  if (command.open_import().is_extension()) return extend_import(command);
  if (command.has_open_import()) return open_import(command);
  if (command.has_activate_import()) return activate_import(command.move_id());
  if (command.has_abort_import() || command.has_delete_withheld_images()) {
    const auto entry = imports_.find(command.move_id());
    if (entry == imports_.end()) return {};
    entry->second.set_state(Import::ABORTED);
    if (command.has_abort_import()) return {};
    return delete_withheld_images(entry->second, kMaxDeletionsPerCommand);
  }
  if (command.has_discard_import() || command.has_abandon_import()) return discard_import(command);
  if (command.has_suspend_imports()) {
    suspend_imports();
    return {};
  }
  if (command.has_update_standby_mappings()) {
    access_.update_standby_mappings(command.move_id(), command.update_standby_mappings());
    return {};
  }
  if (command.has_resume_import()) {
    resume_import(command.move_id(), command.resume_import());
    return {};
  }
  if (const Status status = check_round(command.move_id(), command.round()); !status) {
    return forward_error(status);
  }
  Import& move = imports_.at(command.move_id());
  if (command.has_announce_import()) {
    announce_import(move, command.announce_import());
    return {};
  }
  if (command.has_withdraw_import()) {
    access_.remove_standby_mappings(move.move_id());
    return {};
  }
  if (command.has_reserve_space()) {
    move.set_reserved_bytes(command.reserve_space());
    return {};
  }
  return command.has_put_image() ? put_image(move, command.put_image())
                                 : delete_image(move, command.delete_image_of_item());
}

bool ImportTable::consume_reservation(VolumeId volume_id, uint64_t allocation_bytes) {
  if (imports_.empty() || !catalog_.find_by_id(volume_id)->name().empty()) return false;
  for (auto& [move_id, move] : imports_) {
    if (std::ranges::find(move.images(), volume_id, &MoveImage::volume_id) == move.images().end())
      continue;
    const uint64_t consumed_bytes = std::min(move.reserved_bytes(), allocation_bytes);
    move.set_reserved_bytes(move.reserved_bytes() - consumed_bytes);
    return consumed_bytes > 0;
  }
  return false;
}

void ImportTable::record_rollback() {
  if (is_mutation_enabled("move-import-abort")) return;
  for (auto& [move_id, move] : imports_) move.set_state(Import::ABORTED);
}

ImportTable::Operations ImportTable::open_import(const proto::MoveCommand& command) {
  if (activations_.contains(command.move_id())) {
    return make_error(ErrorCode::kStaleRequest, "import {:016x} is already activated",
                      command.move_id());
  }
  if (const auto entry = imports_.find(command.move_id()); entry != imports_.end()) {
    if (entry->second.state() == Import::ABORTED) {
      return make_error(ErrorCode::kDataLoss,
                        "the destination pool was rolled back; move the volumes again");
    }
    // The export was copying when this round started. The commit of an earlier one is impossible.
    if (command.round() > entry->second.round()) entry->second.clear_is_suspended();
    if (command.round() >= entry->second.round()) {
      entry->second.set_protocol_version(command.protocol_version());
      entry->second.clear_reserved_bytes();
    }
    entry->second.set_round(std::max(entry->second.round(), command.round()));
    const Status status = check_round(command.move_id(), command.round());
    return status ? Operations() : forward_error(status);
  }
  const auto& names = command.open_import().volume_names();
  if (const Status status = check_names_are_free({names.begin(), names.end()}); !status) {
    return forward_error(status);
  }
  if (const Status status = catalog_.check_hidden_volume_count(imports_.size()); !status) {
    return forward_error(status);
  }
  Import& move = imports_[command.move_id()];
  move.set_move_id(command.move_id());
  move.set_source_pool_name(command.open_import().source_pool_name());
  *move.mutable_volume_names() = names;
  move.set_round(command.round());
  move.set_protocol_version(command.protocol_version());
  for (const std::string& name : names) reserve_name(name);
  return {};
}

ImportTable::Operations ImportTable::extend_import(const proto::MoveCommand& command) {
  Status status = check_round(command.move_id(), command.round());
  if (!status) return forward_error(status);
  Import& move = imports_.at(command.move_id());
  const auto& names = command.open_import().volume_names();
  std::set<std::string> new_names(names.begin(), names.end());
  for (const std::string& name : move.volume_names()) new_names.erase(name);
  status = check_names_are_free({new_names.begin(), new_names.end()});
  if (!status) return forward_error(status);
  for (const std::string& name : new_names) {
    move.add_volume_names(name);
    reserve_name(name);
  }
  return {};
}

void ImportTable::reserve_name(const std::string& name) {
  catalog_.set_name_reserved(name, true);
  for (auto& [move_id, activation] : activations_) {
    auto& names = *activation.mutable_volume_names();
    if (const auto entry = absl::c_find(names, name); entry != names.end()) names.erase(entry);
  }
}

void ImportTable::set_item_access(const Import& move, const proto::VolumeAccess& access,
                                  MoveItem& item) const {
  *item.mutable_access() = access;
  item.clear_registration_ids();
  if (has_safe_revert(move)) record_registrations(access_.get_hosts(), item);
}

Status ImportTable::check_names_are_free(const std::vector<std::string>& names) const {
  for (const std::string& name : names) {
    if (Status status = validate_volume_name(name); !status) return status;
    if (!is_name_free(catalog_, name)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "the destination already has a volume or snapshot named {}", name);
    }
  }
  return {};
}

ImportTable::Operations ImportTable::put_image(Import& move, const MoveImage& image) {
  const VolumeId item_id = image.item().id();
  if (image.extends_access()) {
    const auto existing = find_image(move, item_id);
    if (existing == move.images().end()) {
      return make_error(ErrorCode::kInvalidArgument, "item {} has no image to extend", item_id);
    }
    MoveItem& item =
        *move.mutable_images(static_cast<int>(existing - move.images().begin()))->mutable_item();
    proto::VolumeAccess access = item.access();
    access.MergeFrom(image.item().access());
    set_item_access(move, access, item);
    item.mutable_catalog_entry()->append(image.item().catalog_entry());
    return {};
  }
  if (const Status status = validate_item(catalog_, move, image.item()); !status) {
    return forward_error(status);
  }
  hide_image(move, item_id);
  for (MoveImage& existing : *move.mutable_images()) {
    if (existing.item().id() != item_id) continue;
    // The source may have pinned a snapshot, which changes its kind and name.
    existing.mutable_item()->set_kind(image.item().kind());
    existing.mutable_item()->set_name(image.item().name());
    existing.mutable_item()->set_catalog_entry(image.item().catalog_entry());
    set_item_access(move, image.item().access(), *existing.mutable_item());
    existing.set_copied_offset(image.copied_offset());
    if (image.is_withheld()) withhold_image(move, item_id);
    return {};
  }
  const auto base = find_image(move, image.base_item_id());
  const VolumeId base_id = base == move.images().end()
                               ? find_withheld_id(move, image.base_item_id())
                               : base->volume_id();
  if (base_id == 0 && image.base_item_id() != 0) {
    return make_error(ErrorCode::kInvalidArgument, "base item {} has no image",
                      image.base_item_id());
  }
  if (const Status status = catalog_.check_new_hidden_volume(base_id); !status)
    return forward_error(status);
  const VolumeOperation operation =
      catalog_.add_hidden_volume(base_id, image.item().size_bytes(), image.item().is_compressed());
  MoveImage& added = *move.add_images() = image;
  added.set_volume_id(operation.target_id);
  added.clear_is_withheld();
  added.clear_lock_end_unix_milliseconds();
  if (image.item().has_access())
    set_item_access(move, image.item().access(), *added.mutable_item());
  if (image.is_withheld()) withhold_image(move, item_id);
  return std::vector{operation};
}

MoveImage ImportTable::describe_withheld_image(const Import& move, int index) const {
  const Volume& volume = *catalog_.find_by_id(move.withheld_volume_ids(index));
  MoveImage image;
  image.mutable_item()->set_id(move.withheld_item_ids(index));
  image.mutable_item()->set_kind(MoveItem::SNAPSHOT);
  image.mutable_item()->set_name(volume.name());
  image.mutable_item()->set_size_bytes(volume.size_bytes());
  image.set_copied_offset(volume.size_bytes());
  image.set_volume_id(volume.id());
  image.set_is_withheld(true);
  image.set_lock_end_unix_milliseconds(volume.protection().lock_end().unix_milliseconds());
  return image;
}

void ImportTable::withhold_image(Import& move, VolumeId item_id) {
  const auto image = find_image(move, item_id);
  if (!can_withhold(*image) || !is_snapshot_name(image->item().name())) return;
  publish_image(*image);
  access_.remove_volume(image->volume_id());  // The mover's writes have made it a writer.
  const auto insert = [index = find_withheld_index(move, item_id)](VolumeIdList& ids, VolumeId id) {
    ids.Add(id);
    std::rotate(ids.begin() + index, ids.end() - 1, ids.end());
  };
  insert(*move.mutable_withheld_item_ids(), item_id);
  insert(*move.mutable_withheld_volume_ids(), image->volume_id());
  move.mutable_images()->erase(image);
}

void ImportTable::hide_image(Import& move, VolumeId item_id) {
  if (find_withheld_id(move, item_id) == 0) return;
  const int index = find_withheld_index(move, item_id);
  MoveImage& image = *move.add_images() = describe_withheld_image(move, index);
  image.clear_is_withheld();
  image.clear_lock_end_unix_milliseconds();
  catalog_.hide_volume(image.volume_id());
  for (auto* ids : {move.mutable_withheld_item_ids(), move.mutable_withheld_volume_ids()}) {
    ids->erase(ids->begin() + index);
  }
}

void ImportTable::publish_image(const MoveImage& image) {
  Volume attributes;
  attributes.ParseFromString(image.item().catalog_entry());
  attributes.set_name(image.item().name());
  if (attributes.protection().has_lock_end()) {
    proto::PoolTime& end = *attributes.mutable_protection()->mutable_lock_end();
    end.set_running_milliseconds(end.running_milliseconds() +
                                 catalog_.get_pool_time().running_milliseconds());
  }
  if (attributes.protection().has_deletion()) convert_arrived_deletion(catalog_, attributes);
  catalog_.publish_hidden_volume(image.volume_id(), std::move(attributes));
}

ImportTable::Operations ImportTable::delete_image(Import& move, VolumeId item_id) {
  hide_image(move, item_id);
  const auto image = find_image(move, item_id);
  if (image == move.images().end()) return {};
  const VolumeOperation operation = catalog_.remove_volume(image->volume_id());
  move.mutable_images()->erase(image);
  return std::vector{operation};
}

std::vector<VolumeOperation> ImportTable::delete_withheld_images(Import& move, int max_count) {
  std::vector<VolumeOperation> operations;
  for (; max_count > 0 && !move.withheld_volume_ids().empty(); --max_count) {
    operations.push_back(catalog_.remove_volume(*move.withheld_volume_ids().rbegin()));
    move.mutable_withheld_volume_ids()->RemoveLast();
    move.mutable_withheld_item_ids()->RemoveLast();
  }
  return operations;
}

void ImportTable::announce_import(const Import& move, const proto::SourceTarget& source) {
  std::set<std::pair<VolumeId, std::string>> mappings;
  for (const MoveImage& image : move.images()) {
    Volume volume;
    if (is_temporary(image.item()) || !volume.ParseFromString(image.item().catalog_entry())) {
      continue;
    }
    const proto::VolumeAccess access = get_current_access(access_.get_hosts(), image.item());
    bool has_nvme_host = false;
    for (const proto::VolumeAccess::Mapping& mapping : access.mappings()) {
      const proto::HostRecord* host = access_.get_hosts().find_by_name(mapping.host_name());
      has_nvme_host |= host != nullptr && !host->nqn().empty();
      mappings.emplace(image.volume_id(), mapping.host_name());
    }
    proto::StandbyMapping fields;
    fields.set_move_id(move.move_id());
    fields.set_volume_id(image.volume_id());
    fields.set_volume_name(image.item().name());
    fields.set_volume_uuid(volume.uuid());
    fields.set_size_bytes(image.item().size_bytes());
    *fields.mutable_target_identity() =
        make_target_identity(move.move_id(), source, image.item(), has_nvme_host);
    access_.add_standby_mappings(fields, access);
  }
  access_.remove_standby_mappings([&](const proto::StandbyMapping& standby) {
    return standby.move_id() == move.move_id() &&
           !mappings.contains({standby.volume_id(), standby.host_name()});
  });
}

ImportTable::Operations ImportTable::activate_import(uint64_t move_id) {
  const auto entry = imports_.find(move_id);
  if (entry == imports_.end()) return {};
  const Import& move = entry->second;
  // Under version 1 the source has deleted its copy, so the images are all that remains.
  if (move.protocol_version() == 0) return close_import(move_id, /*is_activation=*/true);
  if (move.state() == Import::ABORTED) return {};
  Import& activation = activations_[move_id];
  activation.set_move_id(move_id);
  activation.set_source_pool_name(move.source_pool_name());
  activation.set_state(Import::ACTIVATED);
  if (has_safe_revert(move)) {
    activation.set_protocol_version(move.protocol_version());
    *activation.mutable_volume_names() = move.volume_names();
    activation.set_suspension_count(move.suspension_count());
  }
  const bool is_suspended = has_safe_revert(move) && move.is_suspended();
  Operations operations = close_import(move_id, /*is_activation=*/true);
  set_suspended(activation, is_suspended);
  return operations;
}

void ImportTable::suspend_imports() {
  for (auto* moves : {&imports_, &activations_}) {
    for (auto& [move_id, move] : *moves) {
      if (!has_safe_revert(move)) continue;
      record_probe("move.import_suspended");
      move.set_suspension_count(move.suspension_count() + 1);
      set_suspended(move, true);
    }
  }
}

void ImportTable::resume_import(uint64_t move_id, uint64_t suspension_count) {
  for (auto* moves : {&imports_, &activations_}) {
    const auto entry = moves->find(move_id);
    if (entry != moves->end() && entry->second.suspension_count() == suspension_count) {
      set_suspended(entry->second, false);
    }
  }
}

void ImportTable::set_suspended(Import& move, bool is_suspended) {
  if (move.is_suspended() == is_suspended) return;
  move.set_is_suspended(is_suspended);
  if (move.state() != Import::ACTIVATED) return;
  auto& names = *move.mutable_volume_names();
  if (is_suspended) {
    // Such a volume has been deleted, or another move has reserved its name.
    const auto is_absent = [this](const std::string& name) {
      return catalog_.get_digest(name).count == 0;
    };
    names.erase(std::remove_if(names.begin(), names.end(), is_absent), names.end());
  }
  for (const std::string& name : names) catalog_.set_name_reserved(name, is_suspended);
}

ImportTable::Operations ImportTable::discard_import(const proto::MoveCommand& command) {
  auto activation = activations_.extract(command.move_id());
  if (activation.empty()) return close_import(command.move_id(), /*is_activation=*/false);
  set_suspended(activation.mapped(), false);
  std::vector<VolumeOperation> operations;
  if (!command.has_abandon_import()) return operations;
  for (const std::string& name : activation.mapped().volume_names()) {
    rename_abandoned_copy(name, command.move_id(), operations);
  }
  return operations;
}

void ImportTable::rename_abandoned_copy(const std::string& name, uint64_t move_id,
                                        std::vector<VolumeOperation>& operations) {
  record_probe("move.copy_abandoned");
  const std::string new_name = make_abandoned_name(catalog_, name, move_id);
  for (const Volume& stored : catalog_.select_volumes(name + kSnapshotSeparator)) {
    Volume volume = stored;
    volume.set_name(new_name + stored.name().substr(name.size()));
    if (catalog_.has_pool_time() && !is_snapshot_name(volume.name())) {
      // Its snapshots still restore it. Its group and schedules belong to the kept copy.
      volume.clear_protection();
      volume.mutable_protection()->set_origin_uuid(get_origin_uuid(stored));
    }
    volume.clear_uuid();
    volume.clear_limits();
    access_.remove_volume(volume.id());
    if (is_snapshot_name(volume.name())) {
      catalog_.remove_volume(volume.id());
      catalog_.restore_volume(volume);
      continue;
    }
    const VolumeOperation clone = catalog_.add_hidden_volume(volume.id(), volume.size_bytes());
    operations.push_back(clone);
    operations.push_back(catalog_.remove_volume(volume.id()));
    catalog_.publish_hidden_volume(clone.target_id, std::move(volume));
  }
}

ImportTable::Operations ImportTable::close_import(uint64_t move_id, bool is_activation) {
  const auto entry = imports_.extract(move_id);
  if (entry.empty()) return {};
  std::vector<VolumeOperation> operations;
  if (!is_activation) operations = delete_withheld_images(entry.mapped(), INT_MAX);
  for (const MoveImage& image : entry.mapped().images()) {
    const bool has_holes = entry.mapped().state() == Import::ABORTED &&
                           image.copied_offset() < image.item().size_bytes();
    if (!is_activation || is_temporary(image.item()) || has_holes) {
      operations.push_back(catalog_.remove_volume(image.volume_id()));
      continue;
    }
    publish_image(image);
    if (catalog_.find_by_id(image.volume_id())->protection().has_deletion()) {
      access_.remove_volume(image.volume_id());  // The copier's writes have made it a writer.
      continue;
    }
    access_.import_volume(image.volume_id(), get_current_access(access_.get_hosts(), image.item()));
  }
  access_.remove_standby_mappings(move_id);
  for (const std::string& name : entry.mapped().volume_names()) {
    catalog_.set_name_reserved(name, false);
  }
  return operations;
}

}  // namespace pairstore
