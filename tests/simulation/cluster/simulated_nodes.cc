#include "simulation/cluster/simulated_nodes.h"

#include "manager/admin/pool_creation.h"
#include "runtime/condition.h"
#include "runtime/periodic_timer.h"

namespace pairstore::simulation {
namespace {

Task<> create_pool_with_retries(Process& process, PoolLocator pool) {
  const Settings::Detection& detection = pool.get_settings().detection;
  while (true) {
    const Status status =
        co_await create_pool(process, pool, /*is_new_cluster=*/true, 10 * detection.peer_timeout);
    if (status) co_return;
    co_await sleep_for(process, detection.heartbeat_interval);
  }
}

}  // namespace

void start_pool_creation(Process& process, const PoolLocator& pool) {
  process.adopt_object(std::make_unique<Task<>>(create_pool_with_retries(process, pool)));
}

SimulatedController::SimulatedController(World& world, PoolNodeOptions options)
    : world_(world),
      options_(std::move(options)),
      machine_(
          world.add_machine(options_.pool.get_pair().controllers[options_.controller_index].name)),
      process_(machine_.add_process(get_name())),
      watchdog_process_(machine_.add_process(get_name() + "-watchdog")) {}

proto::PoolStatus SimulatedController::get_status() const {
  return is_running() ? node_->get_status() : proto::PoolStatus();
}

void SimulatedController::start() {
  if (is_running() || !machine_.is_powered_on()) return;
  options_.incarnation = process_.generate_random() | 1U;
  PoolNodeOptions options = options_;
  if (const auto [first, second] = exchanged_shelves_;
      first != second || is_journal_sync_inverted_ || is_log_location_inverted_ ||
      is_adaptivity_inverted_) {
    edited_config_ = *options.pool.cluster;
    auto& shelves = edited_config_.pairs[options.pool.pair_index].shelves;
    std::swap(shelves[first], shelves[second]);
    edited_config_.settings.journal.sync =
        options.pool.get_settings().journal.sync != is_journal_sync_inverted_;
    if (is_log_location_inverted_) {
      LogLocation& location = edited_config_.settings.journal.log;
      location =
          location == LogLocation::kShelves ? LogLocation::kControllers : LogLocation::kShelves;
    }
    if (is_adaptivity_inverted_) {
      Settings::Detection& detection = edited_config_.settings.detection;
      detection.peer_timeout = kDefaultPeerTimeout;
      detection.is_peer_timeout_adaptive = !detection.is_peer_timeout_adaptive;
    }
    options.pool.cluster = &edited_config_;
  }
  node_ = &process_.adopt_object(
      start_pool_node(process_, process_.get_link_network(), options).value());
  process_.adopt_object(std::make_unique<PeriodicTimer>(
      process_, get_progress_interval(options_.pool.get_settings()), [this] {
        if (false_observation_ != FalseObservation::kHung) ++progress_counter_;
      }));
}

void SimulatedController::kill() {
  node_ = nullptr;
  process_.kill();
  watchdog_process_.get_event_loop().post_event([this] {
    if (watchdog_ != nullptr) watchdog_->check_controller();
  });
}

void SimulatedController::shut_down() {
  if (is_running()) PAIRSTORE_CHECK(node_->shut_down());
  kill();
}

void SimulatedController::start_watchdog() {
  if (watchdog_ != nullptr || !machine_.is_powered_on()) return;
  watchdog_ = &watchdog_process_.adopt_object(pairstore::start_watchdog(
      watchdog_process_, *this,
      {.cluster = options_.pool.cluster, .controller_index = options_.controller_index}));
}

void SimulatedController::kill_watchdog() {
  watchdog_ = nullptr;
  watchdog_process_.kill();
}

void SimulatedController::power_off() {
  node_ = nullptr;
  watchdog_ = nullptr;
  machine_.power_off();
}

void SimulatedController::power_on() {
  machine_.power_on();
  start();
  start_watchdog();
}

ControllerObservation SimulatedController::observe_controller() {
  return {.incarnation = options_.incarnation,
          .is_alive = is_running() && false_observation_ != FalseObservation::kExited,
          .progress_counters = {progress_counter_}};
}

void SimulatedController::reset_controller(uint64_t incarnation) {
  world_.schedule_event(Duration::zero(), [this, incarnation] {
    if (!is_running() || options_.incarnation != incarnation) return;
    kill();
    start();
  });
}

// A simulated thread takes no time. This makes it busy in every other second, so that connections
// move between the data threads in both directions.
Duration SimulatedShelf::get_simulated_busy_time(Runtime& runtime) {
  constexpr Duration kPhase = std::chrono::seconds(1);
  const Duration time = runtime.get_time().time_since_epoch();
  return (time / (2 * kPhase) * kPhase) + std::min(time % (2 * kPhase), kPhase);
}

SimulatedShelf::SimulatedShelf(World& world, const PoolLocator& pool, size_t shelf_index,
                               size_t core_count)
    : pool_(pool),
      shelf_index_(shelf_index),
      core_count_(core_count),
      process_(world.add_process(pool.get_pair().shelves[shelf_index].address.host)) {}

std::string SimulatedShelf::get_disk_path(std::string_view role) const {
  return fmt::format("{}/{}-{}.disk", pool_.get_pair().shelves[shelf_index_].directory,
                     pool_.get_pool().name, role);
}

void SimulatedShelf::start() {
  if (server_ != nullptr || !get_machine().is_powered_on()) return;
  server_ = &process_.adopt_object(start_shelf_server(process_, pool_, shelf_index_,
                                                      std::make_shared<CompletionHistory>(),
                                                      {core_count_, get_simulated_busy_time})
                                       .value());
}

void SimulatedShelf::kill() {
  server_ = nullptr;
  process_.kill();
}

void SimulatedShelf::power_off() {
  server_ = nullptr;
  get_machine().power_off();
}

void SimulatedShelf::power_on() {
  get_machine().power_on();
  start();
}

void SimulatedShelf::set_data_write_limit(uint64_t bytes_per_second) {
  process_.get_event_loop().post_event([this, bytes_per_second] {
    if (server_ != nullptr) server_->set_data_write_limit(bytes_per_second);
  });
}

}  // namespace pairstore::simulation
