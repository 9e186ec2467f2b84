#include "pool/requests/writer_arbiter.h"

#include "config/units.h"
#include "protocol/writer_change_count.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

// For one writer and volume.
constexpr Duration kRefusalEventInterval = std::chrono::minutes(1);
constexpr size_t kMaxRefusalEventsPerInterval = 64;
constexpr size_t kMaxPeerAddressSize = 64;
// Keeps the record within the journal space that is reserved beside a command.
constexpr int kMaxSupersededSessionsPerRecord = 128;

// True if no other writer has ever joined the volume. The attached writers do not show that,
// because a gateway may have written and detached while this one was cut off.
bool has_been_only_writer(const VolumeClaim& claim, const WriterIdentity& writer) {
  // The first writer raises one half of the count, according to whether the volume is shared.
  const bool has_had_one_boot =
      claim.writer_change_count == 1 || claim.writer_change_count == kSharedWriterIncrement;
  return has_had_one_boot && claim.socket_change_count == 1 && claim.writers.size() == 1 &&
         claim.writers.contains(writer);
}

}  // namespace

WriterArbiter::WriterArbiter(PoolLocator pool, const PoolState& state, const HostSessions& sessions,
                             JournalWriter& writer, const Logger& logger)
    : pool_(pool),
      state_(state),
      access_(state.get_access()),
      sessions_(sessions),
      writer_(writer),
      logger_(logger.make_event_logger("writer")),
      last_inherited_client_id_(state.get_sessions().get_last_client_id()) {}

Result<bool> WriterArbiter::arbitrate_claim(ClientId client_id, VolumeId volume_id) {
  const HostSessionTable& table = state_.get_sessions();
  const Volume* volume = state_.get_catalog().find_by_id(volume_id);
  if (volume == nullptr || volume->name().empty() ||
      !access_.get_claims().is_new_writer(volume_id, client_id) ||
      !access_.check_mapping(table.get_owner(client_id).credential_id, volume_id,
                             /*is_write=*/true)) {
    return false;
  }
  const WriterSession session = access_.get_writer(client_id);
  if (try_release_claim(*volume, session)) return true;
  const std::vector<WriterIdentity> holders =
      access_.get_claims().list_other_boots(*volume, session);
  if (holders.empty()) {
    report_refusal(*volume, session);
    return false;
  }
  proto::WriterRecord record;
  record.set_client_id(client_id);
  record.set_replace_boot_volume_id(volume_id);
  if (access_.get_claims().get_claim(volume_id).is_replaced_path(session.identity, holders)) {
    logger_.log_warning("{} has taken volume '{}' from {}, which is fenced",
                        format_scope_name(holders.front()), volume->name(),
                        format_scope_name(session.identity));
    append_record(record);
    return false;
  }
  const auto activation = activation_times_.find(volume_id);
  const TimePoint activation_time =
      activation == activation_times_.end() ? TimePoint() : activation->second;
  const TimePoint last_activity = find_last_activity(volume_id, session, holders);
  const Duration timeout = get_replacement_timeout();
  if (sessions_.get_session_time() - std::max(last_activity, activation_time) > timeout) {
    logger_.log_warning(
        "{} takes volume '{}' from {}, which has been unreachable for {} and is fenced",
        format_scope_name(session.identity), volume->name(), format_scope_name(holders.front()),
        format_duration(timeout));
    append_record(record);
    return true;
  }
  // A released client states no boot, and would not retry.
  if (last_activity > table.get_first_activity(client_id) || session.identity.boot_id == 0 ||
      access_.get_claims().is_shared(volume_id)) {
    report_refusal(*volume, session);
    return false;
  }
  return make_error(
      ErrorCode::kClaimPending,
      "volume '{}' is held by {}, which may be an earlier boot or process of this machine; try "
      "again once that has been unreachable for {}",
      volume->name(), format_scope_name(holders.front()), format_duration(timeout));
}

bool WriterArbiter::try_release_claim(const Volume& volume, const WriterSession& session) {
  const VolumeClaim& claim = access_.get_claims().get_claim(volume.id());
  if (!claim.is_superseded() || !claim.check_fences(volume, session, /*lifts_fence=*/false) ||
      claim.find_other_holder(access_.get_claims().get_rules(), session) == nullptr) {
    return false;
  }
  const TimePoint threshold = sessions_.get_session_time() - get_replacement_timeout();
  for (const auto& [holder, writer] : claim.writers) {
    for (const ClientId client_id : writer.client_ids) {
      if (state_.get_sessions().get_last_activity(client_id) >= threshold) return false;
    }
  }
  logger_.log_warning("{} takes volume '{}' from {}, whose last running client has detached it",
                      format_scope_name(session.identity), volume.name(),
                      format_scope_name(claim.writers.begin()->first));
  proto::WriterRecord record;
  record.set_client_id(session.client_id);
  record.set_release_volume_id(volume.id());
  append_record(record);
  return true;
}

