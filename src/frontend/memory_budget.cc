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
// A part claims this fraction of the budget beyond its bytes, so that few requests change its
// claim.
constexpr uint64_t kClaimMarginDivisor = 4096;
// At this interval, waiting connections learn of the memory that other threads have released.
constexpr Duration kPartPollInterval = std::chrono::milliseconds(1);

}  // namespace

MemoryBudget::PortableCharge::PortableCharge(const MemoryBudget& budget, uint64_t bytes)
    : shared_(budget.shared_), bytes_(bytes) {
  shared_->claimed_bytes += bytes_;
  shared_->portable_bytes += bytes_;
}

MemoryBudget::PortableCharge::~PortableCharge() {
  if (!shared_) return;
  shared_->claimed_bytes -= bytes_;
  shared_->portable_bytes -= bytes_;
}

MemoryBudget::MemoryBudget(Clock& clock, uint64_t size_bytes, Logger logger, size_t part_count)
    : MemoryBudget(clock, size_bytes, std::make_shared<SharedUsage>(part_count), /*part_index=*/0,
                   [logger = std::move(logger)](const std::string& message) {
                     logger.log_warning("{}", message);
                   }) {}

MemoryBudget::MemoryBudget(Clock& clock, const MemoryBudget& first_part, size_t part_index,
                           Callback<std::string> log_warning)
    : MemoryBudget(clock, first_part.size_, first_part.shared_, part_index,
                   std::move(log_warning)) {}

MemoryBudget::MemoryBudget(Clock& clock, uint64_t size_bytes, std::shared_ptr<SharedUsage> shared,
                           size_t part_index, Callback<std::string> log_warning)
    : shared_(std::move(shared)),
      usage_(shared_->parts.at(part_index)),
      log_warning_(std::move(log_warning)),
      size_(size_bytes),
      general_size_(get_general_size(size_bytes)),
      lease_timer_(clock.create_timer([this] { BufferLease::grant_waiting_leases(*this); })),
      poll_timer_(clock.create_timer([this] { poll_other_parts(); })),
      clock_(clock) {
  // The last sixteenth is for output that needs no reservation, such as error messages.
  constexpr std::array<uint64_t, kTierCount> kSixteenths{6, 8, 10, 12, 14, 15};
  for (size_t tier = 0; tier < kTierCount; ++tier) {
    thresholds_[tier] = general_size_ / 16 * kSixteenths[tier];
  }
}

MemoryBudget::~MemoryBudget() {
  shared_->claimed_bytes -= claimed_bytes_;
  usage_.general_bytes = 0;
}

uint64_t MemoryBudget::sum_parts(std::atomic<uint64_t> PartUsage::* member) const {
  uint64_t sum = 0;
  for (const PartUsage& part : shared_->parts)
    sum += (part.*member).load(std::memory_order_relaxed);
  return sum;
}

uint64_t MemoryBudget::get_used_bytes() const {
  return sum_parts(&PartUsage::general_bytes) + shared_->portable_bytes + shared_->limited_bytes;
}

uint64_t MemoryBudget::get_waiting_count() const { return sum_parts(&PartUsage::waiting_count); }
uint64_t MemoryBudget::get_eviction_count() const { return sum_parts(&PartUsage::eviction_count); }

void MemoryBudget::publish_usage() {
  usage_.general_bytes.store(general_bytes_, std::memory_order_relaxed);
  // Each part grants what it releases to its own connections. One whose connections wait therefore
  // claims a fair share, which the others then leave to it.
  const uint64_t bytes = waiting_count_ == 0
                             ? general_bytes_
                             : std::max(general_bytes_, thresholds_[0] / shared_->parts.size());
  const uint64_t margin = bytes == 0 ? 0 : size_ / kClaimMarginDivisor;
  if (bytes <= claimed_bytes_ && claimed_bytes_ <= bytes + (2 * margin)) return;
  shared_->claimed_bytes.fetch_add(bytes + margin - std::exchange(claimed_bytes_, bytes + margin),
                                   std::memory_order_relaxed);
}

void MemoryBudget::set_waiting_count(uint64_t count) {
  waiting_count_ = count;
  usage_.waiting_count.store(count, std::memory_order_relaxed);
  publish_usage();
  if (count > 0 && shared_->parts.size() > 1 && !poll_timer_->is_pending()) {
    poll_timer_->start(kPartPollInterval);
  }
}

