#include "pool/requests/admission_queue.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// An idle volume may use this much of its limit at once.
constexpr Duration kLimitBurst = std::chrono::milliseconds(100);
constexpr Duration kMinPacingWindow = std::chrono::milliseconds(50);
constexpr Duration kPacingBurst = std::chrono::milliseconds(1);
// Paced requests are admitted this far ahead of the rate, so that they share system calls.
constexpr Duration kPacingInterval = std::chrono::milliseconds(1);
// A request that overtakes the whole queue is within its fair share, and does not wait for the next
// interval.
constexpr Duration kMaxOvertakingLead = std::chrono::milliseconds(25);
constexpr uint64_t kMaxAdmittedBytesPerIteration = 256 * kKiB;

bool is_block_write(const HostRequest& request) {
  return request.opcode == HostOpcode::kWrite || request.opcode == HostOpcode::kZero;
}

bool has_rate_limit(const proto::VolumeLimits& limits) {
  return limits.requests_per_second() != 0 || limits.bytes_per_second() != 0;
}

uint64_t get_transferred_bytes(const HostRequest& request) {
  return request.opcode == HostOpcode::kZero ? 0 : request.length;
}

}  // namespace

AdmissionQueue::LimitedVolume::LimitedVolume(const proto::VolumeLimits& limits)
    : requests_per_second(limits.requests_per_second()),
      bytes_per_second(limits.bytes_per_second()),
      limiter(kLimitBurst) {}

bool AdmissionQueue::LimitedVolume::has_rates_of(const proto::VolumeLimits& limits) const {
  return requests_per_second == limits.requests_per_second() &&
         bytes_per_second == limits.bytes_per_second();
}

void AdmissionQueue::LimitedVolume::charge_request(const HostRequest& request, TimePoint now) {
  limiter.charge_cost(std::max(divide_by_rate(1, requests_per_second),
                               divide_by_rate(get_transferred_bytes(request), bytes_per_second)),
                      now);
}

AdmissionQueue::AdmissionQueue(const Dependencies& dependencies)
    : dependencies_(dependencies),
      clock_(dependencies.clock),
      catalog_(dependencies.state.get_catalog()),
      timer_(clock_.create_timer([this] { admit_queued_requests(); })) {}

void AdmissionQueue::submit_request(const RequestContext& context, RequestPayload payload) {
  if (dependencies_.write_path.try_answer_without_record(context)) return;
  QueuedRequest request{
      .context = context, .payload = std::move(payload), .arrival_index = arrival_count_++};
  const proto::VolumeLimits& limits = catalog_.get_limits(context.request.volume_id);
  if (LimitedVolume* volume = find_or_add_limited_volume(context, limits)) {
    const TimePoint now = clock_.get_time();
    const TimePoint ready_time = volume->limiter.get_ready_time();
    if (!volume->requests.empty() || ready_time > now) {
      record_probe("volume.throttled");
      request.payload.retain();
      volume->requests.push_back(std::move(request));
      release_times_.emplace(ready_time, context.request.volume_id);
      schedule_admission_at(ready_time);
      return;
    }
    volume->charge_request(context.request, now);
  }
  admit_request(request, get_volume_weight(limits));
}

void AdmissionQueue::cancel_requests(uint64_t connection_id) {
  cancelled_before_[connection_id] = arrival_count_;
  schedule_admission();
}

void AdmissionQueue::admit_queued_requests() {
  remove_cancelled_requests();
  apply_changed_limits();
  fair_queue_.resume_volumes();
  admit_in_fair_order();
  release_limited_requests();
}

void AdmissionQueue::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  admit_queued_requests();
}

AdmissionQueue::LimitedVolume* AdmissionQueue::find_or_add_limited_volume(
    const RequestContext& context, const proto::VolumeLimits& limits) {
  if (!has_rate_limit(limits)) return nullptr;
  const HostRequest& request = context.request;
  const bool is_write = is_block_write(request);
  const bool is_host_read =
      request.opcode == HostOpcode::kRead && !dependencies_.exports.is_from_mover(request);
  // A request that will be refused must not be charged to the volume.
  if (!(is_write || is_host_read) || !dependencies_.state.get_access().check_mapping(
                                         context.credential_id, request.volume_id, is_write)) {
    return nullptr;
  }
  return &limited_volumes_.try_emplace(request.volume_id, limits).first->second;
}

