#include "simulation/simulator/invariant_monitor.h"

namespace pairstore::simulation {

InvariantMonitor::InvariantMonitor(RunContext& context) : context_(context) {
  TestHooks& hooks = get_test_hooks();
  hooks.on_request_committed = std::bind_front(&InvariantMonitor::check_committed_request, this);
  hooks.on_shelf_write = [this](Epoch epoch) { get_current_storage().tag_next_write(epoch); };
  hooks.on_reservation_granted = [this](Epoch epoch) {
    Epoch& granted_epoch = granted_epochs_[&get_current_storage()];
    granted_epoch = std::max(granted_epoch, epoch);
  };
  context.on_shelf_files_replaced = std::bind_front(&InvariantMonitor::forget_sole_grants, this);
  for (size_t index = 0; index < context.cluster.get_shelf_count(); ++index) {
    Storage& storage = context.cluster.get_shelf(index).get_storage();
    storage.set_write_observer(
        [this, &storage](const std::string& path, uint64_t /*offset*/, ByteSpan /*data*/) {
          check_disk_write(storage, path);
        });
  }
}

InvariantMonitor::~InvariantMonitor() {
  TestHooks& hooks = get_test_hooks();
  hooks.on_request_committed = nullptr;
  hooks.on_shelf_write = hooks.on_reservation_granted = nullptr;
  context_.on_shelf_files_replaced = nullptr;
  for (size_t index = 0; index < context_.cluster.get_shelf_count(); ++index) {
    context_.cluster.get_shelf(index).get_storage().set_write_observer(nullptr);
  }
}

void InvariantMonitor::forget_committed_requests() {
  lsns_by_request_.clear();
  epochs_by_lsn_.clear();
}

void InvariantMonitor::check_committed_request(const CommittedRequest& request) {
  // The upper half can hold a timestamp, which must not make two records of one request distinct.
  const auto sequence_number = static_cast<uint32_t>(request.sequence_number);
  const RequestId id{request.client_id, sequence_number};
  if (const Lsn lsn = lsns_by_request_.emplace(id, request.lsn).first->second;
      request.client_id != 0 && lsn != request.lsn) {
    context_.report_violation(
        "applied twice: request {} of client {} is committed at LSNs {} and {}", sequence_number,
        request.client_id, lsn, request.lsn);
  }
  if (const Epoch epoch = epochs_by_lsn_.emplace(request.lsn, request.epoch).first->second;
      epoch != request.epoch) {
    context_.report_violation("lost commit: LSN {} is committed in epochs {} and {}", request.lsn,
                              epoch, request.epoch);
  }
}

void InvariantMonitor::check_disk_write(const Storage& storage, const std::string& path) {
  if (path.ends_with(Storage::kSubstituteSuffix)) {
    context_.report_violation("identity: a write changed {}, which is not the shelf's disk", path);
  }
  const Epoch epoch = storage.get_observed_write_tag();
  if (epoch != 0 && epoch < granted_epochs_[&storage]) {
    context_.report_violation("fencing: a write of epoch {} changed {} after epoch {} was granted",
                              epoch, path, granted_epochs_[&storage]);
  }
}

// An epoch above all that the other shelves have granted has had no owner, and its only record is
// lost with the files of storage.
void InvariantMonitor::forget_sole_grants(const Storage& storage) {
  Epoch highest_other_epoch = 0;
  for (const auto& [other, epoch] : granted_epochs_) {
    if (other != &storage) highest_other_epoch = std::max(highest_other_epoch, epoch);
  }
  granted_epochs_[&storage] = std::min(granted_epochs_[&storage], highest_other_epoch);
}

Storage& InvariantMonitor::get_current_storage() {
  return context_.world.find_current_process()->get_machine().get_storage();
}

}  // namespace pairstore::simulation