void MemoryBudget::poll_other_parts() {
  grant_reservations();
  if (waiting_count_ > 0) poll_timer_->start(kPartPollInterval);
}

void MemoryBudget::move_request_to_limited_share(uint64_t bytes) {
  shared_->limited_bytes += bytes;
  limited_request_bytes_ += bytes;
  remove_request(bytes);
}

void MemoryBudget::remove_limited_request(uint64_t bytes) {
  shared_->limited_bytes -= bytes;
  limited_request_bytes_ -= bytes;
}

void MemoryBudget::drop_requests() {
  remove_limited_request(limited_request_bytes_);
  remove_request(general_request_bytes_);
  for (MemoryAccount* account : accounts_) account->drop_requests();
}

void MemoryBudget::grant_reservations() {
  for (size_t tier = kTierCount; tier-- > 0 && get_total_general_bytes() <= thresholds_[tier];) {
    while (!waiting_accounts_[tier].empty() && get_total_general_bytes() <= thresholds_[tier]) {
      MemoryAccount& account = *waiting_accounts_[tier].front();
      account.set_tier(std::nullopt);
      account.is_promoted_ = false;
      account.add_reservation(std::exchange(account.requested_bytes_, 0));
      account.options_.on_grant();
    }
  }
}

// Small connections alone can keep the share above the threshold of kFirstRequestTier for ever. So
// the large ones are entitled to thresholds_[0] together, and wait in the same queue up to that.
void MemoryBudget::promote_first_requests() {
  uint64_t own_bytes = 0;
  for (const MemoryAccount* account : accounts_) {
    const uint64_t bytes = account->get_held_bytes() + account->reserved_bytes_ +
                           account->transfer_bytes_ +
                           (account->is_promoted_ ? account->requested_bytes_ : 0);
    if (bytes > get_tier_allowance(kPromotionTier)) own_bytes += bytes;
  }
  usage_.large_connection_bytes = own_bytes;
  const std::list<MemoryAccount*>& candidates = waiting_accounts_[kFirstRequestTier];
  // The bytes of the limited share are among those of large connections, but take no space here.
  const uint64_t limit = thresholds_[0] + shared_->limited_bytes;
  for (auto entry = candidates.begin(); entry != candidates.end();) {
    MemoryAccount& account = **entry++;
    // Each part has a minimum, so that those whose ticks are earlier cannot starve it.
    if (usage_.large_connection_bytes >= thresholds_[0] / shared_->parts.size() &&
        sum_parts(&PartUsage::large_connection_bytes) >= limit) {
      break;
    }
    // The others enter a higher tier as their replies are sent.
    if (account.get_held_bytes() > 0 ||
        thresholds_[kPromotionTier] + account.requested_bytes_ > general_size_) {
      continue;
    }
    record_probe("memory.request_promoted");
    account.is_promoted_ = true;
    account.set_tier(kPromotionTier);
    usage_.large_connection_bytes += account.requested_bytes_;
  }
  grant_reservations();
}

void MemoryBudget::evict_stalled_connections() {
  if (is_mutation_enabled("memory-eviction")) return;
  std::vector<MemoryAccount*> stalled_accounts;
  bool has_blocked_connection = false;
  uint64_t stalled_bytes = 0;
  for (MemoryAccount* account : accounts_) {
    account->measure_stall(kStallCheckInterval);
    has_blocked_connection |= (account->tier_ || account->awaits_first_lease()) &&
                              account->output_bytes_ == 0 &&
                              account->get_transport_usage().output_bytes == 0;
    if (account->stall_timer_.has_exceeded(kStallTimeout) && !account->is_evicted_) {
      stalled_accounts.push_back(account);
      stalled_bytes += account->get_general_bytes();
    }
  }
  usage_.stalled_bytes = stalled_bytes;
  usage_.has_blocked_connection = has_blocked_connection;
  if (stalled_accounts.empty()) return;
  has_blocked_connection = std::ranges::any_of(
      shared_->parts, [](const PartUsage& part) { return part.has_blocked_connection.load(); });
  const bool is_limited_share_full = !has_limited_space(2 * kMaxTransferSize);
  std::ranges::stable_sort(stalled_accounts, std::greater(), &MemoryAccount::get_general_bytes);
  for (MemoryAccount* account : stalled_accounts) {
    const bool blocks_general_share =
        has_blocked_connection &&
        sum_parts(&PartUsage::stalled_bytes) > general_size_ / kToleratedStallDivisor;
    const bool blocks_limited_share = is_limited_share_full && account->limited_output_bytes_ > 0;
    if (!blocks_general_share && !blocks_limited_share) continue;
    record_probe("memory.connection_evicted");
    ++usage_.eviction_count;
    account->is_evicted_ = true;
    usage_.stalled_bytes -= account->get_general_bytes();
    const Error error{
        ErrorCode::kUnavailable,
        fmt::format("it has held {} bytes of unread replies and incomplete requests for {} s, "
                    "and other connections need the memory; check the host and its network",
                    account->get_general_bytes() + account->limited_output_bytes_,
                    to_seconds(kStallTimeout))};
    log_warning(
        fmt::format("closed a connection from {}: {}", account->options_.peer_host, error.message));
    account->options_.on_eviction(error);
  }
}

