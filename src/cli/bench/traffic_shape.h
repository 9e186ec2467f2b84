// When requests arrive, from which hosts, and for which blocks.
#pragma once

#include <span>
#include <vector>

#include "base/types.h"
#include "cli/bench/fast_random.h"

namespace pairstore {

// Poisson arrivals with a mean of requests_per_second. In the first tenth of each second the rate
// is burst_factor times the mean, and in the rest it is lower. Requires 1 <= burst_factor <= 10.
class ArrivalSchedule {
 public:
  ArrivalSchedule(double requests_per_second, double burst_factor)
      : requests_per_second_(requests_per_second), burst_factor_(burst_factor) {}

  // Returns the time of the next arrival since the start of the load.
  Duration generate_arrival(FastRandom& random);

 private:
  double requests_per_second_;
  double burst_factor_;
  double uniform_seconds_ = 0;  // Time of the last arrival as it would be without bursts.
};

// Returns each host's fraction of all requests, given an identifier of each host's pool. A pool's
// fraction is proportional to its number of hosts. If is_skewed, the hosts of a pool follow a Zipf
// distribution, in which the busiest 1% of 250 hosts issue about 40% of the requests.
std::vector<double> compute_host_shares(std::span<const size_t> pool_of_host, bool is_skewed);

// Multiplies share i by weight i modulo the number of weights, and scales the shares to a sum of 1.
void apply_volume_weights(std::span<const double> weights, std::span<double> shares);

// Returns an index below block_count from a power law, in which 1% of the blocks get 32% of the
// requests. The hot blocks are scattered. Requires block_count < 2^31.
uint64_t pick_skewed_block(uint64_t block_count, FastRandom& random);

}  // namespace pairstore
