#include "pool/requests/scheduler.h"

#include "pool/checkpoint_backlog.h"
#include "pool/journal_reserve.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

constexpr Duration kSuspensionPollInterval = std::chrono::milliseconds(100);
// A request that accepts deferral waits at most this long for its volume's limit.
constexpr Duration kMaxUndeferredDelay = std::chrono::milliseconds(20);
constexpr Duration kYieldReportDuration = std::chrono::minutes(1);
constexpr uint64_t kMaxStartedWorkPerIteration = 256 * kKiB;
constexpr uint64_t kMinJournalWindowSize = kMiB;
constexpr uint64_t kJournalWindowTaperSize = 4 * kMiB;
// Holds most of the reads that have accumulated during a takeover.
constexpr uint64_t kMinStoreWindowSize = 4 * kMiB;
// A read can wait indefinitely for the repair of its data, and must not hold a window that long.
constexpr Duration kStoreWindowLifetime = std::chrono::seconds(4);
// By then the running checkpoint shows whether the disks can drain the waiting writes in time.
constexpr Duration kLongWait = std::chrono::seconds(5);

std::unexpected<Error> make_deferral_error(Duration delay) {
  return make_error(ErrorCode::kDeferred, "{}", delay / std::chrono::microseconds(1));
}

bool is_deferrable_io(const HostRequest& request) {
  return (request.flags & kAcceptsDeferralFlag) != 0 &&
         (request.opcode == HostOpcode::kRead || is_block_change(request.opcode));
}

// The client repeats a write that was refused as suspended, and the repetition uses its turn.
void charge_limit(VolumeLimit& limit, const HostRequest& request, const HostSessionTable& sessions,
                  TimePoint now) {
  if (is_block_change(request.opcode)) {
    const auto result = sessions.find_result(request.client_id, request.sequence_number);
    if (result && *result == ErrorCode::kWritesSuspended) return;
  }
  limit.charge_request(request, now);
}

}  // namespace

Scheduler::Scheduler(const Dependencies& dependencies)
    : dependencies_(dependencies),
      clock_(dependencies.clock),
      catalog_(dependencies.state.get_catalog()),
      journal_{
          .queue = FairQueue(std::bind_front(&Scheduler::classify_request, this)),
          .throughput_window = ThroughputWindow(kMinJournalWindowSize, kJournalWindowTaperSize)},
      store_{.queue = FairQueue(std::bind_front(&Scheduler::classify_request, this)),
             .throughput_window = ThroughputWindow(kMinStoreWindowSize),
             .window_start_time = clock_.get_wake_time()},
      pacer_(clock_),
      bulk_pacer_(clock_, /*follows_other_pacer=*/true),
      timer_(clock_.create_timer([this] { start_waiting_requests(); })) {}

bool Scheduler::submit_request(const RequestContext& context, RequestPayload payload) {
  const HostRequest& header = context.request;
  const RequestCost cost = get_request_cost(header);
  if (cost.uses_journal && dependencies_.write_path.try_answer_without_record(context))
    return false;
  const uint64_t weight = get_volume_weight(catalog_.get_limits(header.volume_id));
  QueuedRequest request{
      .context = context,
      .payload = std::move(payload),
      .arrival_index = arrival_count_++,
      .weighted_work = static_cast<double>(cost.work) / static_cast<double>(weight)};
  request.context.stage = RequestStage::kWaiting;
  loads_.add_request(header.volume_id, cost.work, clock_.get_wake_time());

  VolumeLimit* limit = find_limit(context);
  request.context.can_wait_for_limit |= limit == nullptr;
  Resource& resource = get_resource(cost);
  FairQueue& queue = resource.queue;
  const size_t waiting_count = queue.get_flow_length(request.context);
  std::optional<Attempt> attempt;
  if (limit != nullptr) attempt = check_limit(request, *limit, waiting_count);
  if (attempt && attempt->kind == Attempt::kDone) return false;
  if (!attempt && waiting_count == 0) {
    attempt = try_start_request(request, limit, /*is_arrival=*/true);
    if (attempt->kind == Attempt::kDone) {
      queue.record_bypass(request);
      // The latency windows have grown with it.
      if (resource.unrestricted_work > LatencyWindow::kMinSize && !queue.is_empty())
        schedule_start();
      return false;
    }
  }
  // The other volumes of its connection must not wait for the limit.
  const bool is_exempt =
      limit != nullptr && context.is_from_stock_host && context.can_wait_for_limit;
  request.context.is_exempt_from_flow_control = is_exempt;
  queue.push_request(std::move(request), attempt.value_or(Attempt{Attempt::kSkip}));
  if (waiting_count == 0) schedule_start();
  return is_exempt;
}

