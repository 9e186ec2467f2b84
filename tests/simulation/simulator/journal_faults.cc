// Bit flips in the journal of a running or stopped controller.
#include "simulation/simulator/fault.h"
#include "simulation/simulator/stored_records.h"

namespace pairstore::simulation {
namespace {

// Long enough for a scrub of the whole ring, so that no damage is left for the next round.
constexpr Duration kJournalScrubDuration = std::chrono::seconds(1);

// Flips bits after the checkpoint, where the live records are, throughout the fault.
Task<> flip_journal_bits(Fault fault) {
  if (!fault.damage.try_flip_journal_bits(fault.controller_index)) co_return;
  Random& random = fault.context.random;
  SimulatedCluster& cluster = fault.context.cluster;
  SimulatedController& controller = fault.get_controller();
  const Duration max_interval = std::min<Duration>(fault.duration, std::chrono::milliseconds(200));
  for (uint64_t burst = random.draw_between(1, 6); burst > 0 && !fault.has_round_ended; --burst) {
    const uint64_t live_size = std::max({controller.get_status().journal_used_bytes(),
                                         fault.get_partner().get_status().journal_used_bytes(),
                                         random.choose_value({kKiB, kKiB, 256 * kKiB})});
    const uint64_t checkpoint_offset = read_newest_record(cluster).checkpoint().offset();
    for (int count = random.choose_value({1, 4, 32}); count > 0; --count) {
      flip_journal_bit(cluster, fault.controller_index,
                       checkpoint_offset + random.draw_below(live_size),
                       random.draw_below(CHAR_BIT));
    }
    co_await sleep_for(cluster.get_operator_process(), random.draw_duration({.max = max_interval}));
  }
  co_await sleep_for(cluster.get_operator_process(), kJournalScrubDuration);
}

}  // namespace

void flip_journal_bit(SimulatedCluster& cluster, size_t controller_index, uint64_t journal_offset,
                      size_t bit_index) {
  const PairConfig& pair = cluster.get_pool().get_pair();
  const std::string path = pair.controllers[controller_index].directory + "/journal";
  Storage& storage = cluster.get_controller(controller_index).get_machine().get_storage();
  if (std::ranges::count(storage.list_paths(), path) == 0) return;
  const uint64_t file_offset =
      kBlockSize + (journal_offset % (pair.get_journal_region_size() - kBlockSize));
  Bytes bytes = storage.get_file(path).read_bytes(file_offset, 1);
  bytes[0] ^= std::byte{1} << bit_index;
  storage.get_file(path).overwrite_bytes(file_offset, bytes);
}

std::vector<FaultType> list_journal_faults() { return {{"flip_journal_bits", flip_journal_bits}}; }

}  // namespace pairstore::simulation
