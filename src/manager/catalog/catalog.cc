#include "manager/catalog/catalog.h"

#include <set>

#include "config/topology.h"
#include "manager/catalog/request_records.h"
#include "protocol/name_digest.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

constexpr Duration kEntryPollInterval = std::chrono::milliseconds(10);
// A mover normally records a cutover within this time. After it, a lookup asks every pool.
constexpr Duration kMoverDelay = std::chrono::milliseconds(100);
// Bounds the delay that an unrelated offline pool adds to such a lookup.
constexpr Duration kSearchTimeout = std::chrono::seconds(1);

struct Correction {
  std::string volume_name;
  Revision revision;                     // Of the entry, from before the pools were queried.
  std::optional<std::string> pool_name;  // nullopt deletes the entry.
};

// Skips the names that a concurrent change has touched, because that change sets their entries.
Status apply_corrections(KeyValueStore& store, std::span<const Correction> corrections) {
  if (corrections.empty()) return {};
  if (2 * corrections.size() <= kMaxTransactionSize) {
    Transaction transaction;
    for (const auto& [name, revision, pool_name] : corrections) {
      transaction.expected_revisions[kVolumePrefix + name] = revision;
      transaction.expected_revisions[kIntentPrefix + name] = 0;
      transaction.writes[kVolumePrefix + name] = pool_name;
    }
    const Result<bool> is_committed = store.commit_transaction(transaction);
    if (!is_committed) return forward_error(is_committed);
    if (*is_committed || corrections.size() == 1) return {};
  }
  const size_t half = corrections.size() / 2;
  const Status status = apply_corrections(store, corrections.first(half));
  return status ? apply_corrections(store, corrections.subspan(half)) : status;
}

std::vector<Correction> find_corrections(const StoredValues& entries, const Locations& locations,
                                         const std::set<std::string>& queried_pools) {
  std::vector<Correction> corrections;
  for (const auto& [name, pool_names] : locations) {
    if (!entries.contains(name)) corrections.push_back({name, 0, *pool_names.begin()});
  }
  for (const auto& [name, entry] : entries) {
    if (!queried_pools.contains(entry.value)) continue;
    if (const auto location = locations.find(name); location == locations.end()) {
      corrections.push_back({name, entry.revision, std::nullopt});
    } else if (!location->second.contains(entry.value)) {
      corrections.push_back({name, entry.revision, *location->second.begin()});
    }
  }
  return corrections;
}

// Returns the corrections for the entries that name a removed pool. A name stays in use while a
// member that was not queried may hold it, such as the source of a move to the removed pool.
std::vector<Correction> find_corrections_of_removed_pools(const StoredValues& entries,
                                                          const Locations& locations,
                                                          const Membership& membership,
                                                          bool is_every_member_queried) {
  std::vector<Correction> corrections;
  // The pools of a member pair that the cluster file lacks would look removed.
  if (!membership.check_pairs_are_configured()) return corrections;
  for (const auto& [name, entry] : entries) {
    if (membership.is_member_pool(entry.value)) continue;
    if (const auto location = locations.find(name); location != locations.end()) {
      corrections.push_back({name, entry.revision, *location->second.begin()});
    } else if (is_every_member_queried) {
      corrections.push_back({name, entry.revision, std::nullopt});
    }
  }
  return corrections;
}

Status check_names_are_unique(Locations locations, const StoredValues& entries,
                              const std::set<std::string>& queried_pools) {
  for (auto& [name, pool_names] : locations) {
    const auto entry = entries.find(name);
    if (entry != entries.end() && !queried_pools.contains(entry->second.value)) {
      pool_names.insert(entry->second.value);
    }
    if (pool_names.size() == 1) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "the name '{}' is used in both {} and {}; `pairstore volume show` tells "
                      "which of them `volume clone` and `volume delete` act on",
                      name, *pool_names.begin(), *pool_names.rbegin());
  }
  return {};
}

}  // namespace

Result<Membership> Catalog::read_membership() {
  const Result<StoredValue> stored = store_.read_key(kMembershipKey);
  if (!stored) return forward_error(stored);
  return Membership::decode(cluster_file_.load_config(), *stored);
}

