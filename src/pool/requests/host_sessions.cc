#include "pool/requests/host_sessions.h"

#include "base/test_hooks.h"
#include "protocol/connection_rules.h"
#include "protocol/frame.h"
#include "protocol/host_rules.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

constexpr int kExpiryChecksPerPeriod = 64;
constexpr size_t kMaxExpiriesPerIteration = 256;
constexpr int kTicksPerHostTimeout = 8;

Duration get_tick_interval(const Settings& settings) {
  return std::min(settings.session.expiry / kExpiryChecksPerPeriod,
                  settings.detection.host_timeout / kTicksPerHostTimeout);
}

// Returns the oldest one. It has ended with its epoch or connection, so no client can resume it.
std::optional<ClientId> find_fenced_stock_session(const HostSessionTable& sessions) {
  for (const ClientId client_id : sessions.list_inactive_sessions(TimePoint::max(), SIZE_MAX)) {
    if (!sessions.check_session(client_id) &&
        is_stock_instance_name(sessions.get_instance_name(client_id))) {
      return client_id;
    }
  }
  return std::nullopt;
}

}  // namespace

HostSessions::HostSessions(Clock& clock, PoolLocator pool, PoolState& state, JournalWriter& writer,
                           ReplyQueue& replies, const Logger& logger)
    : pool_(pool),
      state_(state),
      sessions_(state.get_sessions()),
      writer_(writer),
      replies_(replies),
      bindings_(state, writer, logger),
      batch_timer_(clock.create_timer([this] { expire_inactive_sessions(); })),
      tick_timer_(clock, get_tick_interval(pool_.get_settings()),
                  [this] { session_time_ += get_tick_interval(pool_.get_settings()); }),
      check_timer_(clock, pool_.get_settings().session.expiry / kExpiryChecksPerPeriod,
                   [this] { expire_inactive_sessions(); }) {
  sessions_.record_activity_of_all(session_time_);
}

void HostSessions::open_session(const RequestContext& context, ByteSpan payload) {
  auto request = parse_message<proto::OpenSession>(payload);
  if (!request) {
    replies_.send_read_reply(
        context,
        make_error(ErrorCode::kInvalidArgument,
                   "the payload of {} bytes is not an OpenSession message", payload.size()),
        0);
    return;
  }
  request->set_credential_id(context.credential_id);
  if (sessions_.find_client(*request) == 0) {
    Status admission = state_.get_access().check_credential(context.credential_id);
    if (admission) admission = check_identity(*request);
    if (admission) admission = sessions_.get_history().check_request(*request);
    if (admission) admission = evict_session_if_full(context.credential_id);
    if (!admission) {
      replies_.send_read_reply(context, forward_error(admission),
                               state_.get_ring().get_head().offset);
      return;
    }
    proto::JournalCommand command;
    *command.mutable_open_session() = *request;
    if (Status status = writer_.append_command({}, command); !status) {
      replies_.send_after_commit(context, std::move(status), state_.get_ring().get_head().offset);
      return;
    }
  }
  proto::SessionGrant grant;
  grant.set_client_id(sessions_.find_client(*request));
  grant.set_accepts_identity(request->has_identity());
  if (auto results = sessions_.find_expired_results(*request)) {
    *grant.mutable_expired_results() = std::move(*results);
  }
  record_activity(grant.client_id());
  replies_.send_read_reply(context, view_as_bytes(grant.SerializeAsString()),
                           state_.get_ring().get_head().offset);
}

void HostSessions::bind_connection(const RequestContext& context, ByteSpan payload) {
  const Status status = bindings_.bind_connection(context, payload);
  if (status) {
    replies_.send_immediate_reply(context, Result<ByteSpan>());
  } else {
    replies_.send_binding_error(context, status.error());
  }
}

bool HostSessions::begin_writer_rules() {
  const ClaimRules rules = state_.get_access().get_claims().get_rules();
  const bool begins_strict_fences =
      rules < ClaimRules::kStrictFences && writer_.has_feature(Feature::kStrictFences);
  const bool begins_single_writers =
      rules < ClaimRules::kSingleWriters && writer_.has_feature(Feature::kSingleWriters);
  if (!begins_strict_fences && !begins_single_writers) return false;
  proto::JournalCommand command;
  if (begins_strict_fences) {
    command.mutable_writer_record()->mutable_begin_strict_fences();
    PAIRSTORE_CHECK(writer_.append_command({}, command));
  }
  if (begins_single_writers) {
    command.mutable_writer_record()->mutable_begin_single_writers();
    PAIRSTORE_CHECK(writer_.append_command({}, command));
  }
  return true;
}

