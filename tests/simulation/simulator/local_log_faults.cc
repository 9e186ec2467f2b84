// Slow, failing and damaged local logs, and changes of journal.log.
#include "journal/local_log.h"
#include "simulation/simulator/fault.h"
#include "simulation/simulator/stored_records.h"

namespace pairstore::simulation {
namespace {

Storage& get_controller_storage(const Fault& fault) {
  return fault.get_controller().get_machine().get_storage();
}

Task<> apply_local_conditions(Fault fault, DiskConditions conditions) {
  get_controller_storage(fault).get_conditions() = std::move(conditions);
  co_await fault.wait_until_end();
  get_controller_storage(fault).get_conditions() = fault.context.profile.disk;
}

Task<> fail_local_log(Fault fault) {
  Random& random = fault.context.random;
  DiskConditions conditions = fault.context.profile.disk;
  conditions.read_failure_probability = random.choose_value({0.0, 0.0, 0.1, 1.0});
  conditions.write_failure_probability = random.choose_value({0.0, 0.1, 1.0});
  conditions.sync_failure_probability = random.choose_value({0.0, 0.3, 1.0});
  conditions.failing_path_substring = ".log";
  // A log that cannot be read after a power loss is overwritten by the next resync.
  if (conditions.read_failure_probability > 0 &&
      !fault.damage.try_destroy_journal_device(fault.controller_index)) {
    conditions.read_failure_probability = 0;
  }
  return apply_local_conditions(fault, conditions);
}

Task<> slow_down_local_log(Fault fault) {
  const Duration latency = std::chrono::milliseconds(fault.context.random.choose_value({20, 150}));
  return apply_local_conditions(fault, {.latency = {latency, 2 * latency}});
}

Task<> stall_local_log(Fault fault) {
  get_controller_storage(fault).set_stalled(true);
  co_await fault.wait_until_end();
  get_controller_storage(fault).set_stalled(false);
}

// The power fails, and some sectors after the checkpoint are destroyed, or the whole file.
Task<> damage_local_log(Fault fault) {
  if (!fault.damage.try_corrupt_local_log(fault.controller_index)) co_return;
  SimulatedCluster& cluster = fault.context.cluster;
  Random& random = fault.context.random;
  fault.get_controller().power_off();
  Storage& storage = get_controller_storage(fault);
  const std::string path = get_local_log_path(cluster.get_pool(), fault.controller_index);
  const proto::MailboxRecord record = read_newest_record(cluster);
  if (random.draw_bool(0.2)) storage.remove_file(path);
  if (std::ranges::count(storage.list_paths(), path) > 0 && record.epoch() != 0) {
    for (int count = random.choose_value({1, 3}); count > 0; --count) {
      const uint64_t offset = random.draw_between(record.checkpoint().offset(),
                                                  record.committed().offset() + (64 * kKiB));
      storage.get_file(path).corrupt_bytes(
          kBlockSize + align_down(offset % record.journal_capacity_bytes(), kSectorSize),
          kSectorSize);
    }
  }
  co_await fault.wait_until_end();
  fault.get_controller().power_on();
}

Task<> toggle_log_location(Fault fault) {
  fault.get_controller().toggle_log_location();
  fault.get_controller().kill();
  co_await fault.wait_until_end();
  fault.get_controller().start();
}

}  // namespace

std::vector<FaultType> list_local_log_faults() {
  return {{"fail_local_log", fail_local_log},
          {"slow_down_local_log", slow_down_local_log},
          {"stall_local_log", stall_local_log},
          {"damage_local_log", damage_local_log},
          {"toggle_log_location", toggle_log_location}};
}

}  // namespace pairstore::simulation