MemoryAccount::MemoryAccount(MemoryBudget& budget, Options options)
    : budget_(budget),
      options_(std::move(options)),
      entry_(budget.accounts_.insert(budget.accounts_.end(), this)) {
  if (budget.tick_timer_) return;
  budget.tick_timer_.emplace(budget.clock_, kStallCheckInterval, [&budget] {
    budget.evict_stalled_connections();
    budget.promote_first_requests();
  });
}

MemoryAccount::~MemoryAccount() {
  budget_.accounts_.erase(entry_);
  if (budget_.accounts_.empty()) {
    budget_.tick_timer_.reset();
    budget_.usage_.stalled_bytes = 0;
    budget_.usage_.large_connection_bytes = 0;
    budget_.usage_.has_blocked_connection = false;
  }
  set_tier(std::nullopt);
  budget_.transfer_bytes_ -= transfer_bytes_;
  budget_.shared_->limited_bytes -= limited_output_bytes_;
  budget_.release_general_bytes(get_general_bytes() + held_request_bytes_);
}

void MemoryAccount::add_transfer(uint64_t bytes) {
  transfer_bytes_ += bytes;
  budget_.transfer_bytes_ += bytes;
  budget_.add_general_bytes(bytes);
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
  if (tier && (budget_.get_total_general_bytes() <= budget_.thresholds_[*tier] ||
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
  const uint64_t held_bytes = get_held_bytes() + get_transport_usage().output_bytes;
  const uint64_t total_bytes = held_bytes + bytes;
  size_t tier = held_bytes == 0 ? MemoryBudget::kFirstRequestTier : 0;
  if (tier == 0 && total_bytes > options_.max_bytes) return std::nullopt;
  while (tier + 1 < MemoryBudget::kTierCount &&
         total_bytes <= MemoryBudget::get_tier_allowance(tier + 1)) {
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
    budget_.set_waiting_count(budget_.waiting_count_ - 1);
  }
  tier_ = tier;
  if (!tier) return;
  std::list<MemoryAccount*>& accounts = budget_.waiting_accounts_[*tier];
  waiting_entry_ = accounts.insert(accounts.end(), this);
  budget_.set_waiting_count(budget_.waiting_count_ + 1);
}

void MemoryAccount::update_tier() {
  if (!is_promoted_) set_tier(find_tier(requested_bytes_));
  if (tier_) budget_.grant_reservations();
}

void MemoryAccount::set_output_bytes(uint64_t bytes, bool is_limited) {
  const uint64_t added_bytes = is_limited && bytes > output_bytes_ ? bytes - output_bytes_ : 0;
  const uint64_t limited_bytes = std::min(limited_output_bytes_ + added_bytes, bytes);
  const uint64_t old_general_bytes = output_bytes_ - limited_output_bytes_;
  if (limited_bytes != limited_output_bytes_) {
    budget_.shared_->limited_bytes +=
        limited_bytes - std::exchange(limited_output_bytes_, limited_bytes);
  }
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
                            ((!is_waiting() && !get_transport_usage().is_waiting) ||
                             budget_.transfer_bytes_ > budget_.thresholds_[1]);
  if (progress_bytes_ >= kMinProgressBytes || (output_bytes_ == 0 && !awaits_input)) {
    stall_timer_.record_activity();
    progress_bytes_ = 0;
  }
  stall_timer_.add_tick(interval);
}

}  // namespace pairstore
