// The values that record_load writes and check_record reads. ../README.md describes the lines.
#pragma once

#include <cstdint>

namespace pairstore::record_check {

// The value of a sector is the ID of the write whose data it holds, 0 for zeros, or one of these.
inline constexpr uint64_t kCorruptValue = UINT64_MAX;
inline constexpr uint64_t kUnknownValue = UINT64_MAX - 1;

inline constexpr int kClientIdShift = 32;

enum class RequestKind : char {
  kRead = 'R',
  kWrite = 'W',
  kZero = 'Z',
  kTrim = 'T',
  kFlush = 'F',
  kBlockStatus = 'B',
  kCompareAndWrite = 'K',
};

// kLost means that the host got no definite reply, and retries.
enum class Outcome : uint8_t { kOk, kMiscompare, kNoSpace, kError, kLost, kUnanswered };

}  // namespace pairstore::record_check