Status Catalog::update_membership(const std::function<Status(Membership&)>& update,
                                  const std::string& request_id) {
  while (true) {
    const Result<std::string> effect = read_request_effect(store_, request_id);
    if (!effect) return forward_error(effect);
    if (!effect->empty()) return {};
    Result<Membership> membership = read_membership();
    if (!membership) return forward_error(membership);
    if (Status updated = update(*membership); !updated) return updated;
    Transaction transaction{.expected_revisions = {{kMembershipKey, membership->revision}},
                            .writes = {{kMembershipKey, membership->encode()}}};
    add_request_effect(transaction, request_id, kMembershipKey);
    const Result<bool> is_committed = store_.commit_transaction(transaction);
    if (!is_committed) return forward_error(is_committed);
    if (*is_committed) return {};
  }
}

Result<PoolLocator> Catalog::locate_volume(const std::string& name, Duration timeout) {
  if (const Status valid = validate_volume_or_snapshot_name(name); !valid) {
    return forward_error(valid);
  }
  const auto entry = store_.read_key(kVolumePrefix + split_snapshot_name(name).first);
  if (!entry) return forward_error(entry);
  return entry->is_present() ? find_member_pool(entry->value) : search_pools(name, timeout);
}

Result<PoolLocator> Catalog::find_member_pool(const std::string& pool_name) {
  const ClusterConfig& config = cluster_file_.load_config();
  if (auto pool = find_pool(config, pool_name)) return pool;
  return make_error(ErrorCode::kUnavailable,
                    "pool {} is not in the manager's cluster file; update {}", pool_name,
                    config.path);
}

Status Catalog::record_move(const std::string& name, const PoolLocator& destination,
                            Duration timeout) {
  const std::string key = kVolumePrefix + name;
  for (Duration delay{}; delay < timeout; delay += kEntryPollInterval) {
    const Result<StoredValue> entry = store_.read_key(key);
    const auto family =
        entry ? pools_.query_family(destination, name, timeout) : forward_error(entry);
    if (!family) return forward_error(family);
    if (family->volumes().empty()) return {};
    // The completion of an intent for the source would overwrite the entry.
    const Result<bool> is_committed = store_.commit_transaction(
        {.expected_revisions = {{key, entry->revision}, {kIntentPrefix + name, 0}},
         .writes = {{key, destination.get_pool().name}}});
    if (!is_committed) return forward_error(is_committed);
    if (*is_committed) return {};
    std::this_thread::sleep_for(kEntryPollInterval);
  }
  return make_error(ErrorCode::kUnavailable, "other requests keep changing '{}'", name);
}

Status Catalog::reassign_name(const std::string& name, const PoolLocator& pool,
                              const std::string& lost_pool_name) {
  const AbandonedCopy copy{.lost_pool_name = lost_pool_name,
                           .kept_pool_name = pool.get_pool().name};
  const Result<bool> is_committed =
      store_.commit_transaction({.writes = {{kVolumePrefix + name, pool.get_pool().name},
                                            {kAbandonedCopyPrefix + name, copy.encode()},
                                            {kIntentPrefix + name, std::nullopt}}});
  return is_committed ? Status() : forward_error(is_committed);
}

Result<bool> Catalog::wait_for_cutover(const std::string& name, const PoolLocator& pool,
                                       const proto::QueryResult& family, Duration timeout) {
  if (!family.volumes().empty()) return false;
  const auto start_time = std::chrono::steady_clock::now();
  bool is_moving = !family.moving_names().empty();
  Result<Presence> presence = Presence::kMoving;
  for (Duration delay{}; delay < timeout; delay = std::chrono::steady_clock::now() - start_time) {
    const auto entry = store_.read_key(kVolumePrefix + split_snapshot_name(name).first);
    if (!entry) return forward_error(entry);
    if (entry->value != pool.get_pool().name && (entry->is_present() || !is_moving)) return true;
    presence = is_moving && delay < kMoverDelay ? Presence::kMoving
                                                : correct_entry(name, entry->revision, timeout);
    if (!presence && !presence.error().is_retryable()) return forward_error(presence);
    if (presence == Presence::kListed) return true;
    if (presence == Presence::kAbsent && !is_moving) return false;
    std::this_thread::sleep_for(kEntryPollInterval);
    const auto current = pools_.query_family(pool, name, timeout);
    if (!current) return forward_error(current);
    if (!current->volumes().empty()) return true;
    is_moving = !current->moving_names().empty();
  }
  if (!presence && !is_moving) return forward_error(presence);
  return make_error(
      ErrorCode::kUnavailable,
      "'{}' is moving from or to pool {}, and its move has not finished; see `pairstore move list`",
      name, pool.get_pool().name);
}

