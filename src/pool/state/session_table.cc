#include "pool/state/session_table.h"

#include <algorithm>
#include <tuple>

#include "base/test_hooks.h"
#include "protocol/host_protocol.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

// Beyond it, the session that expired first is forgotten.
constexpr size_t kMaxExpiredSessionCount = 4096;
constexpr size_t kMaxInstanceNameSize = 512;
// Client IDs start with the epoch, so that none is reused after an operator has accepted data loss.
constexpr unsigned kClientIdEpochShift = 32;
// An encoded sequence number with this flag has a timestamp above its lowest 32 bits.
constexpr uint64_t kHasTimestampFlag = uint64_t{1} << 63U;
constexpr unsigned kTimestampShift = 31;  // The lowest bit of a timestamp is 0.

struct DecodedSequenceNumber {
  uint64_t sequence_number = 0;
  uint32_t timestamp = 0;
};

// Returns the sequence number with these low bits that is closest to the last journaled one.
uint64_t expand_sequence_number(const ProcessProgress& progress, uint32_t low_bits) {
  const auto distance = static_cast<int32_t>(low_bits - progress.last_sequence_number);
  return progress.last_sequence_number + static_cast<uint64_t>(distance);
}

DecodedSequenceNumber decode_number(const ProcessProgress& progress, uint64_t encoded_number) {
  if (progress.connection_token == 0 || (encoded_number & kHasTimestampFlag) == 0) {
    return {.sequence_number = encoded_number};
  }
  return {
      .sequence_number = expand_sequence_number(progress, static_cast<uint32_t>(encoded_number)),
      .timestamp = static_cast<uint32_t>(encoded_number >> kTimestampShift) & kTimestampMask};
}

ProcessProgress decode_progress(const proto::PoolMetadata::HostSession& entry) {
  return {.connection_token = entry.connection_token(),
          .last_sequence_number = entry.last_sequence_number(),
          .last_timestamp = entry.last_timestamp()};
}

}  // namespace

void HostSessionTable::load(const proto::PoolMetadata& metadata) {
  sessions_.clear();
  history_.load(metadata);
  processes_.load(metadata);
  expired_sessions_.assign(metadata.expired_sessions().begin(), metadata.expired_sessions().end());
  last_client_id_ = metadata.last_client_id();
  for (const auto& entry : metadata.sessions()) {
    sessions_[entry.client_id()] = {.owner = {entry.credential_id(), entry.first_client_id()},
                                    .instance_name = entry.instance_name(),
                                    .incarnation = entry.incarnation(),
                                    .is_fenced = entry.is_fenced(),
                                    .first_unanswered = entry.first_unanswered(),
                                    .results = {entry.results().begin(), entry.results().end()},
                                    .progress = decode_progress(entry)};
  }
}

void HostSessionTable::save(proto::PoolMetadata& metadata) const {
  metadata.set_last_client_id(last_client_id_);
  history_.save(metadata);
  processes_.save(metadata);
  metadata.mutable_expired_sessions()->Add(expired_sessions_.begin(), expired_sessions_.end());
  for (const auto& [client_id, session] : sessions_) {
    *metadata.add_sessions() = encode_session(client_id, session);
  }
}

proto::PoolMetadata::HostSession HostSessionTable::encode_session(ClientId client_id,
                                                                  const Session& session) {
  proto::PoolMetadata::HostSession entry;
  entry.set_client_id(client_id);
  entry.set_credential_id(session.owner.credential_id);
  entry.set_first_client_id(session.owner.first_client_id);
  entry.set_instance_name(session.instance_name);
  entry.set_incarnation(session.incarnation);
  entry.set_is_fenced(session.is_fenced);
  entry.set_first_unanswered(session.first_unanswered);
  entry.set_results(std::string(session.results.begin(), session.results.end()));
  entry.set_connection_token(session.progress.connection_token);
  entry.set_last_sequence_number(session.progress.last_sequence_number);
  entry.set_last_timestamp(session.progress.last_timestamp);
  return entry;
}

std::vector<ClientId> HostSessionTable::list_sessions(CredentialId credential_id) const {
  std::vector<ClientId> client_ids;
  for (const auto& [client_id, session] : sessions_) {
    if (session.owner.credential_id == credential_id) client_ids.push_back(client_id);
  }
  return client_ids;
}

bool HostSessionTable::has_stock_session(CredentialId credential_id) const {
  return std::ranges::any_of(sessions_, [credential_id](const auto& entry) {
    const Session& session = entry.second;
    return session.owner.credential_id == credential_id && !session.is_fenced &&
           is_stock_instance_name(session.instance_name);
  });
}

Status HostSessionTable::check_owner(ClientId client_id, CredentialId credential_id) const {
  const auto session = find_session(client_id);
  if (!session) return forward_error(session);
  if ((*session)->owner.credential_id == credential_id) return {};
  return make_error(ErrorCode::kPermissionDenied, "client ID {} belongs to another host",
                    client_id);
}

