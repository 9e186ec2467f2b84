// Power loss, I/O errors, and lost, rolled-back or corrupt journals and disks.
#include "manager/admin/admin_client.h"
#include "shelf/server/shelf_disk.h"
#include "simulation/simulator/fault.h"
#include "simulation/simulator/log_damage.h"
#include "simulation/simulator/stored_records.h"

namespace pairstore::simulation {
namespace {

constexpr double kLogDamageProbability = 0.3;  // At a power loss of a shelf.

Task<> power_off_controller(Fault fault) {
  if (!fault.damage.try_damage_journal(fault.controller_index)) co_return;
  fault.get_controller().power_off();
  co_await fault.wait_until_end();
  fault.get_controller().power_on();
}

Task<> replace_journal(Fault fault, StorageSnapshot snapshot, bool reboots) {
  if (!fault.damage.try_destroy_journal_device(fault.controller_index)) co_return;
  SimulatedController& controller = fault.get_controller();
  fault.context.logger.log_info("replaces the journal of {}", controller.get_name());
  controller.kill();
  if (reboots) controller.power_off();
  controller.get_machine().get_storage().restore_snapshot(snapshot);
  co_await fault.wait_until_end();
  controller.power_on();
}

Task<> wipe_journal(Fault fault) { return replace_journal(fault, {}, /*reboots=*/false); }

// Without a reboot, only the partner can expose the loss of the last heartbeat interval's records.
Task<> roll_back_journal(Fault fault) {
  if (!fault.get_controller().is_running()) co_return;
  const StorageSnapshot snapshot =
      fault.get_controller().get_machine().get_storage().take_snapshot();
  co_await fault.wait_until_end();
  co_await replace_journal(fault, snapshot, fault.context.profile.fault_mode != FaultMode::kSingle);
}

Task<> power_off_shelf(Fault fault) {
  fault.get_shelf().power_off();
  if (fault.shelf_index < kQuorumShelfCount &&
      fault.context.random.draw_bool(kLogDamageProbability) &&
      fault.damage.try_damage_shelf(fault.shelf_index)) {
    damage_log_disk(fault.context, fault.shelf_index);
  }
  co_await fault.wait_until_end();
  fault.get_shelf().power_on();
}

Task<> inject_on_all_shelves(Task<> (*inject)(Fault), Fault fault) {
  std::vector<Task<>> faults(fault.get_shelf_count());
  for (fault.shelf_index = 0; fault.shelf_index < fault.get_shelf_count(); ++fault.shelf_index) {
    faults[fault.shelf_index] = inject(fault);
  }
  for (const Task<>& shelf_fault : faults) co_await shelf_fault;
}

Task<> power_off_all_shelves(Fault fault) { return inject_on_all_shelves(power_off_shelf, fault); }

// The second controller keeps its power unless the DamageBudget allows the loss of both journals.
Task<> power_off_site(Fault fault) {
  const Task<> shelf_outage = power_off_all_shelves(fault);
  const Task<> controller_outage = power_off_controller(fault);
  fault.controller_index = 1 - fault.controller_index;
  co_await power_off_controller(fault);
  co_await controller_outage;
  co_await shelf_outage;
}

Task<> start_after_delay(Task<> (*inject)(Fault), Fault fault, Duration delay) {
  if (delay > Duration::zero())
    co_await sleep_for(fault.context.cluster.get_operator_process(), delay);
  co_await inject(fault);
}

// Every machine of a random set loses power within a few round trips, and returns at its own time.
Task<> power_off_machines(Fault fault) {
  Random& random = fault.context.random;
  const double probability = random.choose_value({0.5, 0.8, 1.0});
  const Duration max_delay =
      random.draw_bool() ? Duration() : 4 * fault.context.profile.link.delay.max;
  const Duration max_duration = 2 * fault.duration;
  std::vector<Task<>> outages;
  const auto start_outage = [&](Task<> (*power_off)(Fault)) {
    if (!random.draw_bool(probability)) return;
    fault.duration = random.draw_duration({.max = max_duration});
    outages.push_back(
        start_after_delay(power_off, fault, random.draw_duration({.max = max_delay})));
  };
  for (size_t index = 0; index < kControllerCount; ++index) {
    fault.controller_index = 1 - fault.controller_index;
    start_outage(power_off_controller);
  }
  for (fault.shelf_index = 0; fault.shelf_index < fault.get_shelf_count(); ++fault.shelf_index) {
    start_outage(power_off_shelf);
  }
  for (const Task<>& outage : outages) co_await outage;
}

Task<> replace_shelf_files(Fault fault, StorageSnapshot snapshot) {
  fault.context.logger.log_info("replaces files of {}", fault.get_shelf().get_name());
  fault.get_shelf().kill();
  fault.get_shelf().get_storage().restore_snapshot(snapshot);
  if (fault.context.on_shelf_files_replaced) {
    fault.context.on_shelf_files_replaced(fault.get_shelf().get_storage());
  }
  co_await fault.wait_until_end();
  fault.get_shelf().start();
}

Task<> wipe_shelf(Fault fault) {
  const StorageSnapshot no_files;
  if (fault.damage.try_damage_shelf(fault.shelf_index))
    co_await replace_shelf_files(fault, no_files);
}

// Beside other faults, a rollback is covered only if the other shelves' records expose it. They
// always do for a data shelf, by its disks' write generations.
Task<> roll_back_shelf(Fault fault) {
  SimulatedCluster& cluster = fault.context.cluster;
  const StorageSnapshot snapshot = fault.get_shelf().get_storage().take_snapshot();
  const proto::MailboxRecord old_record = read_stored_record(fault.get_shelf());
  co_await fault.wait_until_end();
  const bool is_covered = fault.context.profile.fault_mode == FaultMode::kSingle ||
                          fault.shelf_index >= kQuorumShelfCount ||
                          is_rollback_detectable(cluster, fault.shelf_index, old_record);
  if (is_covered && fault.damage.try_damage_shelf(fault.shelf_index)) {
    co_await replace_shelf_files(fault, snapshot);
  }
}

Task<> wipe_disk(Fault fault, std::string path) {
  fault.context.logger.log_info("removes {}", path);
  fault.get_shelf().kill();
  fault.get_shelf().get_storage().remove_file(path);
  co_await fault.wait_until_end();
  fault.get_shelf().start();
}

Task<> wipe_mailbox_or_log_disk(Fault fault) {
  const std::string path =
      fault.get_shelf().get_disk_path(fault.context.random.draw_bool() ? "mailbox" : "log");
  if (fault.damage.try_damage_shelf(fault.shelf_index)) co_await wipe_disk(fault, path);
}

size_t draw_slot_index(const Fault& fault) {
  return fault.context.random.draw_below(fault.context.profile.get_pool().data_disks_per_shelf);
}

// Returns the path of a data disk in the fault's shelf, if the DamageBudget allows its loss.
std::optional<std::string> draw_data_disk_to_damage(const Fault& fault) {
  const size_t slot_index = draw_slot_index(fault);
  if (!fault.damage.try_damage_data_disk(fault.shelf_index, slot_index)) return std::nullopt;
  std::string path = fault.get_shelf().get_disk_path(fmt::format("data{}", slot_index));
  fault.context.logger.log_info("damages {}", path);
  return path;
}

Task<> wipe_data_disk(Fault fault) {
  const std::optional<std::string> path = draw_data_disk_to_damage(fault);
  if (path) co_await wipe_disk(fault, *path);
}

// The running shelf gives the disk a new ID, as for `pairstore disk replace`.
Task<> install_data_disk(Fault fault) {
  const size_t slot_index = draw_slot_index(fault);
  if (!fault.damage.try_damage_data_disk(fault.shelf_index, slot_index)) co_return;
  SimulatedCluster& cluster = fault.context.cluster;
  const ShelfRequest request{.disk_index = static_cast<uint16_t>(kFirstDataDiskIndex + slot_index),
                             .opcode = ShelfOpcode::kInstallDisk};
  const auto pending_request = send_shelf_request(cluster.get_operator_process(),
                                                  cluster.get_pool(), fault.shelf_index, request);
  co_await fault.wait_until_end();
}

Task<> corrupt_data_disk(Fault fault) {
  Storage& storage = fault.get_shelf().get_storage();
  const std::optional<std::string> path = draw_data_disk_to_damage(fault);
  if (!path || std::ranges::count(storage.list_paths(), *path) == 0) co_return;
  Random& random = fault.context.random;
  const double page_probability = random.draw_bool() ? 0.05 : 1.0;
  SimulatedFile& file = storage.get_file(*path);
  const FileSnapshot contents = file.take_snapshot();
  for (const auto& [page_index, page] : contents.pages) {
    const uint64_t offset = page_index * kBlockSize;
    if (offset >= kDiskLabelSize && random.draw_bool(page_probability)) {
      file.corrupt_bytes(offset + random.draw_below(kBlockSize));
    }
  }
}

Task<> apply_disk_conditions(Fault fault, DiskConditions conditions) {
  conditions.latency = fault.context.profile.disk.latency;
  if (conditions.bytes_per_second == 0)
    conditions.bytes_per_second = fault.context.profile.disk.bytes_per_second;
  fault.get_shelf().get_storage().get_conditions() = std::move(conditions);
  co_await fault.wait_until_end();
  fault.get_shelf().get_storage().get_conditions() = fault.context.profile.disk;
}

Task<> lose_or_misdirect_writes(Fault fault) {
  const std::optional<std::string> path = draw_data_disk_to_damage(fault);
  if (!path) co_return;
  const DiskConditions conditions{.lost_write_probability = 0.3,
                                  .misdirected_write_probability = 0.3,
                                  .failing_path_substring = *path};
  co_await apply_disk_conditions(fault, conditions);
}

Task<> fail_disk_operations(Fault fault) {
  Random& random = fault.context.random;
  DiskConditions conditions{
      .read_failure_probability = random.choose_value({0.0, 0.1, 1.0}),
      .write_failure_probability = random.choose_value({0.0, 0.1, 1.0}),
      .sync_failure_probability = random.choose_value({0.0, 0.3, 1.0}),
      .failing_path_substring = random.choose_value({"", "mailbox", "log", "data", "data0"})};
  // Unreadable mailbox and log disks count as lost. Data disks are beyond the budget in
  // fail_data_reads().
  if (conditions.read_failure_probability > 0 &&
      !fault.damage.try_damage_shelf(fault.shelf_index)) {
    conditions.read_failure_probability = 0;
  }
  fault.context.logger.log_info(
      "failure probabilities of '*{}*': read {}, write {}, sync {}",
      conditions.failing_path_substring, conditions.read_failure_probability,
      conditions.write_failure_probability, conditions.sync_failure_probability);
  return apply_disk_conditions(fault, conditions);
}

// Reads of the data disks fail in several shelves, beyond what the parity covers. Nothing is lost.
Task<> fail_data_reads(Fault fault) {
  Random& random = fault.context.random;
  const DiskConditions conditions{
      .read_failure_probability = random.choose_value({0.5, 0.8, 1.0}),
      .failing_path_substring = random.choose_value({"data", "data", "data0"})};
  fault.context.logger.log_info("reads of '*{}*' fail with probability {}",
                                conditions.failing_path_substring,
                                conditions.read_failure_probability);
  fault.context.may_reads_fail = true;
  std::vector<Task<>> failures(fault.get_shelf_count());
  for (fault.shelf_index = 0; fault.shelf_index < fault.get_shelf_count(); ++fault.shelf_index) {
    failures[fault.shelf_index] = apply_disk_conditions(fault, conditions);
  }
  for (const Task<>& failure : failures) co_await failure;
}

Task<> stall_disks(Fault fault) {
  fault.get_shelf().get_storage().set_stalled(true);
  co_await fault.wait_until_end();
  fault.get_shelf().get_storage().set_stalled(false);
}

Task<> throttle_shelf(Fault fault) {
  fault.get_shelf().set_data_write_limit(fault.context.random.draw_between(128 * kKiB, 2 * kMiB));
  co_await fault.wait_until_end();
  fault.get_shelf().set_data_write_limit(0);
}

Task<> cap_device_rate(Fault fault) {
  const DiskConditions conditions{.bytes_per_second =
                                      fault.context.random.draw_between(kMiB, 4 * kMiB)};
  return apply_disk_conditions(fault, conditions);
}

Task<> cap_all_device_rates(Fault fault) { return inject_on_all_shelves(cap_device_rate, fault); }

}  // namespace

std::vector<FaultType> list_storage_faults() {
  using enum FaultType::Scope;
  return {{"power_off_controller", power_off_controller},
          {"wipe_journal", wipe_journal},
          {"roll_back_journal", roll_back_journal},
          {"power_off_shelf", power_off_shelf},
          {"power_off_all_shelves", power_off_all_shelves, kMultiple},
          {"power_off_site", power_off_site, kMultiple},
          {"power_off_machines", power_off_machines, kMultiple},
          {"wipe_shelf", wipe_shelf},
          {"roll_back_shelf", roll_back_shelf},
          {"wipe_mailbox_or_log_disk", wipe_mailbox_or_log_disk},
          {"wipe_data_disk", wipe_data_disk},
          {"install_data_disk", install_data_disk},
          {"corrupt_data_disk", corrupt_data_disk},
          {"lose_or_misdirect_writes", lose_or_misdirect_writes},
          {"fail_disk_operations", fail_disk_operations},
          {"fail_data_reads", fail_data_reads, kMultiple},
          {"stall_disks", stall_disks},
          {"cap_device_rate", cap_device_rate},
          {"cap_all_device_rates", cap_all_device_rates},
          {"throttle_shelf", throttle_shelf, kMultiple}};
}

}  // namespace pairstore::simulation
