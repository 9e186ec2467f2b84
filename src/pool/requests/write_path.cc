#include "pool/requests/write_path.h"

#include <algorithm>

#include "base/audit.h"
#include "base/test_hooks.h"
#include "pool/access/access_changes.h"
#include "protocol/frame.h"

namespace pairstore {
namespace {

constexpr Duration kMinPacingWindow = std::chrono::milliseconds(50);
constexpr Duration kPacingBurst = std::chrono::milliseconds(1);
// Paced requests are admitted this far ahead of the rate, so that they share system calls.
constexpr Duration kPacingInterval = std::chrono::milliseconds(1);
// A request that overtakes the whole queue is within its fair share, and does not wait for the next
// interval.
constexpr Duration kMaxOvertakingLead = std::chrono::milliseconds(25);
constexpr uint64_t kMaxAdmittedBytesPerIteration = 256 * kKiB;
constexpr int kExpiryChecksPerPeriod = 64;

RecordHeader make_record_header(const HostRequest& request, RecordType type) {
  return {
      .client_id = request.client_id,
      .sequence_number = request.sequence_number,
      .unanswered_count = static_cast<uint16_t>(request.sequence_number - request.first_unanswered),
      .type = type};
}

// Returns by how much the request can increase the pool's used bytes.
uint64_t get_allocation_bound(const HostRequest& request) {
  if (request.opcode == HostOpcode::kWrite) {
    return get_block_range(request).block_count * kBlockSize;
  }
  // Zeroing part of a block rewrites the block.
  uint64_t bound = 0;
  for (const uint64_t edge : {request.offset, request.offset + request.length}) {
    if (edge % kBlockSize != 0) bound += kBlockSize;
  }
  return bound;
}

}  // namespace

WritePath::WritePath(const Dependencies& dependencies)
    : clock_(dependencies.clock),
      pool_(dependencies.pool),
      state_(dependencies.state),
      ring_(state_.get_ring()),
      sessions_(state_.get_sessions()),
      writer_(dependencies.writer),
      checkpointer_(dependencies.checkpointer),
      store_(dependencies.store),
      cipher_(dependencies.cipher),
      replies_(dependencies.replies),
      exports_(dependencies.exports),
      admission_timer_(clock_.create_timer([this] { admit_queued_requests(); })),
      expiry_timer_(clock_, pool_.get_settings().session.expiry / kExpiryChecksPerPeriod,
                    [this] { expire_sessions(); }) {
  sessions_.record_activity_of_all(session_time_);
}

void WritePath::handle_request(const RequestContext& context, ByteSpan payload) {
  if (answer_without_record(context)) return;
  const bool has_backlog = !queue_.is_empty();
  if (!has_backlog && check_admission_rate(kPacingInterval) && try_execute(context, payload)) {
    clock_.request_polling();
    return;
  }
  const proto::VolumeLimits& limits = state_.get_catalog().get_limits(context.request.volume_id);
  const bool is_first = queue_.push_request(context, payload, get_volume_weight(limits));
  if (has_backlog && is_first && try_admit_first_request(kMaxOvertakingLead))
    clock_.request_polling();
}

void WritePath::record_client_activity(ClientId client_id) {
  session_time_ += Duration(1);  // Orders the activity between two expiry checks.
  sessions_.record_activity(client_id, session_time_);
}

void WritePath::admit_queued_requests() {
  const uint64_t end_offset = ring_.get_head().offset + kMaxAdmittedBytesPerIteration;
  while (!queue_.is_empty()) {
    if (ring_.get_head().offset >= end_offset) {
      admission_timer_->start(kYieldDelay);
      return;
    }
    if (!try_admit_first_request(kPacingInterval)) return;
  }
}

bool WritePath::try_admit_first_request(Duration max_lead) {
  const QueuedRequest& first = queue_.get_front();
  const bool is_admitted =
      answer_without_record(first.context) ||
      (check_admission_rate(max_lead) && try_execute(first.context, first.payload));
  if (is_admitted) queue_.pop_front();
  return is_admitted;
}

void WritePath::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  admit_queued_requests();
}

bool WritePath::answer_without_record(const RequestContext& context) {
  const HostRequest& request = context.request;
  if (request.opcode == HostOpcode::kOpenSession) return false;
  const auto original = sessions_.find_result(request.client_id, request.sequence_number);
  if (!original) {
    replies_.send_read_reply(context, forward_error(original), ring_.get_head().offset);
    return true;
  }
  const std::optional<ErrorCode> code = *original;
  if (!code) return false;
  record_probe("write.duplicate");
  ++duplicate_count_;
  send_reply(context, code == ErrorCode::kOk ? Status()
                                             : make_error(*code, "{}", describe_error_code(*code)));
  return true;
}

