#include "pool/replicas/replication_view.h"

#include <set>

#include "pool/protection/volume_sets.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

void sort_images(proto::ReplicationState::Point& point) {
  std::ranges::sort(*point.mutable_images(), {},
                    [](const auto& image) -> const std::string& { return image.volume().name(); });
}

bool is_image_retained(const AccessControl& access, const Volume& snapshot, bool is_strict) {
  // The mapping of a token's host outlasts its attachment.
  const auto is_retaining = [is_strict](const proto::VolumeAccess::Mapping& mapping) {
    return !is_strict || !mapping.host_name().starts_with(kTokenHostPrefix);
  };
  return snapshot.protection().has_lock_end() ||
         std::ranges::any_of(access.describe_volume(snapshot.id()).mappings(), is_retaining) ||
         !access.check_detached(snapshot.name());
}

void add_points(const VolumeCatalog& catalog, const AccessControl& access, bool is_strict,
                proto::ReplicationState& state) {
  std::map<std::pair<uint64_t, uint64_t>, proto::ReplicationState::Point> points;
  for (const VolumeId snapshot_id :
       get_members(catalog.get_protection_index().get_points(), state.membership().name())) {
    const Volume& snapshot = *catalog.find_by_id(snapshot_id);
    if (find_membership_of_point(catalog, &snapshot) == nullptr) continue;
    const Volume& volume = *catalog.find_by_name(split_snapshot_name(snapshot.name()).first);
    const proto::RecoveryPoint& attributes = snapshot.protection().recovery_point();
    proto::ReplicationState::Point& point = points[{attributes.number(), attributes.id()}];
    *point.mutable_point() = attributes;
    proto::ReplicationState::Image& image = *point.add_images();
    image.set_id(snapshot_id);
    image.set_is_retained(is_image_retained(access, snapshot, is_strict));
    image.mutable_volume()->set_name(volume.name());
    image.mutable_volume()->set_uuid(volume.uuid());
    image.mutable_volume()->set_size_bytes(snapshot.size_bytes());
    image.mutable_volume()->set_is_compressed(volume.is_compressed());
    image.mutable_volume()->set_is_shared(access.get_claims().is_shared(volume.id()));
  }
  for (auto& [key, point] : points) {
    sort_images(point);
    *state.add_points() = std::move(point);
  }
}

void add_update(const VolumeCatalog& catalog, const std::string& name,
                proto::ReplicationState& state) {
  for (const VolumeId volume_id : get_members(catalog.get_protection_index().get_updates(), name)) {
    const proto::ReplicaStaging& staging = catalog.find_by_id(volume_id)->protection().staging();
    if (!state.has_membership()) *state.mutable_membership() = staging.membership();
    state.set_update_base_point_id(staging.base_point_id());
    *state.mutable_update()->mutable_point() = staging.point();
    proto::ReplicationState::Image& image = *state.mutable_update()->add_images();
    image.set_id(volume_id);
    *image.mutable_volume() = staging.volume();
    image.set_copied_offset(staging.copied_offset());
  }
  if (state.has_update()) sort_images(*state.mutable_update());
}

}  // namespace

const proto::ReplicationMembership* find_membership(const Volume* volume) {
  return volume != nullptr && volume->protection().has_replication()
             ? &volume->protection().replication()
             : nullptr;
}

const proto::ReplicationMembership* find_membership_of_point(const VolumeCatalog& catalog,
                                                             const Volume* snapshot) {
  if (snapshot == nullptr || !snapshot->protection().has_recovery_point()) return nullptr;
  const Volume* volume = catalog.find_by_name(split_snapshot_name(snapshot->name()).first);
  const proto::ReplicationMembership* membership = find_membership(volume);
  const bool is_match =
      membership != nullptr && is_snapshot_of(*snapshot, *volume) &&
      membership->name() == snapshot->protection().recovery_point().replication_name();
  return is_match ? membership : nullptr;
}

std::optional<proto::ReplicationState> describe_replication(const VolumeCatalog& catalog,
                                                            const AccessControl& access,
                                                            const std::string& name,
                                                            bool is_strict) {
  proto::ReplicationState state;
  for (const VolumeId volume_id :
       get_members(catalog.get_protection_index().get_replications(), name)) {
    const Volume& volume = *catalog.find_by_id(volume_id);
    if (catalog.is_name_reserved(volume.name())) return std::nullopt;
    if (!state.has_membership()) *state.mutable_membership() = volume.protection().replication();
    state.add_volume_names(volume.name());
  }
  std::ranges::sort(*state.mutable_volume_names());
  for (const std::string& volume_name : state.volume_names()) {
    state.add_volume_uuids(catalog.find_by_name(volume_name)->uuid());
  }
  add_update(catalog, name, state);
  if (!state.has_membership()) return std::nullopt;
  add_points(catalog, access, is_strict, state);
  return state;
}

std::vector<std::string> list_replication_names(const VolumeCatalog& catalog) {
  const ProtectionIndex& index = catalog.get_protection_index();
  std::set<std::string> names;
  for (const auto* sets : {&index.get_replications(), &index.get_updates()}) {
    for (const auto& [name, volume_ids] : *sets) names.insert(name);
  }
  return {names.begin(), names.end()};
}

bool is_volume_moving(const ExportTable& exports, const std::string& volume_name) {
  return std::ranges::any_of(exports.get_exports(), [&](const proto::MoveExport& move) {
    return !has_ended(move) && absl::c_linear_search(move.volume_names(), volume_name);
  });
}

std::vector<const proto::ReplicationState::Point*> list_releasable_points(
    const proto::ReplicationState& state, const ExportTable& exports, bool is_strict) {
  const bool is_moving = std::ranges::any_of(state.volume_names(),
                                             std::bind_front(is_volume_moving, std::cref(exports)));
  std::vector<const proto::ReplicationState::Point*> points;
  if (state.membership().role() != proto::ReplicationMembership::SOURCE ||
      (is_moving && !is_strict)) {
    return points;
  }
  for (const proto::ReplicationState::Point& point : state.points()) {
    const auto retained_count =
        std::ranges::count_if(point.images(), &proto::ReplicationState::Image::is_retained);
    // The move may have copied a retained image, which would arrive as a point without the others.
    if (retained_count < (is_moving ? 1 : point.images_size())) points.push_back(&point);
  }
  return points;
}

}  // namespace pairstore
