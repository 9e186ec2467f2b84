#include "frontend/buffer_lease.h"

namespace pairstore {
namespace {

constexpr uint64_t kMaxFlowBytes = 8 * kMiB;
constexpr Duration kLeaseRetryInterval = std::chrono::milliseconds(1);

}  // namespace

BufferLease::BufferLease(MemoryAccount& account, uint32_t flow_id, uint64_t bytes,
                         Callback<> on_grant)
    : account_(account), flow_id_(flow_id), bytes_(bytes), on_grant_(std::move(on_grant)) {
  MemoryBudget& budget = account_.budget_;
  LeaseFlow& flow = account_.lease_flows_[flow_id_];
  if (flow.waiting_leases.empty()) {
    if (account_.has_full_allowance() && try_acquire()) return;
    budget.waiting_flows_.push_back(&flow);
    if (!budget.lease_timer_->is_pending()) budget.lease_timer_->start(kLeaseRetryInterval);
  }
  flow.waiting_leases.push_back(this);
}

BufferLease::~BufferLease() {
  MemoryBudget& budget = account_.budget_;
  LeaseFlow& flow = account_.lease_flows_.find(flow_id_)->second;
  if (is_granted_) {
    flow.leased_bytes -= bytes_;
    budget.leased_bytes_ -= bytes_;
    account_.remove_transfer(bytes_);
  } else {
    flow.waiting_leases.remove(this);
    if (flow.waiting_leases.empty()) budget.waiting_flows_.remove(&flow);
  }
  if (flow.leased_bytes == 0 && flow.waiting_leases.empty()) account_.lease_flows_.erase(flow_id_);
}

// The flows take turns.
void BufferLease::grant_waiting_leases(MemoryBudget& budget) {
  std::list<LeaseFlow*>& flows = budget.waiting_flows_;
  for (auto entry = flows.begin(); entry != flows.end();) {
    LeaseFlow& flow = **entry;
    BufferLease& lease = *flow.waiting_leases.front();
    if (!lease.try_acquire()) {
      ++entry;
      continue;
    }
    flow.waiting_leases.pop_front();
    if (!flow.waiting_leases.empty()) flows.push_back(&flow);
    entry = flows.erase(entry);
    lease.on_grant_();
  }
  if (!flows.empty()) budget.lease_timer_->start(kLeaseRetryInterval);
}

bool BufferLease::try_acquire() {
  constexpr size_t kFirstRequestTier = MemoryBudget::kFirstRequestTier;
  MemoryBudget& budget = account_.budget_;
  LeaseFlow& flow = account_.lease_flows_.at(flow_id_);
  if (flow.leased_bytes > 0 &&
      (flow.leased_bytes + bytes_ > kMaxFlowBytes || !account_.has_full_allowance())) {
    return false;
  }
  if (budget.leased_bytes_ > 0 &&
      budget.transfer_bytes_ + bytes_ > budget.thresholds_[kFirstRequestTier - 1]) {
    return false;
  }
  // The command has been admitted, so it precedes the new requests of its connection's tier.
  const std::optional<size_t> tier = account_.find_tier(0);
  if (!tier || budget.get_total_general_bytes() >
                   budget.thresholds_[std::min(*tier, kFirstRequestTier) + 1]) {
    return false;
  }
  is_granted_ = true;
  flow.leased_bytes += bytes_;
  budget.leased_bytes_ += bytes_;
  account_.add_transfer(bytes_);
  account_.record_progress(bytes_);
  return true;
}

}  // namespace pairstore
