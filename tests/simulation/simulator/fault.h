#pragma once

#include <set>

#include "simulation/simulator/workload.h"

namespace pairstore::simulation {

// The stored data that faults have destroyed since the cluster was last healthy. Each method
// returns whether the promises cover that further loss, and records it if they do.
class DamageBudget {
 public:
  explicit DamageBudget(const Profile& profile)
      : may_lose_both_journals_(profile.fault_mode == FaultMode::kDisaster ||
                                profile.is_journal_synced()),
        may_destroy_both_devices_(profile.fault_mode == FaultMode::kDisaster ||
                                  !profile.has_local_logs()),
        pool_(profile.get_pool()) {}

  bool try_damage_journal(size_t controller_index);
  // The same, and the controller's local log is lost too.
  bool try_destroy_journal_device(size_t controller_index);
  // Damaged sectors need the other local log, or an accepted data loss would leave read errors.
  bool try_corrupt_local_log(size_t controller_index);
  // Flipped bits need the other journal as their source of repair, and allow no accepted data loss.
  bool try_flip_journal_bits(size_t controller_index);
  bool try_damage_shelf(size_t shelf_index);
  bool try_damage_data_disk(size_t shelf_index, size_t slot_index);

  // Returns controller indexes.
  [[nodiscard]] const std::set<size_t>& get_damaged_journals() const { return journals_; }
  [[nodiscard]] size_t count_destroyed_devices() const { return devices_.size(); }
  [[nodiscard]] bool has_flipped_journal() const { return flipped_journal_index_.has_value(); }
  [[nodiscard]] bool has_damaged_shelf() const { return shelf_index_.has_value(); }
  [[nodiscard]] bool has_damaged_disks() const { return !data_disks_.empty(); }

 private:
  using DiskSet = std::set<std::pair<size_t, size_t>>;  // Shelf and slot indexes.

  bool try_damage_data_disks(DiskSet disks);

  bool may_lose_both_journals_;
  bool may_destroy_both_devices_;
  PoolConfig pool_;
  std::set<size_t> journals_;
  std::set<size_t> devices_;
  std::optional<size_t> flipped_journal_index_;
  std::optional<size_t> shelf_index_;
  DiskSet data_disks_;
};

// One occurrence of a fault. Each type of fault uses the targets that apply to it.
struct Fault {
  // Returns after duration, or earlier if the round ends.
  [[nodiscard]] Task<> wait_until_end() const;
  [[nodiscard]] SimulatedController& get_controller() const {
    return context.cluster.get_controller(controller_index);
  }
  [[nodiscard]] SimulatedController& get_partner() const {
    return context.cluster.get_controller(1 - controller_index);
  }
  [[nodiscard]] SimulatedShelf& get_shelf() const { return context.cluster.get_shelf(shelf_index); }
  [[nodiscard]] size_t get_shelf_count() const { return context.cluster.get_shelf_count(); }

  RunContext& context;
  Workload& workload;
  DamageBudget& damage;
  Condition& round_end_condition;
  const bool& has_round_ended;
  size_t controller_index;
  size_t shelf_index;
  Process& host;
  Duration duration;
};

struct FaultType {
  enum class Scope : uint8_t {
    kSingle,    // The failure of one component, for which P4 limits the stall.
    kMultiple,  // Several failures, or one that can delay requests for its whole duration.
  };

  std::string_view name;
  // Injects the fault, waits, and ends it.
  Task<> (*inject)(Fault fault);
  Scope scope = Scope::kSingle;
};

std::vector<FaultType> list_process_faults();
std::vector<FaultType> list_network_faults();
std::vector<FaultType> list_storage_faults();
std::vector<FaultType> list_identity_faults();
std::vector<FaultType> list_journal_faults();
std::vector<FaultType> list_local_log_faults();
// Only for a pair with data shelves.
std::vector<FaultType> list_shelf_changes();

// Does nothing if the controller has no journal file.
void flip_journal_bit(SimulatedCluster& cluster, size_t controller_index, uint64_t journal_offset,
                      size_t bit_index);

}  // namespace pairstore::simulation
