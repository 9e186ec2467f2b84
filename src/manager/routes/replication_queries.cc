#include "manager/routes/replication_queries.h"

#include "protocol/manager_record_rules.h"

namespace pairstore {
namespace {

// Bounds the delay that an unrelated offline pool adds to a lookup that succeeds.
constexpr Duration kFirstReplicationLookupTimeout = std::chrono::seconds(1);

Json format_optional_time(int64_t unix_milliseconds) {
  return unix_milliseconds == 0 ? Json() : Json(format_unix_milliseconds(unix_milliseconds));
}

bool has_volumes(const LocatedReplication& replication) {
  return !replication.state.volume_names().empty();
}

std::string_view summarize_replication_state(const proto::ReplicationState& state) {
  const proto::ReplicationReport& report = state.report();
  const bool has_point = state.recovery_unix_milliseconds() != 0;
  switch (state.membership().role()) {
    case proto::ReplicationMembership::REPLICA:
      return has_point ? "receiving" : "first_copy";
    case proto::ReplicationMembership::DEMOTED:
      return "reversing";
    default:
      if (has_two_sources(report)) return "two_sources";
      if (!report.obstacle().empty()) return "interrupted";
      if (!report.is_established()) return "connecting";
      return has_point ? "sending" : "first_copy";
  }
}

}  // namespace

Result<ReplicationListing> select_replications(Manager& manager, const std::string& name,
                                               Duration timeout) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  proto::MoveQuery query;
  query.mutable_replication()->set_list_replications(name);
  auto results = manager.pools.query_moves(pools, query, timeout);
  ReplicationListing listing;
  if (const Status status = membership->check_pairs_are_configured(); !status) {
    listing.errors.push_back(status.error());
  }
  for (size_t index = 0; index < pools.size(); ++index) {
    if (results[index]) {
      for (auto& state : *results[index]->mutable_replication()->mutable_replications()) {
        listing.replications.push_back({pools[index], std::move(state)});
      }
    } else if (results[index].error().code != ErrorCode::kInvalidArgument) {  // An earlier release.
      listing.errors.push_back(results[index].error());
    }
  }
  std::ranges::stable_sort(listing.replications, {}, [](const LocatedReplication& replication) {
    return replication.state.membership().name();
  });
  return listing;
}

Result<LocatedReplication> fetch_replication(Manager& manager, const std::string& name,
                                             Duration timeout) {
  if (Status status = validate_replication_name(name); !status) return forward_error(status);
  Result<ReplicationListing> listing;
  for (const Duration attempt_timeout :
       {std::min(timeout, kFirstReplicationLookupTimeout), timeout}) {
    listing = select_replications(manager, name, attempt_timeout);
    if (!listing) return forward_error(listing);
    // A complete replica precedes an unfinished first copy of its name.
    const auto entry = std::ranges::max_element(listing->replications, {}, has_volumes);
    if (entry != listing->replications.end()) return *entry;
  }
  if (listing->errors.empty()) return make_missing_set_error("replication", name);
  return make_error(listing->errors.front().code, "cannot look up replication '{}': {}", name,
                    listing->errors.front().message);
}

Status check_single_replica(Manager& manager, const std::string& name, Duration timeout) {
  Result<ReplicationListing> listing =
      select_replications(manager, name, std::min(timeout, kFirstReplicationLookupTimeout));
  if (!listing) return forward_error(listing);
  std::vector<LocatedReplication>& copies = listing->replications;
  std::erase_if(copies, std::not_fn(has_volumes));
  if (copies.size() < 2) return {};
  const auto describe_copy = [](const LocatedReplication& copy) {
    return fmt::format("pool {} at {}", copy.pool.get_pool().name,
                       format_unix_milliseconds(copy.state.recovery_unix_milliseconds()));
  };
  return make_error(ErrorCode::kFailedPrecondition,
                    "replication '{0}' has two replicas, in {1} and in {2}; if 'pairstore volume "
                    "list' shows the older one, run 'pairstore replication delete {0}' once, and "
                    "delete its volumes",
                    name, describe_copy(copies[0]), describe_copy(copies[1]));
}

Json describe_located_replication(const LocatedReplication& replication) {
  const proto::ReplicationState& state = replication.state;
  const proto::ReplicationMembership& membership = state.membership();
  const std::string& obstacle = state.report().obstacle();
  Json diverged;
  if (!membership.diverged_snapshot_name().empty()) {
    diverged = {{"snapshot", membership.diverged_snapshot_name()},
                {"bytes", membership.diverged_bytes()}};
  }
  return {{"name", membership.name()},
          {"role", format_replication_role(membership.role())},
          {"state", summarize_replication_state(state)},
          {"remote", membership.remote_name()},
          {"pool", replication.pool.get_pool().name},
          {"volumes", std::vector(state.volume_names().begin(), state.volume_names().end())},
          {"interval_seconds", membership.interval_seconds()},
          {"max_bytes_per_second", membership.max_bytes_per_second()},
          {"recovery_point", format_optional_time(state.recovery_unix_milliseconds())},
          {"lag_seconds", static_cast<double>(state.lag_milliseconds()) / std::milli::den},
          {"late", is_replication_late(state.lag_milliseconds(), membership.interval_seconds())},
          {"promoted_point", format_optional_time(membership.promoted_unix_milliseconds())},
          {"diverged", diverged},
          {"update_bytes", state.report().update_bytes()},
          {"sent_bytes", state.report().sent_bytes()},
          {"reason", obstacle.empty() ? Json() : Json(obstacle)}};
}

Result<StoredValues> read_remote_records(Manager& manager, Duration timeout) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  if (membership->config->managers.empty()) {  // The store is then new.
    const Status status = manager.records.restore_records(manager.pools.query_pools(
        membership->list_member_pools(), kManagerRecordSelector, timeout));
    if (!status) return forward_error(status);
  }
  return manager.store->read_prefix(kRemotePrefix);
}

}  // namespace pairstore