bool WritePath::try_execute(const RequestContext& context, ByteSpan payload) {
  if (is_paused_) return false;
  const HostOpcode opcode = context.request.opcode;
  // A record before a command can move the command's record past the end of the ring.
  if (!writer_.has_space(opcode == HostOpcode::kWrite ? payload.size() : 2 * payload.size())) {
    record_probe("write.journal_full");
    return false;
  }
  if (opcode == HostOpcode::kOpenSession) {
    open_session(context, payload);
  } else if (opcode == HostOpcode::kCommand) {
    execute_command(context, payload);
  } else if (!try_execute_block_request(context, payload)) {
    return false;
  }
  charge_admission_rate(get_record_size(payload.size()));
  return true;
}

bool WritePath::try_execute_block_request(const RequestContext& context, ByteSpan payload) {
  const HostRequest& request = context.request;
  const AccessControl& access = state_.get_access();
  const Status permission = access.check_write(request.client_id, request.volume_id);
  const auto volume = permission ? state_.get_catalog().check_write_range(
                                       request.volume_id, request.offset, request.length)
                                 : forward_error(permission);
  const auto space = volume ? check_pool_space(request) : forward_error(volume);
  if (!space) {
    refuse_request(context, space.error());
    return true;
  }
  const std::optional<uint64_t> allocation_bytes = *space;
  if (!allocation_bytes) {
    record_probe("write.waits_for_pool_space");
    checkpointer_.get_priority().record_blocked_write();
    checkpointer_.request_checkpoint();
    return false;
  }
  if (access.get_claims().is_new_writer(request.volume_id, request.client_id)) {
    audit_change(context, fmt::format("attach {} by writing", (*volume)->name()));
  }
  RecordHeader header = make_record_header(
      request, request.opcode == HostOpcode::kWrite ? RecordType::kWrite : RecordType::kZero);
  header.volume_id = request.volume_id;
  header.volume_offset = request.offset;
  header.length = request.length;
  header.allocation_bytes = static_cast<uint32_t>(*allocation_bytes);
  const auto encrypt_payload = [&](MutableByteSpan ciphertext) {
    cipher_.encrypt_sectors((*volume)->lineage_id(), request.offset, payload, ciphertext);
  };
  exports_.record_write(request);
  send_reply(context, writer_.append_record(header, encrypt_payload));
  return true;
}

void WritePath::execute_command(const RequestContext& context, ByteSpan payload) {
  const auto host_command = parse_message<proto::Command>(payload);
  if (!host_command) {
    refuse_request(context, {.code = ErrorCode::kInvalidArgument, .message = "malformed Command"});
    return;
  }
  Status status = AccessControl::check_command(context.credential_id, *host_command);
  if (status) status = exports_.check_command(*host_command);
  if (!status) {
    refuse_request(context, status.error());
    return;
  }
  std::string change = describe_access_change(state_, *host_command, context.request.client_id);
  proto::JournalCommand command;
  *command.mutable_host_command() = *host_command;
  status =
      writer_.append_command(make_record_header(context.request, RecordType::kCommand), command);
  if (status && !change.empty()) audit_change(context, std::move(change));
  if (status) exports_.record_command(*host_command, context.request.client_id);
  send_reply(context, status);
}

void WritePath::open_session(const RequestContext& context, ByteSpan payload) {
  auto request = parse_message<proto::OpenSession>(payload);
  if (!request) {
    replies_.send_read_reply(context,
                             make_error(ErrorCode::kInvalidArgument, "malformed OpenSession"), 0);
    return;
  }
  request->set_credential_id(context.credential_id);
  if (sessions_.find_client(*request) == 0) {
    Status admission = state_.get_access().check_credential(context.credential_id);
    if (admission) admission = evict_session_if_full(context.credential_id);
    if (!admission) {
      replies_.send_read_reply(context, forward_error(admission), ring_.get_head().offset);
      return;
    }
    proto::JournalCommand command;
    *command.mutable_open_session() = *request;
    if (Status status = writer_.append_command({}, command); !status) {
      send_reply(context, std::move(status));
      return;
    }
  }
  proto::SessionGrant grant;
  grant.set_client_id(sessions_.find_client(*request));
  record_client_activity(grant.client_id());
  replies_.send_read_reply(context, view_as_bytes(grant.SerializeAsString()),
                           ring_.get_head().offset);
}

