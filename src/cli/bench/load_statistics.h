#pragma once

#include <string>
#include <vector>

#include "cli/bench/latency_histogram.h"

namespace pairstore {

// Of the successful requests of the timed phase.
struct RequestTotals {
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  // The longest that a request waited for its reply, from its intended start or, if its host's
  // queue was full then, from when the queue had room for it.
  Duration longest_pause{};

  void merge(const RequestTotals& other);
};

// Collected by one thread, and merged after the run.
struct LoadStatistics {
  LatencyHistogram read_latency;  // From each request's intended start.
  LatencyHistogram write_latency;
  // The load generator's own delay in sending a request that was due and had a queue slot.
  LatencyHistogram send_delay;
  std::vector<RequestTotals> volumes;
  std::vector<RequestTotals> timeline;  // By the interval in which a request completed.

  uint64_t resend_count = 0;
  uint64_t verified_block_count = 0;  // By the final read-back.
  uint64_t error_count = 0;
  uint64_t mismatch_count = 0;
  std::vector<std::string> failure_messages;  // Of the first few errors and mismatches.

  void add_failure_message(const std::string& message);
  void merge(const LoadStatistics& other);
  [[nodiscard]] Duration get_longest_pause() const;
};

// Merges addition into totals[index], extending totals if necessary.
void add_totals(std::vector<RequestTotals>& totals, size_t index, const RequestTotals& addition);

}  // namespace pairstore
