#include "pool/state/volume_catalog.h"

#include <algorithm>
#include <cstring>

#include "pool/protection/pool_time.h"
#include "protocol/principal.h"
#include "protocol/protection_rules.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

// Exceeds the number of IDs that the records after one checkpoint issue: 16 times the largest
// catalog.
constexpr uint64_t kSkippedIdsPerDataLoss = 1U << 22U;
// NVMe reserves the namespace ID above it, and a move adds hidden volumes after its check.
constexpr uint64_t kMaxVolumeId = UINT32_MAX - (2 * kMaxVolumeCount);

std::array<uint64_t, 2> derive_words(const proto::PoolLifetime& lifetime, std::string_view label,
                                     uint64_t number) {
  const Bytes digest =
      compute_hmac_sha256(lifetime.seed(), view_as_bytes(fmt::format("{} {}", label, number)));
  std::array<uint64_t, 2> words{};
  std::memcpy(words.data(), digest.data(), sizeof(words));
  return words;
}

Status check_writable(const std::string& name) {
  if (!is_snapshot_name(name)) return {};
  return make_error(ErrorCode::kReadOnly,
                    "{} is a snapshot, which is read-only; clone it to change it", name);
}

Status check_count_limit(size_t volume_count, size_t max_count, VolumeId last_volume_id) {
  if (last_volume_id >= kMaxVolumeId) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the pool has issued all {} volume IDs; use another pool", kMaxVolumeId);
  }
  if (volume_count <= max_count) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the pool has its limit of {} volumes and snapshots; delete some", max_count);
}

}  // namespace

proto::VolumeIdentity get_identity(const Volume& volume) {
  proto::VolumeIdentity identity;
  identity.set_uuid(volume.uuid());
  identity.set_content_id(volume.content_id());
  return identity;
}

const std::string& get_origin_uuid(const Volume& volume) {
  const std::string& origin_uuid = volume.protection().origin_uuid();
  return origin_uuid.empty() ? volume.uuid() : origin_uuid;
}

bool is_snapshot_of(const Volume& snapshot, const Volume& volume) {
  const std::string& origin_uuid = snapshot.protection().origin_uuid();
  if (!origin_uuid.empty()) return origin_uuid == get_origin_uuid(volume);
  // It was taken below feature level 5. A volume that states its own origin is newer.
  return snapshot.lineage_id() == volume.lineage_id() &&
         volume.protection().origin_uuid() != volume.uuid();
}

std::unexpected<Error> make_replica_error(ErrorCode code, const Volume& volume) {
  return make_error(code,
                    "volume '{0}' is a replica, which hosts cannot use; run 'pairstore replication "
                    "test {1}' for a clone, or 'pairstore replication promote {1}'",
                    volume.name(), volume.protection().replication().name());
}

Status VolumeCatalog::load_volumes(const proto::PoolMetadata& metadata) {
  for (const auto* volumes : {&metadata.volumes(), &metadata.hidden_volumes()}) {
    for (const Volume& volume : *volumes) {
      const size_t count = volumes_by_id_.size();
      insert_volume(volume);
      if (volumes_by_id_.size() > count && volumes_.size() + hidden_volumes_.size() > count)
        continue;
      return make_error(ErrorCode::kCorruption,
                        "the checkpoint has volume ID {} or name {:?} twice", volume.id(),
                        volume.name());
    }
  }
  return {};
}

void VolumeCatalog::load_attributes(const proto::PoolMetadata& metadata) {
  lifetime_ = metadata.lifetime();
  content_id_count_ = metadata.content_id_count();
  last_volume_id_ = metadata.last_volume_id();
  generation_ = metadata.catalog_generation();
  if (metadata.has_pool_time()) pool_time_ = metadata.pool_time();
  is_strict_ = metadata.has_strict_catalog();
  max_entry_count_ = std::max<size_t>(metadata.max_entry_count(), kMaxVolumeCount);
}

void VolumeCatalog::save_attributes(proto::PoolMetadata& metadata) const {
  if (has_lifetime()) *metadata.mutable_lifetime() = lifetime_;
  metadata.set_content_id_count(content_id_count_);
  metadata.set_last_volume_id(last_volume_id_);
  metadata.set_catalog_generation(generation_);
  if (pool_time_) *metadata.mutable_pool_time() = *pool_time_;
  metadata.set_has_strict_catalog(is_strict_);
  if (max_entry_count_ != kMaxVolumeCount) metadata.set_max_entry_count(max_entry_count_);
}