Result<Catalog::Presence> Catalog::correct_entry(const std::string& name, Revision revision,
                                                 Duration timeout) {
  const Result<LocatedFamily> holder = find_holder(name, std::min(timeout, kSearchTimeout));
  if (!holder && holder.error().code == ErrorCode::kNotFound) return Presence::kAbsent;
  if (!holder) return make_error(ErrorCode::kUnavailable, "{}", holder.error().message);
  if (holder->contents.volumes().empty()) return Presence::kMoving;
  const Correction correction{split_snapshot_name(name).first, revision,
                              holder->pool.get_pool().name};
  const Status status = apply_corrections(store_, {&correction, 1});
  if (!status) return forward_error(status);
  return Presence::kListed;
}

Result<LocatedFamily> Catalog::fetch_family(const std::string& name, Duration timeout) {
  while (true) {
    const Result<PoolLocator> pool = locate_volume(name, timeout);
    if (!pool) return forward_error(pool);
    auto family = pools_.query_family(*pool, name, timeout);
    if (!family) return forward_error(family);
    const Result<bool> has_moved = wait_for_cutover(name, *pool, *family, timeout);
    if (!has_moved) return forward_error(has_moved);
    if (!*has_moved) return LocatedFamily{*pool, std::move(*family)};
  }
}

Status Catalog::fence_pool(const PoolLocator& pool, Duration timeout) {
  proto::Command command;
  command.mutable_advance_catalog_generation();
  return pools_.execute_command(pool, command, timeout);
}

Status Catalog::synchronize_pools(const std::vector<PoolLocator>& pools, Duration timeout) {
  Result<StoredValues> entries = store_.read_prefix(kVolumePrefix);
  return entries ? correct_entries(std::move(*entries), pools, timeout) : forward_error(entries);
}

Status Catalog::synchronize_differing_pools(Duration timeout) {
  const Result<Membership> membership = read_membership();
  const auto entries = membership ? read_entries() : forward_error(membership);
  const Result<size_t> abandoned_count =
      entries ? store_.count_keys(kAbandonedCopyPrefix, get_prefix_end(kAbandonedCopyPrefix))
              : forward_error(entries);
  if (!abandoned_count) return forward_error(abandoned_count);
  std::map<std::string, uint64_t> digests;  // By pool name.
  for (const auto& [name, entry] : **entries) digests[entry.value] ^= compute_name_digest(name);

  const std::vector<PoolLocator> pools = membership->list_member_pools();
  const auto replies = pools_.query_pools(pools, kNameDigestSelector, timeout);
  std::vector<PoolLocator> differing_pools;
  for (size_t index = 0; index < pools.size(); ++index) {
    const auto expected = digests.extract(pools[index].get_pool().name);
    const Result<proto::QueryResult>& reply = replies[index];
    if (!reply || !reply->has_name_digest() || !reply->moving_names().empty() ||
        reply->name_digest() != (expected ? expected.mapped() : 0)) {
      differing_pools.push_back(pools[index]);
    }
  }
  // Only all members together show what to do about a removed pool or an abandoned copy.
  if (!digests.empty() || *abandoned_count > 0) differing_pools = pools;
  return differing_pools.empty() ? Status() : correct_entries(**entries, differing_pools, timeout);
}

