#include "simulation/simulator/profile.h"

#include "config/thread_plan.h"
#include "config/topology.h"
#include "config/validation.h"

namespace pairstore::simulation {
namespace {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

void randomize_timeouts(Random& random, Settings& settings) {
  settings.detection.peer_timeout = random.choose_value({200ms, 500ms, 1000ms});
  settings.detection.shelf_timeout = random.choose_value({300ms, 1000ms, 2000ms});
  settings.detection.host_timeout = random.choose_value({300ms, 1000ms, 2000ms});
  settings.watchdog.hang_timeout = random.choose_value({100ms, 350ms});
  settings.watchdog.reset_timeout = random.choose_value({1s, 10s});
}

void randomize_adaptivity(Random& random, Settings& settings) {
  if (random.draw_bool()) {
    settings.detection.peer_timeout = kDefaultPeerTimeout;
    settings.detection.is_peer_timeout_adaptive = true;
  }
  if (random.draw_bool()) {
    settings.watchdog.hang_timeout = Settings().watchdog.hang_timeout;
    settings.watchdog.is_hang_timeout_adaptive = true;
  }
}

void randomize_policies(Random& random, Settings& settings) {
  settings.takeover.on_stale_mirror =
      random.choose_value({StaleMirrorPolicy::kOffline, StaleMirrorPolicy::kRecover});
  settings.journal.sync = random.draw_bool();
  settings.giveback.automatic = random.draw_bool(0.7);
  settings.giveback.stable_period = random.choose_value({100ms, 1000ms, 30000ms});
  settings.checkpoint.interval = random.choose_value({100ms, 1000ms, 1000ms, 10000ms});
  settings.store.map_cache_size = random.choose_value<uint64_t>({0, 1, 64 * kKiB});
  settings.store.read_cache_size = random.choose_value<uint64_t>({0, 256 * kKiB, 8 * kMiB});
  settings.rebuild.bytes_per_second = random.choose_value({8 * kMiB, 400 * kMiB});
  if (random.draw_bool(0.1)) settings.scrub.interval = 3s;
}

void randomize_hardware(Random& random, Profile& profile) {
  profile.link = {.delay = {10us, random.choose_value({50us, 500us, 3000us})},
                  .bytes_per_second = random.choose_value<uint64_t>({0, 50 * kMiB, 1000 * kMiB}),
                  .split_probability = random.choose_value({0.0, 0.1, 0.4}),
                  .window_size = random.choose_value({64 * kKiB, 256 * kKiB, 4 * kMiB})};
  profile.disk.latency = {10us, random.choose_value({100us, 1000us, 8000us})};
  profile.wakeup_latency = {1us, random.choose_value({2us, 50us, 500us})};
}

void randomize_contention(Random& random, Profile& profile) {
  // A neighbour's commands are not repeated after an expired session.
  if (!profile.may_expire_sessions && random.draw_bool(0.25)) {
    profile.neighbour_count = random.draw_between(1, 2);
    profile.hosts_accept_deferral = random.draw_bool(0.7);
  }
  if (random.draw_bool()) profile.cluster.memory_budget_bytes = kSmallMemoryBudget;
  if (random.draw_bool(0.1))
    profile.disk.bytes_per_second = random.choose_value({3 * kMiB, 12 * kMiB});
}

}  // namespace

std::string Profile::to_string() const {
  constexpr std::array kModeNames{"single", "overlapping", "disaster"};
  const Settings& settings = cluster.config.settings;
  const PoolConfig& pool = get_pool();
  return fmt::format(
      "fault_mode={} round_count={} host_count={} capacity_bytes={} data_disks_per_shelf={} "
      "journal_sync={} local_logs={} recovers_stale_mirror={} peer_timeout={} shelf_timeout={}s "
      "session_expiry={}s reader_count={} neighbour_count={} memory_budget_bytes={} "
      "disk_bytes_per_second={} has_iscsi_targets={} shelf_count={}",
      kModeNames[std::to_underlying(fault_mode)], round_count, host_count, pool.capacity_bytes,
      pool.data_disks_per_shelf, settings.journal.sync, has_local_logs(),
      settings.takeover.on_stale_mirror == StaleMirrorPolicy::kRecover,
      settings.detection.is_peer_timeout_adaptive
          ? "auto"
          : fmt::format("{}s", to_seconds(settings.detection.peer_timeout)),
      to_seconds(settings.detection.shelf_timeout), to_seconds(settings.session.expiry),
      plan_threads({.cluster = &cluster.config}, cluster.core_count).reader_count, neighbour_count,
      cluster.memory_budget_bytes, disk.bytes_per_second, has_iscsi_targets(),
      cluster.config.pairs[0].shelves.size());
}

Profile generate_profile(uint64_t seed) {
  using enum FaultMode;
  Random random(seed);
  Profile profile{.has_random_faults = true};
  profile.fault_mode =
      random.choose_value({kSingle, kOverlapping, kOverlapping, kOverlapping, kDisaster});
  profile.round_count = random.draw_between(1, 3);
  profile.host_count = random.draw_between(2, 4);
  profile.queue_depth = random.draw_between(1, 3);
  profile.max_idle_time = random.choose_value({1000ms, 3000ms});
  profile.large_request_probability = random.choose_value({0.0, 0.0, 0.01, 0.05});
  profile.has_read_only_host = random.draw_bool();
  profile.may_fill_pool = random.draw_bool(0.1);
  // Enough data to fill the journal and to need garbage collection. Such runs are slow.
  if (random.draw_bool(profile.may_fill_pool ? 0.1 : 0.02)) profile.large_request_probability = 0.4;
  randomize_hardware(random, profile);

  profile.cluster.seed = random.draw_bits();
  if (random.draw_bool(0.8)) profile.cluster.master_key = "master key of the simulated cluster";
  ClusterConfig& config = profile.cluster.config;
  profile.compresses_volumes = is_compression_seed(seed);
  const bool has_data_shelves = seed - kFirstDataShelfSeed < kDataShelfSeedCount ||
                                (profile.compresses_volumes && seed % 4 == 0);
  const size_t shelf_count =
      has_data_shelves ? random.choose_value({4, 4, 5, 6, 8, 8, 12}) : kQuorumShelfCount;
  config = make_cluster_config(profile.may_fill_pool ? kMiB : 16 * kMiB,
                               random.choose_value({1, 2, 2, 2, 3}), shelf_count);
  // Disks for three shelves let any data shelf be retired.
  if (has_data_shelves && random.draw_bool(0.7)) {
    PoolConfig& pool = config.pairs[0].pools[0];
    pool.data_disk_size_bytes = get_target_data_disk_size(pool, get_columns_per_shelf(pool));
  }
  config.pairs[0].pools[0].home_owner_index = random.draw_below(kControllerCount);
  randomize_policies(random, config.settings);
  if (profile.fault_mode != kSingle) {
    randomize_timeouts(random, config.settings);
    profile.may_expire_sessions = random.draw_bool(0.2);
  }
  if (profile.may_expire_sessions) {
    // The catalog and access hosts use up to four sessions, so the lower limit causes evictions.
    config.settings.session = {.expiry = config.settings.detection.host_timeout,
                               .max_count = profile.host_count + random.choose_value({3, 5})};
  }
  profile.cluster.core_count = random.choose_value({1, 6, 12, 24});
  randomize_contention(random, profile);
  // The PersistentReservationHost does not repeat its commands after a full pool or an expired
  // session.
  if (!profile.may_fill_pool && !profile.may_expire_sessions && random.draw_bool(0.25)) {
    add_iscsi_addresses(config);
  }
  randomize_adaptivity(random, config.settings);
  // Otherwise the light load of most seeds would move the active connections to the loop.
  if (profile.cluster.core_count > 1 && random.draw_bool(0.7)) {
    config.settings.threads.mode = ThreadMode::kAlways;
  }
  if (seed - kFirstLocalLogSeed < kLocalLogSeedCount ||
      (profile.compresses_volumes && seed % 4 == 1)) {
    config.settings.journal = {};
    config.settings.detection.compare_speed = true;
  }
  PAIRSTORE_CHECK(validate_cluster_config(config));
  return profile;
}

}  // namespace pairstore::simulation
