// Rules for replication.proto that the manager, the pool and the sender share.
#pragma once

#include "protocol/protection_rules.h"

namespace pairstore {

// The prefix of the manager records whose values are a proto::RemoteSite.
inline constexpr const char* kRemotePrefix = "remotes/";
// A remote that may send replicas is registered as a host, under its name with this prefix.
inline constexpr std::string_view kRemoteHostPrefix = "remote.";

// Leaves room for the suffixes of snapshot names.
inline constexpr size_t kMaxReplicationNameLength = 32;
// One command can then describe all of them.
inline constexpr size_t kMaxReplicatedVolumeCount = 128;

// kind is "replication" or "remote".
inline Status validate_replication_name(std::string_view name,
                                        std::string_view kind = "replication") {
  if (Status status = validate_volume_name(name, kind); !status) return status;
  if (name.size() <= kMaxReplicationNameLength) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} name '{}' is too long; use at most {} characters", kind, name,
                    kMaxReplicationNameLength);
}

inline Status validate_replication_interval(uint64_t interval_seconds) {
  if (interval_seconds > 0 && interval_seconds <= kMaxScheduleIntervalSeconds) return {};
  return make_error(ErrorCode::kInvalidArgument, "an interval of {} s is invalid; use 1 to {} s",
                    interval_seconds, kMaxScheduleIntervalSeconds);
}

inline std::string make_remote_host_name(std::string_view remote_name) {
  return fmt::format("{}{}", kRemoteHostPrefix, remote_name);
}

inline std::string make_point_snapshot_name(const proto::RecoveryPoint& point) {
  return fmt::format("{}.{}.{:08x}", point.replication_name(), point.number(),
                     static_cast<uint32_t>(point.id()));
}

inline std::string make_diverged_snapshot_name(const proto::RecoveryPoint& final_point) {
  return fmt::format("{}-diverged-{:08x}", final_point.replication_name(),
                     static_cast<uint32_t>(final_point.id()));
}

inline std::string format_unix_milliseconds(int64_t unix_milliseconds) {
  return absl::FormatTime("%FT%H:%M:%E3SZ", absl::FromUnixMillis(unix_milliseconds),
                          absl::UTCTimeZone());
}

inline std::string_view format_replication_role(proto::ReplicationMembership::Role role) {
  if (role == proto::ReplicationMembership::SOURCE) return "source";
  return role == proto::ReplicationMembership::DEMOTED ? "demoted" : "replica";
}

// A point is up to an interval old when the next is taken, whose update may take as long again.
inline bool is_replication_late(uint64_t lag_milliseconds, uint64_t interval_seconds) {
  constexpr uint64_t kToleranceSeconds = 60;
  return lag_milliseconds / std::milli::den >= (2 * interval_seconds) + kToleranceSeconds;
}

// Allows for the difference between two clocks that are synchronized.
inline bool is_in_future(int64_t unix_milliseconds, int64_t now_unix_milliseconds) {
  constexpr int64_t kToleranceMilliseconds = 1000;
  return unix_milliseconds > now_unix_milliseconds + kToleranceMilliseconds;
}

// True for the commands that a remote sends.
inline bool is_update_command(const proto::ReplicationCommand& command) {
  return command.has_begin_update() || command.has_save_progress() || command.has_commit_update();
}

// True if both sites have volumes that hosts can write.
inline bool has_two_sources(const proto::ReplicationReport& report) {
  return report.role() == proto::ReplicationMembership::SOURCE &&
         (report.remote_state() == proto::ReplicationReport::PROMOTED_LATER ||
          report.remote_state() == proto::ReplicationReport::PROMOTED_EARLIER ||
          report.remote_state() == proto::ReplicationReport::REPLICA_OF_LATER_SOURCE);
}

inline constexpr const char* kInactivePairRefusal = "is in a pair that is draining or was removed";

// True if the pair gets new volumes, as far as placement tells.
inline bool is_pair_active(const proto::ReplicaPlacement& placement, const std::string& pair_name) {
  return placement.membership_version() == 0 ||
         (std::ranges::count(placement.member_pair_names(), pair_name) > 0 &&
          std::ranges::count(placement.draining_pair_names(), pair_name) == 0);
}

// The find functions return null if there is none.
inline const proto::ReplicationState::Point* find_point(const proto::ReplicationState& state,
                                                        uint64_t point_id) {
  const auto entry = std::ranges::find(state.points(), point_id,
                                       [](const auto& point) { return point.point().id(); });
  return entry == state.points().end() ? nullptr : &*entry;
}

inline const proto::ReplicationState::Image* find_image(const proto::ReplicationState::Point* point,
                                                        const proto::ReplicatedVolume& volume) {
  if (point == nullptr) return nullptr;
  const auto entry = std::ranges::find_if(point->images(), [&volume](const auto& image) {
    return image.volume().name() == volume.name() && image.volume().uuid() == volume.uuid();
  });
  return entry == point->images().end() ? nullptr : &*entry;
}

// Returns a point whose members are 0 if there is none.
inline const proto::RecoveryPoint& get_newest_point(const proto::ReplicationState& state) {
  return state.points().empty() ? proto::RecoveryPoint::default_instance()
                                : state.points().rbegin()->point();
}

inline bool has_released_point(const proto::ReplicationState& state, uint64_t point_id) {
  return std::ranges::count(state.membership().released_point_ids(), point_id) > 0;
}

// A new source adopts the higher generation of its replica through its points.
inline uint64_t get_generation(const proto::ReplicationState& state) {
  return std::max(state.membership().generation(), get_newest_point(state).generation());
}

// True if the newest point has the contents of the DEMOTED volumes. A promotion outdates it.
inline bool has_final_point(const proto::ReplicationState& state) {
  const proto::RecoveryPoint& point = get_newest_point(state);
  return state.membership().role() == proto::ReplicationMembership::DEMOTED && point.is_final() &&
         point.generation() >= state.membership().generation();
}

}  // namespace pairstore