void VolumeCatalog::save_volume(VolumeId volume_id, proto::PoolMetadata& page) const {
  const Volume* volume = find_by_id(volume_id);
  if (volume == nullptr) return;
  *(volume->name().empty() ? page.add_hidden_volumes() : page.add_volumes()) = *volume;
}

bool VolumeCatalog::encode_pages(size_t max_page_count) {
  return pages_.encode_pages(std::bind_front(&VolumeCatalog::save_volume, this), max_page_count);
}

SharedPageList VolumeCatalog::list_pages() {
  return pages_.list_pages(std::bind_front(&VolumeCatalog::save_volume, this));
}

bool VolumeCatalog::release_volumes(size_t max_count) {
  for (; max_count > 0 && !volumes_.empty(); --max_count) volumes_.erase(volumes_.begin());
  return volumes_.empty();
}

void VolumeCatalog::begin_lifetime(const proto::PoolLifetime& lifetime) {
  // It exceeds 1 if the record of an earlier lifetime was lost too.
  const uint64_t loss_count = lifetime.data_generation() - lifetime_.data_generation();
  lifetime_ = lifetime;
  last_volume_id_ = std::max(last_volume_id_, lifetime.id_offset());
  if (loss_count == 0) return;
  last_volume_id_ = static_cast<VolumeId>(
      std::min(last_volume_id_ + (loss_count * kSkippedIdsPerDataLoss), kMaxVolumeId));
  // A replay must issue the IDs in the same order, which is that of the names.
  std::vector<const Volume*> volumes;
  for (const auto& [volume_id, volume] : writable_volumes_) volumes.push_back(volume);
  std::ranges::sort(volumes, {}, &Volume::name);
  for (const Volume* volume : volumes) replace_content_id(get_mutable_volume(*volume));
}

std::vector<std::reference_wrapper<const Volume>> VolumeCatalog::select_volumes(
    const std::string& selector) const {
  proto::Query query;
  query.set_volume_name(selector);
  return select_volumes(query, SIZE_MAX, /*includes_transits=*/true);
}

std::vector<std::reference_wrapper<const Volume>> VolumeCatalog::select_volumes(
    const proto::Query& query, size_t max_count, bool includes_transits) const {
  const auto is_omitted = [includes_transits](const Volume& volume) {
    return !includes_transits && volume.protection().has_deletion();
  };
  const std::string& selector = query.volume_name();
  const bool is_prefix = selector.empty() || selector.back() == kSnapshotSeparator;
  std::vector<std::reference_wrapper<const Volume>> selection;
  const Volume* volume = find_by_name(is_prefix ? split_snapshot_name(selector).first : selector);
  if (volume == nullptr && !is_prefix && selector == query.required_snapshot_name())
    volume = find_withheld_snapshot(selector);
  if (volume != nullptr && volume->name() >= query.first_name() && !is_omitted(*volume))
    selection.emplace_back(*volume);
  if (!is_prefix) return selection;
  auto entry = volumes_.lower_bound(std::max(selector, query.first_name()));
  while (selection.size() < max_count && entry != volumes_.end() &&
         entry->first.starts_with(selector)) {
    const std::string& name = entry->first;
    const bool is_listed = !is_withheld(name) && !is_omitted(entry->second);
    if (is_listed) selection.emplace_back(entry->second);
    if (!is_snapshot_name(name) || (is_listed && !query.omits_snapshots())) {
      ++entry;
      continue;
    }
    const std::string end_name = get_snapshots_end(name);
    const std::string& required_name = query.required_snapshot_name();
    const bool precedes_required = name < required_name && required_name < end_name;
    entry = volumes_.lower_bound(precedes_required ? required_name : end_name);
  }
  return selection;
}

// The finalizer of SplitMix64. Both controllers must get the same value.
uint64_t IdSetDigest::hash_id(VolumeId volume_id) {
  uint64_t value = volume_id;
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111eb;
  return value ^ (value >> 31U);
}

IdSetDigest VolumeCatalog::get_digest(const std::string& volume_name) const {
  const auto entry = digests_.find(volume_name);
  return entry == digests_.end() || is_withheld(volume_name) ? IdSetDigest() : entry->second;
}

