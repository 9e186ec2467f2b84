#include "pool/state/instance_history.h"

#include <algorithm>

#include "protocol/writer_identity.h"

namespace pairstore {
namespace {

// The digest of the stored entry that has last_forgotten_client_id_. No name has it, so a release
// that does not know the entry never finds it.
constexpr uint64_t kForgottenNameDigest = 0;

}  // namespace

void InstanceHistory::load(const proto::PoolMetadata& metadata) {
  sessions_.clear();
  last_forgotten_client_id_ = 0;
  for (const auto& entry : metadata.ended_sessions()) {
    if (entry.instance_name_digest() == kForgottenNameDigest) {
      last_forgotten_client_id_ = entry.client_id();
      continue;
    }
    sessions_[{entry.credential_id(), entry.instance_name_digest()}] = {
        .client_id = entry.client_id(),
        .incarnation = entry.incarnation(),
        .end_index = ++end_count_};
  }
}

void InstanceHistory::save(proto::PoolMetadata& metadata) const {
  if (last_forgotten_client_id_ != 0) {
    auto& entry = *metadata.add_ended_sessions();
    entry.set_instance_name_digest(kForgottenNameDigest);
    entry.set_client_id(last_forgotten_client_id_);
  }
  std::vector<std::pair<std::pair<CredentialId, uint64_t>, LastSession>> sessions(sessions_.begin(),
                                                                                  sessions_.end());
  std::ranges::sort(sessions, {}, [](const auto& entry) { return entry.second.end_index; });
  for (const auto& [key, session] : sessions) {
    auto& entry = *metadata.add_ended_sessions();
    entry.set_credential_id(key.first);
    entry.set_instance_name_digest(key.second);
    entry.set_client_id(session.client_id);
    entry.set_incarnation(session.incarnation);
  }
}

Status InstanceHistory::check_request(const proto::OpenSession& request) const {
  if (request.expired_client_id() == 0) return {};
  const auto entry =
      sessions_.find({request.credential_id(), derive_writer_id(request.instance_name())});
  if (entry == sessions_.end() && !request.instance_name().empty() &&
      request.expired_client_id() < last_forgotten_client_id_) {
    return make_error(ErrorCode::kFenced,
                      "client {} expired so long ago that a newer incarnation may have replaced "
                      "it; restart this process",
                      request.expired_client_id());
  }
  if (entry == sessions_.end() || entry->second.client_id <= request.expired_client_id() ||
      entry->second.incarnation == request.incarnation()) {
    return {};
  }
  return make_error(ErrorCode::kFenced, "a newer incarnation has replaced client {}",
                    request.expired_client_id());
}

void InstanceHistory::add_session(CredentialId credential_id, const std::string& instance_name,
                                  ClientId client_id, uint64_t incarnation) {
  LastSession& session = sessions_[{credential_id, derive_writer_id(instance_name)}];
  if (client_id > session.client_id) session = {.client_id = client_id, .incarnation = incarnation};
  session.end_index = ++end_count_;
  // Once a session is forgotten, the entry of last_forgotten_client_id_ counts too.
  while (sessions_.size() + (last_forgotten_client_id_ == 0 ? 0 : 1) > kMaxInstanceCount) {
    const auto oldest = std::ranges::min_element(
        sessions_, {}, [](const auto& entry) { return entry.second.end_index; });
    last_forgotten_client_id_ = std::max(last_forgotten_client_id_, oldest->second.client_id);
    sessions_.erase(oldest);
  }
}

}  // namespace pairstore
