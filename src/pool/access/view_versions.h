#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <string>

#include "base/types.h"
#include "protocol/host_buckets.h"

namespace pairstore {

// Tells a copy of the hosts and their mapped volumes which of its parts are outdated.
class ViewVersions {
 public:
  // Increases with each invalidation.
  [[nodiscard]] uint64_t get_version() const { return version_; }
  // True if a host of that bucket, or one of its volumes, may have changed. See host_buckets.h.
  [[nodiscard]] bool has_bucket_changed(uint32_t bucket_index, uint64_t version) const {
    return std::max(base_version_, bucket_versions_.at(bucket_index)) > version;
  }
  [[nodiscard]] bool have_volumes_changed(const std::string& host_name, uint64_t version) const {
    return get_last_change(host_name).version > version;
  }
  // Requires have_volumes_changed(). Returns nullopt if several volumes may have changed.
  [[nodiscard]] std::optional<VolumeId> find_only_changed_volume(const std::string& host_name,
                                                                 uint64_t version) const {
    const Change change = get_last_change(host_name);
    return change.other_volumes_version <= version ? std::optional(change.volume_id) : std::nullopt;
  }

  void invalidate_host_record(const std::string& host_name) {
    bucket_versions_.at(get_host_bucket(host_name)) = ++version_;
  }
  void invalidate_volume(const std::string& host_name, VolumeId volume_id) {
    const Change last = get_last_change(host_name);
    invalidate_host_record(host_name);
    last_changes_[host_name] = {.version = version_,
                                .other_volumes_version = last.volume_id == volume_id
                                                             ? last.other_volumes_version
                                                             : last.version,
                                .volume_id = volume_id};
  }
  void invalidate_volumes(const std::string& host_name) {
    invalidate_host_record(host_name);
    last_changes_[host_name] = {.version = version_, .other_volumes_version = version_};
  }
  void invalidate_all() {
    last_changes_.clear();
    base_version_ = ++version_;
  }

 private:
  struct Change {
    uint64_t version = 0;
    uint64_t other_volumes_version = 0;  // Of the last change to any volume but volume_id.
    VolumeId volume_id = 0;
  };

  [[nodiscard]] Change get_last_change(const std::string& host_name) const {
    const auto entry = last_changes_.find(host_name);
    if (entry != last_changes_.end()) return entry->second;
    return {.version = base_version_, .other_volumes_version = base_version_};
  }

  uint64_t version_ = 0;
  uint64_t base_version_ = 0;
  std::array<uint64_t, kHostBucketCount> bucket_versions_{};
  absl::flat_hash_map<std::string, Change> last_changes_;  // By host name.
};

}  // namespace pairstore