uint64_t VolumeCatalog::count_provisioned_sectors() const {
  uint64_t sector_count = 0;
  for (const auto& [volume_id, volume] : writable_volumes_) {
    sector_count += volume->size_bytes() / kSectorSize;
  }
  return sector_count;
}

const proto::VolumeLimits& VolumeCatalog::get_limits(VolumeId volume_id) const {
  const auto entry = volumes_by_id_.find(volume_id);
  return entry == volumes_by_id_.end() ? proto::VolumeLimits::default_instance()
                                       : entry->second->limits();
}

const Volume* VolumeCatalog::find_by_id(VolumeId volume_id) const {
  const auto entry = volumes_by_id_.find(volume_id);
  return entry == volumes_by_id_.end() ? nullptr : entry->second;
}

const Volume* VolumeCatalog::find_by_name(const std::string& name) const {
  const auto entry = volumes_.find(name);
  return entry == volumes_.end() || is_withheld(name) ? nullptr : &entry->second;
}

const Volume* VolumeCatalog::find_withheld_snapshot(const std::string& name) const {
  const auto entry = volumes_.find(name);
  return entry == volumes_.end() || !is_withheld(name) ? nullptr : &entry->second;
}

Result<const Volume*> VolumeCatalog::check_read_range(VolumeId volume_id, uint64_t offset,
                                                      uint64_t length) const {
  const auto entry = volumes_by_id_.find(volume_id);
  if (entry == volumes_by_id_.end()) {
    if (moved_ids_.contains(volume_id)) {
      return make_error(ErrorCode::kMoved, "volume ID {} has moved to another pool", volume_id);
    }
    return make_error(ErrorCode::kNotFound, "volume ID {} does not exist", volume_id);
  }
  const Status status = validate_volume_range(offset, length, entry->second->size_bytes());
  if (!status) return forward_error(status);
  return entry->second;
}

Result<const Volume*> VolumeCatalog::check_write_range(VolumeId volume_id, uint64_t offset,
                                                       uint64_t length) const {
  auto volume = check_read_range(volume_id, offset, length);
  if (!volume) return volume;
  if ((*volume)->name().empty() && (*volume)->snapshot_group_size() > 0) {
    return make_error(ErrorCode::kReadOnly, "volume ID {} is a deleted snapshot", volume_id);
  }
  if ((*volume)->protection().has_deletion()) {
    return make_error(ErrorCode::kNotFound, "volume ID {} is deleted", volume_id);
  }
  if ((*volume)->protection().replication().role() != proto::ReplicationMembership::SOURCE) {
    return make_replica_error(ErrorCode::kReadOnly, **volume);
  }
  const Status status = check_writable((*volume)->name());
  return status ? volume : forward_error(status);
}

Status VolumeCatalog::check_generation(const proto::Command& command) const {
  if (!command.has_expected_catalog_generation() ||
      command.expected_catalog_generation() == generation_) {
    return {};
  }
  return make_error(ErrorCode::kStaleRequest, "the catalog generation is {}, not {}", generation_,
                    command.expected_catalog_generation());
}

Status VolumeCatalog::check_arguments(const proto::Command& command) const {
  const auto get_status = [](const Result<const Volume*>& volume) {
    return volume ? Status() : forward_error(volume);
  };
  if (command.has_resize_volume()) return get_status(check_resize(command.resize_volume()));
  if (command.has_set_volume_limits()) return get_status(check_limits(command.set_volume_limits()));
  if (command.has_restore_snapshot()) return check_snapshot_names(command);
  Status status;
  size_t new_count = 1;
  if (command.has_create_volume()) {
    status = check_creation(command.create_volume());
  } else if (command.has_clone_volume()) {
    status = validate_volume_name(command.clone_volume().name());
    if (status) status = check_name_is_unused(command.clone_volume().name());
    if (status) status = get_status(find_volume(command.clone_volume().source_name()));
  } else if (command.has_create_snapshot()) {
    status = check_snapshot_names(command);
    const auto& names = command.create_snapshot().volume_names();
    new_count = absl::flat_hash_set<std::string>(names.begin(), names.end()).size();
  } else {
    return {};
  }
  if (!status) return status;
  const size_t kept_count = volumes_by_id_.size() - protection_index_.get_deleted_ids().size();
  return check_count_limit(kept_count + new_count, max_entry_count_, last_volume_id_);
}

