#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "linearizability/history.h"

namespace pairstore::linearizability {

// A few operations on one sector that no sequential order explains.
struct Violation {
  uint32_t volume = 0;
  uint64_t sector = 0;
  std::string reason;
  std::vector<Operation> operations;  // Ordered by start_time.

  [[nodiscard]] std::string to_string() const;
};

// Checks that each sector is a linearizable register, in O(n log n) for n sector accesses.
//
// Every reported violation is real. Every violation is reported, with one exception: a read of
// zeroes that several writes of zeroes could each explain is not checked jointly with other reads
// of zeroes.
std::optional<Violation> find_violation(std::span<const Operation> history);

}  // namespace pairstore::linearizability