Status HostSessionTable::check_session(ClientId client_id) const {
  const auto session = find_session(client_id);
  return session ? Status() : forward_error(session);
}

Result<std::optional<ErrorCode>> HostSessionTable::find_result(ClientId client_id,
                                                               uint64_t sequence_number) const {
  const auto found = find_session(client_id);
  if (!found) return forward_error(found);
  if (is_mutation_enabled("duplicate-table")) return std::nullopt;
  const Session& session = **found;
  if (sequence_number < session.first_unanswered) {
    record_probe("sessions.stale_request");
    return make_error(ErrorCode::kStaleRequest,
                      "sequence number {} is below the client's first unanswered one, {}",
                      sequence_number, session.first_unanswered);
  }
  const uint64_t index = sequence_number - session.first_unanswered;
  if (index >= session.results.size() || session.results[index] == kNotExecuted) {
    return std::nullopt;
  }
  return static_cast<ErrorCode>(session.results[index]);
}

ClientId HostSessionTable::find_client(const proto::OpenSession& request) const {
  for (const auto& [client_id, session] : sessions_) {
    if (session.incarnation == request.incarnation() &&
        session.is_instance(request.credential_id(), request.instance_name())) {
      return client_id;
    }
  }
  return 0;
}

Status HostSessionTable::open_session(const proto::OpenSession& request, Epoch epoch) {
  const std::string& name = request.instance_name();
  if (name.size() > kMaxInstanceNameSize) {
    return make_error(ErrorCode::kInvalidArgument, "instance_name has {} bytes; the limit is {}",
                      name.size(), kMaxInstanceNameSize);
  }
  if (request.expired_client_id() != 0 && !name.empty() &&
      std::any_of(sessions_.upper_bound(request.expired_client_id()), sessions_.end(),
                  [&](const auto& entry) {
                    return entry.second.is_instance(request.credential_id(), name);
                  })) {
    return make_error(ErrorCode::kFenced, "a newer incarnation has replaced client {}",
                      request.expired_client_id());
  }
  last_client_id_ = std::max(last_client_id_ + 1, epoch << kClientIdEpochShift);
  const ClientId first_client_id =
      request.first_client_id() == 0 ? last_client_id_ : request.first_client_id();
  ProcessProgress progress = processes_.get_progress(request.credential_id(), first_client_id);
  // Without its progress, an outdated copy of the process could take those results for its own.
  if (const auto* expired = find_expired_session(request);
      expired != nullptr && progress.connection_token == 0) {
    progress = decode_progress(*expired);
  }
  sessions_[last_client_id_] = {.owner = {request.credential_id(), first_client_id},
                                .instance_name = name,
                                .incarnation = request.incarnation(),
                                .progress = progress};
  return {};
}

void HostSessionTable::close_session(ClientId client_id) {
  const auto entry = sessions_.extract(client_id);
  if (entry.empty()) return;
  const Session& session = entry.mapped();
  processes_.add_process(session.owner.credential_id, session.owner.first_client_id,
                         session.progress);
  // A session without a request has fenced nothing. Its OpenSession may be a dead process's.
  if (session.instance_name.empty() || (session.first_unanswered == 0 && session.results.empty()))
    return;
  history_.add_session(session.owner.credential_id, session.instance_name, client_id,
                       session.incarnation);
}

void HostSessionTable::retain_session(ClientId client_id) {
  const auto session = find_session(client_id);
  if (!session) return;
  if (expired_sessions_.size() >= kMaxExpiredSessionCount) expired_sessions_.pop_front();
  expired_sessions_.push_back(encode_session(client_id, **session));
  expired_sessions_.back().clear_instance_name();
}

const proto::PoolMetadata::HostSession* HostSessionTable::find_expired_session(
    const proto::OpenSession& request) const {
  const auto entry = std::ranges::find_if(expired_sessions_, [&request](const auto& session) {
    return session.client_id() == request.expired_client_id() &&
           session.credential_id() == request.credential_id() &&
           session.incarnation() == request.incarnation();
  });
  return entry == expired_sessions_.end() ? nullptr : &*entry;
}

std::optional<proto::SessionResults> HostSessionTable::find_expired_results(
    const proto::OpenSession& request) const {
  const auto* session = find_expired_session(request);
  if (session == nullptr) return std::nullopt;
  proto::SessionResults results;
  results.set_client_id(session->client_id());
  results.set_first_unanswered(session->first_unanswered());
  results.set_results(session->results());
  return results;
}