Status VolumeCatalog::check_snapshot_names(const proto::Command& command) const {
  const proto::Command::SnapshotSet& set =
      command.has_create_snapshot() ? command.create_snapshot() : command.restore_snapshot();
  const auto volumes = find_snapshot_sources(set);
  if (!volumes) return forward_error(volumes);
  for (const Volume* volume : *volumes) {
    if (command.has_create_snapshot()) {
      Status status = check_name_is_unused(make_snapshot_name(volume->name(), set.name()));
      if (!status) return status;
    } else if (const auto source = find_volume(get_restoration_source(set, volume->name()));
               !source) {
      return forward_error(source);
    }
  }
  return {};
}

Status VolumeCatalog::check_creation(const proto::Command::CreateVolume& command) const {
  Status status = validate_volume_name(command.name());
  if (status) status = validate_volume_size(command.size_bytes());
  return status ? check_name_is_unused(command.name()) : status;
}

Status VolumeCatalog::create_volume(const proto::Command::CreateVolume& command) {
  Status status = check_creation(command);
  if (status) status = check_new_volume(command.name(), 1);
  if (!status) return status;
  Volume& volume = add_volume(command.name(), Volume());
  volume.set_size_bytes(command.size_bytes());
  volume.set_is_compressed(command.is_compressed() && has_pool_time());
  if (command.is_reserved()) volume.mutable_limits()->set_is_reserved(true);
  assign_origin(volume, nullptr);
  return {};
}

Result<const Volume*> VolumeCatalog::check_resize(
    const proto::Command::ResizeVolume& command) const {
  auto volume = find_volume(command.name());
  if (!volume) return volume;
  Status status = check_writable(command.name());
  if (status) status = validate_volume_size(command.size_bytes());
  if (!status) return forward_error(status);
  if (command.size_bytes() >= (*volume)->size_bytes()) return volume;
  return make_error(ErrorCode::kInvalidArgument,
                    "cannot shrink volume {} from {} to {} bytes, which would discard data; "
                    "copy it to a smaller volume instead",
                    command.name(), (*volume)->size_bytes(), command.size_bytes());
}

Status VolumeCatalog::resize_volume(const proto::Command::ResizeVolume& command) {
  const auto volume = check_resize(command);
  if (!volume) return forward_error(volume);
  get_mutable_volume(**volume).set_size_bytes(command.size_bytes());
  return {};
}

Result<const Volume*> VolumeCatalog::check_limits(
    const proto::Command::SetVolumeLimits& command) const {
  auto volume = find_volume(command.name());
  const uint64_t weight = get_volume_weight(command.limits());
  if (!volume || (weight > 0 && weight <= kMaxVolumeWeight)) return volume;
  return make_error(ErrorCode::kInvalidArgument, "weight {} is not between 1 and {}", weight,
                    kMaxVolumeWeight);
}

Status VolumeCatalog::set_limits(const proto::Command::SetVolumeLimits& command) {
  const auto volume = check_limits(command);
  if (!volume) return forward_error(volume);
  get_mutable_volume(**volume).mutable_limits()->MergeFrom(command.limits());
  return {};
}

VolumeCatalog::Operations VolumeCatalog::delete_volume(
    const proto::Command::DeleteVolume& command) {
  const auto volume = find_volume(command.name());
  if (!volume) return forward_error(volume);
  return std::vector{remove_volume((*volume)->id())};
}

VolumeCatalog::Operations VolumeCatalog::clone_volume(const proto::Command::CloneVolume& command) {
  Status status = validate_volume_name(command.name());
  if (status) status = check_new_volume(command.name(), 1);
  if (!status) return forward_error(status);
  const auto source = find_volume(command.source_name());
  status = source ? check_lineage_sizes({&*source, 1}) : forward_error(source);
  if (!status) return forward_error(status);
  const Volume& clone = add_volume(command.name(), **source);
  assign_origin(clone, *source);
  if (pool_time_) set_clone_source(clone.id(), describe_clone_source(**source));
  return std::vector{VolumeOperation{.target_id = clone.id(), .source_id = (*source)->id()}};
}

