#include "pool/volume_catalog.h"

#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

constexpr size_t kMaxVolumeCount = 16384;

}  // namespace

void VolumeCatalog::load(const proto::PoolMetadata& metadata) {
  volumes_.clear();
  volumes_by_id_.clear();
  last_volume_id_ = metadata.last_volume_id();
  for (const Volume& volume : metadata.volumes()) insert_volume(volume);
}

void VolumeCatalog::save(proto::PoolMetadata& metadata) const {
  metadata.set_last_volume_id(last_volume_id_);
  for (const auto& [name, volume] : volumes_) *metadata.add_volumes() = volume;
}

Result<const Volume*> VolumeCatalog::check_range(VolumeId volume_id, uint64_t offset,
                                                 uint64_t length) const {
  const auto entry = volumes_by_id_.find(volume_id);
  if (entry == volumes_by_id_.end()) {
    return make_error(ErrorCode::kNotFound, "volume ID {} does not exist", volume_id);
  }
  const Volume& volume = *entry->second;
  if (length == 0 || offset % kSectorSize != 0 || length % kSectorSize != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset {} and length {} must be multiples of {}, and length must not be 0",
                      offset, length, kSectorSize);
  }
  if (offset > volume.size_bytes() || length > volume.size_bytes() - offset) {
    return make_error(ErrorCode::kOutOfRange,
                      "offset {} and length {} are outside volume {}, which has {} bytes", offset,
                      length, volume.name(), volume.size_bytes());
  }
  return &volume;
}

Status VolumeCatalog::create_volume(const std::string& name, uint64_t size_bytes) {
  if (Status status = validate_volume_name(name); !status) return status;
  if (Status status = validate_volume_size(size_bytes); !status) return status;
  if (volumes_.contains(name)) {
    return make_error(ErrorCode::kAlreadyExists, "volume {} already exists", name);
  }
  if (volumes_.size() >= kMaxVolumeCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the pool has its limit of {} volumes; use another pool", kMaxVolumeCount);
  }
  Volume volume;
  volume.set_id(++last_volume_id_);
  volume.set_name(name);
  volume.set_size_bytes(size_bytes);
  insert_volume(volume);
  return {};
}

Status VolumeCatalog::resize_volume(const std::string& name, uint64_t size_bytes) {
  const auto volume = find_volume(name);
  if (!volume) return forward_error(volume);
  if (Status status = validate_volume_size(size_bytes); !status) return status;
  if (size_bytes < (*volume)->size_bytes()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot shrink volume {} from {} to {} bytes, which would discard data; "
                      "copy it to a smaller volume instead",
                      name, (*volume)->size_bytes(), size_bytes);
  }
  (*volume)->set_size_bytes(size_bytes);
  return {};
}

Result<VolumeId> VolumeCatalog::delete_volume(const std::string& name) {
  const auto volume = find_volume(name);
  if (!volume) return forward_error(volume);
  const VolumeId volume_id = (*volume)->id();
  volumes_by_id_.erase(volume_id);
  volumes_.erase(name);
  return volume_id;
}

Result<Volume*> VolumeCatalog::find_volume(const std::string& name) {
  const auto entry = volumes_.find(name);
  if (entry == volumes_.end()) {
    return make_error(ErrorCode::kNotFound, "volume {:?} does not exist", name);
  }
  return &entry->second;
}

void VolumeCatalog::insert_volume(const Volume& volume) {
  const auto [entry, is_inserted] = volumes_.emplace(volume.name(), volume);
  if (is_inserted) volumes_by_id_[volume.id()] = &entry->second;
}

}  // namespace pairstore