std::vector<ClientId> HostSessionTable::fence_earlier_sessions(
    ClientId client_id, absl::FunctionRef<bool(ClientId)> is_alias) {
  const auto newest = sessions_.find(client_id);
  if (newest == sessions_.end() || newest->second.instance_name.empty()) return {};
  const Session& successor = newest->second;
  std::vector<ClientId> fenced_ids;
  for (auto& [earlier_id, session] : std::ranges::subrange(sessions_.begin(), newest)) {
    if (!session.is_instance(successor.owner.credential_id, successor.instance_name) &&
        !is_alias(earlier_id)) {
      continue;
    }
    record_probe("sessions.fenced");
    session.is_fenced = true;
    session.results.clear();
    fenced_ids.push_back(earlier_id);
  }
  return fenced_ids;
}

void HostSessionTable::record_result(ClientId client_id, uint64_t sequence_number,
                                     uint64_t first_unanswered, ErrorCode result) {
  const auto entry = sessions_.find(client_id);
  if (entry == sessions_.end()) return;
  Session& session = entry->second;
  ProcessProgress& progress = session.progress;
  const DecodedSequenceNumber decoded = decode_number(progress, sequence_number);
  first_unanswered += decoded.sequence_number - sequence_number;
  sequence_number = decoded.sequence_number;
  // Without a token they must stay 0, because release f8caeae refuses the stored fields.
  if (progress.connection_token != 0 && sequence_number > progress.last_sequence_number) {
    progress.last_sequence_number = sequence_number;
    progress.last_timestamp = decoded.timestamp;
  }
  while (session.first_unanswered < first_unanswered && !session.results.empty()) {
    session.results.pop_front();
    ++session.first_unanswered;
  }
  session.first_unanswered = std::max(session.first_unanswered, first_unanswered);
  const uint64_t index = sequence_number - session.first_unanswered;
  if (index >= kSequenceWindowSize) return;
  while (session.results.size() <= index) session.results.push_back(kNotExecuted);
  session.results[index] = std::to_underlying(result);
}

uint64_t HostSessionTable::encode_sequence_number(ClientId client_id, uint64_t sequence_number,
                                                  uint32_t timestamp) const {
  const auto entry = sessions_.find(client_id);
  const auto low_bits = static_cast<uint32_t>(sequence_number);
  if (entry == sessions_.end() || entry->second.progress.connection_token == 0 ||
      expand_sequence_number(entry->second.progress, low_bits) != sequence_number) {
    return sequence_number;
  }
  return kHasTimestampFlag | (uint64_t{timestamp & kTimestampMask} << kTimestampShift) | low_bits;
}

uint64_t HostSessionTable::decode_sequence_number(ClientId client_id,
                                                  uint64_t encoded_number) const {
  const auto entry = sessions_.find(client_id);
  if (entry == sessions_.end()) return encoded_number;
  return decode_number(entry->second.progress, encoded_number).sequence_number;
}

void HostSessionTable::record_activity(ClientId client_id, TimePoint time) {
  if (const auto entry = sessions_.find(client_id); entry != sessions_.end()) {
    if (entry->second.first_activity == TimePoint()) entry->second.first_activity = time;
    entry->second.last_activity = time;
  }
}

void HostSessionTable::record_activity_of_all(TimePoint time) {
  for (auto& [client_id, session] : sessions_)
    session.first_activity = session.last_activity = time;
}

bool HostSessionTable::is_recently_active(ClientId client_id, Duration period) const {
  const auto session = find_session(client_id);
  return session && std::ranges::none_of(sessions_, [&](const auto& entry) {
           return entry.second.last_activity > (*session)->last_activity + period;
         });
}

std::vector<ClientId> HostSessionTable::list_inactive_sessions(TimePoint time,
                                                               size_t max_count) const {
  std::vector<ClientId> client_ids;
  for (const auto& [client_id, session] : sessions_) {
    if (client_ids.size() == max_count) break;
    if (session.last_activity < time) client_ids.push_back(client_id);
  }
  return client_ids;
}

std::optional<ClientId> HostSessionTable::select_session_to_evict(
    std::optional<CredentialId> credential_id, absl::FunctionRef<bool(ClientId)> is_writer) const {
  std::optional<ClientId> selected_id;
  std::tuple<bool, TimePoint, bool> lowest_rank;
  for (const auto& [client_id, session] : sessions_) {
    if (credential_id && session.owner.credential_id != *credential_id) continue;
    const std::tuple rank(!session.is_fenced, session.last_activity, is_writer(client_id));
    if (selected_id && rank >= lowest_rank) continue;
    selected_id = client_id;
    lowest_rank = rank;
  }
  return selected_id;
}

Result<const HostSessionTable::Session*> HostSessionTable::find_session(ClientId client_id) const {
  const auto entry = sessions_.find(client_id);
  if (entry == sessions_.end()) {
    return make_error(ErrorCode::kSessionExpired, "client ID {} is unknown or has expired",
                      client_id);
  }
  if (entry->second.is_fenced) {
    return make_error(ErrorCode::kFenced, "a newer incarnation has replaced client {}", client_id);
  }
  return &entry->second;
}

}  // namespace pairstore
