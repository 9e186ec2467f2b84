#include "ha/detection/bandwidth_probe.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bitset>

namespace pairstore {
namespace {

constexpr size_t kRoundCount = 60;
constexpr Duration kRoundInterval = std::chrono::milliseconds(25);
constexpr size_t kPaddingSize = 256 * kKiB;
// A shelf fails the probe once it lags by 400 ms.
constexpr size_t kMaxPendingRoundCount = 16;

}  // namespace

Task<bool> probe_shelf_bandwidth(Clock& clock, ShelfClients& shelves,
                                 std::atomic<size_t>& running_probe_count) {
  ++running_probe_count;
  const absl::Cleanup decrement_count = [&running_probe_count] { --running_probe_count; };
  const Bytes padding(kPaddingSize);
  // Shared, because replies can arrive after the probe.
  const auto reply_counts = std::make_shared<std::array<size_t, kQuorumShelfCount>>();
  std::bitset<kQuorumShelfCount> passing_shelves;
  passing_shelves.set();
  for (size_t round = 0; round < kRoundCount; ++round) {
    const ByteSpan payload = ByteSpan(padding).first(kPaddingSize / running_probe_count);
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      if (round - (*reply_counts)[index] >= kMaxPendingRoundCount) passing_shelves.reset(index);
      if (!passing_shelves[index]) continue;
      shelves[index]->send_request({.disk_index = kLogDiskIndex, .opcode = ShelfOpcode::kKeepalive},
                                   std::array{payload},
                                   [reply_counts, index](const Result<ByteSpan>& reply) {
                                     if (reply) ++(*reply_counts)[index];
                                   });
    }
    if (passing_shelves.count() < kShelfMajority) co_return false;
    co_await sleep_for(clock, kRoundInterval);
  }
  co_return true;
}

}  // namespace pairstore
