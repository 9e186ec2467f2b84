#include "cli/bench/traffic_shape.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace pairstore {
namespace {

constexpr double kBurstSeconds = 0.1;
constexpr double kMaxArrivalSeconds = 1e9;  // Keeps a Duration from overflowing.
constexpr double kHostZipfExponent = 1.2;
// A prime above every block count, so that multiplying by it permutes the blocks.
constexpr uint64_t kScatterMultiplier = 2'654'435'761;

}  // namespace

Duration ArrivalSchedule::generate_arrival(FastRandom& random) {
  uniform_seconds_ -= std::log1p(-random.generate_fraction()) / requests_per_second_;
  double seconds = 0;
  const double phase = std::modf(std::min(uniform_seconds_, kMaxArrivalSeconds), &seconds);
  const double burst_share = kBurstSeconds * burst_factor_;
  seconds += phase < burst_share
                 ? phase / burst_factor_
                 : kBurstSeconds + (1 - kBurstSeconds) * (phase - burst_share) / (1 - burst_share);
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

std::vector<double> compute_host_shares(std::span<const size_t> pool_of_host, bool is_skewed) {
  struct PoolTotals {
    double host_count = 0;
    double weight = 0;
  };
  std::map<size_t, PoolTotals> totals;
  std::vector<double> shares;
  for (const size_t pool : pool_of_host) {
    const double rank = ++totals[pool].host_count;
    shares.push_back(is_skewed ? std::pow(rank, -kHostZipfExponent) : 1);
    totals[pool].weight += shares.back();
  }
  for (size_t host = 0; host < shares.size(); ++host) {
    const PoolTotals& pool = totals[pool_of_host[host]];
    shares[host] *= pool.host_count / pool.weight / static_cast<double>(shares.size());
  }
  return shares;
}

void apply_volume_weights(std::span<const double> weights, std::span<double> shares) {
  if (weights.empty()) return;
  for (size_t host = 0; host < shares.size(); ++host)
    shares[host] *= weights[host % weights.size()];
  const double sum = std::reduce(shares.begin(), shares.end());
  for (double& share : shares) share /= sum;
}

uint64_t pick_skewed_block(uint64_t block_count, FastRandom& random) {
  const double fraction = random.generate_fraction();
  const auto rank = static_cast<uint64_t>(fraction * fraction * fraction * fraction *
                                          static_cast<double>(block_count));
  return rank * kScatterMultiplier % block_count;
}

}  // namespace pairstore
