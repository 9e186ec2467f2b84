#include "record_check/checker/record_checker.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

#include "linearizability/checker.h"

namespace pairstore::record_check {
namespace {

using AttemptList = std::vector<const Attempt*>;
using linearizability::OperationKind;

constexpr uint32_t kAtomicSectorCount = 512;
constexpr uint64_t kWindowSectorCount = 64;
constexpr int kReportsPerCategory = 3;
constexpr int kCheckerThreadCount = 4;

bool writes_zeros(const Attempt& attempt) {
  return attempt.kind == RequestKind::kZero || attempt.kind == RequestKind::kTrim;
}

// A write that is too large to be atomic can be refused after a part of it has applied.
bool may_write(const Attempt& attempt) {
  const bool is_refused =
      attempt.outcome == Outcome::kMiscompare ||
      (attempt.outcome == Outcome::kNoSpace && attempt.sector_count <= kAtomicSectorCount);
  return !is_refused && (writes_zeros(attempt) || attempt.kind == RequestKind::kWrite ||
                         attempt.kind == RequestKind::kCompareAndWrite);
}

bool has_read(const Attempt& attempt) {
  return attempt.outcome == Outcome::kOk && !attempt.runs.empty();
}

// Returns a write of zeros that ends last among those that start by time, or null.
const Attempt* find_last_zeroing(const AttemptList& attempts, int64_t time) {
  const Attempt* last = nullptr;
  for (const Attempt* attempt : attempts) {
    if (attempt->start_time > time) break;
    if (!writes_zeros(*attempt) || !may_write(*attempt)) continue;
    if (last == nullptr || attempt->end_time > last->end_time) last = attempt;
  }
  return last;
}

struct SnapshotState {
  Interval command;
  std::map<std::string, std::vector<uint64_t>> values;  // By history and sector.
  const Attempt* last_included = nullptr;               // The one that starts last.
  const Attempt* first_excluded = nullptr;              // The one that ends first.
};

// The attempts that overlap kWindowSectorCount sectors.
struct Window {
  std::string history;
  uint64_t first_sector = 0;
  AttemptList attempts;
};

class RecordChecker {
 public:
  explicit RecordChecker(const Record& record) : record_(record) {
    for (const auto& [name, command] : record.snapshot_commands) snapshots_[name].command = command;
  }

  std::vector<std::string> find_violations() && {
    for (const Client& client : record_.clients) {
      for (const std::string& failure : client.failures) {
        add_violation("client", client.history, fmt::format("client {} {}", client.id, failure));
      }
    }
    for (const Attempt& attempt : record_.attempts) check_attempt(attempt);
    check_windows(list_windows());
    for (const auto& [name, snapshot] : snapshots_) check_write_order(name, snapshot);
    return std::move(violations_);
  }

 private:
  void add_violation(std::string_view category, const std::string& history,
                     const std::string& details) {
    const std::string key = fmt::format("{} {}", category, history);
    const std::lock_guard lock(mutex_);
    if (++violation_counts_[key] <= kReportsPerCategory)
      violations_.push_back(key + ": " + details);
  }

  void check_attempt(const Attempt& attempt) {
    const std::string& history = attempt.client->history;
    const bool is_refusable = record_.accepts_no_space && !history.ends_with("-reserved");
    if (attempt.outcome == Outcome::kError ||
        (attempt.outcome == Outcome::kNoSpace && !is_refusable)) {
      add_violation(attempt.outcome == Outcome::kError ? "error" : "no-space", history,
                    attempt.to_string());
    }
    if (!has_read(attempt)) return;
    if (!attempt.client->snapshot.empty()) add_snapshot_read(attempt);
    for (const ValueRun& run : attempt.runs) {
      const Attempt* write = record_.find_attempt(run.value);
      if (write == nullptr) continue;
      if (write->outcome == Outcome::kLost && write->end_time < get_interval(attempt).start_time) {
        add_violation(
            "late-attempt", history,
            attempt.to_string() + " returned, instead of its retry, " + write->to_string());
      }
      check_atomicity(attempt, *write);
    }
  }