VolumeCatalog::Operations VolumeCatalog::create_snapshot(const proto::Command::SnapshotSet& command,
                                                         bool records_group) {
  const auto sources = find_snapshot_sources(command);
  if (!sources) return forward_error(sources);
  for (const Volume* source : *sources) {
    const Status status =
        check_new_volume(make_snapshot_name(source->name(), command.name()), sources->size());
    if (!status) return forward_error(status);
  }
  if (const Status status = check_lineage_sizes(*sources); !status) return forward_error(status);
  const uint64_t group_id =
      sources->size() > 1 ? derive_words(lifetime_, "group", last_volume_id_).front() : 0;
  std::vector<VolumeOperation> operations;
  for (const Volume* source : *sources) {
    Volume& snapshot = add_volume(make_snapshot_name(source->name(), command.name()), *source);
    snapshot.set_snapshot_unix_time(command.unix_time());
    if (records_group) {
      snapshot.set_snapshot_group_size(static_cast<uint32_t>(sources->size()));
      snapshot.set_snapshot_group_id(group_id);
    }
    if (pool_time_) {
      proto::VolumeProtection& protection = *snapshot.mutable_protection();
      protection.set_origin_uuid(get_origin_uuid(*source));
      protection.set_run_number(command.scheduled_run().number());
      if (command.lock_seconds() > 0) {
        *protection.mutable_lock_end() = add_seconds(*pool_time_, command.lock_seconds());
      }
      if (command.has_recovery_point()) {
        *protection.mutable_recovery_point() = command.recovery_point();
        protection.mutable_recovery_point()->set_unix_milliseconds(pool_time_->unix_milliseconds());
      }
      protection_index_.add_volume(snapshot);
    }
    operations.push_back({.target_id = snapshot.id(), .source_id = source->id()});
  }
  return operations;
}

VolumeCatalog::Operations VolumeCatalog::restore_snapshot(
    const proto::Command::SnapshotSet& command) {
  const auto targets = find_snapshot_sources(command);
  if (!targets) return forward_error(targets);
  std::vector<std::pair<VolumeId, VolumeId>> restorations;
  std::vector<const Volume*> foreign_snapshots;
  for (const Volume* target : *targets) {
    const auto snapshot = find_volume(get_restoration_source(command, target->name()));
    if (!snapshot) return forward_error(snapshot);
    restorations.emplace_back(target->id(), (*snapshot)->id());
    // Releases below feature level 5 have journaled restores that check_origins() refuses.
    if ((*snapshot)->lineage_id() != target->lineage_id()) foreign_snapshots.push_back(*snapshot);
  }
  if (const Status status = check_lineage_sizes(foreign_snapshots); !status)
    return forward_error(status);
  if (!command.source_volume_name().empty()) {
    const auto source = check_refresh(command, *targets->front());
    if (!source) return forward_error(source);
    set_clone_source(targets->front()->id(), *source);
  }
  std::vector<VolumeOperation> operations;
  operations.reserve(restorations.size());
  for (const auto& [volume_id, snapshot_id] : restorations) {
    operations.push_back(replace_contents(volume_id, snapshot_id));
  }
  return operations;
}

Result<proto::CloneSource> VolumeCatalog::check_refresh(const proto::Command::SnapshotSet& command,
                                                        const Volume& clone) const {
  const std::string name = make_snapshot_name(command.source_volume_name(), command.name());
  const Volume& contents = *find_by_name(get_restoration_source(command, clone.name()));
  const proto::CloneSource source = command.intermediate_name().empty()
                                        ? describe_clone_source(contents)
                                        : contents.protection().clone_source();
  if (command.volume_names_size() != 1 || &contents == &clone || source.name() != name) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not another clone of '{}'",
                      contents.name(), name);
  }
  // The owner refuses a namesake of the origin. Release 0.2.0 has journaled such refreshes.
  const proto::CloneSource& current = clone.protection().clone_source();
  if (!is_refresh_source(current, source) && !have_same_volume_name(current, source)) {
    return make_refresh_error(clone.name(), current, name);
  }
  return source;
}

proto::CloneSource VolumeCatalog::describe_clone_source(const Volume& source) const {
  proto::CloneSource description;
  description.set_name(source.name());
  description.set_uuid(source.uuid());
  description.set_origin_uuid(get_origin_uuid(source));
  description.set_unix_seconds(is_snapshot_name(source.name())
                                   ? source.snapshot_unix_time()
                                   : get_pool_time().unix_milliseconds() / std::milli::den);
  return description;
}