Status WritePath::evict_session_if_full(CredentialId credential_id) {
  const Settings& settings = pool_.get_settings();
  const bool is_administrator = credential_id == kAdministratorCredentialId;
  if (sessions_.get_session_count() < settings.session.max_count &&
      (is_administrator ||
       sessions_.list_sessions(credential_id).size() < settings.connections.max_count_per_host)) {
    return {};
  }
  const auto oldest = sessions_.find_least_recently_active(
      is_administrator ? std::nullopt : std::optional(credential_id));
  if (!oldest) {
    return make_error(ErrorCode::kLimitExceeded,
                      "pool {} has its limit of {} sessions; raise session.max_count",
                      pool_.get_pool().name, settings.session.max_count);
  }
  record_probe("sessions.evicted");
  expire_session(oldest->first);
  return {};
}

void WritePath::audit_change(const RequestContext& context, std::string action) const {
  record_audit_event(
      {.pool_name = pool_.get_pool().name,
       .user_name = std::string(state_.get_access().get_host_name(context.credential_id)),
       .action = std::move(action)});
}

void WritePath::refuse_request(const RequestContext& context, const Error& error) {
  RecordHeader header = make_record_header(context.request, RecordType::kRefusal);
  header.status = error.code;
  std::ignore = writer_.append_record(header, [](MutableByteSpan /*payload*/) {});
  send_reply(context, std::unexpected(error));
}

void WritePath::send_reply(const RequestContext& context, Status status) {
  replies_.send_after_commit(context, std::move(status), ring_.get_head().offset);
}

Result<std::optional<uint64_t>> WritePath::check_pool_space(const HostRequest& request) const {
  const uint64_t bound = get_allocation_bound(request);
  if (bound == 0) return bound;
  const PoolConfig& pool = pool_.get_pool();
  const uint64_t used_bytes = store_.get_used_bytes();
  const uint64_t reserved_bytes = state_.get_allocation_bytes();
  const bool is_full = used_bytes > pool.capacity_bytes && request.opcode == HostOpcode::kWrite;
  if (!is_full &&
      used_bytes + reserved_bytes + bound <= get_allocation_limit(pool.capacity_bytes)) {
    return bound;
  }
  const bool may_free_space = std::ranges::any_of(
      state_.get_generations(), &IndexGeneration::may_free_space, &Generation::index);
  if (may_free_space || reserved_bytes > 0) return std::nullopt;
  record_probe("write.pool_full");
  return make_error(ErrorCode::kNoSpace,
                    "pool {} is full: {} of {} bytes are used; trim or delete volumes", pool.name,
                    used_bytes, pool.capacity_bytes);
}

bool WritePath::check_admission_rate(Duration max_lead) {
  if (!next_admission_time_) return true;
  const Duration lead = *next_admission_time_ - clock_.get_wake_time();
  if (lead <= max_lead) return true;
  record_probe("write.paced");
  if (!admission_timer_->is_pending()) admission_timer_->start(lead);
  return false;
}

// Above half full, the remaining space is spread over the duration of one checkpoint. The rate
// then falls as the journal fills, and meets the drain rate when one generation's space is left.
void WritePath::charge_admission_rate(uint64_t record_size) {
  if (!ring_.is_half_full()) {
    next_admission_time_.reset();
    return;
  }
  const Duration pacing_window =
      std::max(checkpointer_.get_checkpoint_duration(), kMinPacingWindow);
  const double share = static_cast<double>(record_size) /
                       static_cast<double>(writer_.get_available_bytes() + record_size);
  const TimePoint earliest = clock_.get_wake_time() - kPacingBurst;
  next_admission_time_ =
      std::max(next_admission_time_.value_or(earliest), earliest) +
      std::min(std::chrono::duration_cast<Duration>(pacing_window * share), kMinPacingWindow);
}

void WritePath::expire_sessions() {
  const Duration expiry = pool_.get_settings().session.expiry;
  session_time_ += expiry / kExpiryChecksPerPeriod;
  while (!is_paused_ && writer_.has_space(0)) {
    const auto oldest = sessions_.find_least_recently_active();
    if (!oldest || session_time_ - oldest->second <= expiry) return;
    expire_session(oldest->first);
  }
}

void WritePath::expire_session(ClientId client_id) {
  record_probe("sessions.expired");
  proto::JournalCommand command;
  command.set_expire_client_id(client_id);
  PAIRSTORE_CHECK(writer_.append_command({}, command));
}

}  // namespace pairstore
