#include "pool/state/instance_history.h"

#include <algorithm>

#include "protocol/writer_identity.h"

namespace pairstore {

void InstanceHistory::load(const proto::PoolMetadata& metadata) {
  sessions_.clear();
  for (const auto& entry : metadata.ended_sessions()) {
    sessions_[{entry.credential_id(), entry.instance_name_digest()}] = {
        .client_id = entry.client_id(), .incarnation = entry.incarnation()};
  }
}

void InstanceHistory::save(proto::PoolMetadata& metadata) const {
  for (const auto& [key, session] : sessions_) {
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
  if (sessions_.size() <= kMaxInstanceCount) return;
  sessions_.erase(std::ranges::min_element(
      sessions_, {}, [](const auto& entry) { return entry.second.client_id; }));
}

}  // namespace pairstore
