// The checker accepts correct records, and reports each kind of planted defect.
#include "record_check/checker/record_checker.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "record_check/checker/record_statistics.h"

namespace pairstore::record_check {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::StartsWith;

// The lines of one attempt. runs is what a read returns.
std::string format_attempt(int id, char kind, Interval time, std::string_view runs = "",
                           Outcome outcome = Outcome::kOk, std::string_view sectors = "0 8") {
  return fmt::format("I {0} {1} {2} {3} {3}\nC {0} {4} {5}{6}{7}\n", id, kind, sectors,
                     time.start_time, time.end_time, static_cast<int>(outcome),
                     runs.empty() ? "" : " ", runs);
}

class RecordCheckerTest : public testing::Test {
 protected:
  void add_events(const std::string& lines) {
    std::istringstream input(lines);
    record_.add_events(input);
  }

  void add_client(const std::string& lines, std::string_view history = "data",
                  std::string_view snapshot = "") {
    std::istringstream input(
        fmt::format("V {} native {} {}\n{}", history, record_.clients.size() + 1, snapshot, lines));
    record_.add_client(input);
  }

  // Writes 1 and 2 of the same sectors, or of two ranges, and a snapshot command around both.
  void add_ordered_writes(std::string_view second_sectors = "0 8") {
    add_events("snapshot first 5 50\n");
    add_client(format_attempt(1, 'W', {10, 20}) +
               format_attempt(2, 'W', {30, 40}, "", Outcome::kOk, second_sectors));
  }

  void add_snapshot_scan(int id, std::string_view runs) {
    add_client(format_attempt(id, 'R', {90, 99}, runs, Outcome::kOk, "0 16"), "data", "first");
  }

  void expect_no_violation() const { EXPECT_THAT(find_violations(record_), IsEmpty()); }
  void expect_violation(const std::string& category) const {
    EXPECT_THAT(find_violations(record_), Contains(StartsWith(category + " ")));
  }

  Record record_;
};

TEST_F(RecordCheckerTest, AcceptsConcurrentAndLaterReads) {
  add_ordered_writes();
  add_client(format_attempt(3, 'R', {35, 45}, "8 1") + format_attempt(4, 'R', {50, 60}, "8 2"));
  expect_no_violation();
}

TEST_F(RecordCheckerTest, ReportsAStaleRead) {
  add_ordered_writes();
  add_client(format_attempt(3, 'R', {50, 60}, "8 1"));
  expect_violation("not-linearizable");
}

TEST_F(RecordCheckerTest, ReportsOneLostSector) {
  add_ordered_writes();
  add_client(format_attempt(3, 'R', {50, 60}, "7 2 1 0"));
  expect_violation("not-linearizable");
}

TEST_F(RecordCheckerTest, ReportsALostTrim) {
  add_ordered_writes();
  add_client(format_attempt(3, 'T', {42, 45}) + format_attempt(4, 'R', {50, 60}, "8 2"));
  expect_violation("not-linearizable");
}

TEST_F(RecordCheckerTest, ReportsAFalseHole) {
  add_ordered_writes();
  add_client(format_attempt(3, 'B', {50, 60}, "8 0"));
  expect_violation("not-linearizable");
}

TEST_F(RecordCheckerTest, ReportsCorruptData) {
  add_client(format_attempt(1, 'R', {50, 60}, fmt::format("8 {}", kCorruptValue)));
  expect_violation("not-linearizable");
}

TEST_F(RecordCheckerTest, ReportsAnAttemptThatAppliesAfterItsRetry) {
  add_client("I 1 W 0 8 10 10\nL 1\n" + format_attempt(2, 'W', {30, 40}) + "U 1 40\n");
  add_client(format_attempt(3, 'R', {15, 25}, "8 1"));
  expect_no_violation();
  add_client(format_attempt(4, 'R', {50, 60}, "8 1"));
  expect_violation("late-attempt");
}

TEST_F(RecordCheckerTest, ReportsAWriteOfAKilledClientThatFollowsItsSuccessor) {
  add_client("I 1 W 0 8 10 10\nI 2 T 0 8 10 10\nI 3 W 0");
  add_client("E 1 20\n" + format_attempt(4, 'R', {30, 40}, "8 0"));
  expect_no_violation();
  add_client(format_attempt(5, 'R', {50, 60}, "8 1"));
  expect_violation("not-linearizable");
}

TEST_F(RecordCheckerTest, ReportsATornWrite) {
  add_ordered_writes();
  add_client(format_attempt(3, 'R', {32, 38}, "4 1 4 2"));
  expect_violation("torn-write");
}

TEST_F(RecordCheckerTest, ReportsTwoReplacementsOfOneValue) {
  add_ordered_writes();
  add_client("I 3 K 0 8 50 50 8 2\nI 4 K 0 8 50 50 8 2\nC 3 60 0\nC 4 60 0\n");
  expect_violation("compare-and-write");
}

TEST_F(RecordCheckerTest, ReportsErrorsAndClientFailures) {
  add_client(format_attempt(1, 'W', {10, 20}, "", Outcome::kError) + "X 20 handshake refused\n" +
             format_attempt(2, 'W', {30, 40}, "", Outcome::kNoSpace));
  for (const char* category : {"error", "client", "no-space"}) expect_violation(category);
}

TEST_F(RecordCheckerTest, AcceptsOnlyRefusalsOfUnreservedVolumesThatHaveNoEffect) {
  add_events("full_pool\n");
  add_client(format_attempt(1, 'W', {10, 20}, "", Outcome::kNoSpace));
  expect_no_violation();
  add_client(format_attempt(2, 'R', {30, 40}, "8 1"));
  expect_violation("not-linearizable");
  add_client(format_attempt(3, 'W', {10, 20}, "", Outcome::kNoSpace), "data-reserved");
  expect_violation("no-space");
}

TEST_F(RecordCheckerTest, ReportsASnapshotThatChanges) {
  add_ordered_writes("8 8");
  add_snapshot_scan(3, "8 1 8 0");
  expect_no_violation();
  add_snapshot_scan(4, "8 1 8 2");
  expect_violation("snapshot-changed");
}

TEST_F(RecordCheckerTest, ReportsASnapshotThatBreaksTheWriteOrder) {
  add_ordered_writes("8 8");
  add_snapshot_scan(3, "8 0 8 2");
  expect_violation("snapshot-order");
}

TEST_F(RecordCheckerTest, ReportsACloneThatDiffersFromItsSnapshot) {
  add_ordered_writes();
  add_snapshot_scan(3, "8 1 8 0");
  add_events("parent clone data first\n");
  add_client(format_attempt(4, 'R', {100, 110}, "8 1"), "clone");
  expect_no_violation();
  add_client(format_attempt(5, 'R', {120, 130}, "8 2"), "clone");
  expect_violation("not-linearizable");
}

TEST_F(RecordCheckerTest, CountsAPauseFromTheIntendedStart) {
  add_client("I 1 W 0 8 1000000 16000000\nC 1 17000000 0\nI 2 R 0 8 20 20\n");
  const nlohmann::json client = summarize_clients(record_).at(0);
  EXPECT_EQ(client["pauses"].dump(), "[[1,16.0]]");
  EXPECT_EQ(client["write_counts"].dump(), "[[17,1]]");
  EXPECT_EQ(client["unanswered"].size(), 1);
}

}  // namespace
}  // namespace pairstore::record_check
