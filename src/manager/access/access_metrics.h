#pragma once

#include <atomic>
#include <cstdint>

namespace pairstore {

struct AccessMetrics {
  std::atomic<uint64_t> authentication_failure_count = 0;
  std::atomic<uint64_t> lock_refusal_count = 0;
  // As of the last call of maintain_tokens().
  std::atomic<uint64_t> valid_token_count = 0;
  std::atomic<uint64_t> expiring_token_count = 0;
};

}  // namespace pairstore
