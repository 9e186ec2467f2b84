#include "frontend/memory_budget.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "frontend/buffer_lease.h"

namespace pairstore {
namespace {

constexpr Duration kStallCheckInterval = std::chrono::milliseconds(250);
// A connection is stalled if, for this long, its new requests and its sent output amount to less
// than kMinProgressBytes. Keepalives alone are no progress.
constexpr Duration kStallTimeout = std::chrono::seconds(3);
constexpr uint64_t kMinProgressBytes = 64 * kKiB;
// Stalled connections may keep this fraction of the general share.
constexpr uint64_t kToleratedStallDivisor = 16;

}  // namespace

MemoryBudget::MemoryBudget(Clock& clock, uint64_t size_bytes, Logger logger)
    : logger_(std::move(logger)),
      size_(size_bytes),
      general_size_(get_general_size(size_bytes)),
      lease_timer_(clock.create_timer([this] { BufferLease::grant_waiting_leases(*this); })),
      tick_timer_(clock, kStallCheckInterval, [this] { evict_stalled_connections(); }) {
  // The last sixteenth is for output that needs no reservation, such as error messages.
  constexpr std::array<uint64_t, kTierCount> kSixteenths{6, 8, 10, 12, 14, 15};
  for (size_t tier = 0; tier < kTierCount; ++tier) {
    thresholds_[tier] = general_size_ / 16 * kSixteenths[tier];
  }
}

void MemoryBudget::move_request_to_limited_share(uint64_t bytes) {
  limited_bytes_ += bytes;
  limited_request_bytes_ += bytes;
  remove_request(bytes);
}

void MemoryBudget::remove_limited_request(uint64_t bytes) {
  limited_bytes_ -= bytes;
  limited_request_bytes_ -= bytes;
}

void MemoryBudget::drop_requests() {
  remove_limited_request(limited_request_bytes_);
  remove_request(general_request_bytes_);
  for (MemoryAccount* account : accounts_) account->drop_requests();
}

void MemoryBudget::grant_reservations() {
  for (size_t tier = kTierCount; tier-- > 0 && general_bytes_ <= thresholds_[tier];) {
    while (!waiting_accounts_[tier].empty() && general_bytes_ <= thresholds_[tier]) {
      MemoryAccount& account = *waiting_accounts_[tier].front();
      account.set_tier(std::nullopt);
      account.add_reservation(std::exchange(account.requested_bytes_, 0));
      account.options_.on_grant();
    }
  }
}

void MemoryBudget::evict_stalled_connections() {
  if (is_mutation_enabled("memory-eviction")) return;
  std::vector<MemoryAccount*> stalled_accounts;
  bool has_blocked_connection = false;
  uint64_t stalled_bytes = 0;
  for (MemoryAccount* account : accounts_) {
    account->measure_stall(kStallCheckInterval);
    has_blocked_connection |=
        (account->tier_ || account->awaits_first_lease()) && account->output_bytes_ == 0;
    if (account->stall_timer_.has_exceeded(kStallTimeout) && !account->is_evicted_) {
      stalled_accounts.push_back(account);
      stalled_bytes += account->get_general_bytes();
    }
  }
  const bool is_limited_share_full = !has_limited_space(2 * kMaxTransferSize);
  std::ranges::stable_sort(stalled_accounts, std::greater(), &MemoryAccount::get_general_bytes);
  for (MemoryAccount* account : stalled_accounts) {
    const bool blocks_general_share =
        has_blocked_connection && stalled_bytes > general_size_ / kToleratedStallDivisor;
    const bool blocks_limited_share = is_limited_share_full && account->limited_output_bytes_ > 0;
    if (!blocks_general_share && !blocks_limited_share) continue;
    record_probe("memory.connection_evicted");
    ++eviction_count_;
    account->is_evicted_ = true;
    stalled_bytes -= account->get_general_bytes();
    const Error error{
        ErrorCode::kUnavailable,
        fmt::format("it has held {} bytes of unread replies and incomplete requests for {} s, "
                    "and other connections need the memory; check the host and its network",
                    account->get_general_bytes() + account->limited_output_bytes_,
                    to_seconds(kStallTimeout))};
    logger_.log_warning("closed a connection from {}: {}", account->options_.peer_host,
                        error.message);
    account->options_.on_eviction(error);
  }
}

MemoryAccount::MemoryAccount(MemoryBudget& budget, Options options)
    : budget_(budget),
      options_(std::move(options)),
      entry_(budget.accounts_.insert(budget.accounts_.end(), this)) {}

MemoryAccount::~MemoryAccount() {
  budget_.accounts_.erase(entry_);
  set_tier(std::nullopt);
  budget_.transfer_bytes_ -= transfer_bytes_;
  budget_.limited_bytes_ -= limited_output_bytes_;
  budget_.release_general_bytes(get_general_bytes() + held_request_bytes_);
}

void MemoryAccount::add_transfer(uint64_t bytes) {
  transfer_bytes_ += bytes;
  budget_.transfer_bytes_ += bytes;
  budget_.general_bytes_ += bytes;
}

void MemoryAccount::remove_transfer(uint64_t bytes) {
  transfer_bytes_ -= bytes;
  budget_.transfer_bytes_ -= bytes;
  budget_.release_general_bytes(bytes);
}

bool MemoryAccount::try_reserve_in_tier(uint64_t bytes) {
  if (is_waiting()) return false;
  // Connections that wait for more memory while they hold a reservation could deadlock.
  release_reservation();
  const std::optional<size_t> tier = find_tier(bytes);
  if (tier && (budget_.general_bytes_ <= budget_.thresholds_[*tier] ||
               is_mutation_enabled("memory-budget"))) {
    add_reservation(bytes);
    return true;
  }
  if (tier) record_probe("memory.connection_waits");
  requested_bytes_ = bytes;
  set_tier(tier);
  return false;
}

std::optional<size_t> MemoryAccount::find_tier(uint64_t bytes) const {
  const uint64_t total_bytes = get_held_bytes() + bytes;
  size_t tier = get_held_bytes() == 0 ? MemoryBudget::kFirstRequestTier : 0;
  if (tier == 0 && total_bytes > options_.max_bytes) return std::nullopt;
  while (tier + 1 < MemoryBudget::kTierCount &&
         total_bytes <= MemoryBudget::kMaxConnectionBytes >> (2 * (tier + 1))) {
    ++tier;
  }
  // Applies only to budgets far below the default.
  while (tier > 0 && budget_.thresholds_[tier] + bytes > budget_.general_size_) --tier;
  return tier;
}

void MemoryAccount::set_tier(std::optional<size_t> tier) {
  if (tier == tier_) return;
  if (tier_) {
    budget_.waiting_accounts_[*tier_].erase(waiting_entry_);
    --budget_.waiting_count_;
  }
  tier_ = tier;
  if (!tier) return;
  std::list<MemoryAccount*>& accounts = budget_.waiting_accounts_[*tier];
  waiting_entry_ = accounts.insert(accounts.end(), this);
  ++budget_.waiting_count_;
}

void MemoryAccount::update_tier() {
  set_tier(find_tier(requested_bytes_));
  if (tier_) budget_.grant_reservations();
}

void MemoryAccount::set_output_bytes(uint64_t bytes, bool is_limited) {
  const uint64_t added_bytes = is_limited && bytes > output_bytes_ ? bytes - output_bytes_ : 0;
  const uint64_t limited_bytes = std::min(limited_output_bytes_ + added_bytes, bytes);
  const uint64_t old_general_bytes = output_bytes_ - limited_output_bytes_;
  budget_.limited_bytes_ += limited_bytes - std::exchange(limited_output_bytes_, limited_bytes);
  budget_.general_bytes_ += bytes - limited_bytes;
  progress_bytes_ += output_bytes_ - std::min(output_bytes_, bytes);
  output_bytes_ = bytes;
  budget_.release_general_bytes(old_general_bytes);
}

bool MemoryAccount::awaits_first_lease() const {
  return !lease_flows_.empty() && std::ranges::all_of(lease_flows_, [](const auto& entry) {
    return entry.second.leased_bytes == 0;
  });
}

void MemoryAccount::measure_stall(Duration interval) {
  if (output_bytes_ > 0) update_output();
  // The transfers of a connection that waits for memory are stalled only if they could be the
  // cause.
  const bool awaits_input = reserved_bytes_ + transfer_bytes_ > 0 && !awaits_first_lease() &&
                            (!is_waiting() || budget_.transfer_bytes_ > budget_.thresholds_[1]);
  if (progress_bytes_ >= kMinProgressBytes || (output_bytes_ == 0 && !awaits_input)) {
    stall_timer_.record_activity();
    progress_bytes_ = 0;
  }
  stall_timer_.add_tick(interval);
}

}  // namespace pairstore
