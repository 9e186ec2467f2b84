#include "manager/access/revocation_witness.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

#include "manager/admin/admin_client.h"
#include "manager/pool_views.h"
#include "protocol/feature_level.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr size_t kMaxPublishedRevocationCount = 8;
constexpr Duration kPublicationRetryInterval = std::chrono::milliseconds(100);

uint64_t compute_token_digest(const std::string& name) {
  return XXH3_64bits(name.data(), name.size());
}

// Returns the version of each token that has ever existed, by name.
Result<std::map<std::string, uint64_t>> read_token_versions(KeyValueStore& store) {
  const Result<StoredValues> values = store.read_prefix(std::string(kVersionPrefix) + kTokenPrefix);
  if (!values) return forward_error(values);
  std::map<std::string, uint64_t> versions;
  for (const auto& [name, stored] : *values) {
    if (uint64_t version = 0; absl::SimpleAtoi(stored.value, &version)) versions[name] = version;
  }
  return versions;
}

Result<TokenRevocations> read_revocations(KeyValueStore& store) {
  // In this order, a token that is created in between does not pass for a revoked one.
  auto versions = read_token_versions(store);
  const auto tokens = versions ? store.read_prefix(kTokenPrefix) : forward_error(versions);
  if (!tokens) return forward_error(tokens);
  std::erase_if(*versions, [&tokens](const auto& entry) { return tokens->contains(entry.first); });
  return versions;
}

Task<Status> send_revocations(Runtime& runtime, PoolLocator pool, proto::AdminRequest request,
                              Duration timeout) {
  const TimePoint deadline = runtime.get_time() + timeout;
  while (true) {
    const PoolView view = co_await fetch_pool_view(runtime, pool, kDefaultStatusTimeout);
    Status status = make_error(ErrorCode::kUnavailable, "pool {} {}", pool.get_pool().name,
                               view.get_redundancy_problem());
    if (const std::optional<size_t> index = view.get_server_index()) {
      if (!supports_feature(view.record, Feature::kTokenRevocations)) co_return Status();
      const auto reply =
          co_await send_admin_request(runtime, pool, *index, request, kDefaultStatusTimeout);
      status = reply ? Status() : forward_error(reply);
    }
    if (status || runtime.get_time() >= deadline) co_return status;
    co_await sleep_for(runtime, kPublicationRetryInterval);
  }
}

Task<Status> send_revocations_to_pools(Runtime& runtime, std::vector<PoolLocator> pools,
                                       proto::AdminRequest request, Duration timeout) {
  std::vector<Task<Status>> sends;
  sends.reserve(pools.size());
  for (const PoolLocator& pool : pools) {
    sends.push_back(send_revocations(runtime, pool, request, timeout));
  }
  Status first_error;
  for (const Task<Status>& send : sends) {
    const Status status = co_await send;
    if (first_error) first_error = status;
  }
  co_return first_error;
}

// A controller knows only records that it has written, or read from a majority of the shelves. One
// of the two was the owner at the last revocation.
bool has_current_record(const PoolView& view) {
  const auto knows_record = [](const Result<proto::PoolStatus>& reply) {
    return reply && reply->record().epoch() != 0;
  };
  return view.record.epoch() != 0 &&
         (view.has_read_mailbox || std::ranges::all_of(view.replies, knows_record));
}

}  // namespace

Status publish_revocations(Manager& manager, Duration timeout) {
  const Result<TokenRevocations> stored = read_revocations(*manager.store);
  const auto membership = stored ? manager.catalog.read_membership() : forward_error(stored);
  if (!membership) return forward_error(membership);
  std::vector<proto::TokenRevocation> revocations;
  for (const auto& [name, version] : *stored) {
    revocations.emplace_back().set_name_digest(compute_token_digest(name));
    revocations.back().set_version(version);
  }
  if (revocations.empty()) return {};
  std::ranges::sort(revocations, std::greater(), &proto::TokenRevocation::version);
  revocations.resize(std::min(revocations.size(), kMaxPublishedRevocationCount));
  proto::AdminRequest request;
  request.mutable_record_revocations()->mutable_revocations()->Add(revocations.begin(),
                                                                   revocations.end());
  return manager.pools.run_task<void>([&](Runtime& runtime) {
    return send_revocations_to_pools(runtime, membership->list_member_pools(), request, timeout);
  });
}

Status synchronize_known_revocations(Manager& manager) {
  const Result<TokenRevocations> stored = read_revocations(manager.unrecovered_store);
  if (!stored) return forward_error(stored);
  const Status status = manager.known_revocations.add_revocations(*stored);
  auto versions = read_token_versions(manager.unrecovered_store);
  if (!versions) return forward_error(versions);
  Result<proto::QueryResult> lost;
  for (const auto& [name, version] : manager.known_revocations.list_revocations()) {
    // After an emptied store has been restored, it has every token that can be accepted.
    if (!versions->contains(name) || versions->at(name) >= version) continue;
    proto::ManagerRecord& record = *lost->add_manager_records();
    record.set_name(kTokenPrefix + name);
    record.set_version(version);
  }
  return lost->manager_records().empty() ? status : manager.records.restore_records({&lost, 1});
}

Status check_store_has_revocations(Manager& manager, const std::vector<PoolLocator>& pools) {
  const auto views = fetch_pool_views(manager.pools, pools);
  const auto versions =
      views ? read_token_versions(manager.unrecovered_store) : forward_error(views);
  if (!versions) return forward_error(versions);
  if (std::ranges::none_of(*views, has_current_record)) {
    return make_error(ErrorCode::kUnavailable,
                      "no pool answers, nor do both controllers or two shelves of any pool");
  }
  std::map<uint64_t, uint64_t> stored_versions;  // By digest.
  for (const auto& [name, version] : *versions) {
    stored_versions[compute_token_digest(name)] = version;
  }
  for (const PoolView& view : *views) {
    for (const proto::TokenRevocation& revocation : view.record.token_revocations()) {
      if (revocation.version() <= stored_versions[revocation.name_digest()]) continue;
      return make_error(ErrorCode::kUnavailable,
                        "no pool answers, and etcd lacks a revocation that the mailbox of {} lists",
                        view.pool.get_pool().name);
    }
  }
  return {};
}

}  // namespace pairstore