Status Catalog::correct_entries(StoredValues entries, const std::vector<PoolLocator>& pools,
                                Duration timeout) {
  const auto abandoned_copies = store_.read_prefix(kAbandonedCopyPrefix);
  if (!abandoned_copies) return forward_error(abandoned_copies);
  const auto contents = pools_.query_families(pools, "", timeout);
  Status status;
  Locations locations;
  std::set<std::string> queried_pools;
  Locations moving_names;
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!contents[index]) {
      status = forward_error(contents[index]);
      continue;
    }
    const std::string& pool_name = *queried_pools.insert(pools[index].get_pool().name).first;
    for (const std::string& name : contents[index]->moving_names()) {
      moving_names[name].insert(pool_name);
    }
    for (const proto::VolumeInfo& volume : contents[index]->volumes()) {
      locations[split_snapshot_name(volume.name()).first].insert(pool_name);
    }
  }
  // During a cutover no pool lists the volume, and an entry must keep its name in use.
  Locations holders = omit_abandoned_copies(locations, *abandoned_copies, queried_pools);
  holders.insert(moving_names.begin(), moving_names.end());
  Status applied = apply_corrections(store_, find_corrections(entries, holders, queried_pools));
  const Result<Membership> membership = applied ? read_membership() : forward_error(applied);
  if (!membership) return forward_error(membership);
  const bool is_every_member_queried = std::ranges::all_of(
      membership->list_member_pools(),
      [&](const PoolLocator& pool) { return queried_pools.contains(pool.get_pool().name); });
  const std::vector<Correction> released =
      find_corrections_of_removed_pools(entries, holders, *membership, is_every_member_queried);
  applied = apply_corrections(store_, released);
  for (const Correction& correction : released) entries.erase(correction.volume_name);
  if (applied && !abandoned_copies->empty() && is_every_member_queried) {
    applied =
        forget_abandoned_copies(store_, *abandoned_copies, locations, moving_names, queried_pools);
  }
  if (!applied) return applied;
  return status ? check_names_are_unique(locations, entries, queried_pools) : status;
}

Status Catalog::copy_names(const std::vector<PoolLocator>& pools, Duration timeout) {
  const Status status = synchronize_pools(pools, timeout);
  return !status && status.error().code == ErrorCode::kAlreadyExists ? Status() : status;
}

Status Catalog::index_pools(const std::vector<PoolLocator>& pools, Duration timeout) {
  for (const PoolLocator& pool : pools) {
    if (Status fenced = fence_pool(pool, timeout); !fenced) return fenced;
  }
  return copy_names(pools, timeout);
}

Status Catalog::index_pairs(Duration timeout) {
  // Stores the membership first, so that emptying the store from now on is noticed.
  Result<Membership> membership = read_membership();
  if (membership && membership->revision == 0) {
    const Status stored = update_membership([](Membership&) { return Status(); });
    membership = stored ? read_membership() : forward_error(stored);
  }
  if (!membership) return forward_error(membership);
  if (membership->is_indexed()) return {};
  const std::vector<PoolLocator> pools = membership->list_member_pools(PairState::kIndexing);
  if (pools.empty()) {
    return make_error(ErrorCode::kUnavailable, "a pair that is being added is missing from {}",
                      membership->config->path);
  }
  if (Status indexed = index_pools(pools, timeout); !indexed) return indexed;
  return update_membership([&pools](Membership& current) {
    for (const PoolLocator& pool : pools) {
      PairState& state = current.states[pool.get_pair().name];
      if (state == PairState::kIndexing && current.revision != 0) state = PairState::kActive;
    }
    return Status();
  });
}

Result<PoolLocator> Catalog::search_pools(const std::string& name, Duration timeout) {
  const Result<LocatedFamily> holder = find_holder(name, timeout);
  if (!holder) return forward_error(holder);
  const Correction entry{split_snapshot_name(name).first, 0, holder->pool.get_pool().name};
  const Status applied = apply_corrections(store_, {&entry, 1});
  if (!applied) return forward_error(applied);
  return holder->pool;
}

Result<LocatedFamily> Catalog::find_holder(const std::string& name, Duration timeout) {
  const Result<Membership> membership = read_membership();
  if (!membership) return forward_error(membership);
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  const auto contents = pools_.query_families(pools, name, timeout);
  const Status configured = membership->check_pairs_are_configured();
  Result<LocatedFamily> holder =
      configured ? make_missing_volume_error(name) : forward_error(configured);
  for (size_t index = 0; index < pools.size(); ++index) {
    const Result<proto::QueryResult>& family = contents[index];
    if (family && !family->volumes().empty()) return LocatedFamily{pools[index], *family};
    if (family && !family->moving_names().empty()) holder = LocatedFamily{pools[index], *family};
    if (!family && !holder) {
      holder = make_error(family.error().code, "cannot find volume '{}': {}", name,
                          family.error().message);
    }
  }
  return holder;
}

std::string make_family_selector(const std::string& name) {
  return split_snapshot_name(name).first + kSnapshotSeparator;
}

const proto::VolumeInfo* find_volume_info(const proto::QueryResult& contents,
                                          const std::string& name) {
  const auto volume = std::ranges::find(contents.volumes(), name, &proto::VolumeInfo::name);
  return volume == contents.volumes().end() ? nullptr : &*volume;
}

}  // namespace pairstore
