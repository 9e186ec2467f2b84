// What hosts sent and got back. The file format is in docs/formats/history.md.
#pragma once

#include <cstdint>
#include <iosfwd>
#include <limits>
#include <string>
#include <vector>

#include "base/error.h"

namespace pairstore::linearizability {

// The initial value of every sector, and the value that a zero or trim request writes.
inline constexpr uint64_t kZeroValue = 0;

// The end_time of an operation without a definite reply. Such a write may take effect at any time
// after its start, or never. Such a read is ignored.
inline constexpr int64_t kUnknownOutcome = std::numeric_limits<int64_t>::max();

enum class OperationKind : uint8_t { kRead, kWrite };

// One request, with the same value in each of its sectors. Record a read that returned several
// values as several operations. Omit a write that was definitely refused.
struct Operation {
  OperationKind kind = OperationKind::kRead;
  uint32_t host = 0;  // Used only in counterexamples.
  uint32_t volume = 0;
  uint64_t first_sector = 0;
  uint32_t sector_count = 1;
  uint64_t value = kZeroValue;  // No two writes to a sector have the same nonzero value.
  // Non-negative, on one clock for all hosts. A precedes B if A.end_time < B.start_time.
  int64_t start_time = 0;
  int64_t end_time = kUnknownOutcome;
};

// In any order.
using History = std::vector<Operation>;

// Returns a line such as "[10, 25] host 3 wrote 17".
std::string describe_operation(const Operation& operation);

Result<History> parse_history(std::istream& input);

}  // namespace pairstore::linearizability
