// Random commands for two sites of two pools each, with takeovers and cuts between the sites.
// After each step:
//
// - In a pool, no two entries have one ID, name, UUID or deletion ID.
// - In a pool, the used and promised bytes fit the capacity. No write to a reserved volume fails.
// - In a pool, a host lists and reads exactly the volumes that are mapped to it.
// - In a pool, a refused command has changed nothing.
// - In a site, no two volumes have one UUID, and only a write or a restore changes a usable volume.
// - No two volumes of the two sites have one SCSI identifier.
// - A replica has every write before each recovery point that either site states for it.
//
// The simulator has no manager. The test takes over these of its tasks, and so does not check
// them: it refuses a name or an undeleted UUID that the site's other pool has, and it maps the
// existing volumes of a host group to its hosts. The pools do the latter for deleted volumes.
//
// PAIRSTORE_COMMAND_SEEDS sets the number of seeds. A failure prints the steps.
#include <cstdlib>
#include <set>

#include "manager/moves/volume_move.h"
#include "replication/update_transfer.h"
#include "simulation/protection/protection_commands.h"
#include "simulation/replication/modeled_site.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

class CommandMixTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr int kStepCount = 300;
  static constexpr uint64_t kCapacityBytes = 8 * kMiB;

  struct StepKind {
    const char* name;
    uint64_t weight;
    void (CommandMixTest::*run)();
  };

  void run_step() {
    static constexpr std::array kKinds{
        StepKind{"create", 6, &CommandMixTest::create_volume},
        StepKind{"clone", 3, &CommandMixTest::clone_volume},
        StepKind{"rename", 3, &CommandMixTest::rename_volume},
        StepKind{"resize", 2, &CommandMixTest::resize_volume},
        StepKind{"reserve", 3, &CommandMixTest::reserve_volume},
        StepKind{"delete", 6, &CommandMixTest::delete_volume},
        StepKind{"undelete", 5, &CommandMixTest::undelete_volume},
        StepKind{"purge", 1, &CommandMixTest::purge_volume},
        StepKind{"snapshot", 7, &CommandMixTest::change_snapshots},
        StepKind{"group", 4, &CommandMixTest::change_group},
        StepKind{"schedule", 2, &CommandMixTest::change_schedule},
        StepKind{"host", 5, &CommandMixTest::change_host},
        StepKind{"mapping", 4, &CommandMixTest::change_mapping},
        StepKind{"group mapping", 3, &CommandMixTest::change_group_mapping},
        StepKind{"move", 5, &CommandMixTest::advance_move},
        StepKind{"replicate", 4, &CommandMixTest::create_replication},
        StepKind{"replication", 10, &CommandMixTest::change_replication},
        StepKind{"write", 14, &CommandMixTest::write_volume},
        StepKind{"wait", 10, &CommandMixTest::advance_time},
        StepKind{"cut", 2, &CommandMixTest::change_site_cut},
        StepKind{"takeover", 1, &CommandMixTest::restart_owner}};
    site_index_ = random_.draw_below(sites_.size());
    pool_index_ = random_.draw_below(ModeledSite::kPoolCount);
    const StepKind* kind = &random_.choose_element(kKinds);
    while (random_.draw_below(14) >= kind->weight) kind = &random_.choose_element(kKinds);
    log_ += fmt::format("{} {}{} {}\n", format_unix_milliseconds(cluster_.get_unix_milliseconds()),
                        get_site().name, pool_index_, kind->name);
    (this->*kind->run)();
    check_sites();
  }

  void check_sites() {
    std::set<std::string> scsi_uuids;
    for (ModeledSite& site : sites_) {
      site.update_listings();
      site.check_pools();
      for (const PoolListing& listing : site.listings) {
        for (const proto::VolumeInfo& volume : listing.volumes) {
          const std::string& uuid = volume.target_identity().scsi_uuid();
          EXPECT_TRUE(scsi_uuids.insert(uuid.empty() ? volume.identity().uuid() : uuid).second)
              << "duplicate SCSI identifier of " << volume.name();
        }
      }
    }
    sites_[0].check_replicas(sites_[1]);
    sites_[1].check_replicas(sites_[0]);
  }

  TwoSites cluster_{GetParam(), ModeledSite::kPoolCount, kCapacityBytes};
  std::array<ModeledSite, 2> sites_{ModeledSite(cluster_, cluster_.east),
                                    ModeledSite(cluster_, cluster_.west)};
  std::string log_;
  size_t refusal_count_ = 0;

 private:
  ModeledSite& get_site() { return sites_[site_index_]; }
  ModeledSite& get_remote() { return sites_[1 - site_index_]; }
  SimulatedPair& get_pair() { return get_site().pairs[pool_index_]; }
  const PoolListing& get_listing() { return get_site().listings[pool_index_]; }
  const PoolListing& get_other_listing() { return get_site().listings[1 - pool_index_]; }
  VolumeModel& get_model(const proto::VolumeInfo& volume) {
    return get_site().volumes[get_volume_key(volume)];
  }

  // Returns a copy, which outlasts the listing. Its name is of no volume if entries is empty.
  proto::VolumeInfo draw_entry(const std::vector<proto::VolumeInfo>& entries) {
    proto::VolumeInfo missing_entry;
    missing_entry.set_name("missing");
    return entries.empty() ? missing_entry : random_.choose_element(entries);
  }
  proto::VolumeInfo draw_volume() { return draw_entry(get_listing().volumes); }
  std::string draw_name(std::string_view prefix, uint64_t count = 2) {
    return fmt::format("{}{}", prefix, random_.draw_below(count));
  }
  bool is_name_in_other_pool(const std::string& name) {
    const PoolListing& listing = get_other_listing();
    return listing.find_name(name) != nullptr ||
           std::ranges::any_of(listing.snapshots, [&name](const proto::VolumeInfo& snapshot) {
             return split_snapshot_name(snapshot.name()).first == name;
           });
  }
  std::string draw_volume_name() {
    std::string name = draw_name("volume", 12);
    return is_name_in_other_pool(name) ? fmt::format("volume{}", 100 + ++last_version_) : name;
  }
  // Returns the volume's name, and those of its group and replication.
  std::vector<std::string> list_related_names(const proto::VolumeInfo& volume) {
    std::vector<std::string> names{volume.name()};
    const std::string& group_name = volume.protection().group_name();
    const std::string& replication_name = volume.protection().replication().name();
    for (const proto::VolumeInfo& other : get_listing().volumes) {
      if (other.name() != volume.name() &&
          (is_set_member(other.protection(), "group", group_name) ||
           (!replication_name.empty() &&
            other.protection().replication().name() == replication_name))) {
        names.push_back(other.name());
      }
    }
    return names;
  }

  template <typename T>
  bool log_result(const std::string& description, const Result<T>& result) {
    log_ += fmt::format("  {}: {}\n", description, result ? "ok" : result.error().message);
    return result.has_value();
  }
  template <typename T>
  bool check_result(const std::string& description, const Result<T>& result) {
    const PoolListing before = get_listing();
    get_site().update_listing(pool_index_);
    if (log_result(description, result)) return true;
    ++refusal_count_;
    expect_equal_listings(before, get_listing());
    return false;
  }
  bool execute_command(const proto::Command& command) {
    return check_result(format_message(command),
                        world_.run_task(get_pair().administrator->execute_command(command)));
  }

  void create_volume() {
    proto::Command command;
    command.mutable_create_volume()->set_name(draw_volume_name());
    command.mutable_create_volume()->set_size_bytes(random_.draw_between(1, 8) * 256 * kKiB);
    command.mutable_create_volume()->set_is_reserved(random_.draw_bool(0.3));
    execute_command(command);
  }
  void clone_volume() {
    const auto& sources = random_.draw_bool() ? get_listing().volumes : get_listing().snapshots;
    proto::Command command;
    command.mutable_clone_volume()->set_source_name(draw_entry(sources).name());
    command.mutable_clone_volume()->set_name(draw_volume_name());
    execute_command(command);
  }
  void rename_volume() {
    const proto::VolumeInfo volume = draw_volume();
    proto::Command command;
    auto& renaming = *command.mutable_protection()->mutable_rename_volume();
    renaming.set_name(volume.name());
    renaming.set_uuid(volume.identity().uuid());
    renaming.set_new_name(draw_volume_name());
    execute_command(command);
  }
  void resize_volume() {
    const proto::VolumeInfo volume = draw_volume();
    proto::Command command;
    command.mutable_resize_volume()->set_name(volume.name());
    command.mutable_resize_volume()->set_size_bytes(volume.size_bytes() + kMiB);
    execute_command(command);
  }
  void reserve_volume() {
    proto::Command command;
    command.mutable_set_volume_limits()->set_name(draw_volume().name());
    command.mutable_set_volume_limits()->mutable_limits()->set_is_reserved(random_.draw_bool(0.7));
    execute_command(command);
  }
  void delete_volume() {
    const proto::VolumeInfo volume = draw_volume();
    if (!execute_command(make_deletion(volume.name(), random_.draw_bool(0.8)))) return;
    for (const proto::VolumeInfo& deleted : get_listing().deleted_volumes) {
      if (!get_site().volumes.contains(get_volume_key(deleted))) {
        get_model(deleted) = get_model(volume);
      }
    }
  }
  void undelete_volume() {
    const proto::VolumeInfo deleted = draw_entry(get_listing().deleted_volumes);
    const std::string& uuid = deleted.identity().uuid();
    if (std::ranges::count(get_other_listing().volumes, uuid, get_volume_key) > 0) return;
    const bool keeps_name = random_.draw_bool(0.7) && !is_name_in_other_pool(deleted.name());
    const std::string name = keeps_name ? deleted.name() : draw_volume_name();
    if (execute_command(make_undeletion(get_volume_key(deleted), name))) {
      get_model(*get_listing().find_name(name)) = get_model(deleted);
    }
  }
  void purge_volume() {
    proto::Command command;
    command.mutable_protection()->mutable_purge_volumes()->add_volume_ids(
        draw_entry(get_listing().deleted_volumes).id());
    execute_command(command);
  }

  void change_snapshots() {
    if (get_listing().snapshots.empty() || random_.draw_bool(0.4)) {
      const std::string volume_name = draw_volume().name();
      const uint64_t lock_seconds = random_.draw_bool(0.1) ? 3600 : 0;
      execute_command(make_snapshot(volume_name, draw_name("snapshot"), lock_seconds));
      return;
    }
    const std::string full_name = draw_entry(get_listing().snapshots).name();
    if (random_.draw_bool(0.6)) {
      execute_command(make_deletion(full_name));
      return;
    }
    const auto [volume_name, name] = split_snapshot_name(full_name);
    proto::Command command;
    *command.mutable_restore_snapshot() = make_snapshot(volume_name, name).create_snapshot();
    if (!execute_command(command)) return;
    const proto::VolumeInfo& volume = *get_listing().find_name(volume_name);
    get_model(volume).value.reset();
    // Until a checkpoint, the status counts the replaced blocks as both used and reserved.
    if (volume.limits().is_reserved()) world_.run_for(5s);
  }
  void change_group() {
    const std::string name = draw_name("group");
    proto::Command command = make_group(name, {draw_volume().name()});
    proto::ProtectionCommand& protection = *command.mutable_protection();
    const auto members = protection.create_group();
    const uint64_t choice = random_.draw_below(6);
    if (choice <= 1) *protection.mutable_add_to_group() = members;
    if (choice == 2) *protection.mutable_remove_from_group() = members;
    if (choice == 3) protection.set_delete_group_name(name);
    execute_command(command);
  }
  void change_schedule() {
    const std::string name = draw_name("schedule");
    proto::Command command =
        make_schedule(name, draw_name("group"), /*interval_seconds=*/10, /*keep_count=*/1);
    if (random_.draw_bool()) command.mutable_protection()->set_delete_schedule_name(name);
    execute_command(command);
  }

  // An absent is_read_only unmaps the volume.
  void set_mapping(const proto::VolumeInfo& volume, const proto::HostRecord& host,
                   std::optional<bool> is_read_only) {
    proto::Command command;
    command.mutable_access()->set_volume_name(volume.name());
    command.mutable_access()->set_unmap_host_name(host.name());
    if (is_read_only) {
      *command.mutable_access()->mutable_map_volume()->mutable_host() = host;
      command.mutable_access()->mutable_map_volume()->set_is_read_only(*is_read_only);
    }
    if (execute_command(command)) assign_mapping(get_model(volume), host.name(), is_read_only);
  }
  static void assign_mapping(VolumeModel& model, const std::string& host_name,
                             std::optional<bool> is_read_only) {
    model.host_mappings.erase(host_name);
    if (is_read_only) model.host_mappings[host_name] = *is_read_only;
  }
  std::optional<bool> draw_mapping() {
    if (random_.draw_bool(0.3)) return std::nullopt;
    return random_.draw_bool(0.3);
  }
  void change_mapping() {
    if (get_site().hosts.empty()) return;
    const proto::HostRecord& host = random_.choose_element(get_site().hosts).second;
    const proto::VolumeInfo volume = draw_volume();
    if (get_model(volume).group_mappings.contains(host.group_name())) return;
    set_mapping(volume, host, draw_mapping());
  }
  void change_group_mapping() {
    const proto::VolumeInfo volume = draw_volume();
    const std::string group_name = draw_name("hosts");
    const std::optional<bool> is_read_only = draw_mapping();
    proto::Command command;
    auto& annotation = *command.mutable_protection()->mutable_annotate_volume();
    annotation.set_name(volume.name());
    if (is_read_only) {
      annotation.mutable_put_host_group()->set_group_name(group_name);
      annotation.mutable_put_host_group()->set_is_read_only(*is_read_only);
    } else {
      annotation.set_remove_host_group_name(group_name);
    }
    if (!execute_command(command)) return;
    get_model(volume).group_mappings.erase(group_name);
    if (is_read_only) get_model(volume).group_mappings[group_name] = *is_read_only;
    for (const auto& [name, host] : get_site().hosts) {
      if (host.group_name() == group_name) set_mapping(volume, host, is_read_only);
    }
  }
  // Creates or deletes a host, rotates its credential, or changes its group.
  void change_host() {
    const std::string name = draw_name("host");
    const bool is_new = !get_site().hosts.contains(name);
    proto::HostRecord host = is_new ? proto::HostRecord() : get_site().hosts.at(name);
    const std::string former_group_name = host.group_name();
    host.set_name(name);
    host.set_version(++last_version_);
    if (is_new) host.set_registration_id(random_.draw_bits());
    if (is_new || random_.draw_bool(0.2)) host.set_credential_id(random_.draw_bits());
    host.set_group_name(random_.draw_bool(0.2) ? "" : draw_name("hosts"));
    if (!is_new && random_.draw_bool(0.15)) host.set_credential_id(0);
    log_ += "  " + format_message(host) + "\n";
    get_site().put_host(host);
    get_site().update_listings();
    if (host.credential_id() == 0) {
      for (auto& [key, model] : get_site().volumes) model.host_mappings.erase(name);
    } else if (host.group_name() != former_group_name) {
      for (pool_index_ = 0; pool_index_ < ModeledSite::kPoolCount; ++pool_index_) {
        apply_group_change(host, former_group_name);
      }
    }
  }
  void apply_group_change(const proto::HostRecord& host, const std::string& former_group_name) {
    const PoolListing listing = get_listing();
    for (const auto* volumes : {&listing.volumes, &listing.deleted_volumes}) {
      for (const proto::VolumeInfo& volume : *volumes) {
        VolumeModel& model = get_model(volume);
        std::optional<bool> is_read_only;
        if (model.group_mappings.contains(host.group_name())) {
          is_read_only = model.group_mappings.at(host.group_name());
        } else if (!model.group_mappings.contains(former_group_name)) {
          continue;
        }
        if (volume.protection().has_deletion()) {
          assign_mapping(model, host.name(), is_read_only);
        } else {
          set_mapping(volume, host, is_read_only);
        }
      }
    }
  }

  // Begins a move, or ends the one that an earlier step has begun.
  void advance_move() {
    Process& process = cluster_.operator_process;
    if (!move_) {
      const MoveRequest request{get_pair().get_pool(), get_site().pairs[1 - pool_index_].get_pool(),
                                list_related_names(draw_volume())};
      const Result<Move> move = world_.run_task(begin_move(process, request));
      if (!check_result("begin with " + request.volume_names.front(), move)) return;
      move_ = *move;
      if (random_.draw_bool()) return;
    }
    const Move move = *std::exchange(move_, std::nullopt);
    if (random_.draw_bool(0.2)) {
      EXPECT_TRUE(log_result("cancel", world_.run_task(cancel_move(process, move, "test"))));
    }
    const auto progress = world_.run_task(run_move(process, move));
    if (log_result("run", progress)) {
      EXPECT_TRUE(log_result("finish", world_.run_task(finish_move(process, move, *progress))));
    } else {
      EXPECT_EQ(progress.error().code, ErrorCode::kCancelled);
    }
  }

  bool execute_replication(const std::string& name, const proto::ReplicationCommand& operation) {
    proto::Command command;
    *command.mutable_protection()->mutable_replication() = operation;
    command.mutable_protection()->mutable_replication()->set_name(name);
    log_ += fmt::format("  operation {}\n", static_cast<int>(operation.operation_case()));
    return execute_command(command);
  }
  void create_replication() {
    const std::string name = draw_name("replication", 3);
    for (const proto::ReplicationState& state : get_other_listing().replications) {
      if (state.membership().name() == name) return;
    }
    proto::ReplicationCommand command;
    command.mutable_create()->set_remote_name(get_remote().name);
    command.mutable_create()->set_interval_seconds(random_.choose_value({1, 2, 20}));
    for (const std::string& volume_name : list_related_names(draw_volume())) {
      command.mutable_create()->add_volume_names(volume_name);
    }
    execute_replication(name, command);
  }
  void change_replication() {
    if (get_listing().replications.empty()) return;
    const proto::ReplicationState state = random_.choose_element(get_listing().replications);
    const bool is_source = state.membership().role() == proto::ReplicationMembership::SOURCE;
    proto::ReplicationCommand command;
    const uint64_t choice = random_.draw_below(10);
    if (choice == 0) {
      command.mutable_dissolve();
    } else if (choice <= 2) {
      command.mutable_add_volumes()->add_volume_names(draw_volume().name());
    } else if (choice == 3) {
      command.mutable_remove_volumes()->add_volume_names(draw_volume().name());
    } else if (choice == 4) {
      command.mutable_release_points();
    } else if (is_source) {
      command.mutable_demote()->set_undoes_promotion(choice == 5);
    } else {
      command.mutable_promote();
    }
    if (execute_replication(state.membership().name(), command) && command.has_promote() &&
        state.membership().role() == proto::ReplicationMembership::REPLICA) {
      check_promoted_volumes(state.membership().name());
    }
  }
  void check_promoted_volumes(const std::string& replication_name) {
    for (const proto::VolumeInfo& volume : get_listing().volumes) {
      const proto::ReplicationMembership& membership = volume.protection().replication();
      if (membership.name() != replication_name) continue;
      get_site().check_recovered_value(get_remote(), volume.identity().uuid(),
                                       get_site().read_value(pool_index_, volume.id()).value(),
                                       membership.promoted_unix_milliseconds());
    }
  }

  // Uses a new client, whose closed session leaves no writer claim.
  void write_volume() {
    if (get_listing().volumes.empty()) return;
    const proto::VolumeInfo volume = draw_volume();
    const uint64_t size_bytes =
        random_.draw_bool(0.3) ? std::min(volume.size_bytes(), kMiB) : kBlockSize;
    const SectorRange range{volume.id(), 0, static_cast<uint32_t>(size_bytes / kSectorSize)};
    const uint64_t value = ++last_version_;
    PoolClient& client = writer_.adopt_object(create_pool_client(writer_, get_pair().get_pool()));
    const Status status = world_.run_task(write_sectors(client, range, value));
    EXPECT_TRUE(world_.run_task(client.close_session(1min)));
    writer_.kill();
    if (log_result(fmt::format("{} bytes of {} to {}", size_bytes, value, volume.name()), status)) {
      EXPECT_TRUE(is_usable_by_hosts(volume));
      get_model(volume).value = value;
    } else if (is_usable_by_hosts(volume)) {
      EXPECT_EQ(status.error().code, ErrorCode::kNoSpace);
      EXPECT_FALSE(volume.limits().is_reserved());
      // The client splits a large write, and the pool may have had space for its first part.
      if (size_bytes > kBlockSize && get_site().read_value(pool_index_, volume.id()) == value) {
        get_model(volume).value = value;
      }
    }
  }
  void advance_time() { world_.run_for(random_.draw_duration({50ms, 3s})); }
  void change_site_cut() {
    const bool is_cut = random_.draw_bool(0.3);
    log_ += is_cut ? "  on\n" : "  off\n";
    cluster_.set_sites_cut(is_cut);
  }
  void restart_owner() {
    SimulatedController& owner = get_pair().get_owner();
    owner.kill();
    world_.run_for(500ms);
    owner.start();
    EXPECT_TRUE(cluster_.poll_until([this] { return get_pair().is_in_sync(); }));
  }

  World& world_ = cluster_.world;
  // Separate from the world's, so that a change of the product's timing selects the same steps.
  Random random_{GetParam()};
  Process& writer_ = world_.add_process("writer");
  size_t site_index_ = 0;
  size_t pool_index_ = 0;
  uint64_t last_version_ = 0;
  std::optional<Move> move_;
};

TEST_P(CommandMixTest, InvariantsHoldAfterEachStep) {
  ASSERT_TRUE(cluster_.create_replication());
  check_sites();
  ASSERT_TRUE(cluster_.wait_for_update(cluster_.west));
  check_sites();
  ASSERT_GE(sites_[1].recovery_check_count, kReplicatedNames.size());
  for (int count = 0; count < kStepCount; ++count) {
    run_step();
    ASSERT_FALSE(HasFailure()) << log_;
  }
  EXPECT_GT(refusal_count_, 0);
}

uint64_t get_command_seed_count() {
  const char* count = std::getenv("PAIRSTORE_COMMAND_SEEDS");
  return count == nullptr ? 1 : std::stoull(count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CommandMixTest,
                         testing::Range<uint64_t>(0, get_command_seed_count()));
// In seed 14, a host's change once removed the SCSI identifier of a deleted former replica.
INSTANTIATE_TEST_SUITE_P(Regressions, CommandMixTest, testing::Values(14));

}  // namespace
}  // namespace pairstore::simulation
