#include <gmock/gmock.h>

#include <ranges>

#include "simulation/simulator/simulation.h"

namespace pairstore::simulation {
namespace {

TEST(SeedTest, ASeedRepeatsExactly) {
  constexpr uint64_t kSeedCount = 12;
  std::set<uint64_t> event_counts;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const RunResult result = run_seed(seed);
    EXPECT_EQ(run_seed(seed), result) << "seed " << seed;
    event_counts.insert(result.event_count);
  }
  EXPECT_EQ(event_counts.size(), kSeedCount);
}

TEST(SeedTest, RandomFaultsReachTheRareBranches) {
  constexpr uint64_t kFirstSeed = 1'000'000;  // Above the seeds that other tests run.
  constexpr uint64_t kMaxSeedCount = 1500;
  std::set<std::string_view> missing_probes{"client.relayed",
                                            "client.deferred",
                                            "client.reissued_after_expiry",
                                            "disk_log.write_failed",
                                            "handover.automatic_giveback",
                                            "handover.hosts_cut_off",
                                            "handover.shelves_cut_off",
                                            "journal.distrusted_after_reboot",
                                            "journal.wrap_padding",
                                            "mailbox.late_newer_record",
                                            "mailbox.repair_finished",
                                            "memory.connection_evicted",
                                            "mirror.refused",
                                            "neighbour.cloned",
                                            "neighbour.deep_writes",
                                            "neighbour.listed",
                                            "neighbour.reservation_refused",
                                            "neighbour.trimmed",
                                            "owner.reservation_conflict",
                                            "recovery.adopted_disk_log",
                                            "recovery.gap_before_disk_log",
                                            "sessions.evicted",
                                            "sessions.expired",
                                            "sessions.fenced",
                                            "shelf.mailbox_rewritten",
                                            "shelf.reserve_waited_for_io",
                                            "shelf.sync_after_failure",
                                            "simulator.host_preempted",
                                            "simulator.iscsi_command_abandoned",
                                            "simulator.memory_half_used",
                                            "store.checkpoint_rolled_back",
                                            "store.layers_merged",
                                            "store.read_repeated_on_worker",
                                            "store.segment_collected",
                                            "stripes.encoded_on_thread",
                                            "stripes.rebuild_interrupted",
                                            "stripes.repair_on_read",
                                            "takeover.gap",
                                            "takeover.keeps_mirror",
                                            "write.duplicate",
                                            "write.journal_full",
                                            "write.pool_full"};
  // The first few reached every probe when they were chosen. A change of the code can need more.
  std::vector<uint64_t> seed_offsets{26, 42, 52, 66, 70, 162, 185, 192};
  std::ranges::copy(std::views::iota(uint64_t{0}, kMaxSeedCount), std::back_inserter(seed_offsets));
  for (const uint64_t seed_offset : seed_offsets) {
    if (missing_probes.empty()) break;
    const uint64_t seed = kFirstSeed + seed_offset;
    const RunResult result = run_seed(seed);
    ASSERT_EQ(result.violation, std::nullopt) << "seed " << seed;
    for (const auto& [name, count] : result.probe_counts) missing_probes.erase(name);
  }
  EXPECT_THAT(missing_probes, testing::IsEmpty());
}

}  // namespace
}  // namespace pairstore::simulation
