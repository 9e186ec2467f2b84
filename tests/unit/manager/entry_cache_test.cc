#include "manager/catalog/entry_cache.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/manager/counting_store.h"

namespace pairstore {
namespace {

class EntryCacheTest : public testing::Test {
 protected:
  static constexpr size_t kEntryCount = 5000;

  void SetUp() override {
    for (size_t index = 0; index < kEntryCount; ++index) write_entry(index, "pool0");
    ASSERT_TRUE(store_.commit_transaction({.writes = {{"volumer", "x"}, {"volumes0", "x"}}}));
    EXPECT_EQ(count_read_entries(), kEntryCount);
  }

  void write_entry(size_t index, std::optional<std::string> value) {
    ASSERT_TRUE(
        store_.commit_transaction({.writes = {{fmt::format("volumes/v{}", index), value}}}));
  }

  // Compares the cache with the store, and returns how many entries the cache has read.
  size_t count_read_entries() {
    const std::shared_ptr<const StoredValues> cached = cache_.read_entries().value();
    const size_t read_count = store_.take_read_count();
    const StoredValues stored = store_.read_prefix("volumes/").value();
    store_.take_read_count();
    EXPECT_TRUE(std::ranges::equal(*cached, stored, [](const auto& left, const auto& right) {
      return std::tie(left.first, left.second.value, left.second.revision) ==
             std::tie(right.first, right.second.value, right.second.revision);
    }));
    return read_count;
  }

  CountingStore store_;
  EntryCache cache_{store_, "volumes/"};
};

TEST_F(EntryCacheTest, ReadsOnlyWhatHasChanged) {
  EXPECT_EQ(count_read_entries(), 0);
  write_entry(7, "pool1");
  write_entry(kEntryCount, "pool1");
  EXPECT_EQ(count_read_entries(), 2);
  EXPECT_EQ(count_read_entries(), 0);
}

TEST_F(EntryCacheTest, FindsDeletionsWithoutReadingEntries) {
  // The first name, the last one, and the one with the highest revision.
  for (const size_t index : {size_t{0}, size_t{999}, kEntryCount - 1})
    write_entry(index, std::nullopt);
  EXPECT_EQ(count_read_entries(), 0);
}

TEST_F(EntryCacheTest, ACreationDoesNotHideADeletion) {
  write_entry(42, std::nullopt);
  write_entry(kEntryCount, "pool1");
  EXPECT_EQ(count_read_entries(), 1);
}

TEST_F(EntryCacheTest, FollowsRandomChanges) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (size_t round = 0; round < 50; ++round) {
    for (size_t count = random() % 20; count > 0; --count) {
      write_entry(random() % (kEntryCount + 500),
                  random() % 2 == 0 ? std::optional<std::string>("pool2") : std::nullopt);
    }
    count_read_entries();
  }
}

TEST_F(EntryCacheTest, ReadsEverythingAfterARestore) {
  store_.lose_records();
  for (size_t index = 0; index < kEntryCount; ++index) write_entry(index, "pool1");
  EXPECT_EQ(count_read_entries(), kEntryCount);
}

}  // namespace
}  // namespace pairstore