void VolumeCatalog::set_clone_source(VolumeId volume_id, const proto::CloneSource& source) {
  update_protection(volume_id, [&source](proto::VolumeProtection& protection) {
    *protection.mutable_clone_source() = source;
  });
}

VolumeOperation VolumeCatalog::replace_contents(VolumeId volume_id, VolumeId snapshot_id) {
  Volume& volume = get_mutable_volume(*volumes_by_id_.at(volume_id));
  const Volume& snapshot = *volumes_by_id_.at(snapshot_id);
  leave_lineage(volume.lineage_id());
  ++lineage_sizes_[snapshot.lineage_id()];
  volume.set_lineage_id(snapshot.lineage_id());
  volume.set_is_compressed(snapshot.is_compressed());
  volume.set_size_bytes(std::max(volume.size_bytes(), snapshot.size_bytes()));
  if (has_lifetime()) replace_content_id(volume);
  return {.target_id = volume_id, .source_id = snapshot_id};
}

bool VolumeCatalog::has_volume_with_uuid(const std::string& uuid) const {
  return std::ranges::any_of(writable_volumes_,
                             [&uuid](const auto& entry) { return entry.second->uuid() == uuid; });
}

Status VolumeCatalog::check_origins(const proto::Command::SnapshotSet& command) const {
  if (!command.source_volume_name().empty()) return {};  // check_refresh() decides.
  if (!command.intermediate_name().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "intermediate_name needs source_volume_name");
  }
  for (const std::string& name : command.volume_names()) {
    const Volume* volume = find_by_name(name);
    const Volume* snapshot = find_by_name(make_snapshot_name(name, command.name()));
    if (volume == nullptr || snapshot == nullptr || is_snapshot_of(*snapshot, *volume)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "snapshot '{0}' is of another volume that was named '{1}', so it cannot "
                      "restore this one; run 'pairstore volume clone NEW_NAME --from {0}'",
                      snapshot->name(), name);
  }
  return {};
}

void VolumeCatalog::update_protection(VolumeId volume_id,
                                      const std::function<void(proto::VolumeProtection&)>& update) {
  Volume& volume = get_mutable_volume(*volumes_by_id_.at(volume_id));
  protection_index_.remove_volume(volume);
  update(*volume.mutable_protection());
  protection_index_.add_volume(volume);
}

const Volume* VolumeCatalog::find_deleted_volume(const std::string& uuid) const {
  const Volume* volume = find_by_id(protection_index_.find_deleted_id(uuid));
  return volume != nullptr && (is_strict_ || volume->uuid() == uuid) ? volume : nullptr;
}

VolumeCatalog::Operations VolumeCatalog::retain_volume(VolumeId volume_id,
                                                       proto::VolumeDeletion deletion) {
  if (const Status status = check_count_limit(0, 0, last_volume_id_); !status) {
    return forward_error(status);
  }
  Volume copy = *volumes_by_id_.at(volume_id);
  copy.set_id(++last_volume_id_);
  copy.clear_name();
  *copy.mutable_protection()->mutable_deletion() = std::move(deletion);
  insert_volume(copy);
  return std::vector{VolumeOperation{.target_id = copy.id(), .source_id = volume_id},
                     remove_volume(volume_id)};
}

Status VolumeCatalog::undelete_volume(VolumeId volume_id,
                                      const proto::ProtectionCommand::UndeleteVolume& command,
                                      bool replaces_content_id) {
  Status status = validate_volume_name(command.name());
  if (status) status = check_new_volume(command.name(), 0);
  if (!status) return status;
  Volume volume = hidden_volumes_.at(volume_id);
  if (has_volume_with_uuid(volume.uuid())) {
    return make_error(ErrorCode::kAlreadyExists,
                      "a replica has been created with the UUID of the deleted volume '{}'; delete "
                      "that first",
                      volume.protection().deletion().item().name());
  }
  volume.set_name(command.name());
  volume.mutable_protection()->clear_deletion();
  if (command.ends_reservation()) volume.mutable_limits()->clear_is_reserved();
  if (replaces_content_id) replace_content_id(volume);
  publish_hidden_volume(volume_id, std::move(volume));
  return {};
}

