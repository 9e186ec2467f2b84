#include "ha/recovery/record_splice.h"

#include <gmock/gmock.h>

#include <map>

#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

// Returns two values that give an otherwise zeroed sector the same checksum.
std::pair<uint64_t, uint64_t> find_colliding_words() {
  std::map<uint32_t, uint64_t> words_by_checksum;
  Bytes sector(kSectorSize, std::byte{0});
  for (uint64_t word = 0;; ++word) {
    copy_into(sector, view_struct_bytes(word));
    const auto [entry, is_new] =
        words_by_checksum.emplace(compute_data_checksum(SectorChecksum::kXxh3, sector), word);
    if (!is_new) return {entry->second, word};
  }
}

// Sector 0 of the write has word, and its copies have first_word and second_word there. Each copy
// also has another damaged sector.
Result<bool> splice_damaged_copies(uint64_t word, uint64_t first_word, uint64_t second_word) {
  Bytes memory(4 * kBlockSize, std::byte{0});
  JournalRing ring(memory);
  ring.set_sector_checksum(SectorChecksum::kXxh3);
  Bytes payload(kBlockSize, std::byte{0});
  copy_into(payload, view_struct_bytes(word));
  ring.append_record({.epoch = 1, .length = kBlockSize, .type = RecordType::kWrite}, payload);
  ring.pad_with_parity(/*epoch=*/1, /*durable_offset=*/0, /*begin_offset=*/0);
  ring.reset({});
  Bytes other_memory = memory;
  copy_into(std::span(other_memory).subspan(sizeof(RecordHeader)), view_struct_bytes(second_word));
  const JournalRing other_ring(other_memory);
  copy_into(std::span(memory).subspan(sizeof(RecordHeader)), view_struct_bytes(first_word));
  memory[3 * kSectorSize] = other_memory[5 * kSectorSize] = std::byte{0xff};
  JournalCopy first(ring);
  JournalCopy second(other_ring);
  const std::array copies{&first, &second};
  SimulatedCluster cluster;
  return cluster.get_world().run_task(
      try_append_spliced_record(cluster.get_operator_process(), copies, ring));
}

TEST(RecordSpliceTest, TwoCombinationsWithTheRightChecksumAreDamage) {
  const auto [word, colliding_word] = find_colliding_words();
  EXPECT_EQ(splice_damaged_copies(word, word, word), true);
  const Result<bool> result = splice_damaged_copies(word, colliding_word, word);
  ASSERT_FALSE(result.has_value());
  EXPECT_EQ(result.error().code, ErrorCode::kDataLoss);
}

TEST(RecordSpliceTest, TheGroupsDigestsRejectAWrongCombinationWithTheRightChecksum) {
  const auto [word, colliding_word] = find_colliding_words();
  EXPECT_EQ(splice_damaged_copies(word, colliding_word, colliding_word), false);
}

}  // namespace
}  // namespace pairstore::simulation