void WriterArbiter::supersede_silent_sessions(ClientId client_id) {
  if (!access_.get_claims().has_strict_fences()) return;
  const HostSessionTable& table = state_.get_sessions();
  // A short job can run between two keepalives of a healthy sibling.
  const TimePoint threshold =
      std::min(table.get_first_activity(client_id),
               sessions_.get_session_time() - pool_.get_settings().detection.host_timeout);
  proto::WriterRecord record;
  record.set_client_id(client_id);
  for (const ClientId sibling_id : access_.get_claims().list_sibling_sessions(client_id)) {
    if (table.get_last_activity(sibling_id) < threshold &&
        record.supersede_sessions().client_ids_size() < kMaxSupersededSessionsPerRecord) {
      record.mutable_supersede_sessions()->add_client_ids(sibling_id);
    }
  }
  if (record.has_supersede_sessions()) append_record(record);
}

void WriterArbiter::record_activation(uint64_t move_id) {
  const auto move = state_.get_imports().get_imports().find(move_id);
  if (move == state_.get_imports().get_imports().end()) return;
  const TimePoint now = sessions_.get_session_time();
  std::erase_if(activation_times_,
                [&](const auto& entry) { return now - entry.second > get_replacement_timeout(); });
  const auto can_follow = [](const proto::VolumeAccess::Writer& writer) {
    return writer.identity().machine_id() != kStockMachineId;
  };
  for (const proto::MoveImage& image : move->second.images()) {
    if (absl::c_any_of(image.item().access().writers(), can_follow)) {
      activation_times_[image.volume_id()] = now;
    }
  }
}

void WriterArbiter::record_ending_sessions(const proto::Command& command, ClientId client_id) {
  const HostSessionTable& table = state_.get_sessions();
  const auto record_end = [&](ClientId ended_id) {
    for (const VolumeId volume_id : access_.get_claims().list_session_volumes(ended_id)) {
      TimePoint& time = ended_session_activity_[volume_id];
      time = std::max(time, table.get_last_activity(ended_id));
    }
  };
  if (command.move().has_activate_import()) record_activation(command.move().move_id());
  if (command.access().has_release_claims() ||
      (command.has_close_session() && !command.close_session().keeps_claims())) {
    supersede_silent_sessions(client_id);
  }
  if (command.has_close_session()) record_end(client_id);
  if (!command.has_fence_earlier_sessions()) return;
  for (const ClientId other_id : table.list_sessions(table.get_owner(client_id).credential_id)) {
    if (table.get_instance_name(other_id) == table.get_instance_name(client_id))
      record_end(other_id);
  }
}

void WriterArbiter::record_peer_address(ClientId client_id, std::string_view peer_address) {
  if (!writer_.has_feature(Feature::kTypedWriters) ||
      !state_.get_sessions().check_session(client_id) || sessions_.is_paused() ||
      !writer_.has_space(0)) {
    return;
  }
  proto::WriterRecord record;
  record.set_client_id(client_id);
  if (access_.get_claims().is_session_superseded(client_id)) {
    record.mutable_confirm_session();
    append_record(record);
  }
  if (peer_address.empty() || peer_address.size() > kMaxPeerAddressSize ||
      access_.get_writer_sessions().get_session(client_id).peer_address == peer_address) {
    return;
  }
  record.set_peer_address(std::string(peer_address));
  append_record(record);
}

Status WriterArbiter::check_gateway_write(const HostRequest& request) {
  GatewayWriteHistory* history = find_gateway_history(request);
  if (history == nullptr ||
      !access_.get_writer_sessions().get_session(request.client_id).can_resume_writes) {
    return {};
  }
  using enum GatewayWriteHistory::Decision;
  const auto decision = history->check_write(describe_write(request), sessions_.get_session_time());
  if (decision == kApply) return {};
  if (decision == kRetry) {
    return make_error(ErrorCode::kUnavailable,
                      "an earlier write of another gateway waits for offset {}; resend the request",
                      request.offset);
  }
  return make_error(ErrorCode::kWritesSuspended,
                    "request {} of client {} may predate another gateway's write of its range; "
                    "resume the session's writes and send it again",
                    request.sequence_number, request.client_id);
}

