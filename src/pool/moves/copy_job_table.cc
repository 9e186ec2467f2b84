#include "pool/moves/copy_job_table.h"

#include "protocol/move_rules.h"

namespace pairstore {

void CopyJobTable::submit_job(const proto::MoveQuery& query, Callback<Status> on_complete) {
  const proto::CopyJob& request = query.copy_job();
  Round& round = rounds_[{query.move_id(), query.round()}];
  round.first_unanswered = std::max(round.first_unanswered, request.first_unanswered());
  round.jobs.erase(round.jobs.begin(), round.jobs.lower_bound(round.first_unanswered));
  if (request.number() < round.first_unanswered ||
      request.number() - round.first_unanswered >= kMaxCopyJobCount) {
    on_complete(make_error(ErrorCode::kStaleRequest,
                           "copy job {} is outside the window that starts at {}", request.number(),
                           round.first_unanswered));
    return;
  }
  std::shared_ptr<Job>& job = round.jobs[request.number()];
  if (job && job->result) {
    on_complete(*job->result);
    return;
  }
  const bool is_new = !job;
  if (is_new) job = std::make_shared<Job>();
  job->waiters.push_back(std::move(on_complete));
  if (!is_new) return;
  executor_(query, [job, lifetime = lifetime_.make_observer()](const Status& status) {
    if (lifetime.expired()) return;
    job->result = status;
    for (Callback<Status>& waiter : std::exchange(job->waiters, {})) waiter(status);
  });
}

void CopyJobTable::remove_rounds(
    const std::function<bool(uint64_t move_id, uint64_t round)>& is_current) {
  std::erase_if(rounds_, [&](const auto& entry) { return !std::apply(is_current, entry.first); });
}

}  // namespace pairstore
