#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "base/uuid.h"
#include "pool/state/volume_pages.h"
#include "pool/state/volume_protection_index.h"
#include "protocol/volume_rules.h"
#include "store/store.h"

namespace pairstore {

// Per pool without snapshots, and per lineage with them.
inline constexpr size_t kMaxVolumeCount = 16384;

// Returns the limit of volumes and snapshots at feature level 3. Below it, that is kMaxVolumeCount.
// The spare space of the pool's disks must hold their metadata.
constexpr size_t compute_max_entry_count(uint64_t capacity_bytes) {
  return std::clamp<uint64_t>(capacity_bytes / (4 * kKiB), kMaxVolumeCount, 262'144);
}

using Volume = proto::PoolMetadata::Volume;
using VolumesById = absl::btree_map<VolumeId, const Volume*>;
using VolumeIdList = google::protobuf::RepeatedField<VolumeId>;

// Returns the UUID of a volume that release 0.1.0 has created.
using LegacyUuidFunction = std::function<Uuid(VolumeId)>;

proto::VolumeIdentity get_identity(const Volume& volume);
// See VolumeProtection.origin_uuid.
const std::string& get_origin_uuid(const Volume& volume);
// False if snapshot was taken of another volume that had the same name.
bool is_snapshot_of(const Volume& snapshot, const Volume& volume);

// For a request that only the source of a replication serves.
std::unexpected<Error> make_replica_error(ErrorCode code, const Volume& volume);

// Compares sets of volume IDs without visiting them.
struct IdSetDigest {
  bool operator==(const IdSetDigest&) const = default;
  void add_id(VolumeId volume_id) { add_set({1, hash_id(volume_id)}); }
  void add_set(const IdSetDigest& other) {
    count += other.count;
    hash_sum += other.hash_sum;
  }
  void remove_id(VolumeId volume_id) {
    --count;
    hash_sum -= hash_id(volume_id);
  }
  static uint64_t hash_id(VolumeId volume_id);

  size_t count = 0;
  uint64_t hash_sum = 0;
};

// The names and sizes of a pool's volumes. A snapshot is a read-only volume named VOLUME@SNAPSHOT.
// Volumes, snapshots and clones do not depend on each other, and can be deleted in any order.
//
// A failed operation changes nothing. A successful one returns what the store must do.
class VolumeCatalog {
 public:
  using Operations = Result<std::vector<VolumeOperation>>;

  explicit VolumeCatalog(LegacyUuidFunction derive_legacy_uuid = nullptr)
      : derive_legacy_uuid_(std::move(derive_legacy_uuid)) {}

  // Returns an empty catalog, into which a checkpoint can be loaded while this one is in use.
  [[nodiscard]] VolumeCatalog make_empty_copy() const { return VolumeCatalog(derive_legacy_uuid_); }
  // Adds the volumes of one part of a checkpoint. Precedes load_attributes().
  Status load_volumes(const proto::PoolMetadata& metadata);
  // The attributes are everything but the volumes, which list_pages() encodes.
  void load_attributes(const proto::PoolMetadata& metadata);
  void save_attributes(proto::PoolMetadata& metadata) const;
  // See VolumePages.
  [[nodiscard]] const VolumePages& get_pages() const { return pages_; }
  bool encode_pages(size_t max_page_count);
  SharedPageList list_pages();
  // Frees up to max_count volumes, and returns true if none is left. Only destruction may follow.
  bool release_volumes(size_t max_count);

  [[nodiscard]] VolumeId get_last_volume_id() const { return last_volume_id_; }
  [[nodiscard]] size_t get_max_entry_count() const { return max_entry_count_; }
  // Includes the hidden and deleted volumes, as does the size of a lineage.
  [[nodiscard]] size_t get_entry_count() const { return volumes_by_id_.size(); }
  [[nodiscard]] size_t get_lineage_size(VolumeId lineage_id) const {
    return lineage_sizes_.at(lineage_id);
  }
  void set_max_entry_count(size_t max_entry_count) { max_entry_count_ = max_entry_count; }

  // False while the records of release 0.1.0 are replayed. See proto::PoolLifetime.
  [[nodiscard]] bool has_lifetime() const { return !lifetime_.seed().empty(); }
  [[nodiscard]] bool is_in_lifetime(uint64_t data_generation) const {
    return has_lifetime() && lifetime_.data_generation() == data_generation;
  }
  [[nodiscard]] uint64_t get_data_generation() const { return lifetime_.data_generation(); }
  [[nodiscard]] uint32_t get_id_offset() const { return lifetime_.id_offset(); }
  // After a data loss, skips the IDs that the lost records may have issued, and gives every volume
  // a new content ID.
  void begin_lifetime(const proto::PoolLifetime& lifetime);

  // Includes the snapshots, which can be too many for one loop iteration.
  [[nodiscard]] const std::map<std::string, Volume>& get_volumes() const { return volumes_; }
  // Returns the named volumes that are not snapshots.
  [[nodiscard]] const VolumesById& get_writable_volumes() const { return writable_volumes_; }
  // See Query.volume_name.
  [[nodiscard]] std::vector<std::reference_wrapper<const Volume>> select_volumes(
      const std::string& selector) const;
  // Returns the first max_count entries of the query's result, by name. See deletion_transit.h.
  [[nodiscard]] std::vector<std::reference_wrapper<const Volume>> select_volumes(
      const proto::Query& query, size_t max_count, bool includes_transits = false) const;
  // Of the volume with that name and its snapshots, as select_volumes() would return them.
  [[nodiscard]] IdSetDigest get_digest(const std::string& volume_name) const;
  [[nodiscard]] uint64_t count_provisioned_sectors() const;
  // See Command.expected_catalog_generation.
  [[nodiscard]] uint64_t get_generation() const { return generation_; }
  void advance_generation() { ++generation_; }
  // An unknown volume has the default limits.
  [[nodiscard]] const proto::VolumeLimits& get_limits(VolumeId volume_id) const;
  // The find functions return null for an unknown volume.
  [[nodiscard]] const Volume* find_by_id(VolumeId volume_id) const;
  [[nodiscard]] const Volume* find_by_name(const std::string& name) const;
  // Does not read the catalog's entry, which usually misses the cache.
  [[nodiscard]] bool is_named_snapshot(VolumeId volume_id) const {
    return volumes_by_id_.contains(volume_id) && !writable_volumes_.contains(volume_id) &&
           !hidden_volumes_.contains(volume_id);
  }
  // The check functions return the volume if the range is a valid host request for it.
  [[nodiscard]] Result<const Volume*> check_read_range(VolumeId volume_id, uint64_t offset,
                                                       uint64_t length) const;
  [[nodiscard]] Result<const Volume*> check_write_range(VolumeId volume_id, uint64_t offset,
                                                        uint64_t length) const;

  [[nodiscard]] Status check_new_volume(const std::string& name, size_t new_volume_count) const;
  [[nodiscard]] Status check_writable_count(size_t new_volume_count) const;
  [[nodiscard]] Status check_generation(const proto::Command& command) const;
  // Fails if an operation below would refuse command even without the deleted volumes, for another
  // reason than the size of a lineage.
  [[nodiscard]] Status check_arguments(const proto::Command& command) const;
  // Returns the clone's next source. Requires that the volumes of command exist.
  [[nodiscard]] Result<proto::CloneSource> check_refresh(const proto::Command::SnapshotSet& command,
                                                         const Volume& clone) const;
  // Ignores snapshots and hidden volumes. Its time grows with the number of volumes.
  [[nodiscard]] bool has_volume_with_uuid(const std::string& uuid) const;

  Status create_volume(const proto::Command::CreateVolume& command);
  Status resize_volume(const proto::Command::ResizeVolume& command);
  Status set_limits(const proto::Command::SetVolumeLimits& command);
  Operations delete_volume(const proto::Command::DeleteVolume& command);
  Operations clone_volume(const proto::Command::CloneVolume& command);
  // records_group needs feature level 3.
  Operations create_snapshot(const proto::Command::SnapshotSet& command, bool records_group = true);
  Operations restore_snapshot(const proto::Command::SnapshotSet& command);
  // Like restore_snapshot(), without its checks.
  VolumeOperation replace_contents(VolumeId volume_id, VolumeId snapshot_id);
  // Fails if a snapshot is of another volume than the one that it would restore.
  [[nodiscard]] Status check_origins(const proto::Command::SnapshotSet& command) const;

  // True once a record has had a time, which is from feature level 5.
  [[nodiscard]] bool has_pool_time() const { return pool_time_.has_value(); }
  [[nodiscard]] const proto::PoolTime& get_pool_time() const {
    return pool_time_ ? *pool_time_ : proto::PoolTime::default_instance();
  }
  void set_pool_time(const proto::PoolTime& time) { pool_time_ = time; }
  // See PoolMetadata.has_strict_catalog.
  [[nodiscard]] bool is_strict() const { return is_strict_; }
  void begin_strict_rules() { is_strict_ = true; }
  [[nodiscard]] const ProtectionIndex& get_protection_index() const { return protection_index_; }
  void update_protection(VolumeId volume_id,
                         const std::function<void(proto::VolumeProtection&)>& update);
  // uuid may be a deletion ID, if the catalog is strict.
  [[nodiscard]] const Volume* find_deleted_volume(const std::string& uuid) const;
  // Returns null unless command undeletes a volume of this pool. Its own record can make the
  // catalog strict.
  [[nodiscard]] const Volume* find_undeleted_volume(const proto::Command& command) const {
    return find_by_id(
        protection_index_.find_deleted_id(command.protection().undelete_volume().uuid()));
  }
  // Replaces a volume by a hidden clone that has its identity and attributes.
  Operations retain_volume(VolumeId volume_id, proto::VolumeDeletion deletion);
  Status undelete_volume(VolumeId volume_id,
                         const proto::ProtectionCommand::UndeleteVolume& command,
                         bool replaces_content_id);

  // The rest is for moves. A hidden volume has no name, and is reachable only by its ID.
  // Checks the limits for add_hidden_volume() of a volume that will get a name.
  [[nodiscard]] Status check_new_hidden_volume(VolumeId source_id) const;
  // Ignores the named volumes, so that volumes can leave a pool that has its limit of them.
  [[nodiscard]] Status check_hidden_volume_count(size_t new_volume_count) const;
  // The new volume is a clone of source_id, or empty if that is 0.
  // A copy ignores is_compressed.
  VolumeOperation add_hidden_volume(VolumeId source_id, uint64_t size_bytes,
                                    bool is_compressed = false);
  // Takes everything from attributes except the ID, the size, the lineage and an absent UUID.
  // Requires a free name.
  void publish_hidden_volume(VolumeId volume_id, Volume attributes);
  // Undoes remove_volume() in the catalog. Requires a free name.
  void restore_volume(const Volume& volume) { insert_volume(volume); }
  VolumeOperation remove_volume(VolumeId volume_id);
  // Removes a snapshot's name. It keeps its ID and data, and stays read-only.
  void hide_volume(VolumeId volume_id);
  // No volume with a reserved name can be created. Its snapshots are withheld: like hidden volumes,
  // they are reachable only by ID, so one call withdraws or publishes any number of them.
  void set_name_reserved(const std::string& name, bool is_reserved);
  [[nodiscard]] bool is_name_reserved(const std::string& name) const {
    return reserved_names_.contains(name);
  }
  [[nodiscard]] const Volume* find_withheld_snapshot(const std::string& name) const;
  // Requests for a moved volume fail with kMoved instead of kNotFound.
  void set_moved(const VolumeIdList& volume_ids, bool is_moved);

 private:
  [[nodiscard]] bool is_withheld(const std::string& name) const {
    return !reserved_names_.empty() && reserved_names_.contains(absl::string_view(name).substr(
                                           0, name.find(kSnapshotSeparator)));
  }
  [[nodiscard]] Result<const Volume*> find_volume(const std::string& name) const;
  Volume& get_mutable_volume(const Volume& volume);
  void save_volume(VolumeId volume_id, proto::PoolMetadata& page) const;
  // Returns the volumes that the snapshot set names.
  [[nodiscard]] Result<std::vector<const Volume*>> find_snapshot_sources(
      const proto::Command::SnapshotSet& command) const;
  // The first two ignore the limit of entries.
  [[nodiscard]] Status check_creation(const proto::Command::CreateVolume& command) const;
  [[nodiscard]] Status check_name_is_unused(const std::string& name) const;
  [[nodiscard]] Result<const Volume*> check_resize(
      const proto::Command::ResizeVolume& command) const;
  [[nodiscard]] Result<const Volume*> check_limits(
      const proto::Command::SetVolumeLimits& command) const;
  [[nodiscard]] Status check_snapshot_names(const proto::Command& command) const;
  [[nodiscard]] Status check_volume_count(size_t new_volume_count) const;
  // Checks that each of the sources can get one more copy.
  [[nodiscard]] Status check_lineage_sizes(std::span<const Volume* const> sources) const;
  // Adds a volume with a new ID and the size and lineage of source. Lineage 0 starts a new one.
  Volume& add_volume(const std::string& name, const Volume& source);
  Volume& insert_volume(const Volume& volume);
  void leave_lineage(VolumeId lineage_id);
  // For a new volume. source is null unless it is a clone.
  void assign_origin(const Volume& volume, const Volume* source);
  [[nodiscard]] proto::CloneSource describe_clone_source(const Volume& source) const;
  void set_clone_source(VolumeId volume_id, const proto::CloneSource& source);
  [[nodiscard]] Uuid derive_uuid(VolumeId volume_id) const;
  void replace_content_id(Volume& volume);

  LegacyUuidFunction derive_legacy_uuid_;
  proto::PoolLifetime lifetime_;
  uint64_t content_id_count_ = 0;
  std::map<std::string, Volume> volumes_;
  std::map<VolumeId, Volume> hidden_volumes_;
  absl::flat_hash_set<std::string> reserved_names_;
  absl::flat_hash_set<VolumeId> moved_ids_;
  VolumesById volumes_by_id_;
  VolumesById writable_volumes_;
  absl::flat_hash_map<VolumeId, size_t> lineage_sizes_;    // By lineage ID.
  absl::flat_hash_map<std::string, IdSetDigest> digests_;  // By volume name.
  VolumePages pages_;
  ProtectionIndex protection_index_;
  std::optional<proto::PoolTime> pool_time_;
  bool is_strict_ = false;
  size_t max_entry_count_ = kMaxVolumeCount;
  VolumeId last_volume_id_ = 0;
  uint64_t generation_ = 0;
};

}  // namespace pairstore
