// The machines of a pair. Every start, stop and power operation is idempotent, and starting a
// process on a machine without power does nothing, so faults can overlap freely.
#pragma once

#include "controller/pool_node.h"
#include "ha/watchdog/watchdog.h"
#include "shelf/server/shelf_server.h"
#include "simulation/runtime/world.h"

namespace pairstore::simulation {

// What a watchdog wrongly observes of a running controller.
enum class FalseObservation : uint8_t { kNone, kHung, kExited };

// A controller and its watchdog.
class SimulatedController final : private ControllerMonitor {
 public:
  SimulatedController(World& world, PoolNodeOptions options);

  [[nodiscard]] const std::string& get_name() const { return machine_.get_name(); }
  Machine& get_machine() { return machine_; }
  Process& get_process() { return process_; }
  Process& get_watchdog_process() { return watchdog_process_; }
  [[nodiscard]] bool is_running() const { return node_ != nullptr; }
  // Empty unless the controller is running.
  [[nodiscard]] proto::PoolStatus get_status() const;

  void start();
  void kill();
  void shut_down();
  void start_watchdog();
  void kill_watchdog();
  void power_off();
  // Also starts both processes.
  void power_on();
  void set_false_observation(FalseObservation observation) { false_observation_ = observation; }
  // From its next start, the controller's cluster file lists these two shelves in each other's
  // position. Equal indexes restore the file.
  void set_exchanged_shelves(size_t first_index, size_t second_index) {
    exchanged_shelves_ = {first_index, second_index};
  }
  // From its next start, the controller reads this cluster file, which must outlive it.
  void set_cluster_config(const ClusterConfig& config) { options_.pool.cluster = &config; }
  // From its next start.
  void set_journal_resize(PendingJournalResize resize) {
    options_.journal_resize = std::move(resize);
  }
  // From its next start, the controller's cluster file has the opposite journal.sync.
  void toggle_journal_sync() { is_journal_sync_inverted_ = !is_journal_sync_inverted_; }
  // The same for journal.log.
  void toggle_log_location() { is_log_location_inverted_ = !is_log_location_inverted_; }
  // The same for detection.peer_timeout: "auto" instead of a duration, or 1 s instead of "auto".
  void toggle_adaptive_timeout() { is_adaptivity_inverted_ = !is_adaptivity_inverted_; }

 private:
  ControllerObservation observe_controller() override;
  void reset_controller(uint64_t incarnation) override;

  World& world_;
  PoolNodeOptions options_;
  std::pair<size_t, size_t> exchanged_shelves_;
  bool is_journal_sync_inverted_ = false;
  bool is_log_location_inverted_ = false;
  bool is_adaptivity_inverted_ = false;
  ClusterConfig edited_config_;
  Machine& machine_;
  Process& process_;
  Process& watchdog_process_;
  PoolNode* node_ = nullptr;
  Watchdog* watchdog_ = nullptr;
  uint64_t progress_counter_ = 0;
  FalseObservation false_observation_ = FalseObservation::kNone;
};

// Sends the request that creates pool from process, until it succeeds.
void start_pool_creation(Process& process, const PoolLocator& pool);

class SimulatedShelf {
 public:
  // The machine is named after the host of the shelf's address.
  SimulatedShelf(World& world, const PoolLocator& pool, size_t shelf_index, size_t core_count = 0);

  [[nodiscard]] const std::string& get_name() const { return process_.get_name(); }
  Machine& get_machine() { return process_.get_machine(); }
  Process& get_process() { return process_; }
  Storage& get_storage() { return get_machine().get_storage(); }
  // role is "mailbox", "log", "data0", "data1" and so on.
  [[nodiscard]] std::string get_disk_path(std::string_view role) const;

  void start();
  void kill();
  void power_off();
  // Also starts the process.
  void power_on();
  // From its next start, the shelf reads this cluster file, which must outlive it.
  void set_cluster_config(const ClusterConfig& config) { pool_.cluster = &config; }
  // Lasts until the process ends. 0 removes the limit.
  void set_data_write_limit(uint64_t bytes_per_second);

 private:
  static Duration get_simulated_busy_time(Runtime& runtime);

  PoolLocator pool_;
  size_t shelf_index_;
  size_t core_count_;
  Process& process_;
  ShelfServer* server_ = nullptr;
};

}  // namespace pairstore::simulation
