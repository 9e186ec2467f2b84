// Rules for protection.proto that both the manager and the pool use.
#pragma once

#include <absl/time/time.h>

#include "base/uuid.h"
#include "protocol/volume_rules.h"

namespace pairstore {

// Prefixes of Query.volume_name, for the administrator. They select deleted volumes by name, UUID,
// deletion ID or the selector of their group or schedule, and the volumes of a group or schedule by
// its name. Without a suffix, each selects all of its kind. A pool below feature level 5 selects
// nothing.
inline constexpr std::string_view kDeletedVolumeSelector = "/deleted/";
inline constexpr std::string_view kGroupSelector = "/groups/";
inline constexpr std::string_view kScheduleSelector = "/schedules/";

// The length of what make_scheduled_snapshot_name() appends.
inline constexpr size_t kPeriodSuffixLength = 17;
inline constexpr size_t kMaxSchedulesPerVolume = 8;
inline constexpr uint32_t kMaxKeepCount = 10000;
inline constexpr uint64_t kMaxScheduleIntervalSeconds = uint64_t{365} * 24 * 3600;
// Of a group's volume names, with 2 bytes for each name. One command can then name all of them.
inline constexpr size_t kMaxGroupNameBytes = 15600;

// Replicas have their sources' UUIDs, so several deleted volumes can have one. A deletion ID tells
// them apart. It has the form of a UUID, is accepted wherever a deleted volume's UUID is, and
// survives a move.
inline Uuid derive_deletion_id(const std::string& uuid, const proto::VolumeDeletion& deletion) {
  Uuid id = Uuid::from_bytes(uuid).value_or(Uuid());
  // An odd factor keeps different times different.
  uint64_t mask = ((static_cast<uint64_t>(deletion.unix_milliseconds()) << 1U) | 1U) *
                  uint64_t{0x9e3779b97f4a7c15};
  for (size_t index = 0; mask != 0; ++index, mask >>= 8U) {
    id.octets.at(index) ^= static_cast<uint8_t>(mask);
  }
  return id;
}

// A move finds volumes by name, so it addresses a deleted volume by this prefix and its UUID or
// deletion ID.
inline constexpr std::string_view kTransitNamePrefix = "deleted.";

inline std::string make_transit_name(const std::string& uuid) {
  return std::string(kTransitNamePrefix) + Uuid::from_bytes(uuid).value_or(Uuid()).to_text();
}

inline std::optional<Uuid> parse_transit_name(std::string_view name) {
  if (!name.starts_with(kTransitNamePrefix)) return std::nullopt;
  const auto uuid = Uuid::from_text(name.substr(kTransitNamePrefix.size()));
  return uuid && make_transit_name(uuid->to_bytes()) == name ? uuid : std::nullopt;
}

inline std::string format_unix_seconds(int64_t unix_seconds) {
  return absl::FormatTime("%FT%TZ", absl::FromUnixSeconds(unix_seconds), absl::UTCTimeZone());
}

// Rounds up, so that the deadline has passed at the printed time.
inline std::string format_deadline(const proto::PoolTime& deadline) {
  return format_unix_seconds((deadline.unix_milliseconds() + 999) / 1000);
}

inline std::string make_scheduled_snapshot_name(std::string_view schedule_name,
                                                int64_t period_start) {
  return fmt::format(
      "{}-{}", schedule_name,
      absl::FormatTime("%Y%m%dT%H%M%SZ", absl::FromUnixSeconds(period_start), absl::UTCTimeZone()));
}

inline Status validate_schedule(const proto::SnapshotSchedule& schedule) {
  if (Status status = validate_volume_name(schedule.name(), "schedule"); !status) return status;
  if (schedule.name().size() + kPeriodSuffixLength > kMaxVolumeNameLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "schedule name '{}' is too long; use at most {} characters", schedule.name(),
                      kMaxVolumeNameLength - kPeriodSuffixLength);
  }
  if (schedule.interval_seconds() == 0 ||
      schedule.interval_seconds() > kMaxScheduleIntervalSeconds) {
    return make_error(ErrorCode::kInvalidArgument, "an interval of {} s is invalid; use 1 to {} s",
                      schedule.interval_seconds(), kMaxScheduleIntervalSeconds);
  }
  if (schedule.keep_count() == 0 || schedule.keep_count() > kMaxKeepCount) {
    return make_error(ErrorCode::kInvalidArgument, "cannot keep {} snapshots; use 1 to {}",
                      schedule.keep_count(), kMaxKeepCount);
  }
  if (schedule.lock_seconds() / schedule.interval_seconds() > kMaxKeepCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a lock of {} s at an interval of {} s would keep more than {} snapshots of "
                      "each volume; use a shorter lock or a longer interval",
                      schedule.lock_seconds(), schedule.interval_seconds(), kMaxKeepCount);
  }
  return {};
}