// What was charged at the old rates is forgotten, so a change takes effect at once.
void AdmissionQueue::apply_changed_limits() {
  const uint64_t metadata_version = dependencies_.state.get_metadata_version();
  if (std::exchange(limits_metadata_version_, metadata_version) == metadata_version) return;
  const TimePoint now = clock_.get_time();
  for (auto& [volume_id, volume] : limited_volumes_) {
    const proto::VolumeLimits& limits = catalog_.get_limits(volume_id);
    if (volume.has_rates_of(limits)) continue;
    release_times_.erase({volume.limiter.get_ready_time(), volume_id});
    volume.requests_per_second = limits.requests_per_second();
    volume.bytes_per_second = limits.bytes_per_second();
    volume.limiter.reset_balance(now);
    if (!volume.requests.empty()) release_times_.emplace(now, volume_id);
  }
  std::erase_if(limited_volumes_, [this](const auto& entry) {
    return entry.second.requests.empty() && !has_rate_limit(catalog_.get_limits(entry.first));
  });
}

void AdmissionQueue::release_limited_requests() {
  if (release_times_.empty()) return;
  const TimePoint now = clock_.get_time();
  uint64_t released_bytes = 0;
  while (!release_times_.empty() && release_times_.begin()->first <= now &&
         released_bytes < kMaxAdmittedBytesPerIteration) {
    const VolumeId volume_id = release_times_.begin()->second;
    release_times_.erase(release_times_.begin());
    LimitedVolume& volume = limited_volumes_.at(volume_id);
    QueuedRequest request = std::move(volume.requests.front());
    volume.requests.pop_front();
    released_bytes += get_record_size(get_transferred_bytes(request.context.request));
    if (!dependencies_.write_path.try_answer_without_record(request.context)) {
      volume.charge_request(request.context.request, now);
      admit_request(request, get_volume_weight(catalog_.get_limits(volume_id)));
    }
    if (!volume.requests.empty())
      release_times_.emplace(volume.limiter.get_ready_time(), volume_id);
  }
  if (!release_times_.empty()) schedule_admission_at(release_times_.begin()->first);
}

void AdmissionQueue::admit_request(QueuedRequest& request, uint64_t weight) {
  const HostRequest& header = request.context.request;
  dependencies_.checkpointer.get_priority().record_request(header);
  if (header.opcode == HostOpcode::kRead) {
    clock_.request_polling();
    dependencies_.read_path.handle_read(request.context);
    return;
  }
  WritePath::Outcome outcome = WritePath::Outcome::kPoolMustWait;
  if (fair_queue_.is_next(header.volume_id, request.payload.size(), weight)) {
    outcome =
        try_admit_request(request, fair_queue_.is_empty() ? kPacingInterval : kMaxOvertakingLead);
  }
  if (outcome == WritePath::Outcome::kExecuted) {
    fair_queue_.record_bypass(request.payload.size(), weight);
    clock_.request_polling();
    return;
  }
  fair_queue_.push_request(request.context, std::move(request.payload), weight,
                           request.arrival_index);
  if (outcome == WritePath::Outcome::kVolumeMustWait) fair_queue_.suspend_volume(header.volume_id);
}

void AdmissionQueue::admit_in_fair_order() {
  const JournalRing& ring = dependencies_.state.get_ring();
  const uint64_t end_offset = ring.get_head().offset + kMaxAdmittedBytesPerIteration;
  while (!fair_queue_.is_empty()) {
    if (ring.get_head().offset >= end_offset) {
      schedule_admission();
      return;
    }
    const QueuedRequest& front = fair_queue_.get_front();
    const WritePath::Outcome outcome =
        dependencies_.write_path.try_answer_without_record(front.context)
            ? WritePath::Outcome::kExecuted
            : try_admit_request(front, kPacingInterval);
    if (outcome == WritePath::Outcome::kPoolMustWait) return;
    if (outcome == WritePath::Outcome::kExecuted) {
      fair_queue_.pop_front();
    } else {
      fair_queue_.suspend_volume(front.context.request.volume_id);
    }
  }
}