void Scheduler::cancel_requests(uint64_t connection_id) {
  cancelled_before_[connection_id] = arrival_count_;
  schedule_start();
}

void Scheduler::handle_reply(const RequestContext& context) {
  if (context.stage == RequestStage::kUnscheduled) return;
  const RequestCost cost = get_request_cost(context.request);
  loads_.remove_request(context.request.volume_id, cost.work);
  if (context.stage == RequestStage::kWaiting) return;
  Resource& resource = get_resource(cost);
  const TimePoint now = clock_.get_wake_time();
  remove_from_windows(context, cost);
  resource.throughput_window.record_completion(get_record_size(cost.transferred_bytes), now);
  if (context.stage == RequestStage::kInLatencyWindow) {
    resource.latency_windows[cost.is_large].record_completion(cost.work, context.start_time, now);
  }
  if (!resource.queue.is_empty()) schedule_start();
}

void Scheduler::handle_checkpoint() {
  pacer_.handle_checkpoint();
  bulk_pacer_.handle_checkpoint();
  schedule_retry();
}

void Scheduler::schedule_retry() {
  is_retry_due_ = true;
  schedule_start();
}

void Scheduler::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  schedule_retry();
}

bool Scheduler::is_pacing_writes() const {
  // Covers the gaps between the delays of a paced load.
  constexpr Duration kPacingReportDuration = std::chrono::milliseconds(50);
  const JournalRing& ring = dependencies_.state.get_ring();
  // Pacing levels off at three quarters. Beyond that, writes can wait for space instead.
  return ring.get_used_bytes() > ring.get_usable_bytes() / 4 * 3 ||
         (pacing_end_time_ && clock_.get_time() < *pacing_end_time_ + kPacingReportDuration);
}

std::vector<VolumeId> Scheduler::list_yielding_volumes() const {
  std::vector<VolumeId> volume_ids;
  const TimePoint earliest_time = clock_.get_time() - kYieldReportDuration;
  for (const auto& [volume_id, limit] : limits_) {
    if (limit.get_last_yield_time() > earliest_time) volume_ids.push_back(volume_id);
  }
  return volume_ids;
}

RequestClass Scheduler::classify_request(const RequestContext& context) const {
  const RequestCost cost = get_request_cost(context.request);
  if (!loads_.has_lighter_neighbour(context.request.volume_id, cost)) {
    return RequestClass::kUnrestricted;
  }
  return cost.is_large ? RequestClass::kLargeRestricted : RequestClass::kSmallRestricted;
}

VolumeLimit* Scheduler::find_limit(const RequestContext& context) {
  const HostRequest& request = context.request;
  const proto::VolumeLimits& limits = catalog_.get_limits(request.volume_id);
  if (!VolumeLimit::has_rate_limit(limits)) return nullptr;
  const bool is_write = is_block_change(request.opcode);
  const bool is_host_read =
      request.opcode == HostOpcode::kRead && !dependencies_.exports.is_from_mover(request);
  // A request that will be refused must not be charged to the volume.
  if (!(is_write || is_host_read) || !dependencies_.state.get_access().check_mapping(
                                         context.credential_id, request.volume_id, is_write)) {
    return nullptr;
  }
  VolumeLimit& limit = limits_[request.volume_id];
  limit.set_limits(limits, clock_.get_time());
  return &limit;
}

