#include "store/tree/buffered_tree.h"

#include <gtest/gtest.h>

#include <set>

#include "unit/store/support/store_test_bed.h"

namespace pairstore {
namespace {

constexpr TreeShape kShape{.max_leaf_entries = 12, .max_children = 4};
constexpr TreeOptions kOptions{BlockKind::kLocationPage, MergeRule::kReplace, CachePriority::kLow};

// Uses one transaction, in which every page stays in memory.
class BufferedTreeTest : public testing::TestWithParam<uint64_t> {
 protected:
  BufferedTreeTest() {
    EXPECT_TRUE(array_->restore_state(""));
    tree_.set_replacement_handler(
        [this](const TreeEntry& entry) { EXPECT_EQ(stored_values_.erase(entry.value), 1); });
  }

  TreeKey choose_key() {
    return {0, static_cast<uint32_t>(random_() % 500), static_cast<uint32_t>(random_() % 4)};
  }

  void put_value(TreeKey key) {
    stored_values_.insert(model_[key] = ++last_value_);
    tree_.put({.key = key, .value = last_value_});
  }

  void erase_keys(KeyRange range) {
    auto entry = model_.lower_bound(range.begin);
    for (; entry != model_.end() && entry->first < range.end; entry = model_.erase(entry)) {
      tree_.erase(entry->first);
    }
  }

  void expect_scan_matches(KeyRange range, size_t entry_limit) {
    std::map<TreeKey, uint64_t> expected;
    TreeKey end = range.end;
    for (auto entry = model_.lower_bound(range.begin); entry != model_.end() && entry->first < end;
         ++entry) {
      expected.insert(*entry);
      if (expected.size() == entry_limit) end = std::min(end, entry->first.get_group_end());
    }
    const EntryVector actual = bed_.run_task(tree_.scan(range, entry_limit)).value();
    EXPECT_TRUE(std::ranges::equal(actual, expected, [](const TreeEntry& entry, const auto& pair) {
      return entry.key == pair.first && entry.value == pair.second;
    }));
  }

  // Each value is reported as replaced exactly when it leaves the tree, and so is each page.
  void expect_no_leak() {
    std::set<uint64_t> values;
    uint64_t page_count = 0;
    ASSERT_TRUE(bed_.run_task(tree_.visit_pages([&](BlockAddress, const TreePage& page) {
      ++page_count;
      for (const TreeEntry& entry : page.get_entries()) values.insert(entry.value);
    })));
    values.erase(0);
    EXPECT_EQ(values, stored_values_);
    for (const auto& [segment_id, usage] : log_.get_segments()) page_count -= usage.live_blocks;
    EXPECT_EQ(page_count, 0);
  }

  std::mt19937_64 random_{GetParam()};
  StoreTestBed bed_{{.name = "pool", .data_disk_size_bytes = 96 * kMiB}, GetParam()};
  StoreEnvironment environment_ = bed_.make_environment();
  std::unique_ptr<SegmentArray> array_ = create_segment_array(environment_);
  SegmentLog log_{*array_};
  TimeSlicer slicer_{bed_.get_runtime()};
  PageCache cache_{0};
  PageStore pages_{log_, slicer_, cache_};
  BufferedTree tree_{pages_, kOptions, {}};
  std::map<TreeKey, uint64_t> model_;
  std::set<uint64_t> stored_values_;  // Put, and not reported as replaced.
  uint64_t last_value_ = 0;
};

TEST_P(BufferedTreeTest, MatchesAnOrderedMap) {
  uint32_t max_level = 0;
  for (int round = 0; round < 200 && !HasFailure(); ++round) {
    if (random_() % 5 == 0) erase_keys({choose_key(), choose_key()});
    if (random_() % 50 == 0) erase_keys({});
    for (uint64_t count = random_() % (random_() % 4 == 0 ? 300 : 10); count > 0; --count) {
      put_value(choose_key());
    }
    expect_scan_matches({}, SIZE_MAX);
    ASSERT_TRUE(bed_.run_task(tree_.flush(kShape)));
    expect_scan_matches({choose_key(), choose_key()}, 1 + (random_() % 100));
    expect_no_leak();
    max_level = std::max(max_level, tree_.get_state().root.level);
  }
  EXPECT_GE(max_level, 3);
}

TEST_P(BufferedTreeTest, ShrinksWhenItsKeysAreErased) {
  for (uint32_t index = 0; index < 10'000; ++index) put_value({1, index, 0});
  ASSERT_TRUE(bed_.run_task(tree_.flush(kShape)));
  erase_keys({.begin = {1, 2, 0}});
  ASSERT_TRUE(bed_.run_task(tree_.flush(kShape)));
  expect_scan_matches({}, SIZE_MAX);
  expect_no_leak();
  EXPECT_LE(tree_.get_state().root.level, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BufferedTreeTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace pairstore
