#include "frontend/connection_placer.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr Duration kPlacementInterval = std::chrono::milliseconds(20);
// A load loses this fraction in each interval, so it sums about 160 ms.
constexpr int64_t kLoadDecayDivisor = 8;
// About half of what a loop can do alone: 30,000 requests of 8 KiB per second.
constexpr int64_t kInlineLoadPerMicrosecond = 500;
constexpr int64_t kMaxInlineBurstLoad = 2 * kMiB;
// Outlasts the gaps between bursts.
constexpr Duration kPlacementHoldDuration = std::chrono::seconds(2);
// All of them must leave the loop at the start of a burst.
constexpr int64_t kMaxInlineConnectionCount = 16;
// Connections move between threads whose loads differ by this fraction of the higher one.
constexpr int64_t kImbalanceDivisor = 4;
// A connection leaves an inactive thread after about 32 requests, which outweigh the move's cost.
constexpr int64_t kMinLoadPerMove = 512 * kKiB;
// Per interval and direction, except for the inline connections.
constexpr size_t kMaxMoveCount = 16;
// Bulk connections leave threads to the others from about 100 requests of 8 KiB per second.
constexpr int64_t kMinProtectedLoad = 256 * kKiB;

}  // namespace

ConnectionPlacer::Placement::Placement(ConnectionPlacer& placer,
                                       std::function<bool(Location)> try_move)
    : placer_(placer), try_move_(std::move(try_move)) {
  if (!placer.threads_.empty()) location_ = placer.find_thread_with_fewest_connections();
  placer_.add_to_location(*this, 1);
}

ConnectionPlacer::Placement::~Placement() {
  placer_.add_to_location(*this, -1);
  if (entry_) placer_.placements_.erase(*entry_);
}

ConnectionPlacer::ConnectionPlacer(Clock& clock, std::span<const FrontEndThread> threads,
                                   bool is_forced)
    : clock_(clock),
      threads_(threads),
      is_forced_(is_forced),
      active_threads_(threads.size(),
                      is_forced ? threads.size() : divide_rounding_up(threads.size(), 2)),
      connection_counts_(threads.size()),
      own_loads_{std::vector<int64_t>(threads.size()), std::vector<int64_t>(threads.size())},
      credit_time_(clock.get_time() - kPlacementHoldDuration),
      overload_end_time_(credit_time_),
      tick_timer_(clock.create_timer([this] { handle_tick(); })) {}

void ConnectionPlacer::update_burst_credit() {
  if (threads_.empty()) return;
  if (!std::exchange(is_ticking_, true)) tick_timer_->start(kPlacementInterval);
  const TimePoint now = clock_.get_wake_time();
  const int64_t microseconds = (now - credit_time_) / std::chrono::microseconds(1);
  credit_time_ = now;
  burst_credit_ =
      std::min(burst_credit_ + (microseconds * kInlineLoadPerMicrosecond), kMaxInlineBurstLoad);
  if (burst_credit_ >= 0) return;
  burst_credit_ = kMaxInlineBurstLoad;
  if (now >= overload_end_time_) active_threads_.activate_initial_threads(now);
  overload_end_time_ = now + kPlacementHoldDuration;
  if (inline_count_ > 0) tick_timer_->start(Duration::zero());
}

void ConnectionPlacer::handle_tick() {
  update_loads();
  update_bulk_threads();
  update_locations();
  for (const bool is_bulk : {false, true}) {
    for (size_t count = 0; count < kMaxMoveCount && balance_threads(is_bulk);) ++count;
  }
  placements_.remove_if([](Placement* placement) {
    if (placement->load_ + placement->new_load_ == 0 && !placement->has_moved_for_load_)
      placement->entry_.reset();
    return !placement->entry_;
  });
  is_ticking_ = !placements_.empty();
  if (is_ticking_) tick_timer_->start(kPlacementInterval);
}

void ConnectionPlacer::update_loads() {
  const TimePoint now = clock_.get_wake_time();
  std::vector<int64_t> changes(threads_.size());
  int64_t new_load = 0;
  inline_load_ = 0;
  for (std::vector<int64_t>& loads : own_loads_) std::ranges::fill(loads, 0);
  for (Placement* placement : placements_) {
    // Between the two shares it keeps its class, so that a mixed connection does not keep moving.
    const int64_t load_sum = placement->load_ + placement->new_load_;
    placement->is_bulk_ = 4 * placement->large_load_ > (placement->is_bulk_ ? 2 : 3) * load_sum;
    if (!placement->is_bulk_) new_load += placement->new_load_;
    if (placement->new_load_ > 0) placement->active_time_ = now;
    placement->total_load_ = placement->load_ == 0 ? placement->new_load_
                                                   : placement->total_load_ + placement->new_load_;
    const int64_t load = (placement->load_ * (kLoadDecayDivisor - 1) / kLoadDecayDivisor) +
                         std::exchange(placement->new_load_, 0);
    if (placement->location_) {
      changes[*placement->location_] += load - placement->load_;
      own_loads_[placement->is_bulk_][*placement->location_] += load;
    } else {
      inline_load_ += load;
    }
    placement->load_ = load;
    placement->large_load_ = placement->large_load_ * (kLoadDecayDivisor - 1) / kLoadDecayDivisor;
  }
  std::vector<ActiveThreads::ThreadSample> samples;
  for (size_t index = 0; index < threads_.size(); ++index) {
    const int64_t own_load = own_loads_[false][index];
    const int64_t total_load = threads_[index].load += changes[index];
    samples.push_back({.busy_time = threads_[index].loop->get_busy_time(),
                       .own_load = own_load,
                       .foreign_load = total_load - own_load});
  }
  if (!is_forced_) active_threads_.update_selection(clock_.get_time(), new_load, samples);
}