Status HostSessions::check_identity(const proto::OpenSession& request) const {
  if (!request.has_identity() || writer_.has_feature(Feature::kTypedWriters)) {
    return validate_session_identity(request);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "pool {} is below feature level 3; open the session without an identity",
                    pool_.get_pool().name);
}

Status HostSessions::evict_session_if_full(CredentialId credential_id) {
  const Settings& settings = pool_.get_settings();
  const bool is_administrator = credential_id == kAdministratorCredentialId;
  const AccessControl& access = state_.get_access();
  const size_t mapping_count =
      access.count_host_mappings(std::string(access.get_host_name(credential_id)));
  const proto::HostRecord* host = access.get_hosts().find_by_credential(credential_id);
  if (is_administrator ||
      sessions_.list_sessions(credential_id).size() <
          get_host_connection_limit(settings.connections, host, mapping_count)) {
    if (sessions_.get_session_count() < settings.session.max_count) return {};
    if (const auto client_id = find_fenced_stock_session(sessions_)) {
      expire_session(*client_id);
      return {};
    }
  }
  const auto is_writer = [&access](ClientId client_id) {
    return !access.get_claims().list_session_volumes(client_id).empty();
  };
  const auto evicted_id = sessions_.select_session_to_evict(
      is_administrator ? std::nullopt : std::optional(credential_id), is_writer);
  if (!evicted_id) {
    return make_error(ErrorCode::kLimitExceeded,
                      "pool {} has its limit of {} sessions; raise session.max_count",
                      pool_.get_pool().name, settings.session.max_count);
  }
  record_probe("sessions.evicted");
  expire_session(*evicted_id);
  return {};
}

void HostSessions::record_activity(ClientId client_id) {
  session_time_ += Duration(1);  // Orders the activity between two ticks.
  sessions_.record_activity(client_id, session_time_);
}

void HostSessions::update_stock_logins(CredentialId credential_id, const std::string& instance_name,
                                       uint32_t login_mask, uint32_t logout_mask) {
  const std::string host_name(state_.get_access().get_host_name(credential_id));
  const uint32_t former_mask =
      state_.get_exports().get_pinned_hosts().get_login_mask(host_name, instance_name);
  const uint32_t mask = (former_mask & ~logout_mask) | login_mask;
  if (mask == former_mask || host_name.empty() || is_paused_ ||
      !writer_.has_feature(Feature::kStockLogins)) {
    return;
  }
  proto::JournalCommand command;
  command.mutable_stock_logins()->set_host_name(host_name);
  command.mutable_stock_logins()->set_instance_name(instance_name);
  command.mutable_stock_logins()->set_controller_mask(mask);
  if (!writer_.has_space(2 * command.ByteSizeLong())) return;
  PAIRSTORE_CHECK(writer_.append_command({}, command));
}

bool HostSessions::try_record_delivery(const proto::DeliveredReplies& replies) {
  proto::JournalCommand command;
  for (const uint64_t sequence_number : replies.sequence_numbers()) {
    if (!state_.get_comparisons().has_request({replies.client_id(), sequence_number})) continue;
    command.mutable_delivered_replies()->set_client_id(replies.client_id());
    command.mutable_delivered_replies()->add_sequence_numbers(sequence_number);
  }
  if (!command.has_delivered_replies()) return true;
  if (is_paused_ || !writer_.has_space(2 * command.ByteSizeLong())) return false;
  return writer_.append_command({}, command).has_value();
}

void HostSessions::expire_inactive_sessions() {
  bindings_.remove_ended_sessions();
  const auto client_ids = sessions_.list_inactive_sessions(
      session_time_ - pool_.get_settings().session.expiry, kMaxExpiriesPerIteration);
  for (const ClientId client_id : client_ids) {
    if (is_paused_ || !writer_.has_space(0)) return;
    expire_session(client_id);
  }
  if (client_ids.size() == kMaxExpiriesPerIteration) batch_timer_->start(kYieldDelay);
}

void HostSessions::expire_session(ClientId client_id) {
  record_probe("sessions.expired");
  proto::JournalCommand command;
  command.set_expire_client_id(client_id);
  PAIRSTORE_CHECK(writer_.append_command({}, command));
}

}  // namespace pairstore