  // A read that returns a part of write must not return an earlier write in write's range.
  void check_atomicity(const Attempt& read, const Attempt& write) {
    if (std::max(read.sector_count, write.sector_count) > kAtomicSectorCount) return;
    const auto first_run =
        std::ranges::upper_bound(read.runs, write.first_sector, {}, &ValueRun::end_sector);
    for (const ValueRun& run : std::ranges::subrange(first_run, read.runs.end())) {
      const Attempt* other = record_.find_attempt(run.value);
      if (other != nullptr && other->outcome == Outcome::kOk &&
          other->end_time < write.start_time) {
        add_violation("torn-write", read.client->history,
                      fmt::format("{} returned parts of {} and of {}", read.to_string(),
                                  write.to_string(), other->to_string()));
      }
      if (run.end_sector >= write.get_end_sector()) break;
    }
  }

  void add_snapshot_read(const Attempt& read) {
    std::vector<uint64_t>& values =
        snapshots_.at(read.client->snapshot).values[read.client->history];
    values.resize(std::max<size_t>(values.size(), read.get_end_sector()), kUnknownValue);
    for (uint64_t sector = read.first_sector; sector < read.get_end_sector(); ++sector) {
      const uint64_t previous = std::exchange(values[sector], read.get_value(sector));
      if (previous == kUnknownValue || previous == values[sector]) continue;
      add_violation("snapshot-changed", read.client->history,
                    fmt::format("sector {} of {} held {}, and then {}", sector,
                                read.client->snapshot, previous, values[sector]));
    }
  }

  // A read of a snapshot takes effect during the command that has created the snapshot.
  [[nodiscard]] Interval get_interval(const Attempt& attempt) const {
    if (!attempt.client->snapshot.empty()) return snapshots_.at(attempt.client->snapshot).command;
    if (attempt.outcome == Outcome::kError) return {attempt.start_time, kUnknownOutcome};
    const auto fence = record_.fence_times.find(attempt.client->id);
    const bool is_fenced =
        attempt.end_time == kUnknownOutcome && fence != record_.fence_times.end();
    return {attempt.start_time, is_fenced ? fence->second : attempt.end_time};
  }

  [[nodiscard]] std::vector<Window> list_windows() const {
    std::map<std::string, std::map<uint64_t, AttemptList>> lists;
    for (const Attempt& attempt : record_.attempts) {
      if (!may_write(attempt) && !has_read(attempt)) continue;
      auto& history_lists = lists[attempt.client->history];
      for (uint64_t index = attempt.first_sector / kWindowSectorCount;
           index * kWindowSectorCount < attempt.get_end_sector(); ++index) {
        history_lists[index].push_back(&attempt);
      }
    }
    std::vector<Window> windows;
    for (auto& [history, history_lists] : lists) {
      for (auto& [index, attempts] : history_lists) {
        windows.push_back({history, index * kWindowSectorCount, std::move(attempts)});
      }
    }
    return windows;
  }

