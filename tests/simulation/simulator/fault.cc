#include "simulation/simulator/fault.h"

#include "store/stripes/geometry.h"

namespace pairstore::simulation {

bool DamageBudget::try_damage_journal(size_t controller_index) {
  if (flipped_journal_index_ == 1 - controller_index) return false;
  if (!may_lose_both_journals_ && journals_.contains(1 - controller_index)) {
    return false;
  }
  journals_.insert(controller_index);
  return true;
}

bool DamageBudget::try_destroy_journal_device(size_t controller_index) {
  if ((!may_destroy_both_devices_ && devices_.contains(1 - controller_index)) ||
      !try_damage_journal(controller_index)) {
    return false;
  }
  devices_.insert(controller_index);
  return true;
}

bool DamageBudget::try_corrupt_local_log(size_t controller_index) {
  if (devices_.contains(1 - controller_index)) return false;
  may_destroy_both_devices_ = false;
  return try_destroy_journal_device(controller_index);
}

bool DamageBudget::try_flip_journal_bits(size_t controller_index) {
  const size_t other_index = 1 - controller_index;
  if (journals_.contains(other_index) || flipped_journal_index_ == other_index) return false;
  flipped_journal_index_ = controller_index;
  return true;
}

bool DamageBudget::try_damage_shelf(size_t shelf_index) {
  DiskSet disks;
  for (size_t slot_index = 0; slot_index < pool_.data_disks_per_shelf; ++slot_index) {
    disks.emplace(shelf_index, slot_index);
  }
  if (shelf_index_.value_or(shelf_index) != shelf_index || !try_damage_data_disks(disks)) {
    return false;
  }
  shelf_index_ = shelf_index;
  return true;
}

bool DamageBudget::try_damage_data_disk(size_t shelf_index, size_t slot_index) {
  return try_damage_data_disks({{shelf_index, slot_index}});
}

bool DamageBudget::try_damage_data_disks(DiskSet disks) {
  disks.insert(data_disks_.begin(), data_disks_.end());
  const bool is_one_shelf = disks.begin()->first == disks.rbegin()->first;
  const size_t parity_count = stripes::choose_geometry(pool_).columns_per_shelf;
  if (!is_one_shelf && disks.size() > parity_count) return false;
  data_disks_ = std::move(disks);
  return true;
}

Task<> Fault::wait_until_end() const {
  if (!has_round_ended) co_await round_end_condition.wait(duration);
  workload.start_burst();
}

}  // namespace pairstore::simulation
