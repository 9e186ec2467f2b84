#include "pool/state/manager_record_table.h"

#include "protocol/manager_record_rules.h"

namespace pairstore {

void ManagerRecordTable::load(const proto::PoolMetadata& metadata) {
  records_.clear();
  for (const auto& record : metadata.manager_records()) records_[record.name()] = record;
}

void ManagerRecordTable::save(proto::PoolMetadata& metadata) const {
  for (const auto& [name, record] : records_) *metadata.add_manager_records() = record;
}

Status ManagerRecordTable::put_record(const proto::ManagerRecord& record) {
  const auto entry = records_.find(record.name());
  if (entry != records_.end() && entry->second.version() >= record.version()) return {};
  if (entry == records_.end() && records_.size() >= kMaxManagerRecordCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "cannot store '{}': the pool has its limit of {} manager records",
                      record.name(), kMaxManagerRecordCount);
  }
  records_[record.name()] = record;
  if (record.is_transient()) evict_oldest_transient_record();
  return {};
}

void ManagerRecordTable::evict_oldest_transient_record() {
  size_t transient_count = 0;
  auto oldest = records_.end();
  for (auto entry = records_.begin(); entry != records_.end(); ++entry) {
    if (!entry->second.is_transient()) continue;
    if (transient_count++ == 0 || entry->second.version() < oldest->second.version()) {
      oldest = entry;
    }
  }
  if (transient_count > kMaxTransientRecordCount) records_.erase(oldest);
}

}  // namespace pairstore
