#include "pool/access/lun_allocator.h"

namespace pairstore {

LunAllocator::LunAllocator(const proto::AccessState::LunCursor& cursor)
    : next_lun_(cursor.next_lun()) {
  for (const uint32_t lun : cursor.retired_luns()) {
    if (lun < retired_set_.size()) retire_lun(lun);
  }
}

void LunAllocator::save(proto::AccessState::LunCursor& cursor) const {
  cursor.set_next_lun(next_lun_);
  cursor.mutable_retired_luns()->Add(retired_luns_.begin(), retired_luns_.end());
}

std::optional<uint16_t> LunAllocator::allocate_lun(LunSet& used_luns, bool reuses_retired_luns) {
  for (size_t step = 0; step < used_luns.size(); ++step) {
    const bool is_preferred = step < kPreferredLunCount;
    const auto lun =
        static_cast<uint16_t>(is_preferred ? (next_lun_ + step) % kPreferredLunCount : step);
    if (used_luns[lun] || retired_set_[lun]) continue;
    used_luns[lun] = true;
    if (is_preferred) next_lun_ = lun + 1;
    return lun;
  }
  if (!reuses_retired_luns || retired_luns_.empty()) return std::nullopt;
  const uint16_t lun = retired_luns_.front();
  retired_luns_.erase(retired_luns_.begin());
  retired_set_[lun] = false;
  used_luns[lun] = true;
  return lun;
}

void LunAllocator::record_stale_lun(uint16_t lun, bool is_read_only, size_t mapping_count) {
  // A backup host that maps new snapshots every night must not run out of preferred LUNs. The
  // rotation protects its former ones, unless no other preferred LUN is free.
  if (!is_read_only || mapping_count + retired_luns_.size() + 1 >= kPreferredLunCount) {
    retire_lun(lun);
  }
}

void LunAllocator::record_data_losses(uint64_t loss_count, LunSet used_luns, size_t pending_count) {
  std::vector<uint16_t> luns;
  while (luns.size() < (loss_count * kSkippedLunsPerDataLoss) + pending_count) {
    const std::optional<uint16_t> lun = allocate_lun(used_luns);
    if (!lun) break;
    luns.push_back(*lun);
  }
  for (const uint16_t lun : luns) retire_lun(lun);
}

void LunAllocator::release_retired_luns() {
  retired_luns_.clear();
  retired_set_.reset();
}

void LunAllocator::retire_lun(uint16_t lun) {
  if (retired_set_[lun]) return;
  retired_luns_.push_back(lun);
  retired_set_[lun] = true;
}

}  // namespace pairstore