// The first thread also reads for the connections on the loop. The last threads come first, because
// the other pools prefer the first ones too.
void ConnectionPlacer::update_bulk_threads() {
  const bool protects_active =
      std::reduce(own_loads_[false].begin(), own_loads_[false].end()) >= kMinProtectedLoad;
  const auto is_protected = [&](size_t index) {
    return (protects_active && active_threads_.contains(index)) ||
           (index == 0 && inline_load_ >= kMinProtectedLoad);
  };
  bulk_threads_.resize(threads_.size());
  std::iota(bulk_threads_.rbegin(), bulk_threads_.rend(), 0);
  // Bulk connections get at least a quarter of the threads, or else share all of them.
  const auto protected_count =
      static_cast<size_t>(std::ranges::count_if(bulk_threads_, is_protected));
  if (4 * protected_count <= 3 * threads_.size()) std::erase_if(bulk_threads_, is_protected);
}

void ConnectionPlacer::update_locations() {
  const TimePoint now = clock_.get_wake_time();
  const bool is_overloaded = is_forced_ || now < overload_end_time_;
  size_t move_count = 0;
  for (Placement* placement : placements_) {
    const Location location = placement->location_;
    const bool is_bulk = placement->is_bulk_;
    const bool is_active = placement->load_ > 0 && placement->active_time_ == now;
    if (placement->has_moved_for_load_ && now - placement->active_time_ >= kPlacementHoldDuration) {
      if (move_count++ >= kMaxMoveCount) continue;
      add_to_location(*placement, -1);
      const size_t index = find_thread_with_fewest_connections();
      add_to_location(*placement, 1);
      if (index == location || move_connection(*placement, index)) {
        placement->has_moved_for_load_ = false;
      }
    } else if (!location) {
      if (is_overloaded || is_bulk) move_connection(*placement, find_least_loaded_thread(is_bulk));
    } else if (is_active && !is_overloaded && !is_bulk &&
               inline_count_ < kMaxInlineConnectionCount) {
      move_connection(*placement, std::nullopt);
    } else if (is_active && std::ranges::count(get_thread_indexes(is_bulk), *location) == 0 &&
               placement->total_load_ >= kMinLoadPerMove && move_count++ < kMaxMoveCount) {
      move_connection(*placement, find_least_loaded_thread(is_bulk));
    }
  }
}

// Moves at most one connection, whose requests wait meanwhile.
bool ConnectionPlacer::balance_threads(bool is_bulk) {
  // A thread that has only other pools' load has nothing to give.
  const auto get_load = [&](size_t index) {
    return own_loads_[is_bulk][index] > 0 ? threads_[index].load.load() : 0;
  };
  const size_t lightest = find_least_loaded_thread(is_bulk);
  const size_t heaviest = std::ranges::max(get_thread_indexes(is_bulk), {}, get_load);
  const int64_t heaviest_load = threads_[heaviest].load;
  const int64_t difference = heaviest_load - threads_[lightest].load;
  if (heaviest == lightest || difference <= heaviest_load / kImbalanceDivisor) return false;
  Placement* best_placement = nullptr;
  // The more connections a thread has, the smaller is the part of each.
  int64_t best_gain = difference / (2 * std::max(kImbalanceDivisor, connection_counts_[heaviest]));
  for (Placement* placement : placements_) {
    const int64_t gain = std::min(placement->load_, difference - placement->load_);
    if (placement->location_ != heaviest || placement->is_bulk_ != is_bulk || gain <= best_gain)
      continue;
    best_placement = placement;
    best_gain = gain;
  }
  return best_placement != nullptr && move_connection(*best_placement, lightest);
}

size_t ConnectionPlacer::find_least_loaded_thread(bool is_bulk) const {
  return std::ranges::min(get_thread_indexes(is_bulk), {}, [this](size_t index) {
    return std::pair(threads_[index].load.load(), connection_counts_[index]);
  });
}

size_t ConnectionPlacer::find_thread_with_fewest_connections() const {
  return std::ranges::min(std::views::iota(size_t{0}, threads_.size()), {}, [this](size_t index) {
    return std::pair(!active_threads_.accepts_idle_connections(index), connection_counts_[index]);
  });
}

bool ConnectionPlacer::move_connection(Placement& placement, Location location) {
  if (!placement.try_move_(location)) return false;
  record_probe("front_end.connection_moved");
  add_to_location(placement, -1);
  placement.location_ = location;
  placement.total_load_ = 0;
  placement.has_moved_for_load_ = true;
  add_to_location(placement, 1);
  return true;
}

void ConnectionPlacer::add_to_location(const Placement& placement, int sign) {
  if (!placement.location_) {
    inline_count_ += sign;
    return;
  }
  connection_counts_[*placement.location_] += sign;
  own_loads_[placement.is_bulk_][*placement.location_] += sign * placement.load_;
  threads_[*placement.location_].load += sign * placement.load_;
}

}  // namespace pairstore