void VolumeCatalog::assign_origin(const Volume& volume, const Volume* source) {
  if (!pool_time_ || get_digest(volume.name()).count == 1) return;  // The name has no snapshots.
  // A clone of a snapshot under the name of that snapshot's volume continues the volume.
  const bool is_recovery =
      source != nullptr && split_snapshot_name(source->name()).first == volume.name();
  const std::string origin_uuid = is_recovery ? source->protection().origin_uuid() : volume.uuid();
  update_protection(volume.id(), [&origin_uuid](proto::VolumeProtection& protection) {
    protection.set_origin_uuid(origin_uuid);
  });
}

Status VolumeCatalog::check_volume_count(size_t new_volume_count) const {
  return check_count_limit(volumes_by_id_.size() + new_volume_count, max_entry_count_,
                           last_volume_id_);
}

Status VolumeCatalog::check_new_hidden_volume(VolumeId source_id) const {
  const Status status = check_volume_count(1);
  const Volume* source = find_by_id(source_id);
  return status && source != nullptr ? check_lineage_sizes({&source, 1}) : status;
}

Status VolumeCatalog::check_hidden_volume_count(size_t new_volume_count) const {
  const size_t hidden_count =
      hidden_volumes_.size() - protection_index_.get_hidden_deletion_count();
  return check_count_limit(hidden_count + new_volume_count, kMaxVolumeCount, last_volume_id_);
}

VolumeOperation VolumeCatalog::add_hidden_volume(VolumeId source_id, uint64_t size_bytes,
                                                 bool is_compressed) {
  Volume& volume =
      add_volume("", source_id == 0 ? Volume::default_instance() : *volumes_by_id_.at(source_id));
  volume.set_size_bytes(size_bytes);
  if (source_id == 0) volume.set_is_compressed(is_compressed && has_pool_time());
  return {.target_id = volume.id(), .source_id = source_id};
}

void VolumeCatalog::publish_hidden_volume(VolumeId volume_id, Volume attributes) {
  const Volume hidden = hidden_volumes_.at(volume_id);
  remove_volume(volume_id);
  attributes.set_id(volume_id);
  attributes.set_size_bytes(hidden.size_bytes());
  attributes.set_lineage_id(hidden.lineage_id());
  attributes.set_is_compressed(hidden.is_compressed());
  if (attributes.uuid().empty()) attributes.set_uuid(hidden.uuid());
  insert_volume(attributes);
}

VolumeOperation VolumeCatalog::remove_volume(VolumeId volume_id) {
  const Volume& volume = *volumes_by_id_.extract(volume_id).mapped();
  const std::string name = volume.name();
  leave_lineage(volume.lineage_id());
  protection_index_.remove_volume(volume);
  pages_.invalidate_volume(volume_id);
  writable_volumes_.erase(volume_id);
  if (volumes_.erase(name) > 0) {
    const auto digest = digests_.find(split_snapshot_name(name).first);
    digest->second.remove_id(volume_id);
    if (digest->second.count == 0) digests_.erase(digest);
  }
  hidden_volumes_.erase(volume_id);
  return {.target_id = volume_id, .source_id = 0};
}

void VolumeCatalog::hide_volume(VolumeId volume_id) {
  Volume volume = *volumes_by_id_.at(volume_id);
  remove_volume(volume_id);
  volume.clear_name();
  volume.set_snapshot_group_size(1);  // Without a name, this marks it as read-only.
  insert_volume(volume);
}

void VolumeCatalog::set_name_reserved(const std::string& name, bool is_reserved) {
  if (is_reserved) {
    reserved_names_.insert(name);
  } else {
    reserved_names_.erase(name);
  }
}

void VolumeCatalog::set_moved(const VolumeIdList& volume_ids, bool is_moved) {
  if (is_moved) {
    moved_ids_.insert(volume_ids.begin(), volume_ids.end());
  } else {
    for (const VolumeId volume_id : volume_ids) moved_ids_.erase(volume_id);
  }
}

Volume& VolumeCatalog::get_mutable_volume(const Volume& volume) {
  pages_.invalidate_volume(volume.id());
  return volume.name().empty() ? hidden_volumes_.at(volume.id()) : volumes_.at(volume.name());
}

Result<const Volume*> VolumeCatalog::find_volume(const std::string& name) const {
  const auto entry = volumes_.find(name);
  if (entry == volumes_.end() || is_withheld(name)) {
    return make_error(ErrorCode::kNotFound, "{} {:?} does not exist", get_volume_kind(name), name);
  }
  return &entry->second;
}