// A long wait in the controller would hold the flow control and the sequence numbers that the
// volumes of a connection share. So a client that can wait by itself is told when its turn comes.
std::optional<Attempt> Scheduler::check_limit(const QueuedRequest& request, VolumeLimit& limit,
                                              size_t waiting_count) {
  const RequestContext& context = request.context;
  const TimePoint now = clock_.get_time();
  TimePoint start_time = limit.reserve_turn(context, now);
  if (start_time <= now) return std::nullopt;
  start_time += waiting_count * limit.get_duration(context.request);
  const Duration max_delay = context.can_wait_for_limit ? kMaxUndeferredDelay : Duration::zero();
  if ((context.request.flags & kAcceptsDeferralFlag) != 0 &&
      start_time > context.arrival_time + max_delay) {
    record_probe("volume.deferred");
    const Duration delay = std::max(start_time - now - (max_delay / 2), Duration::zero());
    dependencies_.replies.send_immediate_reply(context, make_deferral_error(delay));
    return Attempt{Attempt::kDone};
  }
  if (context.is_from_stock_host) {
    start_time = std::min(start_time, context.arrival_time + kMaxStockHostDelay);
  }
  if (start_time <= now || !context.can_wait_for_limit) return std::nullopt;
  record_probe("volume.throttled");
  return Attempt{Attempt::kSleep, start_time};
}

Attempt Scheduler::try_start_request(QueuedRequest& request, VolumeLimit* limit, bool is_arrival) {
  RequestContext& context = request.context;
  const RequestCost cost = get_request_cost(context.request);
  Resource& resource = get_resource(cost);
  const TimePoint now = clock_.get_wake_time();

  // 1. Its turn, if it competes with the waiting requests for a window or for the journal's space.
  const bool is_heavy = loads_.has_lighter_neighbour(context.request.volume_id, cost);
  const bool is_overtaking = is_arrival && !resource.queue.is_empty();
  // The requests that wait for the journal's space may need a deletion in order to get it.
  const bool is_urgent = resource.is_stopped && !is_paused_ && cost.uses_journal &&
                         WritePath::is_for_deletion(context, request.payload.get_bytes());
  if (is_overtaking && !is_urgent && (is_heavy || resource.is_stopped || resource.is_deferred) &&
      !resource.queue.is_next(request)) {
    return {Attempt::kSkip};
  }

  // 2. The requests in flight.
  LatencyWindow& latency_window = resource.latency_windows[cost.is_large];
  if (is_heavy && !latency_window.check_space(resource.unrestricted_work)) {
    record_probe("request.waits_for_latency_window");
    return {Attempt::kSkip};
  }
  const bool is_small = cost.transferred_bytes <= CheckpointPriority::kMaxSmallRequestSize;
  if (resource.throughput_window.is_full(now, /*may_exceed=*/is_small && is_arrival)) {
    record_probe("request.waits_for_throughput_window");
    return {Attempt::kStop};
  }

  // 3. The journal's drain rate, and a move of the volume.
  if (must_wait_for_import(context.request)) {
    if (!is_deferrable_io(context.request)) return {Attempt::kSleep, now + kSuspensionPollInterval};
    // A wait here would stall the other volumes of the session. See check_limit().
    dependencies_.replies.send_immediate_reply(context,
                                               make_deferral_error(kSuspensionPollInterval));
    return {Attempt::kDone};
  }
  if (cost.uses_journal && !is_urgent) {
    if (const auto attempt = check_journal(request, is_overtaking, is_heavy && cost.is_bulk_write))
      return *attempt;
  }

  // 4. Journal space, pool space and the limit on generations. The reply can precede the return.
  context.stage = is_heavy ? RequestStage::kInLatencyWindow : RequestStage::kStarted;
  context.start_time = std::max(now, resource.window_start_time);
  resource.throughput_window.add_request(get_record_size(cost.transferred_bytes), now);
  if (is_heavy) {
    latency_window.add_request(cost.work);
  } else {
    resource.unrestricted_work += cost.work;
  }
  const bool is_suspended = !is_arrival && is_write_suspended(context.request);
  if (const AdmissionResult result = execute_request(request, cost);
      result != AdmissionResult::kAdmitted) {
    remove_from_windows(context, cost);
    context.stage = RequestStage::kWaiting;
    return {result == AdmissionResult::kFlowMustWait ? Attempt::kSleep : Attempt::kStop};
  }
  // At the end of the queue, the repeated write could be suspended again before each of its turns.
  if (is_suspended) return {Attempt::kRepeat};
  if (limit != nullptr) {
    charge_limit(*limit, context.request, dependencies_.state.get_sessions(), clock_.get_time());
  }
  dependencies_.checkpointer.record_request(context.request);
  clock_.request_polling();
  return {Attempt::kDone};
}

bool Scheduler::is_write_suspended(const HostRequest& request) const {
  return is_block_change(request.opcode) &&
         !dependencies_.state.get_access().get_writer_sessions().check_write(
             request.client_id, request.sequence_number);
}

