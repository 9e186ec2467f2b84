#include "simulation/replication/modeled_site.h"

#include <set>

#include "protocol/host_rules.h"
#include "replication/update_transfer.h"

namespace pairstore::simulation {

ModeledSite::ModeledSite(TwoSites& sites, SimulatedSite& site)
    : pairs(site.pairs), name(site.get_name()), sites_(sites) {
  update_listings();
}

void ModeledSite::put_host(const proto::HostRecord& host) {
  proto::Command command;
  *command.mutable_access()->mutable_put_host() = host;
  hosts.erase(host.name());
  if (!is_host_deleted(host)) hosts[host.name()] = host;
  for (size_t index = 0; index < kPoolCount; ++index) {
    EXPECT_TRUE(sites_.world.run_task(pairs[index].administrator->execute_command(command)));
    auto& [process, client] = host_clients_[host.name()][index];
    if (process == nullptr) {
      process = &sites_.world.add_process(fmt::format("{}{}-{}", name, index, host.name()));
    }
    process->kill();
    ClusterConfig& config = sites_.world.retain_value(pairs[index].config);
    config.principal = {host.name(), host.credential_id()};
    config.secret = derive_handshake_key(config.secret, config.principal);
    client = is_host_deleted(host)
                 ? nullptr
                 : &process->adopt_object(create_pool_client(*process, {.cluster = &config}));
  }
}

void ModeledSite::update_listings() {
  for (size_t index = 0; index < kPoolCount; ++index) update_listing(index);
}

void ModeledSite::update_listing(size_t pool_index) {
  const PoolListing previous =
      std::exchange(listings[pool_index], query_listing(sites_.world, pairs[pool_index]));
  for (const proto::VolumeInfo& volume : listings[pool_index].volumes) {
    const proto::VolumeInfo* predecessor = previous.find_name(volume.name());
    if (predecessor == nullptr || is_usable_by_hosts(*predecessor)) continue;
    // A replica that replaces another of its name takes over the mappings.
    const auto [entry, is_new] =
        volumes.try_emplace(get_volume_key(volume), volumes[get_volume_key(*predecessor)]);
    // Within one step, a demoted volume can become a replica and then leave its replication.
    if (is_new || !volume.protection().has_replication()) entry->second.value.reset();
  }
}

Result<uint64_t> ModeledSite::read_value(size_t pool_index, VolumeId volume_id) {
  const Result<SectorValues> values =
      sites_.world.run_task(read_sectors(*pairs[pool_index].administrator, {volume_id, 0, 1}));
  if (!values) return std::unexpected(values.error());
  return values->front();
}

void ModeledSite::check_pools() {
  std::set<std::string> keys;
  for (size_t index = 0; index < kPoolCount; ++index) {
    SCOPED_TRACE(fmt::format("pool {}{}", name, index));
    const PoolListing& listing = listings[index];
    expect_unique_identities(listing);
    expect_promises_within_capacity(listing, pairs[index].get_owner().get_status());
    for (const proto::VolumeInfo& volume : listing.deleted_volumes) {
      keys.insert(get_volume_key(volume));
    }
    for (const proto::VolumeInfo& volume : listing.volumes) {
      EXPECT_TRUE(keys.insert(get_volume_key(volume)).second) << "two pools have " << volume.name();
      check_volume(index, volume);
    }
    for (const auto& [host_name, host] : hosts) check_host_access(index, host_name);
  }
  std::erase_if(volumes, [&keys](const auto& entry) { return !keys.contains(entry.first); });
  for (auto& [uuid, timeline] : timelines_) {
    if (!keys.contains(uuid)) timeline.add_observation({sites_.get_unix_milliseconds(), {}});
  }
}

void ModeledSite::check_volume(size_t pool_index, const proto::VolumeInfo& volume) {
  SCOPED_TRACE("volume " + volume.name());
  VolumeModel& model = volumes[get_volume_key(volume)];
  std::map<std::string, bool> mappings;
  for (const auto& mapping : volume.access().mappings()) {
    mappings[mapping.host_name()] = mapping.is_read_only();
  }
  EXPECT_EQ(mappings, model.host_mappings);

  const auto role = volume.protection().replication().role();
  if (role == proto::ReplicationMembership::REPLICA) model.value.reset();
  if (is_usable_by_hosts(volume)) {
    const Result<uint64_t> value = read_value(pool_index, volume.id());
    ASSERT_TRUE(value) << value.error().message;
    EXPECT_EQ(*value, model.value.value_or(*value));
    model.value = *value;
  }
  timelines_[volume.identity().uuid()].add_observation(
      {sites_.get_unix_milliseconds(), model.value,
       volume.protection().has_replication() && role != proto::ReplicationMembership::REPLICA,
       role == proto::ReplicationMembership::DEMOTED});
}

void ModeledSite::check_host_access(size_t pool_index, const std::string& host_name) {
  SCOPED_TRACE("host " + host_name);
  PoolClient& client = *host_clients_.at(host_name)[pool_index].client;
  const proto::QueryResult view = sites_.world.run_task(client.query_volumes("")).value();
  std::map<std::string, bool> mappings;
  for (const proto::VolumeInfo& volume : view.volumes()) {
    mappings[volume.name()] = volume.is_read_only();
  }
  for (const proto::VolumeInfo& volume : listings[pool_index].volumes) {
    const auto& host_mappings = volumes[get_volume_key(volume)].host_mappings;
    const bool is_mapped = host_mappings.contains(host_name);
    EXPECT_EQ(sites_.world.run_task(read_sectors(client, {volume.id(), 0, 1})).has_value(),
              is_mapped && is_usable_by_hosts(volume))
        << volume.name();
    const auto mapping = mappings.extract(volume.name());
    ASSERT_EQ(!mapping.empty(), is_mapped) << volume.name();
    if (is_mapped && is_usable_by_hosts(volume)) {
      EXPECT_EQ(mapping.mapped(), host_mappings.at(host_name)) << volume.name();
    }
  }
  EXPECT_EQ(mappings, (std::map<std::string, bool>()));
}

int64_t ModeledSite::get_stated_recovery_time(const std::string& replication_name,
                                              const std::string& uuid) const {
  for (const PoolListing& listing : listings) {
    for (const proto::ReplicationState& state : listing.replications) {
      const auto has_uuid = [&](const std::string& volume_name) {
        const proto::VolumeInfo* volume = listing.find_name(volume_name);
        return volume != nullptr && volume->identity().uuid() == uuid;
      };
      if (state.membership().name() == replication_name &&
          std::ranges::any_of(state.volume_names(), has_uuid)) {
        return state.recovery_unix_milliseconds();
      }
    }
  }
  return 0;
}

void ModeledSite::check_replicas(ModeledSite& remote) {
  for (size_t index = 0; index < kPoolCount; ++index) {
    for (const proto::ReplicationState& summary : listings[index].replications) {
      if (summary.membership().role() != proto::ReplicationMembership::REPLICA) continue;
      const std::string& replication_name = summary.membership().name();
      const proto::MoveQuery query = make_describe_query(replication_name);
      const auto result = sites_.world.run_task(pairs[index].administrator->query_move(query))
                              .value()
                              .replication();
      if (result.replications().empty() || result.replications(0).points().empty()) continue;
      for (const auto& image : result.replications(0).points().rbegin()->images()) {
        SCOPED_TRACE(fmt::format("replica {} in {}{}", image.volume().name(), name, index));
        const std::string& uuid = image.volume().uuid();
        const Result<uint64_t> value = read_value(index, image.id());
        if (!value && value.error().code == ErrorCode::kNotFound) continue;  // It was just pruned.
        ASSERT_TRUE(value) << value.error().message;
        for (const ModeledSite* site : {this, &remote}) {
          SCOPED_TRACE("as stated by " + site->name);
          check_recovered_value(remote, uuid, *value,
                                site->get_stated_recovery_time(replication_name, uuid));
        }
      }
    }
  }
}

void ModeledSite::check_recovered_value(ModeledSite& remote, const std::string& uuid,
                                        uint64_t value, int64_t unix_milliseconds) {
  if (unix_milliseconds == 0) return;
  // After a reversal the point can be this site's own, unless the remote's hosts could write then.
  const ValueTimeline& local_timeline = timelines_[uuid];
  const ValueTimeline& remote_timeline = remote.timelines_[uuid];
  const bool is_remote_source = remote_timeline.was_source(unix_milliseconds);
  const bool may_be_local = local_timeline.was_source(unix_milliseconds) &&
                            (!is_remote_source || remote_timeline.was_demoted(unix_milliseconds));
  EXPECT_TRUE(remote_timeline.has_value_since(value, unix_milliseconds) ||
              (may_be_local && local_timeline.has_value_since(value, unix_milliseconds)))
      << "the source has not had value " << value << " since the recovery point "
      << format_unix_milliseconds(unix_milliseconds);
  ++recovery_check_count;
}

}  // namespace pairstore::simulation
