#include "simulation/replication/pool_listing.h"

#include <absl/strings/escaping.h>

#include <set>

#include "protocol/host_rules.h"

namespace pairstore::simulation {
namespace {

std::set<std::string> list_point_snapshot_names(const PoolListing& listing) {
  std::set<std::string> names;
  for (const proto::VolumeInfo& snapshot : listing.snapshots) {
    if (snapshot.protection().has_recovery_point()) names.insert(snapshot.name());
  }
  return names;
}

// Also adds the snapshots that a reversal takes.
void add_replica_names(const PoolListing& listing, std::set<std::string>& names) {
  for (const proto::VolumeInfo& volume : listing.volumes) {
    if (!is_usable_by_hosts(volume)) names.insert(volume.name());
  }
  for (const proto::VolumeInfo& snapshot : listing.snapshots) {
    if (snapshot.name().contains("-diverged-")) names.insert(snapshot.name());
  }
}

std::string format_stable_fields(proto::VolumeInfo volume) {
  volume.clear_used_bytes();
  volume.clear_exclusive_bytes();
  proto::VolumeProtection& protection = *volume.mutable_protection();
  for (proto::SnapshotSchedule& schedule : *protection.mutable_schedules()) {
    schedule.clear_last_period_start();
  }
  if (protection.has_lock_end()) protection.mutable_lock_end()->Clear();
  if (protection.has_deletion()) {
    protection.mutable_deletion()->clear_age_milliseconds();
    protection.mutable_deletion()->clear_expiry();
  }
  if (protection.has_replication()) protection.mutable_replication()->clear_released_point_ids();
  return format_message(volume) + "\n";
}

std::string format_listing(const PoolListing& listing, const std::set<std::string>& ignored_names) {
  std::string text;
  for (const auto* entries : {&listing.volumes, &listing.snapshots, &listing.deleted_volumes}) {
    for (const proto::VolumeInfo& entry : *entries) {
      if (entry.protection().has_recovery_point() || entry.protection().run_number() != 0) continue;
      if (!ignored_names.contains(entry.name())) text += format_stable_fields(entry);
    }
  }
  for (const proto::HostRecord& host : listing.hosts) text += format_message(host) + "\n";
  return text;
}

}  // namespace

const proto::VolumeInfo* PoolListing::find_name(const std::string& name) const {
  const auto& entries = is_snapshot_name(name) ? snapshots : volumes;
  const auto entry = std::ranges::find(entries, name, &proto::VolumeInfo::name);
  return entry == entries.end() ? nullptr : &*entry;
}

PoolListing query_listing(World& world, SimulatedPair& pair) {
  const auto query_volumes = [&](std::string_view selector) {
    return world.run_task(pair.administrator->query_volumes(std::string(selector))).value();
  };
  PoolListing listing;
  const proto::QueryResult entries = query_volumes("");
  for (const proto::VolumeInfo& entry : entries.volumes()) {
    (is_snapshot_name(entry.name()) ? listing.snapshots : listing.volumes).push_back(entry);
  }
  const proto::QueryResult deletions = query_volumes(kDeletedVolumeSelector);
  listing.deleted_volumes.assign(deletions.volumes().begin(), deletions.volumes().end());
  const proto::QueryResult hosts = query_volumes(kHostRecordSelector);
  listing.hosts.assign(hosts.hosts().begin(), hosts.hosts().end());
  proto::MoveQuery query;
  query.mutable_replication()->set_list_replications("");
  const auto result = world.run_task(pair.administrator->query_move(query)).value().replication();
  listing.replications.assign(result.replications().begin(), result.replications().end());
  return listing;
}

std::string format_message(const google::protobuf::MessageLite& message) {
  return absl::CEscape(message.SerializeAsString());
}

std::string get_volume_key(const proto::VolumeInfo& volume) {
  if (!volume.protection().has_deletion()) return volume.identity().uuid();
  return derive_deletion_id(volume.identity().uuid(), volume.protection().deletion()).to_bytes();
}

bool is_usable_by_hosts(const proto::VolumeInfo& volume) {
  return volume.protection().replication().role() == proto::ReplicationMembership::SOURCE;
}

void expect_unique_identities(const PoolListing& listing) {
  std::set<uint32_t> ids;
  std::set<std::string> names;
  std::set<std::string> keys;
  for (const auto* entries : {&listing.volumes, &listing.snapshots, &listing.deleted_volumes}) {
    for (const proto::VolumeInfo& entry : *entries) {
      EXPECT_TRUE(ids.insert(entry.id()).second) << "duplicate ID of " << entry.name();
      EXPECT_TRUE(keys.insert(get_volume_key(entry)).second) << "duplicate UUID: " << entry.name();
      EXPECT_TRUE(entry.protection().has_deletion() || names.insert(entry.name()).second)
          << "duplicate name " << entry.name();
    }
  }
}

void expect_promises_within_capacity(const PoolListing& listing, const proto::PoolStatus& status) {
  const uint64_t capacity_bytes = status.space().usable_capacity_bytes();
  uint64_t reserved_size_bytes = 0;
  for (const proto::VolumeInfo& volume : listing.volumes) {
    // A reservation takes no space while hosts cannot write the volume.
    if (volume.limits().is_reserved() && is_usable_by_hosts(volume)) {
      reserved_size_bytes += volume.size_bytes();
    }
  }
  EXPECT_LE(reserved_size_bytes, capacity_bytes);
  EXPECT_LE(status.used_bytes() + status.space().reserved_bytes(), capacity_bytes);
}

void expect_equal_listings(const PoolListing& before, const PoolListing& after) {
  const auto is_demoted = [](const proto::VolumeInfo& volume) {
    return volume.protection().replication().role() == proto::ReplicationMembership::DEMOTED;
  };
  std::set<std::string> ignored_names;
  if (list_point_snapshot_names(before) != list_point_snapshot_names(after) ||
      std::ranges::count_if(before.volumes, is_demoted) >
          std::ranges::count_if(after.volumes, is_demoted)) {
    add_replica_names(before, ignored_names);
    add_replica_names(after, ignored_names);
  }
  EXPECT_EQ(format_listing(before, ignored_names), format_listing(after, ignored_names));
}

}  // namespace pairstore::simulation