  void check_windows(std::vector<Window> windows) {
    std::atomic<size_t> next_index = 0;
    std::array<std::jthread, kCheckerThreadCount> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (size_t index = 0; (index = next_index++) < windows.size();)
          check_window(windows[index]);
      });
    }
  }

  void check_window(Window& window) {
    std::ranges::sort(window.attempts, {}, &Attempt::start_time);
    for (uint64_t offset = 0; offset < kWindowSectorCount; ++offset) {
      const uint64_t sector = window.first_sector + offset;
      AttemptList attempts;
      std::ranges::copy_if(
          window.attempts, std::back_inserter(attempts), [&](const Attempt* attempt) {
            return attempt->first_sector <= sector && sector < attempt->get_end_sector();
          });
      if (attempts.empty()) continue;
      check_linearizability(window.history, sector, attempts);
      check_comparisons(window.history, sector, attempts);
      for (const Attempt* read : attempts) {
        if (!read->client->snapshot.empty()) bound_snapshot_time(*read, sector, attempts);
      }
    }
  }

  [[nodiscard]] uint64_t get_initial_value(const std::string& history, uint64_t sector) const {
    const auto parent = record_.parents.find(history);
    if (parent == record_.parents.end()) return 0;
    const auto& values = snapshots_.at(parent->second.snapshot).values.at(parent->second.history);
    return sector < values.size() ? values[sector] : 0;
  }

  void check_linearizability(const std::string& history, uint64_t sector,
                             const AttemptList& attempts) {
    linearizability::History operations;
    const auto add_operation = [&](OperationKind kind, uint32_t host, uint64_t value,
                                   Interval time) {
      operations.push_back({kind, host, 0, sector, 1, value, time.start_time, time.end_time});
    };
    add_operation(OperationKind::kWrite, 0, get_initial_value(history, sector), {0, 0});
    absl::flat_hash_set<uint64_t> read_values;
    for (const Attempt* read : attempts) {
      const uint64_t value = has_read(*read) ? read->get_value(sector) : kUnknownValue;
      if (value == kUnknownValue) continue;
      read_values.insert(value);
      add_operation(OperationKind::kRead, read->client->id, value, get_interval(*read));
    }
    for (const Attempt* write : attempts) {
      if (!may_write(*write)) continue;
      Interval time = get_interval(*write);
      // An end time also states that the write has applied. A lost attempt can apply unnoticed
      // just before its retry, but any other one only has if a read has returned its data.
      const bool has_applied =
          write->outcome == Outcome::kOk || read_values.contains(write->id) ||
          (write->outcome == Outcome::kLost && write->end_time == time.end_time);
      if (!has_applied) time.end_time = kUnknownOutcome;
      add_operation(OperationKind::kWrite, write->client->id, writes_zeros(*write) ? 0 : write->id,
                    time);
    }
    if (const auto violation = linearizability::find_violation(operations)) {
      add_violation("not-linearizable", history, violation->to_string());
    }
  }

  void check_comparisons(const std::string& history, uint64_t sector, const AttemptList& attempts) {
    absl::flat_hash_map<uint64_t, const Attempt*> replacements;
    for (const Attempt* attempt : attempts) {
      if (attempt->kind != RequestKind::kCompareAndWrite || !has_read(*attempt)) continue;
      const auto [entry, is_first] = replacements.emplace(attempt->get_value(sector), attempt);
      if (is_first || entry->first == 0) continue;
      add_violation("compare-and-write", history,
                    fmt::format("{} and {} both replaced {}", entry->second->to_string(),
                                attempt->to_string(), entry->first));
    }
  }

  // The snapshot follows the write that read returns, and precedes each later write of the sector.
  void bound_snapshot_time(const Attempt& read, uint64_t sector, const AttemptList& attempts) {
    SnapshotState& snapshot = snapshots_.at(read.client->snapshot);
    const uint64_t value = read.get_value(sector);
    const Attempt* source = value == 0 ? find_last_zeroing(attempts, snapshot.command.end_time)
                                       : record_.find_attempt(value);
    const int64_t source_end_time = source == nullptr ? 0 : get_interval(*source).end_time;
    const std::lock_guard lock(mutex_);
    if (value != 0 && source != nullptr &&
        (snapshot.last_included == nullptr ||
         source->start_time > snapshot.last_included->start_time)) {
      snapshot.last_included = source;
    }
    const auto first_later =
        std::ranges::upper_bound(attempts, source_end_time, {}, &Attempt::start_time);
    for (const Attempt* write : std::ranges::subrange(first_later, attempts.end())) {
      if (write->start_time > snapshot.command.end_time) break;
      if (write->outcome != Outcome::kOk || !may_write(*write)) continue;
      if (snapshot.first_excluded == nullptr ||
          write->end_time < snapshot.first_excluded->end_time) {
        snapshot.first_excluded = write;
      }
    }
  }

  void check_write_order(const std::string& name, const SnapshotState& snapshot) {
    if (snapshot.last_included == nullptr || snapshot.first_excluded == nullptr ||
        snapshot.last_included->start_time <= snapshot.first_excluded->end_time) {
      return;
    }
    add_violation("snapshot-order", name,
                  fmt::format("it holds {}, but lacks {}", snapshot.last_included->to_string(),
                              snapshot.first_excluded->to_string()));
  }

  const Record& record_;
  std::mutex mutex_;  // For the violations, and for the bounds of the snapshots.
  std::map<std::string, SnapshotState> snapshots_;
  std::map<std::string, int> violation_counts_;
  std::vector<std::string> violations_;
};

}  // namespace

std::vector<std::string> find_violations(const Record& record) {
  return RecordChecker(record).find_violations();
}

}  // namespace pairstore::record_check
