#include "simulation/replication/two_sites.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "config/topology.h"
#include "host/client/volume_client.h"
#include "manager/admin/admin_client.h"
#include "protocol/principal.h"
#include "replication/remote_site.h"
#include "replication/update_transfer.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

uint64_t hash_sector(size_t volume_index, uint64_t sector, uint64_t value) {
  const auto mix = [](uint64_t word) {
    word = (word ^ (word >> 30U)) * 0xbf58476d1ce4e5b9;
    return (word ^ (word >> 27U)) * 0x94d049bb133111eb;
  };
  return value == 0 ? 0 : mix(mix((sector * kReplicatedNames.size()) + volume_index + 1) + value);
}

uint64_t compute_digest(const GroupContents& contents) {
  uint64_t digest = 0;
  for (size_t index = 0; index < contents.size(); ++index) {
    for (uint64_t sector = 0; sector < contents[index].size(); ++sector) {
      digest ^= hash_sector(index, sector, contents[index][sector]);
    }
  }
  return digest;
}

}  // namespace

WriteHistory::WriteHistory() {
  reset_contents({SectorValues(kReplicatedSectorCount), SectorValues(kReplicatedSectorCount)});
}

void WriteHistory::reset_contents(GroupContents contents) {
  contents_ = std::move(contents);
  digest_ = compute_digest(contents_);
  end_times_ = {{digest_, INT64_MAX}};
}

void WriteHistory::record_write_start(size_t volume_index, const SectorRange& range,
                                      uint64_t value) {
  previous_digest_ = digest_;
  for (uint64_t sector = range.first_sector; sector < range.first_sector + range.sector_count;
       ++sector) {
    digest_ ^=
        hash_sector(volume_index, sector, std::exchange(contents_[volume_index][sector], value));
    digest_ ^= hash_sector(volume_index, sector, value);
  }
  end_times_[digest_] = INT64_MAX;
}

void WriteHistory::record_acknowledgement(int64_t unix_milliseconds) {
  if (previous_digest_ != digest_) end_times_[previous_digest_] = unix_milliseconds;
}

testing::AssertionResult WriteHistory::check_contents(const GroupContents& contents,
                                                      int64_t unix_milliseconds) const {
  const auto entry = end_times_.find(compute_digest(contents));
  if (entry == end_times_.end()) {
    return testing::AssertionFailure() << "the source's volumes never had these contents";
  }
  if (entry->second >= unix_milliseconds) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "a write from " << unix_milliseconds - entry->second
                                     << " ms before the recovery point is missing";
}

SimulatedSite::SimulatedSite(World& world, std::string name, size_t pair_count,
                             uint64_t capacity_bytes, uint32_t core_count)
    : world_(world), name_(std::move(name)) {
  for (size_t index = 0; index < pair_count; ++index) {
    pairs.emplace_back(world, fmt::format("{}{}", name_, index), capacity_bytes, 8 * kMiB, name_,
                       core_count);
  }
}

SimulatedPair& SimulatedSite::get_pair() {
  if (pairs.size() == 1) return pairs.front();
  for (SimulatedPair& pair : pairs) {
    if (query_replication(pair, make_describe_query(kReplicationName)).has_membership())
      return pair;
  }
  return pairs.front();
}

Status SimulatedSite::execute_command(const proto::Command& command) {
  return world_.run_task(get_client().execute_command(command));
}

Status SimulatedSite::change_replication(proto::ReplicationCommand command) {
  return world_.run_task(
      execute_replication_command(get_client(), kReplicationName, std::move(command)));
}

Status SimulatedSite::promote_replica() {
  proto::ReplicationCommand command;
  command.mutable_promote();
  return change_replication(command);
}

Status SimulatedSite::demote_volumes(bool undoes_promotion) {
  proto::ReplicationCommand command;
  command.mutable_demote()->set_is_forced(true);
  command.mutable_demote()->set_undoes_promotion(undoes_promotion);
  return change_replication(command);
}

proto::ReplicationState SimulatedSite::query_replication(SimulatedPair& pair,
                                                         const proto::MoveQuery& query) {
  const auto result = world_.run_task(pair.administrator->query_move(query)).value().replication();
  return result.replications().empty() ? proto::ReplicationState() : result.replications(0);
}

proto::ReplicationState SimulatedSite::summarize_replication() {
  proto::MoveQuery query;
  query.mutable_replication()->set_list_replications(kReplicationName);
  return query_replication(get_pair(), query);
}

proto::ReplicationState SimulatedSite::describe_points() {
  return query_replication(get_pair(), make_describe_query(kReplicationName));
}

std::vector<std::string> SimulatedSite::list_names() {
  std::vector<std::string> names;
  const proto::QueryResult listing = world_.run_task(get_client().query_volumes("")).value();
  for (const proto::VolumeInfo& volume : listing.volumes()) names.push_back(volume.name());
  return names;
}

VolumeId SimulatedSite::find_volume_id(const std::string& name) {
  const proto::QueryResult listing = world_.run_task(get_client().query_volumes(name)).value();
  return listing.volumes().empty() ? 0 : listing.volumes(0).id();
}

