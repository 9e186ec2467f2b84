#include "manager/catalog/entry_cache.h"

namespace pairstore {
namespace {

// Finding a deleted key takes about 30 requests, which cost as much as reading this many keys.
constexpr size_t kKeysPerDeletionSearch = 1000;

Revision find_highest_revision(const StoredValues& values, Revision revision) {
  for (const auto& [name, value] : values) revision = std::max(revision, value.revision);
  return revision;
}

}  // namespace

Result<std::shared_ptr<const StoredValues>> EntryCache::read_entries() {
  Snapshot snapshot;
  {
    const std::scoped_lock lock(mutex_);
    snapshot = snapshot_;
  }
  if (snapshot.entries) {
    if (const Status status = update_snapshot(snapshot); !status) return forward_error(status);
  }
  // A store that has been restored can lack entries of the snapshot, and reuse their revisions.
  if (const uint64_t count = store_.get_interruption_count();
      !snapshot.entries || count != snapshot.interruption_count) {
    Result<StoredValues> entries = store_.read_prefix(prefix_);
    if (!entries) return forward_error(entries);
    snapshot.revision = find_highest_revision(*entries, 0);
    snapshot.entries = std::make_shared<const StoredValues>(std::move(*entries));
    snapshot.interruption_count = count;
  }
  const std::scoped_lock lock(mutex_);
  snapshot_ = snapshot;  // If a newer snapshot is replaced, the next call reads its changes again.
  return snapshot.entries;
}

Status EntryCache::update_snapshot(Snapshot& snapshot) {
  Result<StoredValues> changes = store_.read_changes(prefix_, snapshot.revision);
  const Result<size_t> stored_count = changes ? count_names("", "") : forward_error(changes);
  if (!stored_count) return forward_error(stored_count);
  if (changes->empty() && *stored_count >= snapshot.entries->size()) return {};

  snapshot.revision = find_highest_revision(*changes, snapshot.revision);
  StoredValues entries = std::move(*changes);
  entries.insert(snapshot.entries->begin(), snapshot.entries->end());
  snapshot.entries.reset();
  if (*stored_count < entries.size()) {
    if ((entries.size() - *stored_count) * kKeysPerDeletionSearch > entries.size()) return {};
    std::vector<std::string> names;
    names.reserve(entries.size());
    for (const auto& [name, entry] : entries) names.push_back(name);
    if (Status status = remove_deleted_entries(names, "", *stored_count, entries); !status) {
      return status;
    }
  }
  snapshot.entries = std::make_shared<const StoredValues>(std::move(entries));
  return {};
}

Status EntryCache::remove_deleted_entries(std::span<const std::string> names,
                                          const std::string& end_name, size_t stored_count,
                                          StoredValues& entries) {
  if (stored_count >= names.size()) return {};
  if (stored_count == 0) {
    for (const std::string& name : names) entries.erase(name);
    return {};
  }
  // Each half is counted, because a difference of two counts would not prove a deletion.
  const size_t half = names.size() / 2;
  for (const auto& [part, part_end] :
       {std::pair(names.first(half), names[half]), std::pair(names.subspan(half), end_name)}) {
    const Result<size_t> count = count_names(part.front(), part_end);
    if (!count) return forward_error(count);
    if (Status status = remove_deleted_entries(part, part_end, *count, entries); !status) {
      return status;
    }
  }
  return {};
}

Result<size_t> EntryCache::count_names(const std::string& first_name, const std::string& end_name) {
  return store_.count_keys(prefix_ + first_name,
                           end_name.empty() ? get_prefix_end(prefix_) : prefix_ + end_name);
}

}  // namespace pairstore