// The refusal of a suspended write lets its client repeat it as one that can be deferred.
bool Scheduler::must_wait_for_import(const HostRequest& request) const {
  return dependencies_.state.get_imports().is_volume_suspended(request.volume_id) &&
         !is_write_suspended(request);
}

std::optional<Attempt> Scheduler::check_journal(const QueuedRequest& request, bool is_overtaking,
                                                bool is_bulk) {
  if (is_paused_) return Attempt{Attempt::kStop};
  if (const auto end_time = is_bulk ? bulk_pacer_.find_end_of_delay(false, false) : std::nullopt) {
    record_probe("write.paced_as_bulk");
    pacing_end_time_ = end_time;
    return Attempt{Attempt::kSleep, *end_time};
  }
  const bool is_small = request.payload.size() <= CheckpointPriority::kMaxSmallRequestSize;
  if (const auto end_time = pacer_.find_end_of_delay(is_overtaking, is_small)) {
    record_probe("write.paced");
    pacing_end_time_ = end_time;
    schedule_start(*end_time);
    return Attempt{Attempt::kStop};
  }
  const auto end_time = dependencies_.exports.find_end_of_write_delay(request.context.request);
  if (!end_time) return std::nullopt;
  record_probe("move.write_delayed");
  return Attempt{Attempt::kSleep, *end_time};
}

AdmissionResult Scheduler::execute_request(const QueuedRequest& request, const RequestCost& cost) {
  const RequestContext& context = request.context;
  if (!request.payload.is_intact()) {
    dependencies_.replies.send_immediate_reply(
        context,
        make_error(ErrorCode::kUnavailable,
                   "the payload of request {} was corrupted in the controller's memory; resend it",
                   context.request.sequence_number));
    return AdmissionResult::kAdmitted;
  }
  const ByteSpan payload = request.payload.get_bytes();
  if (!cost.uses_journal) return dependencies_.read_path.execute_request(context, payload);
  const uint64_t allocation_bytes = dependencies_.state.get_allocation_bytes();
  const JournalRing& ring = dependencies_.state.get_ring();
  const uint64_t head_offset = ring.get_head().offset;
  const AdmissionResult result = dependencies_.write_path.try_execute(context, request.payload);
  if (result != AdmissionResult::kAdmitted) return result;
  // The record of a refusal has no payload.
  const uint64_t record_size =
      std::min(get_record_size(payload.size()), ring.get_head().offset - head_offset);
  charge_pacers(
      std::max(record_size, dependencies_.state.get_allocation_bytes() - allocation_bytes),
      cost.is_bulk_write && context.stage == RequestStage::kInLatencyWindow, get_min_rate(context));
  // A command can change a limit, end a move or reserve space.
  if (context.request.opcode == HostOpcode::kCommand) schedule_retry();
  return result;
}

uint64_t Scheduler::get_min_rate(const RequestContext& context) const {
  if (clock_.get_wake_time() - context.arrival_time < kLongWait) return 0;
  return get_min_admission_rate(dependencies_.state.get_ring(), journal_.queue.get_payload_bytes(),
                                dependencies_.writer.get_max_generation_size(),
                                dependencies_.checkpointer.get_expected_duration());
}

// Bulk writes beside a lighter volume level off at about a quarter of the journal, so that the rest
// absorbs the bursts of other writes.
void Scheduler::charge_pacers(uint64_t size_bytes, bool is_bulk, uint64_t min_bytes_per_second) {
  if (size_bytes == 0) return;
  const JournalRing& ring = dependencies_.state.get_ring();
  const uint64_t usable_bytes = ring.get_usable_bytes();
  const uint64_t backlog_bytes = get_checkpoint_backlog(dependencies_.state);
  // A backlog beyond max_backlog shrinks, while writes keep 3/4 of the drain rate.
  const uint64_t min_available_bytes = dependencies_.writer.get_checkpoint_size() / 4 * 3;
  const auto charge_pacer = [&](JournalPacer& pacer, uint64_t min_backlog, uint64_t max_backlog) {
    if (backlog_bytes < min_backlog) {
      pacer.stop_pacing();
      return;
    }
    const uint64_t available_bytes =
        std::max(max_backlog - std::min(max_backlog, backlog_bytes), min_available_bytes);
    pacer.charge_record(size_bytes,
                        std::min(available_bytes, dependencies_.writer.get_available_bytes()),
                        dependencies_.checkpointer.get_pacing_window(), min_bytes_per_second);
  };
  charge_pacer(pacer_, usable_bytes / 2, usable_bytes);
  if (is_bulk) charge_pacer(bulk_pacer_, get_min_paced_backlog(ring), usable_bytes / 3);
}

