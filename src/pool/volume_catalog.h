#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/error.h"
#include "base/types.h"
#include "protocol/pool_state.pb.h"

namespace pairstore {

using Volume = proto::PoolMetadata::Volume;

// The names and sizes of a pool's volumes. A failed operation changes nothing.
class VolumeCatalog {
 public:
  void load(const proto::PoolMetadata& metadata);
  void save(proto::PoolMetadata& metadata) const;

  [[nodiscard]] const std::map<std::string, Volume>& get_volumes() const { return volumes_; }
  // Returns the volume if the range is a valid host request for it.
  [[nodiscard]] Result<const Volume*> check_range(VolumeId volume_id, uint64_t offset,
                                                  uint64_t length) const;

  Status create_volume(const std::string& name, uint64_t size_bytes);
  Status resize_volume(const std::string& name, uint64_t size_bytes);
  Result<VolumeId> delete_volume(const std::string& name);

 private:
  Result<Volume*> find_volume(const std::string& name);
  void insert_volume(const Volume& volume);

  std::map<std::string, Volume> volumes_;
  absl::flat_hash_map<VolumeId, const Volume*> volumes_by_id_;
  VolumeId last_volume_id_ = 0;
};

}  // namespace pairstore
