#include "store/stripes/spare_requester.h"

#include "config/units.h"
#include "runtime/condition.h"

namespace pairstore::stripes {
namespace {

constexpr Duration kSpareCheckInterval = std::chrono::milliseconds(500);

}  // namespace

void SpareRequester::start_task() {
  if (environment_.pool.get_pair().has_devices()) task_ = run_checks();
}

Task<> SpareRequester::run_checks() {
  while (true) {
    co_await sleep_for(environment_.runtime, kSpareCheckInterval);
    // An installation briefly disconnects its shelf, so only one shelf is asked at a time.
    std::vector<size_t> due_indexes;
    for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
      if (update_history(index) && replacements_.can_replace(index)) due_indexes.push_back(index);
    }
    if (due_indexes.empty()) continue;
    const size_t index = due_indexes[request_count_++ % due_indexes.size()];
    if (!std::exchange(histories_[index].is_reported, true)) {
      environment_.logger.log_warning(
          "disk {} has failed; asking its shelf for a spare of at least {}",
          disks_.get_disk_name(index), format_size(disks_.get_required_size(index)));
    }
    environment_.disks.install_spare(disks_.get_disk(index).address,
                                     disks_.get_required_size(index));
  }
}

bool SpareRequester::update_history(size_t disk_index) {
  const Disk& disk = disks_.get_disk(disk_index);
  FailureHistory& history = histories_[disk_index];
  // The disks of an absent shelf have not failed.
  if (disk.role != ShelfRole::kActive ||
      (!disk.state.is_available && !disk.state.is_reported_failed) ||
      !environment_.pool.get_pair().shelves[disk.address.shelf_index].has_devices()) {
    return false;
  }
  if (disk.state.is_available && disk.state.disk_id != history.disk_id) {
    history = {.disk_id = disk.state.disk_id};
  }
  const bool has_failed = !disk.state.is_available ||
                          (!disk.is_replaced && (disk.record.is_failed != 0 || disk.is_suspended ||
                                                 disk.queue.is_unreadable()));
  const Duration delay = environment_.pool.get_settings().rebuild.spare_delay;
  history.failed_time =
      std::clamp(history.failed_time + (has_failed ? kSpareCheckInterval : -kSpareCheckInterval),
                 Duration::zero(), delay);
  if (history.failed_time == Duration::zero()) history.is_reported = false;
  return has_failed && history.failed_time == delay;
}

}  // namespace pairstore::stripes
