#include "controller/copier_thread.h"

#include <fmt/format.h>

namespace pairstore {
namespace {

SenderAssignments list_sender_assignments(const PoolState& state) {
  const VolumeCatalog& catalog = state.get_catalog();
  const auto& records = state.get_manager_records().get_records();
  SenderAssignments assignments;
  for (const auto& [name, volume_ids] : catalog.get_protection_index().get_replications()) {
    const auto& membership = catalog.find_by_id(*volume_ids.begin())->protection().replication();
    if (membership.role() == proto::ReplicationMembership::REPLICA) continue;
    const auto record = records.find(kRemotePrefix + membership.remote_name());
    assignments[name] = {.remote_name = membership.remote_name(),
                         .remote_record = record == records.end() ? "" : record->second.value(),
                         .fingerprint = fmt::format("{} {}", fmt::join(volume_ids, ","),
                                                    membership.SerializeAsString())};
  }
  return assignments;
}

}  // namespace

CopierThread::~CopierThread() {
  if (!worker_) return;
  worker_->run_on_worker([this] {
    senders_.reset();
    move_copier_.reset();
  });
}

void CopierThread::update_senders(const PoolState* state) {
  const auto version =
      state == nullptr ? std::nullopt : std::optional(state->get_metadata_version());
  if (std::exchange(metadata_version_, version) == version) return;
  SenderAssignments assignments;
  if (state != nullptr) assignments = list_sender_assignments(*state);
  if (assignments == assignments_) return;
  if (const Status status = start_thread(); !status) {
    logger_.log_error("cannot send replications: {}", status.error().message);
    return;
  }
  assignments_ = assignments;
  worker_->post_to_worker([this, &worker = *worker_, assignments = std::move(assignments)] {
    if (assignments.empty()) {
      senders_.reset();
      return;
    }
    if (!senders_) senders_ = std::make_unique<SenderSet>(worker.get_runtime(), pool_, core_count_);
    senders_->assign_replications(assignments);
  });
}

void CopierThread::execute_copy_job(proto::MoveQuery query, Callback<Status> on_complete) {
  if (const Status status = start_thread(); !status) {
    on_complete(status);
    return;
  }
  auto post_result = [&worker = *worker_, lifetime = lifetime_.make_observer(),
                      on_complete = std::move(on_complete)](Status status) mutable {
    worker.post_to_parent(
        [lifetime, on_complete = std::move(on_complete), status = std::move(status)]() mutable {
          if (!lifetime.expired()) on_complete(std::move(status));
        });
  };
  worker_->post_to_worker([this, &worker = *worker_, query = std::move(query),
                           post_result = std::move(post_result)]() mutable {
    if (!move_copier_) move_copier_ = std::make_unique<MoveCopier>(worker.get_runtime(), pool_);
    move_copier_->start_job(std::move(query), std::move(post_result));
  });
}

Status CopierThread::start_thread() {
  if (worker_) return {};
  auto worker = runtime_.start_worker();
  if (!worker) return forward_error(worker);
  worker_ = std::move(*worker);
  worker_->set_name("copier");
  return {};
}

}  // namespace pairstore
