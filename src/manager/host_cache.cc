#include "manager/host_cache.h"

namespace pairstore {

Status HostSnapshot::apply_changes(const StoredValues& changes) {
  std::map<uint32_t, std::shared_ptr<HostBucket>> changed_buckets;
  for (const auto& [name, entry] : changes) {
    const uint32_t index = get_host_bucket(name);
    std::shared_ptr<HostBucket>& bucket = changed_buckets[index];
    if (!bucket) buckets_.at(index) = bucket = std::make_shared<HostBucket>(get_bucket(index));
    if (bucket->revisions.insert_or_assign(name, entry.revision).second) ++host_count_;
    proto::HostRecord& host = bucket->hosts[name];
    bucket->digest ^= compute_host_digest(host);
    if (!host.ParseFromString(entry.value)) {
      return make_error(
          ErrorCode::kCorruption,
          "the record of host '{}' at revision {} is not a valid protobuf message ({} bytes)", name,
          entry.revision, entry.value.size());
    }
    bucket->digest ^= compute_host_digest(host);
    revision_ = std::max(revision_, entry.revision);
  }
  return {};
}

const proto::HostRecord& HostSnapshot::get_host(const std::string& name) const {
  const auto& hosts = get_bucket(get_host_bucket(name)).hosts;
  return hosts.contains(name) ? hosts.at(name) : proto::HostRecord::default_instance();
}

Revision HostSnapshot::get_host_revision(const std::string& name) const {
  const auto& revisions = get_bucket(get_host_bucket(name)).revisions;
  return revisions.contains(name) ? revisions.at(name) : 0;
}

Result<HostSnapshot> HostCache::read_snapshot() {
  Entry entry = copy_entry();
  const Result<StoredValue> state = store_.read_key(kHostStateKey);
  if (!state) return forward_error(state);
  const uint64_t interruption_count = store_.get_interruption_count();
  if (!state->is_present() || state->revision < entry.state_revision ||
      interruption_count != entry.interruption_count) {
    entry = {.interruption_count = interruption_count};
  } else if (state->revision == entry.state_revision) {
    return entry.snapshot;
  }
  const Revision known_revision = entry.snapshot.get_revision();
  Result<StoredValues> changes = store_.read_changes(kHostPrefix, known_revision);
  // A store that has just been restored can lack records of the entry, and reuse their revisions.
  if (changes && known_revision != 0 && store_.get_interruption_count() != interruption_count) {
    entry.snapshot = {};
    changes = store_.read_prefix(kHostPrefix);
  }
  const Status status = changes ? entry.snapshot.apply_changes(*changes) : forward_error(changes);
  if (!status) return forward_error(status);
  entry.state_revision = state->revision;
  const std::scoped_lock lock(mutex_);
  entry_ = entry;  // If a newer entry is replaced, the next call reads its changes again.
  return entry.snapshot;
}

void HostCache::add_committed_host(const proto::HostRecord& host,
                                   Revision previous_state_revision) {
  Entry entry = copy_entry();
  if (previous_state_revision == 0 || entry.state_revision != previous_state_revision) return;
  const auto values = store_.read_keys({kHostStateKey, kHostPrefix + host.name()});
  if (!values || store_.get_interruption_count() != entry.interruption_count) return;
  const StoredValue& stored = values->back();
  const bool is_last_change =
      stored.revision == values->front().revision && stored.value == host.SerializeAsString();
  if (!is_last_change || !entry.snapshot.apply_changes({{host.name(), stored}})) return;
  entry.state_revision = stored.revision;
  const std::scoped_lock lock(mutex_);
  entry_ = entry;
}

HostCache::Entry HostCache::copy_entry() {
  const std::scoped_lock lock(mutex_);
  return entry_;
}

void HostCache::clear() {
  const std::scoped_lock lock(mutex_);
  entry_ = {};
}

}  // namespace pairstore