void WriterArbiter::record_gateway_write(const HostRequest& request) {
  if (GatewayWriteHistory* history = find_gateway_history(request)) {
    history->record_write(describe_write(request), state_.get_sessions().get_last_client_id());
  }
}

GatewayWriteHistory* WriterArbiter::find_gateway_history(const HostRequest& request) {
  auto entry = gateway_histories_.find(request.volume_id);
  const bool has_history = entry != gateway_histories_.end();
  if (has_history && entry->second.has_session(request.client_id)) return &entry->second;
  // The claim is not held while the volume is shared, nor until its first write afterwards.
  if (!has_history && access_.get_claims().get_claim(request.volume_id).is_held) return nullptr;
  const WriterIdentity& writer = access_.get_writer_identity(request.client_id);
  if (!writer.is_gateway()) return nullptr;
  if (!has_history) {
    std::erase_if(gateway_histories_, [this](const auto& other) {
      return state_.get_catalog().find_by_id(other.first) == nullptr;
    });
    const bool is_only_writer =
        has_been_only_writer(access_.get_claims().get_claim(request.volume_id), writer);
    entry = gateway_histories_
                .try_emplace(request.volume_id, is_only_writer ? 0 : last_inherited_client_id_)
                .first;
  }
  GatewayWriteHistory& history = entry->second;
  history.remove_sessions(
      [this](ClientId client_id) { return !state_.get_sessions().check_session(client_id); });
  history.add_session(request.client_id,
                      derive_writer_id(fmt::format("{}:{}:{}", writer.machine_id, writer.boot_id,
                                                   format_writer_name(writer))));
  return &history;
}

GatewayWriteHistory::Write WriterArbiter::describe_write(const HostRequest& request) const {
  const auto& session = access_.get_writer_sessions().get_session(request.client_id);
  return {request.client_id, session.first_valid_sequence_number, request.offset, request.length};
}

Duration WriterArbiter::get_replacement_timeout() const {
  return kHostTimeoutsBeforeBootReplacement * pool_.get_settings().detection.host_timeout;
}

TimePoint WriterArbiter::find_last_activity(VolumeId volume_id, const WriterSession& successor,
                                            std::span<const WriterIdentity> holders) const {
  const auto ended = ended_session_activity_.find(volume_id);
  TimePoint time = ended == ended_session_activity_.end() ? TimePoint() : ended->second;
  // The other sessions of a rival's boot, such as the successor, do not show that it runs.
  const bool are_rivals = !access_.get_claims().list_rivals(volume_id, successor).empty();
  for (const WriterIdentity& holder : holders) {
    const VolumeClaim::Writer& entry = access_.get_claims().get_claim(volume_id).writers.at(holder);
    for (const auto& [client_id, session] : access_.get_writer_sessions().get_sessions()) {
      if (entry.client_ids.contains(client_id) ||
          (holder.boot_id != 0 && (holder.is_stock() || !are_rivals) &&
           holder.get_boot_scope().contains(session.identity))) {
        time = std::max(time, state_.get_sessions().get_last_activity(client_id));
      }
    }
  }
  return time;
}

void WriterArbiter::report_refusal(const Volume& volume, const WriterSession& session) {
  const WriterClaims& claims = access_.get_claims();
  const WriterIdentity* holder =
      claims.get_claim(volume.id()).find_other_holder(claims.get_rules(), session);
  const std::vector<WriterIdentity> rivals = claims.list_rivals(volume.id(), session);
  if (!rivals.empty() && !claims.has_writer(volume.id(), session.identity))
    holder = &rivals.front();
  if (holder == nullptr) return;
  const TimePoint now = sessions_.get_session_time();
  std::erase_if(refusal_event_times_,
                [now](const auto& entry) { return now - entry.second > kRefusalEventInterval; });
  if (refusal_event_times_.size() < kMaxRefusalEventsPerInterval &&
      refusal_event_times_.try_emplace({volume.id(), session.identity}, now).second) {
    logger_.log_warning("refused {} as a second writer of volume '{}', which {} holds",
                        format_scope_name(session.identity), volume.name(),
                        format_scope_name(*holder));
  }
}

void WriterArbiter::append_record(const proto::WriterRecord& record) {
  proto::JournalCommand command;
  *command.mutable_writer_record() = record;
  PAIRSTORE_CHECK(writer_.append_command({}, command));
}

}  // namespace pairstore