WritePath::Outcome AdmissionQueue::try_admit_request(const QueuedRequest& request,
                                                     Duration max_lead) {
  if (is_paused_) return WritePath::Outcome::kPoolMustWait;
  const HostRequest& header = request.context.request;
  if (pacing_ && pacing_->get_delay(clock_.get_wake_time()) > max_lead) {
    record_probe("write.paced");
    schedule_admission_at(pacing_->get_ready_time());
    return WritePath::Outcome::kPoolMustWait;
  }
  if (const auto end_time = dependencies_.exports.find_end_of_write_delay(header)) {
    record_probe("move.write_delayed");
    schedule_admission_at(*end_time);
    return WritePath::Outcome::kVolumeMustWait;
  }
  if (!request.payload.is_intact()) {
    dependencies_.replies.send_immediate_reply(
        request.context,
        make_error(ErrorCode::kUnavailable,
                   "the payload of request {} was corrupted in the controller's memory; resend it",
                   header.sequence_number));
    return WritePath::Outcome::kExecuted;
  }
  const WritePath::Outcome outcome =
      dependencies_.write_path.try_execute(request.context, request.payload.get_bytes());
  if (outcome != WritePath::Outcome::kExecuted) return outcome;
  charge_pacing(get_record_size(request.payload.size()));
  // A command can change a limit, end a move or reserve space.
  if (header.opcode == HostOpcode::kCommand) schedule_admission();
  return outcome;
}

// Above half full, the remaining space is spread over the duration of one checkpoint. The rate
// then falls as the journal fills, and meets the drain rate when one generation's space is left.
void AdmissionQueue::charge_pacing(uint64_t record_size) {
  if (!dependencies_.state.get_ring().is_half_full()) {
    pacing_.reset();
    return;
  }
  const Duration pacing_window =
      std::max(dependencies_.checkpointer.get_checkpoint_duration(), kMinPacingWindow);
  const double share =
      static_cast<double>(record_size) /
      static_cast<double>(dependencies_.writer.get_available_bytes() + record_size);
  if (!pacing_) pacing_.emplace(kPacingBurst);
  pacing_->charge_cost(
      std::min(std::chrono::duration_cast<Duration>(pacing_window * share), kMinPacingWindow),
      clock_.get_wake_time());
}

void AdmissionQueue::remove_cancelled_requests() {
  if (cancelled_before_.empty()) return;
  std::vector<RequestContext> cancelled_contexts;
  const auto collect_if_cancelled = [&](const QueuedRequest& request) {
    const auto entry = cancelled_before_.find(request.context.connection_id);
    if (entry == cancelled_before_.end() || request.arrival_index >= entry->second) return false;
    cancelled_contexts.push_back(request.context);
    return true;
  };
  fair_queue_.remove_requests(collect_if_cancelled);
  for (auto entry = release_times_.begin(); entry != release_times_.end();) {
    std::deque<QueuedRequest>& requests = limited_volumes_.at(entry->second).requests;
    std::erase_if(requests, collect_if_cancelled);
    entry = requests.empty() ? release_times_.erase(entry) : std::next(entry);
  }
  cancelled_before_.clear();
  for (const RequestContext& context : cancelled_contexts) {
    record_probe("request.cancelled");
    dependencies_.replies.send_immediate_reply(
        context, make_error(ErrorCode::kCancelled, "connection {} ended before admission",
                            context.connection_id));
  }
}

void AdmissionQueue::schedule_admission_at(TimePoint time) {
  if (timer_->is_pending() && timer_expiry_time_ <= time) return;
  const TimePoint now = clock_.get_time();
  timer_expiry_time_ = std::max(time, now + kYieldDelay);
  timer_->start(timer_expiry_time_ - now);
}

}  // namespace pairstore
