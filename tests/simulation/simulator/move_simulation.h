#pragma once

#include "manager/moves/volume_move.h"
#include "simulation/simulator/moving_volume.h"
#include "simulation/simulator/simulation.h"

namespace pairstore::simulation {

// The probes of a move without faults, in order.
inline constexpr auto kMoveSteps = std::to_array<std::string_view>(
    {"move.round_started", "move.image_created", "move.changes_submitted", "move.prepared",
     "move.logged_writes_submitted", "move.hold_requested", "move.commit_requested",
     "move.commit_applied", "move.activation_requested", "move.finish_started", "move.finished",
     "move.import_discarded"});

struct MoveFaultPlan {
  enum class Kind : uint8_t { kRollback, kOwnerKill, kMoverKill, kSecondMover, kCancellation };

  Kind kind = Kind::kRollback;
  MovingVolume::Pool pool = MovingVolume::Pool::kSource;
  std::string_view step;  // Empty means at once.
  Duration delay{};       // After step.
};

// Two pairs, and volumes with snapshots that move between them under load. Only one simulation may
// exist at a time in a thread.
class MoveSimulation {
 public:
  explicit MoveSimulation(uint64_t seed, Mutation mutation = kNoMutation);
  MoveSimulation(const MoveSimulation&) = delete;
  MoveSimulation& operator=(const MoveSimulation&) = delete;
  ~MoveSimulation();

  // Moves the volumes to the other pair, injects the faults in order, and checks the outcome.
  void run_move(const std::vector<MoveFaultPlan>& faults);
  void run_random_moves();
  [[nodiscard]] RunResult get_result() const;

 private:
  struct Snapshot {
    const MovingVolume* volume;
    MovingVolume::Prefixes prefixes;
    std::optional<SectorValues> checkpointed_contents;
  };

  SimulatedPair& get_pair(MovingVolume::Pool pool);
  void report_violation(std::string description);
  void wait_until(const std::function<bool()>& predicate, std::string_view description);
  void wait_until_in_sync();
  proto::QueryResult list_volumes(SimulatedPair& pair);
  void start_hosts();
  void stop_hosts();
  void take_snapshots();
  void start_mover();
  [[nodiscard]] bool has_running_mover() const;
  MoveFaultPlan draw_fault();
  void inject_fault(const MoveFaultPlan& fault);
  void roll_back_pool(MovingVolume::Pool pool);
  // Checks every copy that a host could attach, and returns the index of the pair that has one.
  std::optional<size_t> check_visible_copies();
  void check_copy(SimulatedPair& pair, const proto::QueryResult& listing);
  SectorValues read_contents(SimulatedPair& pair, VolumeId volume_id);
  // Checkpoints the current state, and makes it the one from which the next move starts.
  void adopt_state();
  void check_move_has_left_nothing();

  TraceScope trace_scope_;
  const Logger logger_{"simulator"};
  World world_;
  Random& random_ = world_.get_random();
  Process& operator_process_ = world_.add_process("operator");
  std::deque<SimulatedPair> pairs_;
  std::deque<MovingVolume> volumes_;
  std::map<std::string, Snapshot> snapshots_;
  size_t source_index_ = 0;
  Move move_;
  std::vector<Task<>> movers_;
  bool is_source_rolled_back_ = false;
  uint64_t snapshot_count_ = 0;
  uint64_t fault_count_ = 0;
  std::optional<std::string> violation_;
};

}  // namespace pairstore::simulation
