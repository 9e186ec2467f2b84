// Rules that both the client and the pool enforce.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <string_view>

#include "base/error.h"
#include "base/types.h"
#include "protocol/host.pb.h"

namespace pairstore {

inline constexpr size_t kMaxVolumeNameLength = 63;

inline Status validate_volume_name(std::string_view name, std::string_view kind = "volume") {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
  };
  if (!name.empty() && name.size() <= kMaxVolumeNameLength && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} name '{}' is invalid; use 1 to {} letters, digits, '.', '_' or '-', "
                    "starting with a letter or digit",
                    kind, name, kMaxVolumeNameLength);
}

inline Status validate_volume_size(uint64_t size_bytes) {
  if (size_bytes > 0 && size_bytes % kSectorSize == 0 && size_bytes <= kMaxVolumeSize) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "volume size {} is invalid; use a positive multiple of {} bytes, at most {}T",
                    size_bytes, kSectorSize, kMaxVolumeSize / kTiB);
}

inline Status validate_volume_range(uint64_t offset, uint64_t length, uint64_t volume_size) {
  if (length == 0 || offset % kSectorSize != 0 || length % kSectorSize != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset {} and length {} must be multiples of {}, and length must not be 0",
                      offset, length, kSectorSize);
  }
  if (offset > volume_size || length > volume_size - offset) {
    return make_error(ErrorCode::kOutOfRange,
                      "offset {} and length {} are outside a volume of {} bytes", offset, length,
                      volume_size);
  }
  return {};
}

inline constexpr uint64_t kDefaultVolumeWeight = 100;
inline constexpr uint64_t kMaxVolumeWeight = 10000;

inline uint64_t get_volume_weight(const proto::VolumeLimits& limits) {
  return limits.has_weight() ? limits.weight() : kDefaultVolumeWeight;
}

// A snapshot is addressed like a volume, by the name VOLUME@SNAPSHOT.
inline constexpr char kSnapshotSeparator = '@';

inline bool is_snapshot_name(std::string_view name) { return name.contains(kSnapshotSeparator); }

inline std::string make_snapshot_name(std::string_view volume_name,
                                      std::string_view snapshot_name) {
  return fmt::format("{}{}{}", volume_name, kSnapshotSeparator, snapshot_name);
}

// Returns the name of what replaces the contents of volume_name, in a restore or a refresh.
inline std::string get_restoration_source(const proto::Command::SnapshotSet& command,
                                          const std::string& volume_name) {
  if (!command.intermediate_name().empty()) return command.intermediate_name();
  const std::string& source_name = command.source_volume_name();
  return make_snapshot_name(source_name.empty() ? volume_name : source_name, command.name());
}

// Returns VOLUME and SNAPSHOT. The latter is empty for the name of a volume.
inline std::pair<std::string, std::string> split_snapshot_name(const std::string& name) {
  return absl::StrSplit(name, absl::MaxSplits(kSnapshotSeparator, 1));
}

inline Status validate_volume_or_snapshot_name(const std::string& name) {
  const auto [volume_name, snapshot_name] = split_snapshot_name(name);
  const Status status = validate_volume_name(volume_name);
  return status && is_snapshot_name(name) ? validate_volume_name(snapshot_name, "snapshot")
                                          : status;
}

inline std::string_view get_volume_kind(std::string_view name) {
  return is_snapshot_name(name) ? "snapshot" : "volume";
}

inline std::unexpected<Error> make_missing_volume_error(std::string_view name) {
  return make_error(ErrorCode::kNotFound,
                    "{0} '{1}' does not exist; 'pairstore {0} list' shows the {0}s",
                    get_volume_kind(name), name);
}

template <typename T>
bool has_moved(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::kMoved;
}

// Returns the lowest name after those of the snapshots of name's volume.
inline std::string get_snapshots_end(const std::string& name) {
  return split_snapshot_name(name).first + static_cast<char>(kSnapshotSeparator + 1);
}

}  // namespace pairstore