// Returns null if the volume is not in the schedule.
inline const proto::SnapshotSchedule* find_schedule(const proto::VolumeProtection& protection,
                                                    std::string_view name) {
  const auto entry =
      std::ranges::find(protection.schedules(), name, &proto::SnapshotSchedule::name);
  return entry == protection.schedules().end() ? nullptr : &*entry;
}

inline std::unexpected<Error> make_locked_snapshot_error(std::string_view name,
                                                         const proto::PoolTime& lock_end) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "snapshot '{}' is locked until {}, and nobody can delete it or shorten its "
                    "lock before then",
                    name, format_deadline(lock_end));
}

inline bool have_same_volume_name(const proto::CloneSource& first,
                                  const proto::CloneSource& second) {
  return split_snapshot_name(first.name()).first == split_snapshot_name(second.name()).first;
}

// True if the snapshot next is of the volume that a clone came from. A snapshot from below feature
// level 5 has no origin, so only its name can decide.
inline bool is_refresh_source(const proto::CloneSource& current, const proto::CloneSource& next) {
  const auto lacks_origin = [](const proto::CloneSource& source) {
    return source.origin_uuid().empty() ||
           (is_snapshot_name(source.name()) && source.origin_uuid() == source.uuid());
  };
  return !current.name().empty() &&
         (next.origin_uuid() == current.origin_uuid() ||
          ((lacks_origin(current) || lacks_origin(next)) && have_same_volume_name(current, next)));
}

inline std::unexpected<Error> make_refresh_error(std::string_view clone_name,
                                                 const proto::CloneSource& current,
                                                 std::string_view snapshot_name) {
  if (split_snapshot_name(std::string(snapshot_name)).first ==
      split_snapshot_name(current.name()).first) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "'{}' cannot refresh volume '{}', whose origin is an earlier volume of that "
                      "name; give that volume's present name, or create a new clone",
                      snapshot_name, clone_name);
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "'{}' cannot refresh volume '{}', {}; create a new clone instead",
                    snapshot_name, clone_name,
                    current.name().empty() ? "which has no recorded origin"
                                           : fmt::format("whose origin is '{}'", current.name()));
}

// kind is "group" or "schedule".
inline std::unexpected<Error> make_missing_set_error(std::string_view kind, std::string_view name) {
  return make_error(ErrorCode::kNotFound,
                    "{0} '{1}' does not exist; 'pairstore {0} list' shows the {0}s", kind, name);
}

// kind is "group" or "schedule".
inline bool is_set_member(const proto::VolumeProtection& protection, std::string_view kind,
                          std::string_view name) {
  return kind == "group" ? !name.empty() && protection.group_name() == name
                         : find_schedule(protection, name) != nullptr;
}

inline std::unexpected<Error> make_retained_set_error(std::string_view kind, std::string_view name,
                                                      std::string_view volume_name) {
  return make_error(ErrorCode::kAlreadyExists,
                    "{0} '{1}' still has the deleted volume '{2}'; choose another name, or run "
                    "'pairstore {0} delete {1}' or 'pairstore volume purge {2}' first",
                    kind, name, volume_name);
}

inline std::unexpected<Error> make_missing_deletion_error(std::string_view name) {
  return make_error(ErrorCode::kNotFound,
                    "no deleted volume '{}' remains; 'pairstore volume list --deleted' shows those "
                    "that have not been purged",
                    name);
}

}  // namespace pairstore