void Scheduler::remove_from_windows(const RequestContext& context, const RequestCost& cost) {
  Resource& resource = get_resource(cost);
  if (context.start_time < resource.window_start_time) return;
  resource.throughput_window.remove_request(get_record_size(cost.transferred_bytes));
  if (context.stage == RequestStage::kInLatencyWindow) {
    resource.latency_windows[cost.is_large].remove_request(cost.work);
  } else {
    resource.unrestricted_work -= cost.work;
  }
}

void Scheduler::start_waiting_requests() {
  remove_cancelled_requests();
  const TimePoint now = clock_.get_wake_time();
  loads_.advance_time(now);
  if (now - store_.window_start_time >= kStoreWindowLifetime) {
    // Later than the requests that have already started in this iteration.
    store_.window_start_time = now + Duration(1);
    store_.throughput_window.remove_all_requests();
    store_.unrestricted_work = 0;
    for (LatencyWindow& window : store_.latency_windows) window.remove_all_requests();
  }
  const bool is_retry = std::exchange(is_retry_due_, false);
  if (is_retry) {
    std::erase_if(limits_, [this](const auto& entry) {
      return !VolumeLimit::has_rate_limit(catalog_.get_limits(entry.first));
    });
  }
  for (Resource* resource : {&journal_, &store_}) {
    resource->queue.wake_flows(is_retry ? TimePoint::max() : clock_.get_time());
    start_waiting_requests(*resource);
    schedule_start(resource->queue.get_next_wake_time());
  }
  if (!store_.queue.is_empty()) schedule_start(store_.window_start_time + kStoreWindowLifetime);
}

void Scheduler::start_waiting_requests(Resource& resource) {
  resource.is_stopped = resource.is_deferred = false;
  uint64_t started_work = 0;
  resource.queue.start_requests([&](QueuedRequest& request) -> Attempt {
    if (started_work >= kMaxStartedWorkPerIteration) {
      resource.is_deferred = true;
      schedule_start();
      return {Attempt::kStop};
    }
    const RequestCost cost = get_request_cost(request.context.request);
    std::optional<Attempt> attempt;
    if (cost.uses_journal && dependencies_.write_path.try_answer_without_record(request.context)) {
      attempt = {Attempt::kDone};
    }
    VolumeLimit* limit = find_limit(request.context);
    if (!attempt && limit != nullptr) attempt = check_limit(request, *limit, /*waiting_count=*/0);
    if (!attempt) attempt = try_start_request(request, limit, /*is_arrival=*/false);
    if (attempt->kind == Attempt::kDone || attempt->kind == Attempt::kRepeat) {
      started_work += cost.work;
    }
    resource.is_stopped = attempt->kind == Attempt::kStop;
    return *attempt;
  });
}

void Scheduler::remove_cancelled_requests() {
  if (cancelled_before_.empty()) return;
  const auto cancelled_before = std::exchange(cancelled_before_, {});
  for (auto& [volume_id, limit] : limits_) {
    limit.cancel_turns([&](uint64_t id) { return cancelled_before.contains(id); },
                       clock_.get_time());
  }
  const auto is_cancelled = [&](const QueuedRequest& request) {
    const auto entry = cancelled_before.find(request.context.connection_id);
    return entry != cancelled_before.end() && request.arrival_index < entry->second;
  };
  for (Resource* resource : {&journal_, &store_}) {
    for (const RequestContext& context : resource->queue.remove_requests(is_cancelled)) {
      record_probe("request.cancelled");
      dependencies_.replies.send_immediate_reply(
          context, make_error(ErrorCode::kCancelled, "connection {} ended before admission",
                              context.connection_id));
    }
  }
}

void Scheduler::schedule_start(TimePoint time) {
  if (time == TimePoint::max() || (timer_->is_pending() && timer_expiry_time_ <= time)) return;
  timer_expiry_time_ = time;
  const TimePoint now = clock_.get_time();
  timer_->start(std::max(time, now + kYieldDelay) - now);
}

}  // namespace pairstore