Principal SimulatedSite::export_remote(const std::string& remote_name, bool is_remote) {
  proto::Command command;
  proto::HostRecord& host = *command.mutable_access()->mutable_put_host();
  host.set_name(make_remote_host_name(remote_name));
  host.set_version(++last_version_);
  host.set_registration_id(std::hash<std::string>()(remote_name));
  host.set_credential_id(last_version_);
  host.set_is_remote(is_remote);
  for (SimulatedPair& pair : pairs) {
    EXPECT_TRUE(world_.run_task(pair.administrator->execute_command(command)));
  }
  return {host.name(), host.credential_id()};
}

void SimulatedSite::add_remote(SimulatedSite& remote, const Principal& principal,
                               size_t pair_count) {
  proto::RemoteSite site;
  for (const SimulatedPair& pair : remote.pairs | std::views::take(pair_count)) {
    site.MergeFrom(describe_site(pair.config, list_pools(pair.config)));
  }
  site.set_host_name(principal.host_name);
  site.set_credential_id(principal.credential_id);
  site.set_masked_key(apply_key_mask(
      pairs[0].config.secret, site,
      derive_host_key(remote.pairs[0].config.secret, principal, HostKeyUse::kNativeProtocol)));
  proto::Command command;
  command.mutable_put_manager_record()->set_name(kRemotePrefix + remote.get_name());
  command.mutable_put_manager_record()->set_version(++last_version_);
  command.mutable_put_manager_record()->set_value(site.SerializeAsString());
  for (SimulatedPair& pair : pairs) {
    EXPECT_TRUE(world_.run_task(pair.administrator->execute_command(command)));
  }
}

GroupContents SimulatedSite::read_snapshots(const std::string& snapshot_name) {
  GroupContents contents;
  for (size_t index = 0; index < contents.size(); ++index) {
    const SectorRange range{
        find_volume_id(make_snapshot_name(kReplicatedNames[index], snapshot_name)), 0,
        kReplicatedSectorCount};
    const Result<SectorValues> values = world_.run_task(read_sectors(get_client(), range));
    EXPECT_TRUE(values) << values.error().message;
    contents[index] = values.value_or(SectorValues());
  }
  return contents;
}

GroupContents SimulatedSite::read_volumes() {
  proto::Command::SnapshotSet snapshots;
  snapshots.set_name(fmt::format("check{}", ++last_version_));
  for (const char* name : kReplicatedNames) snapshots.add_volume_names(name);
  proto::Command command;
  *command.mutable_create_snapshot() = snapshots;
  EXPECT_TRUE(execute_command(command));
  GroupContents contents = read_snapshots(snapshots.name());
  *command.mutable_delete_snapshot() = snapshots;
  EXPECT_TRUE(execute_command(command));
  return contents;
}

void SimulatedSite::roll_back_pool() {
  SimulatedPair& pair = pairs.size() == 1 ? pairs.front() : get_pair();
  for (SimulatedController& controller : pair.controllers) controller.power_off();
  for (SimulatedController& controller : pair.controllers) {
    controller.get_machine().get_storage().remove_all_files();
    controller.power_on();
  }
  proto::AdminRequest request;
  request.mutable_take_over()->set_accept_data_loss(true);
  for (int count = 0; count < 100 && !pair.get_owner().get_status().is_serving(); ++count) {
    world_.run_for(300ms);
    std::ignore = world_.run_task(
        send_admin_request(pair.administrator_process, pair.get_pool(), 0, request, 30s));
  }
  pair.connect_administrator();
}

void SimulatedSite::wait_until_in_sync() {
  const auto is_in_sync = [this] { return std::ranges::all_of(pairs, &SimulatedPair::is_in_sync); };
  for (int count = 0; count < 600 && !is_in_sync(); ++count) world_.run_for(100ms);
  EXPECT_TRUE(is_in_sync());
}

TwoSites::TwoSites(uint64_t seed, size_t pairs_per_site, uint64_t capacity_bytes,
                   uint32_t core_count, bool is_compressed)
    : world(seed),
      east(world, "east", pairs_per_site, capacity_bytes, core_count),
      west(world, "west", pairs_per_site, capacity_bytes, core_count) {
  spdlog::set_level(spdlog::level::err);
  visit_links([this](Machine& first, Machine& second) {
    world.get_network().get_conditions(first, second).delay = {39ms, 41ms};
    world.get_network().get_conditions(second, first).delay = {39ms, 41ms};
  });
  world.run_for(3s);  // Until the mirrors are in sync.
  east.add_remote(west, west.export_remote("east"));
  west.add_remote(east, east.export_remote("west"));
  for (const char* name : kReplicatedNames) {
    EXPECT_TRUE(world.run_task(create_volume(east.get_client(), name,
                                             kReplicatedSectorCount * kSectorSize, is_compressed)));
  }
  world.run_for(6s);  // Until a rollback keeps all of that.
}

