#include "pool/access/host_table.h"

#include "protocol/host_buckets.h"
#include "protocol/host_rules.h"
#include "protocol/host_space.h"

namespace pairstore {

void HostTable::clear() {
  const uint64_t change_count = change_count_;
  *this = {};
  change_count_ = change_count + 1;
}

Status HostTable::put_host(const proto::HostRecord& host) {
  if (Status status = validate_host_record(host); !status) return status;
  const auto entry = records_.find(host.name());
  if (entry != records_.end() && entry->second.version() >= host.version()) return {};
  if (entry == records_.end() && records_.size() >= kMaxHostCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the pool has its limit of {} host names; reuse the name of a deleted host",
                      kMaxHostCount);
  }
  if (const auto* other = find_by_credential(host.credential_id());
      other != nullptr && other->name() != host.name()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "hosts '{}' and '{}' have one credential ID; rotate either credential",
                      host.name(), other->name());
  }
  const bool is_new = entry == records_.end();
  proto::HostRecord& record = records_[host.name()];
  Bucket& bucket = buckets_[get_host_bucket(host.name())];
  if (is_new) {
    bucket.records.emplace_back(record);
    indexes_by_name_[host.name()] = records_by_index_.size();
    records_by_index_.push_back(&record);
  }
  pages_.invalidate_volume(indexes_by_name_.at(host.name()));
  bucket.digest ^= compute_host_digest(record) ^ compute_host_digest(host);
  records_by_credential_.erase(record.credential_id());
  record_bytes_ += estimate_host_record_size(host) - estimate_host_record_size(record);
  record = host;
  ++change_count_;
  if (!is_host_deleted(record)) records_by_credential_[record.credential_id()] = &record;
  aliased_records_.erase(record.name());
  if (has_credential_aliases(record)) aliased_records_[record.name()] = &record;
  return {};
}

Status HostTable::check_space(const proto::HostRecord& host, const std::string& pool_name,
                              uint64_t capacity_bytes) const {
  const auto entry = records_.find(host.name());
  if (entry != records_.end() && entry->second.version() >= host.version()) return {};
  const uint64_t old_size = entry == records_.end() ? 0 : estimate_host_record_size(entry->second);
  const uint64_t new_size = estimate_host_record_size(host);
  // The record of a deleted host keeps a delayed older one out.
  if (new_size <= old_size || is_host_deleted(host)) return {};
  return check_host_records_size(pool_name, capacity_bytes, record_bytes_ + new_size - old_size);
}

SharedPageList HostTable::list_pages() {
  return pages_.list_pages([this](uint32_t index, proto::PoolMetadata& page) {
    if (index < records_by_index_.size()) {
      *page.mutable_access()->add_hosts() = *records_by_index_[index];
    }
  });
}

std::span<const std::reference_wrapper<const proto::HostRecord>> HostTable::get_bucket(
    uint32_t index) const {
  const auto entry = buckets_.find(index);
  if (entry == buckets_.end()) return {};
  return entry->second.records;
}

const proto::HostRecord* HostTable::find_by_name(const std::string& name) const {
  const auto entry = records_.find(name);
  return entry == records_.end() || is_host_deleted(entry->second) ? nullptr : &entry->second;
}

const proto::HostRecord* HostTable::find_by_credential(CredentialId credential_id) const {
  const auto entry = records_by_credential_.find(credential_id);
  return entry == records_by_credential_.end() ? nullptr : entry->second;
}

std::vector<std::reference_wrapper<const proto::HostRecord>> HostTable::select_records(
    const proto::Query& query, proto::QueryResult& result) const {
  std::vector<std::reference_wrapper<const proto::HostRecord>> records;
  if (query.host_digests().empty()) {
    for (const auto& [name, record] : records_) records.emplace_back(record);
  }
  for (const auto& [index, bucket] : buckets_) {
    const auto digest = query.host_digests().find(index);
    if (digest == query.host_digests().end()) continue;
    if (digest->second == bucket.digest) {
      result.add_equal_host_buckets(index);
    } else {
      records.insert(records.end(), bucket.records.begin(), bucket.records.end());
    }
  }
  return records;
}

}  // namespace pairstore