Result<std::vector<const Volume*>> VolumeCatalog::find_snapshot_sources(
    const proto::Command::SnapshotSet& command) const {
  if (const Status status = validate_volume_name(command.name()); !status)
    return forward_error(status);
  std::vector<const Volume*> sources;
  for (const std::string& name : command.volume_names()) {
    if (const Status status = validate_volume_name(name); !status) return forward_error(status);
    const auto volume = find_volume(name);
    if (!volume) return forward_error(volume);
    if (std::ranges::find(sources, *volume) == sources.end()) sources.push_back(*volume);
  }
  if (sources.empty()) return make_error(ErrorCode::kInvalidArgument, "volume_names is empty");
  return sources;
}

Status VolumeCatalog::check_name_is_unused(const std::string& name) const {
  if (volumes_.contains(name)) {
    return make_error(ErrorCode::kAlreadyExists, "{} {} already exists", get_volume_kind(name),
                      name);
  }
  if (!is_name_reserved(name)) return {};
  return make_error(ErrorCode::kAlreadyExists, "volume {} is being moved to this pool", name);
}

Status VolumeCatalog::check_new_volume(const std::string& name, size_t new_volume_count) const {
  Status status = check_name_is_unused(name);
  if (status) status = check_volume_count(new_volume_count);
  return status && !is_snapshot_name(name) ? check_writable_count(1) : status;
}

Status VolumeCatalog::check_writable_count(size_t new_volume_count) const {
  if (writable_volumes_.size() + new_volume_count <= kMaxVolumeCount) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the pool has its limit of {} volumes; delete some, or use another pool",
                    kMaxVolumeCount);
}

// A lineage's volumes are one family in the store, which has 16-bit layer IDs.
Status VolumeCatalog::check_lineage_sizes(std::span<const Volume* const> sources) const {
  // Then the pool's limit is stricter, and earlier releases have checked only that.
  if (max_entry_count_ <= kMaxVolumeCount) return {};
  absl::flat_hash_map<VolumeId, size_t> added_counts;
  for (const Volume* source : sources) {
    const VolumeId lineage_id = source->lineage_id();
    if (lineage_sizes_.at(lineage_id) + ++added_counts[lineage_id] <= kMaxVolumeCount) continue;
    return make_error(ErrorCode::kLimitExceeded,
                      "{} and its related snapshots and clones have reached their limit of {}; "
                      "delete some of them",
                      source->name().empty() ? "the moving volume" : source->name(),
                      kMaxVolumeCount);
  }
  return {};
}

Volume& VolumeCatalog::add_volume(const std::string& name, const Volume& source) {
  Volume volume;
  volume.set_id(++last_volume_id_);
  volume.set_name(name);
  volume.set_size_bytes(source.size_bytes());
  volume.set_lineage_id(source.lineage_id() == 0 ? volume.id() : source.lineage_id());
  volume.set_is_compressed(source.is_compressed());
  return insert_volume(volume);
}

Volume& VolumeCatalog::insert_volume(const Volume& volume) {
  Volume& entry = volume.name().empty() ? hidden_volumes_[volume.id()] : volumes_[volume.name()];
  entry = volume;
  if (entry.uuid().empty()) entry.set_uuid(derive_uuid(entry.id()).to_bytes());
  volumes_by_id_[entry.id()] = &entry;
  if (!entry.name().empty() && !is_snapshot_name(entry.name()))
    writable_volumes_[entry.id()] = &entry;
  if (!entry.name().empty()) digests_[split_snapshot_name(entry.name()).first].add_id(entry.id());
  ++lineage_sizes_[entry.lineage_id()];
  protection_index_.add_volume(entry);
  pages_.invalidate_volume(entry.id());
  return entry;
}

void VolumeCatalog::leave_lineage(VolumeId lineage_id) {
  if (--lineage_sizes_.at(lineage_id) == 0) lineage_sizes_.erase(lineage_id);
}

Uuid VolumeCatalog::derive_uuid(VolumeId volume_id) const {
  if (!has_lifetime() && derive_legacy_uuid_) return derive_legacy_uuid_(volume_id);
  const auto [first_word, second_word] = derive_words(lifetime_, "uuid", volume_id);
  return Uuid::from_random(first_word, second_word);
}

void VolumeCatalog::replace_content_id(Volume& volume) {
  volume.set_content_id(derive_words(lifetime_, "content", ++content_id_count_).front());
}

}  // namespace pairstore
