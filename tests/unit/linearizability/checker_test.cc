#include "linearizability/checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>
#include <sstream>

namespace pairstore::linearizability {
namespace {

using ::testing::HasSubstr;

Operation make_write(uint64_t value, int64_t start, int64_t end) {
  return {.kind = OperationKind::kWrite, .value = value, .start_time = start, .end_time = end};
}

Operation make_read(uint64_t value, int64_t start, int64_t end) {
  return {.kind = OperationKind::kRead, .value = value, .start_time = start, .end_time = end};
}

// Returns the counterexample, or an empty string if history is linearizable.
std::string describe_violation(const History& history) {
  const std::optional<Violation> violation = find_violation(history);
  return violation ? violation->to_string() : "";
}

// Searches every order. A state is the set of linearized operations and the register's value.
bool is_linearizable_by_search(const History& history) {
  std::set<std::pair<uint32_t, uint64_t>> states{{0, kZeroValue}};
  for (size_t step = 0; step < history.size(); ++step) {
    decltype(states) next_states;
    for (const auto& [done_mask, value] : states) {
      int64_t first_end = kUnknownOutcome;
      for (size_t index = 0; index < history.size(); ++index) {
        if ((done_mask >> index & 1U) != 0) continue;
        first_end = std::min(first_end, history[index].end_time);
      }
      for (size_t index = 0; index < history.size(); ++index) {
        const Operation& operation = history[index];
        if ((done_mask >> index & 1U) != 0 || operation.start_time > first_end) continue;
        if (operation.kind == OperationKind::kRead && operation.value != value) continue;
        next_states.emplace(done_mask | 1U << index, operation.value);
      }
    }
    states = std::move(next_states);
  }
  return !states.empty();
}

// A sequential execution with widened intervals, in which some reads return an arbitrary value.
History generate_history(uint64_t seed, bool has_zero_writes) {
  std::mt19937_64 random(seed);
  History history;
  uint64_t write_count = 0;
  uint64_t value = kZeroValue;
  for (int64_t time = 10; time < 30; time += 2) {
    const int64_t start = time - static_cast<int64_t>(random() % 3 * (random() % 5));
    const int64_t end = time + static_cast<int64_t>(random() % 3 * (random() % 5));
    if (random() % 2 == 0) {
      const bool is_arbitrary = random() % 4 == 0;
      history.push_back(make_read(is_arbitrary ? random() % (write_count + 2) : value, start, end));
    } else {
      value = has_zero_writes && random() % 3 == 0 ? kZeroValue : ++write_count;
      history.push_back(make_write(value, start, random() % 8 == 0 ? kUnknownOutcome : end));
    }
  }
  std::ranges::shuffle(history, random);
  return history;
}

TEST(CheckerTest, AcceptsEitherOrderOfConcurrentWrites) {
  for (const uint64_t value : {1, 2}) {
    EXPECT_EQ(
        describe_violation({make_write(1, 0, 5), make_write(2, 1, 4), make_read(value, 6, 7)}), "");
  }
}

TEST(CheckerTest, StaleReadHasReadableCounterexample) {
  EXPECT_EQ(describe_violation({make_write(1, 0, 1), make_write(2, 2, 3), make_read(1, 4, 5)}),
            "volume 0 sector 0: value 2 must both precede and follow value 1: a stale read, a lost "
            "write or a write applied twice\n"
            "  [0, 1] host 0 wrote 1\n  [2, 3] host 0 wrote 2\n  [4, 5] host 0 read 1");
}

TEST(CheckerTest, RejectsLostFirstWrite) {
  EXPECT_THAT(describe_violation({make_write(1, 0, 1), make_read(kZeroValue, 2, 3)}),
              HasSubstr("the initial zeroes"));
}

TEST(CheckerTest, RejectsWriteAppliedTwiceAroundAnotherWrite) {
  for (const uint64_t value : {kZeroValue, uint64_t{7}}) {
    EXPECT_THAT(
        describe_violation({make_write(1, 0, 1), make_write(value, 2, 20), make_read(value, 3, 4),
                            make_write(2, 5, 6), make_read(value, 7, 8)}),
        HasSubstr("applied twice"));
  }
}

TEST(CheckerTest, RejectsValueWithoutEarlierWrite) {
  EXPECT_THAT(describe_violation({make_read(9, 0, 1)}), HasSubstr("never written"));
  EXPECT_THAT(describe_violation({make_read(9, 0, 1), make_write(9, 2, 3)}),
              HasSubstr("before its write started"));
}

TEST(CheckerTest, RejectsRepeatedWriteValue) {
  EXPECT_THAT(describe_violation({make_write(1, 0, 1), make_write(1, 2, 3)}),
              HasSubstr("invalid history"));
}

TEST(CheckerTest, WriteWithUnknownOutcomeAppliesAtMostOnce) {
  History history{make_write(1, 0, kUnknownOutcome), make_write(2, 1, 2), make_read(2, 3, 4)};
  EXPECT_EQ(describe_violation(history), "");
  history.push_back(make_read(1, 5, 6));
  history.push_back(make_read(99, 5, kUnknownOutcome));
  EXPECT_EQ(describe_violation(history), "");
  history.push_back(make_read(2, 7, 8));
  EXPECT_NE(describe_violation(history), "");
}

TEST(CheckerTest, ChecksEachSectorOfEachVolumeSeparately) {
  History history{make_write(1, 0, 1), make_read(kZeroValue, 2, 3)};
  history[0].sector_count = 8;
  history[1].first_sector = 8;
  EXPECT_EQ(describe_violation(history), "");
  history[1].first_sector = 7;
  EXPECT_THAT(describe_violation(history), HasSubstr("volume 0 sector 7"));
  history[1].volume = 1;
  EXPECT_EQ(describe_violation(history), "");
}

constexpr int kRandomHistoryCount = 30'000;

TEST(CheckerTest, AgreesWithExhaustiveSearchOnUniqueValues) {
  int violation_count = 0;
  for (int seed = 0; seed < kRandomHistoryCount; ++seed) {
    const History history = generate_history(seed, false);
    const bool expected = is_linearizable_by_search(history);
    ASSERT_EQ(!find_violation(history), expected) << "seed " << seed;
    violation_count += expected ? 0 : 1;
  }
  EXPECT_GT(violation_count, kRandomHistoryCount / 4);
  EXPECT_LT(violation_count, kRandomHistoryCount * 3 / 4);
}

TEST(CheckerTest, HasNoFalseAlarmsAndFewMissesWithZeroWrites) {
  int violation_count = 0;
  int miss_count = 0;
  for (int seed = 0; seed < kRandomHistoryCount; ++seed) {
    const History history = generate_history(seed, true);
    if (is_linearizable_by_search(history)) {
      ASSERT_EQ(describe_violation(history), "") << "seed " << seed;
    } else {
      ++violation_count;
      miss_count += find_violation(history) ? 0 : 1;
    }
  }
  RecordProperty("violation_count", violation_count);
  RecordProperty("miss_count", miss_count);
  EXPECT_LT(miss_count, violation_count / 1000);
}

TEST(CheckerTest, FindsOneStaleReadAmongAMillionOperations) {
  History history;
  for (int64_t value = 1; value <= 500'000; ++value) {
    history.push_back(make_write(value, value * 10, (value * 10) + 25));
    history.push_back(make_read(value, value * 10, (value * 10) + 35));
  }
  EXPECT_EQ(describe_violation(history), "");
  history[700'001].value -= 10;
  EXPECT_THAT(describe_violation(history), HasSubstr("read 349991"));
}

TEST(HistoryTest, ParsesOperations) {
  std::istringstream input(
      "pairstore-history 1\nwrite 3 1 16 8 42 5 unknown\nread 4 1 9 1 0 6 7\n");
  const Result<History> history = parse_history(input);
  ASSERT_TRUE(history);
  ASSERT_EQ(history->size(), 2);
  EXPECT_EQ(describe_operation(history->front()), "[5, unknown] host 3 wrote 42");
  EXPECT_EQ(describe_operation(history->back()), "[6, 7] host 4 read zeroes");
  EXPECT_EQ(history->front().volume, 1);
  EXPECT_EQ(history->front().first_sector, 16);
  EXPECT_EQ(history->front().sector_count, 8);
}

TEST(HistoryTest, RejectsMalformedInput) {
  for (const char* text : {"", "pairstore-history 2\n", "pairstore-history 1\nread 1 2\n",
                           "pairstore-history 1\nread 0 0 0 1 0 9 8\n"}) {
    std::istringstream input(text);
    EXPECT_FALSE(parse_history(input)) << text;
  }
}

}  // namespace
}  // namespace pairstore::linearizability
