#include "manager/catalog/request_digests.h"

#include <absl/time/clock.h>

#include "manager/catalog/request_records.h"
#include "protocol/api/messages.h"

namespace pairstore {
namespace {

constexpr size_t kDigestReplicaCount = 3;

}  // namespace

uint64_t make_request_digest(const std::string& request_key) {
  return std::stoull(hash_token(request_key).substr(0, 16), nullptr, 16) | 1U;
}

std::vector<Result<proto::QueryResult>> query_request_digest(PoolGateway& gateway,
                                                             const std::vector<PoolLocator>& pools,
                                                             const std::string& request_key,
                                                             Duration timeout) {
  proto::Query query;
  query.set_request_digest(make_request_digest(request_key));
  query.set_volume_name(kRequestPrefix);  // Selects no volume.
  return gateway.execute_queries(pools, query, timeout);
}

proto::ManagerRecord make_request_record(const std::string& key, const std::string& value) {
  proto::ManagerRecord record;
  record.set_name(key);
  record.set_version(absl::ToUnixMicros(absl::Now()));
  record.set_value(value);
  record.set_is_transient(true);
  return record;
}

std::unexpected<Error> make_lost_response_error() {
  return make_error(
      ErrorCode::kAlreadyExists,
      "the request with this {} has already succeeded or been refused, and etcd no longer has "
      "its response; it was not applied again",
      kRequestIdHeader);
}

Result<bool> DigestReplicas::find_digest(Duration timeout) {
  const Result<Membership> membership = catalog_.read_membership();
  if (!membership) return forward_error(membership);
  // This order of two pools does not depend on which others are members.
  std::vector<PoolLocator> members = membership->list_member_pools();
  std::ranges::sort(members, {}, [this](const PoolLocator& pool) {
    return make_request_digest(request_id_ + pool.get_pool().name);
  });
  std::vector<PoolLocator> preferred_pools = members;
  preferred_pools.resize(std::min(members.size(), kDigestReplicaCount));
  selected_pools_.clear();
  for (const auto& [pools, attempt_timeout] :
       {std::pair(preferred_pools, std::min(kDigestTimeout, timeout)),
        std::pair(members, timeout / 3)}) {
    const auto results = query_request_digest(pools_, pools, request_id_, attempt_timeout);
    has_answer_ = false;
    for (size_t index = 0; index < pools.size(); ++index) {
      if (!results[index]) continue;
      has_answer_ = true;
      if (results[index]->is_request_applied()) return true;
      if (results[index]->has_is_request_applied() &&
          selected_pools_.size() < kDigestReplicaCount) {
        selected_pools_.push_back(pools[index]);
      }
    }
    if (has_answer_) break;
  }
  return false;
}

bool DigestReplicas::store_digest(const proto::ManagerRecord& record) {
  proto::Command command;
  command.set_request_digest(make_request_digest(request_id_));
  *command.mutable_put_manager_record() = record;
  // An operation that succeeds and changes nothing after the first time.
  if (record.name().empty()) command.mutable_put_manager_record()->set_name("request-digests");
  if (selected_pools_.empty()) return has_answer_;
  return std::ranges::any_of(pools_.execute_commands(selected_pools_, command, kDigestTimeout),
                             &Status::has_value);
}

}  // namespace pairstore
