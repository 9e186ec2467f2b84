#include "pool/moves/deletion_transit.h"

#include "pool/protection/pool_time.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

void replace_catalog_entry(VolumeCatalog& catalog, const Volume& volume) {
  catalog.remove_volume(volume.id());
  catalog.restore_volume(volume);
}

void remove_transit(Volume& volume) {
  proto::VolumeDeletion& deletion = *volume.mutable_protection()->mutable_deletion();
  if (deletion.transit().is_reserved()) volume.mutable_limits()->set_is_reserved(true);
  deletion.clear_transit();
  volume.clear_name();
}

}  // namespace

const Volume* find_deleted_by_transit_name(const VolumeCatalog& catalog, const std::string& name) {
  const std::optional<Uuid> uuid = parse_transit_name(name);
  if (!uuid || catalog.get_digest(name).count > 0 || catalog.is_name_reserved(name)) return nullptr;
  return catalog.find_deleted_volume(uuid->to_bytes());
}

void begin_transit(VolumeCatalog& catalog, const std::string& name) {
  const Volume* deleted = find_deleted_by_transit_name(catalog, name);
  if (deleted == nullptr) return;
  Volume volume = *deleted;
  volume.set_name(name);
  proto::VolumeDeletion& deletion = *volume.mutable_protection()->mutable_deletion();
  if (deletion.data_generation() != catalog.get_data_generation()) {
    deletion.set_follows_data_loss(true);
  }
  deletion.mutable_transit()->set_remaining_milliseconds(
      get_remaining_milliseconds(deletion.expiry(), catalog.get_pool_time()));
  // Both pools would otherwise promise space to it.
  if (volume.limits().is_reserved()) {
    deletion.mutable_transit()->set_is_reserved(true);
    volume.mutable_limits()->clear_is_reserved();
  }
  replace_catalog_entry(catalog, volume);
}

void cancel_transit(VolumeCatalog& catalog, const std::string& name) {
  const Volume* named = catalog.find_by_name(name);
  if (named == nullptr || !named->protection().has_deletion()) return;
  Volume volume = *named;
  remove_transit(volume);
  replace_catalog_entry(catalog, volume);
}

void convert_arrived_deletion(const VolumeCatalog& catalog, Volume& volume) {
  proto::VolumeDeletion& deletion = *volume.mutable_protection()->mutable_deletion();
  deletion.mutable_expiry()->set_running_milliseconds(
      catalog.get_pool_time().running_milliseconds() + deletion.transit().remaining_milliseconds());
  deletion.set_data_generation(catalog.get_data_generation());
  deletion.set_has_moved(true);
  proto::VolumeAccess& access = *deletion.mutable_item()->mutable_access();
  access.clear_has_same_controllers();
  // They refuse only client IDs of the source.
  auto& fences = *access.mutable_fences();
  fences.erase(std::remove_if(fences.begin(), fences.end(),
                              [](const auto& fence) { return fence.is_lifted(); }),
               fences.end());
  remove_transit(volume);
}

}  // namespace pairstore