Status TwoSites::create_replication(uint64_t interval_seconds, uint64_t max_bytes_per_second) {
  proto::ReplicationCommand command;
  command.mutable_create()->set_remote_name("west");
  command.mutable_create()->set_interval_seconds(interval_seconds);
  command.mutable_create()->set_max_bytes_per_second(max_bytes_per_second);
  for (const char* name : kReplicatedNames) command.mutable_create()->add_volume_names(name);
  return east.change_replication(command);
}

void TwoSites::visit_links(const std::function<void(Machine&, Machine&)>& visit) {
  for (SimulatedPair& east_pair : east.pairs) {
    for (SimulatedPair& west_pair : west.pairs) {
      for (SimulatedController& first : east_pair.controllers) {
        for (SimulatedController& second : west_pair.controllers) {
          visit(first.get_machine(), second.get_machine());
        }
      }
    }
  }
}

void TwoSites::set_sites_cut(bool is_cut) {
  visit_links([&](Machine& first, Machine& second) {
    world.get_network().set_two_way_cut(first, second, is_cut);
  });
}

void TwoSites::reset_site_connections() {
  visit_links([&](Machine& first, Machine& second) {
    world.get_network().reset_connections(first, second);
  });
}

std::vector<std::pair<PoolClient*, VolumeId>> TwoSites::open_volumes(SimulatedSite& site) {
  Process& process = world.add_process(fmt::format("host{}", world.get_machines().size()));
  const SimulatedPair& pair = site.get_pair();
  const auto pools = std::make_shared<PoolClientSet>(process, pair.config, PoolClientOptions());
  std::vector<std::pair<PoolClient*, VolumeId>> volumes;
  for (const char* name : kReplicatedNames) {
    const VolumeId volume_id = site.find_volume_id(name);
    volumes.emplace_back(
        &process.adopt_object(create_volume_client(process, pools, pair.get_pool(), volume_id, {})),
        volume_id);
  }
  return volumes;
}

Task<> TwoSites::send_write() {
  Random& random = world.get_random();
  const size_t index = random.draw_below(volumes_.size());
  const auto [client, volume_id] = volumes_[index];
  const uint64_t max_sector_count = random.draw_bool(0.05) ? 256 : 3 * kSectorsPerBlock;
  const SectorRange range =
      draw_sector_range(random, volume_id, kReplicatedSectorCount, max_sector_count);
  const uint64_t value = random.draw_bool(0.15) ? 0 : ++last_value_;
  history.record_write_start(index, range, value);
  const Status status = co_await write_sectors(*client, range, value);
  EXPECT_TRUE(status) << status.error().message;
  history.record_acknowledgement(get_unix_milliseconds());
}

void TwoSites::write_randomly(SimulatedSite& site, int request_count) {
  volumes_ = open_volumes(site);
  for (int count = 0; count < request_count; ++count) world.run_task(send_write());
  stop_load();
}

Task<> TwoSites::run_load() {
  while (!is_load_stopped_) {
    co_await send_write();
    const Duration think_time = world.get_random().draw_duration({1us, 60ms});
    co_await sleep_for(operator_process, think_time);
  }
}

void TwoSites::start_load(SimulatedSite& site) {
  volumes_ = open_volumes(site);
  is_load_stopped_ = false;
  load_task_ = run_load();
}

void TwoSites::stop_load() {
  is_load_stopped_ = true;
  if (load_task_.is_running()) world.run_task(std::move(load_task_));
  for (const auto& [client, volume_id] : std::exchange(volumes_, {})) {
    std::ignore = world.run_task(client->close_session(1min));
  }
}

void TwoSites::check_replica(SimulatedSite& site, SimulatedSite* source) const {
  const int64_t source_time =
      source == nullptr ? 0 : source->summarize_replication().recovery_unix_milliseconds();
  const proto::ReplicationState replica = site.summarize_replication();
  EXPECT_LE(source_time, replica.recovery_unix_milliseconds());
  if (replica.volume_names().empty()) {
    EXPECT_EQ(site.list_names(), std::vector<std::string>());
    return;
  }
  EXPECT_TRUE(history.check_contents(site.read_volumes(), replica.recovery_unix_milliseconds()));
}

bool TwoSites::wait_for_update(SimulatedSite& site) {
  const int64_t start_time = get_unix_milliseconds();
  return poll_until(
      [&] { return site.summarize_replication().recovery_unix_milliseconds() > start_time; });
}

bool TwoSites::wait_for_role(SimulatedSite& site, proto::ReplicationMembership::Role role) {
  return poll_until([&] { return site.summarize_replication().membership().role() == role; });
}

bool TwoSites::poll_until(const std::function<bool()>& predicate) {
  for (const Duration deadline = world.get_elapsed_time() + 1min; !predicate();) {
    if (world.get_elapsed_time() > deadline) return false;
    world.run_for(50ms);
  }
  return true;
}

int64_t TwoSites::get_unix_milliseconds() const { return operator_process.get_unix_time() / 1ms; }

}  // namespace pairstore::simulation
