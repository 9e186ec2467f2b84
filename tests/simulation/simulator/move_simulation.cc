#include "simulation/simulator/move_simulation.h"

#include "manager/admin/admin_client.h"
#include "manager/moves/move_endpoint.h"
#include "protocol/volume_rules.h"
#include "runtime/condition.h"
#include "simulation/simulator/profile.h"

namespace pairstore::simulation {
namespace {

using MovePool = MovingVolume::Pool;
using MoveFaultKind = MoveFaultPlan::Kind;

constexpr Duration kMovePollInterval = std::chrono::milliseconds(20);
constexpr Duration kMoverRetryDelay = std::chrono::milliseconds(300);

// Does what a manager does, until the move has ended or another mover has taken it over.
Task<> run_mover(Process& process, Move move) {
  while (true) {
    const Result<proto::MoveProgress> progress = co_await run_move(process, move);
    Status status = progress ? Status() : forward_error(progress);
    if (status) status = co_await finish_move(process, move, *progress);
    if (status || status.error().code == ErrorCode::kCancelled ||
        status.error().code == ErrorCode::kStaleRequest) {
      co_return;
    }
    Logger("mover").log_warning("the move has stopped: {}", status.error().message);
    co_await sleep_for(process, kMoverRetryDelay);
  }
}

}  // namespace

MoveSimulation::MoveSimulation(uint64_t seed, Mutation mutation) : world_(seed) {
  get_test_hooks().mutation = mutation;
  get_test_hooks().probe_counts.clear();
  get_test_hooks().on_probe = [this](std::string_view name) {
    if (name.starts_with("move.")) logger_.log_info("probe {}", name);
    if (name != "move.commit_applied") return;
    for (MovingVolume& volume : volumes_) volume.record_commit();
  };
  trace_scope_.start_trace(world_);
  for (const char* name : {"first", "second"}) {
    pairs_.emplace_back(world_, name, 16 * kMiB, kMinJournalRegionSize);
  }
  wait_until_in_sync();
  for (uint64_t count = random_.draw_between(1, 2); count > 0; --count) {
    const MovingVolume& volume = volumes_.emplace_back(world_, fmt::format("volume{}", count));
    PAIRSTORE_CHECK(world_.run_task(create_volume(*pairs_[0].administrator, volume.get_name(),
                                                  MovingVolume::kSectorCount * kSectorSize,
                                                  is_compression_seed(seed))));
  }
  start_hosts();
  world_.run_for(std::chrono::milliseconds(50));
  take_snapshots();
  world_.run_for(std::chrono::milliseconds(20));
  stop_hosts();
  check_visible_copies();
  adopt_state();
}

MoveSimulation::~MoveSimulation() {
  get_test_hooks().mutation = kNoMutation;
  get_test_hooks().on_probe = nullptr;
}

void MoveSimulation::run_move(const std::vector<MoveFaultPlan>& faults) {
  if (violation_) return;
  start_hosts();
  MoveRequest request{get_pair(MovePool::kSource).get_pool(),
                      get_pair(MovePool::kDestination).get_pool()};
  for (const MovingVolume& volume : volumes_) request.volume_names.push_back(volume.get_name());
  world_.run_for(random_.draw_duration({{}, std::chrono::milliseconds(20)}));
  if (random_.draw_bool(0.3)) take_snapshots();
  const Result<Move> move = world_.run_task(begin_move(operator_process_, request));
  if (!move) return report_violation("unexpected error: " + move.error().message);
  move_ = *move;
  start_mover();
  for (const MoveFaultPlan& fault : faults) {
    if (!violation_) inject_fault(fault);
  }
  // The last mover stands for the manager that resumes whatever the pools still list.
  for (const bool is_last : {false, true}) {
    if (is_last) start_mover();
    wait_until([this] { return !has_running_mover(); }, "the move does not end");
  }
  movers_.clear();
  stop_hosts();
  if (violation_) return;
  const std::optional<size_t> holder_index = check_visible_copies();
  if (!holder_index) return report_violation("move: no pool has the volumes");
  if (*holder_index == source_index_ && std::ranges::all_of(faults, [](const MoveFaultPlan& fault) {
        return fault.kind != MoveFaultKind::kRollback && fault.kind != MoveFaultKind::kCancellation;
      })) {
    report_violation("move: it was cancelled without a rollback or a request");
  }
  source_index_ = *holder_index;
  adopt_state();
  check_move_has_left_nothing();
}

void MoveSimulation::run_random_moves() {
  for (uint64_t move_count = random_.draw_between(1, 4); move_count > 0; --move_count) {
    std::vector<MoveFaultPlan> faults(random_.choose_value({1, 1, 2, 3}));
    std::ranges::generate(faults, [this] { return draw_fault(); });
    run_move(faults);
  }
}

RunResult MoveSimulation::get_result() const {
  RunResult result{.violation = violation_,
                   .simulated_time = world_.get_elapsed_time(),
                   .event_count = world_.get_event_count(),
                   .fault_count = fault_count_,
                   .probe_counts = get_test_hooks().probe_counts};
  for (const MovingVolume& volume : volumes_) result.request_count += volume.get_request_count();
  return result;
}

SimulatedPair& MoveSimulation::get_pair(MovePool pool) {
  return pairs_[pool == MovePool::kSource ? source_index_ : 1 - source_index_];
}

void MoveSimulation::report_violation(std::string description) {
  if (violation_) return;
  logger_.log_error("violation: {}", description);
  violation_ = std::move(description);
}

void MoveSimulation::wait_until(const std::function<bool()>& predicate,
                                std::string_view description) {
  const Duration deadline = world_.get_elapsed_time() + SimulatedCluster::kRecoveryTimeout;
  while (!violation_ && !predicate()) {
    if (world_.get_elapsed_time() > deadline) {
      report_violation(fmt::format("liveness: {}", description));
    }
    world_.run_for(kMovePollInterval);
  }
}

void MoveSimulation::wait_until_in_sync() {
  wait_until([this] { return std::ranges::all_of(pairs_, &SimulatedPair::is_in_sync); },
             "the pairs do not recover");
}

proto::QueryResult MoveSimulation::list_volumes(SimulatedPair& pair) {
  return world_.run_task(pair.administrator->query_volumes("")).value();
}

void MoveSimulation::start_hosts() {
  SimulatedPair& pair = get_pair(MovePool::kSource);
  const proto::QueryResult listing = list_volumes(pair);
  for (MovingVolume& volume : volumes_) {
    volume.start_host(
        pair,
        std::ranges::find(listing.volumes(), volume.get_name(), &proto::VolumeInfo::name)->id());
  }
}

void MoveSimulation::stop_hosts() {
  for (MovingVolume& volume : volumes_) {
    if (const Status status = volume.stop_host(); !status) report_violation(status.error().message);
  }
}

void MoveSimulation::take_snapshots() {
  proto::Command command;
  proto::Command::SnapshotSet& snapshots = *command.mutable_create_snapshot();
  snapshots.set_name(std::to_string(++snapshot_count_));
  for (const MovingVolume& volume : volumes_) {
    snapshots.add_volume_names(volume.get_name());
    snapshots_[make_snapshot_name(volume.get_name(), snapshots.name())] = {
        &volume, {.min_count = volume.get_durable_count()}};
  }
  PAIRSTORE_CHECK(
      world_.run_task(get_pair(MovePool::kSource).administrator->execute_command(command)));
  for (auto& [name, snapshot] : snapshots_) {
    snapshot.prefixes.max_count =
        std::min(snapshot.prefixes.max_count, snapshot.volume->get_write_count());
  }
}

void MoveSimulation::start_mover() { movers_.push_back(run_mover(operator_process_, move_)); }

bool MoveSimulation::has_running_mover() const {
  return std::ranges::any_of(movers_, &Task<>::is_running);
}

MoveFaultPlan MoveSimulation::draw_fault() {
  using std::chrono::microseconds;
  const Duration max_delay = microseconds(random_.choose_value({0, 500, 5000, 50000}));
  return {.kind = random_.draw_bool(0.6)
                      ? MoveFaultKind::kRollback
                      : random_.choose_value({MoveFaultKind::kOwnerKill, MoveFaultKind::kMoverKill,
                                              MoveFaultKind::kSecondMover,
                                              MoveFaultKind::kCancellation}),
          .pool = random_.choose_value({MovePool::kSource, MovePool::kDestination}),
          .step = random_.draw_bool(0.1) ? "" : random_.choose_element(kMoveSteps),
          .delay = random_.draw_duration({{}, max_delay})};
}

void MoveSimulation::inject_fault(const MoveFaultPlan& fault) {
  if (!fault.step.empty()) {
    const uint64_t& count = get_test_hooks().probe_counts[fault.step];
    const uint64_t initial_count = count;
    world_.run_until([&] { return count > initial_count || !has_running_mover(); },
                     SimulatedCluster::kRecoveryTimeout);
  }
  world_.run_for(fault.delay);
  ++fault_count_;
  switch (fault.kind) {
    case MoveFaultKind::kRollback:
      roll_back_pool(fault.pool);
      break;
    case MoveFaultKind::kOwnerKill: {
      SimulatedController& owner = get_pair(fault.pool).get_owner();
      logger_.log_info("kills {}", owner.get_name());
      owner.kill();
      world_.run_for(random_.draw_duration({{}, std::chrono::milliseconds(300)}));
      owner.start();
      break;
    }
    case MoveFaultKind::kMoverKill:
      logger_.log_info("kills the movers");
      movers_.clear();
      world_.run_for(random_.draw_duration({{}, std::chrono::milliseconds(300)}));
      check_visible_copies();
      break;
    case MoveFaultKind::kSecondMover:
      start_mover();
      break;
    case MoveFaultKind::kCancellation:
      std::ignore = world_.run_task(cancel_move(operator_process_, move_, "the operator did"));
      break;
  }
  if (!has_running_mover()) start_mover();
}

void MoveSimulation::roll_back_pool(MovePool pool) {
  SimulatedPair& pair = get_pair(pool);
  logger_.log_info("rolls back pool {}", pair.get_pool().get_pool().name);
  record_probe("simulator.move_rolled_back");
  if (pool == MovePool::kSource) is_source_rolled_back_ = true;
  for (MovingVolume& volume : volumes_) volume.record_rollback(pool);
  // A power loss leaves a prefix of the journal, and its deletion only the checkpoint.
  const bool deletes_journals = random_.draw_bool(0.7);
  for (SimulatedController& controller : pair.controllers) controller.power_off();
  for (SimulatedController& controller : pair.controllers) {
    if (deletes_journals) controller.get_machine().get_storage().remove_all_files();
  }
  const bool has_manager = random_.draw_bool(0.4);
  if (!has_manager) movers_.clear();
  for (SimulatedController& controller : pair.controllers) controller.power_on();

  proto::AdminRequest request;
  request.mutable_take_over()->set_accept_data_loss(true);
  const size_t index = random_.draw_below(kControllerCount);
  wait_until(
      [&] {
        return pair.get_owner().get_status().is_serving() ||
               world_.run_task(send_admin_request(operator_process_, pair.get_pool(), index,
                                                  request, std::chrono::seconds(30)));
      },
      "accept_data_loss does not succeed");
  pair.connect_administrator();
  if (!has_manager && !violation_) check_visible_copies();
}

std::optional<size_t> MoveSimulation::check_visible_copies() {
  std::optional<size_t> holder_index;
  // In this order, a host that completes the cutover meanwhile cannot cause a false alarm.
  for (const size_t index : {1 - source_index_, source_index_}) {
    const proto::QueryResult listing = list_volumes(pairs_[index]);
    if (listing.volumes().empty()) continue;
    if (holder_index) report_violation("move: both pools have the volumes");
    holder_index = index;
    check_copy(pairs_[index], listing);
  }
  return holder_index;
}

void MoveSimulation::check_copy(SimulatedPair& pair, const proto::QueryResult& listing) {
  std::map<std::string, VolumeId> ids;
  for (const proto::VolumeInfo& volume : listing.volumes()) ids[volume.name()] = volume.id();
  for (const MovingVolume& volume : volumes_) {
    const size_t durable_count = volume.get_durable_count();
    if (!volume.has_state(read_contents(pair, ids[volume.get_name()]), {durable_count})) {
      report_violation(fmt::format("wrong read: {} lacks one of its first {} writes, or is torn",
                                   volume.get_name(), durable_count));
    }
  }
  for (const auto& [name, snapshot] : snapshots_) {
    if (!ids.contains(name) && !snapshot.checkpointed_contents && is_source_rolled_back_) continue;
    const SectorValues contents = read_contents(pair, ids[name]);
    if (snapshot.checkpointed_contents ? contents != snapshot.checkpointed_contents
                                       : !snapshot.volume->has_state(contents, snapshot.prefixes)) {
      report_violation(fmt::format("wrong read: snapshot {} has changed", name));
    }
  }
}

SectorValues MoveSimulation::read_contents(SimulatedPair& pair, VolumeId volume_id) {
  const auto contents = world_.run_task(
      read_sectors(*pair.administrator, {volume_id, 0, MovingVolume::kSectorCount}));
  if (!contents)
    report_violation("move: a volume or snapshot is lost: " + contents.error().message);
  return contents.value_or(SectorValues());
}

void MoveSimulation::adopt_state() {
  SimulatedPair& pair = get_pair(MovePool::kSource);
  MoveEndpoint endpoint(operator_process_, pair.get_pool(), /*move_id=*/0);
  PAIRSTORE_CHECK(world_.run_task(endpoint.read_checkpointed_state()));
  const proto::QueryResult listing = list_volumes(pair);
  snapshots_.clear();
  for (const proto::VolumeInfo& info : listing.volumes()) {
    MovingVolume& volume = *std::ranges::find(volumes_, split_snapshot_name(info.name()).first,
                                              &MovingVolume::get_name);
    SectorValues contents = read_contents(pair, info.id());
    if (is_snapshot_name(info.name())) {
      snapshots_[info.name()] = {.volume = &volume, .checkpointed_contents = std::move(contents)};
    } else {
      volume.adopt_state(std::move(contents));
    }
  }
  is_source_rolled_back_ = false;
}

void MoveSimulation::check_move_has_left_nothing() {
  for (SimulatedPair& pair : pairs_) {
    MoveEndpoint endpoint(operator_process_, pair.get_pool(), /*move_id=*/0);
    const auto moves = world_.run_task(endpoint.read_checkpointed_state()).value();
    if (!moves.exports().empty() || !moves.imports().empty()) {
      report_violation("move: a pool still lists it: " + moves.ShortDebugString());
    }
  }
  SimulatedPair& empty_pair = get_pair(MovePool::kDestination);
  wait_until([&] { return empty_pair.get_owner().get_status().used_bytes() == 0; },
             "the pool without the volumes does not free their blocks");
}

}  // namespace pairstore::simulation
