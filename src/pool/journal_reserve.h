// Keeps writes moving while a checkpoint is much slower than the last one, or is repeated after a
// crash. See journal/0671-a-reserve-for-repeated-checkpoints.md.
#pragma once

#include <algorithm>

#include "journal/journal_ring.h"

namespace pairstore {

// Returns the time over which to spread the ring's free bytes. Its last 9% are a reserve that
// must last for two checkpoints and at least 45 s, and the rest for one checkpoint.
inline Duration add_journal_reserve(const JournalRing& ring, Duration checkpoint_duration) {
  constexpr uint64_t kReserveDivisor = 11;
  constexpr Duration kMinReserveDuration = std::chrono::seconds(45);
  const Duration reserve_duration = std::max(2 * checkpoint_duration, kMinReserveDuration);
  const uint64_t free_bytes = ring.get_free_bytes();
  const uint64_t reserve_bytes = ring.get_usable_bytes() / kReserveDivisor;
  if (free_bytes <= reserve_bytes) return reserve_duration;
  // The rates of the two parts add up.
  const double reserve_share = static_cast<double>(reserve_bytes) / static_cast<double>(free_bytes);
  const double duration_ratio = to_seconds(checkpoint_duration) / to_seconds(reserve_duration);
  return std::chrono::duration_cast<Duration>(
      checkpoint_duration / (1 - reserve_share + (reserve_share * duration_ratio)));
}

// Returns the bytes per second that admit waiting_bytes of writes within the 15 s that hosts are
// promised, or 0 if the checkpoints are too slow for that. It never exceeds their rate, so it uses
// the reserve only while one is late. See journal/6202-a-minimum-rate-for-paced-writes.md.
inline uint64_t get_min_admission_rate(const JournalRing& ring, uint64_t waiting_bytes,
                                       uint64_t checkpoint_bytes, Duration checkpoint_duration) {
  constexpr double kTargetSeconds = 10;
  constexpr double kMaxSeconds = 15;
  constexpr uint64_t kMinFreeDivisor = 48;  // The rest is for hosts without a backlog.
  const auto bytes = static_cast<double>(waiting_bytes);
  const double drain_seconds =
      to_seconds(checkpoint_duration) * bytes / static_cast<double>(checkpoint_bytes);
  if (drain_seconds > kMaxSeconds ||
      ring.get_free_bytes() < ring.get_usable_bytes() / kMinFreeDivisor) {
    return 0;
  }
  return static_cast<uint64_t>(bytes / std::max(drain_seconds, kTargetSeconds));
}

}  // namespace pairstore
