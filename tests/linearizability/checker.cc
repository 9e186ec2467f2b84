// The zone algorithm for registers with unique write values. A write and the reads that return its
// value form a cluster, which is contiguous in any linearization. Cluster A must precede cluster B
// if an operation of A ends before an operation of B starts. A history is linearizable exactly when
// no read precedes its write and no two clusters must each precede the other.
#include "linearizability/checker.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

namespace pairstore::linearizability {
namespace {

using OperationList = std::vector<const Operation*>;

constexpr Operation kInitialWrite{.kind = OperationKind::kWrite, .start_time = -1, .end_time = -1};

struct Cluster {
  explicit Cluster(const Operation* write_operation)
      : write(write_operation), first_to_end(write_operation), last_to_start(write_operation) {}

  void add_read(const Operation* read) {
    if (read->end_time < get_first_end()) first_to_end = read;
    if (read->start_time > get_last_start()) last_to_start = read;
  }
  [[nodiscard]] int64_t get_first_end() const { return first_to_end->end_time; }
  [[nodiscard]] int64_t get_last_start() const { return last_to_start->start_time; }
  [[nodiscard]] int64_t get_write_start() const { return write->start_time; }

  const Operation* write;
  const Operation* first_to_end;
  const Operation* last_to_start;
};

Violation make_violation(std::string reason, OperationList operations) {
  std::erase(operations, &kInitialWrite);
  std::ranges::sort(operations, {}, [](const Operation* operation) {
    return std::pair(operation->start_time, operation);
  });
  operations.erase(std::ranges::unique(operations).begin(), operations.end());
  Violation violation{.reason = std::move(reason)};
  for (const Operation* operation : operations) violation.operations.push_back(*operation);
  return violation;
}

std::string describe_value(const Cluster& cluster) {
  if (cluster.write == &kInitialWrite) return "the initial zeroes";
  if (cluster.write->value == kZeroValue) return "the written zeroes";
  return fmt::format("value {}", cluster.write->value);
}

Violation make_order_violation(const Cluster& first, const Cluster& second) {
  return make_violation(
      fmt::format("{} must both precede and follow {}: a stale read, a lost write or a write "
                  "applied twice",
                  describe_value(first), describe_value(second)),
      {first.write, first.first_to_end, first.last_to_start, second.write, second.first_to_end,
       second.last_to_start});
}

// Finds, in O(log n), a cluster that must both precede and follow a given one.
class ConflictIndex {
 public:
  explicit ConflictIndex(std::vector<Cluster> clusters) : clusters_(std::move(clusters)) {
    std::ranges::sort(clusters_, {}, &Cluster::get_first_end);
    size_t latest = 0;
    for (size_t index = 0; index < clusters_.size(); ++index) {
      if (clusters_[index].get_last_start() > clusters_[latest].get_last_start()) latest = index;
      latest_in_prefix_.push_back(latest);
    }
  }

  // For two indexed clusters that conflict, it returns a conflict for at least one of them.
  [[nodiscard]] const Cluster* find_conflict(const Cluster& cluster) const {
    const auto predecessor_count = static_cast<size_t>(
        std::ranges::lower_bound(clusters_, cluster.get_last_start(), {}, &Cluster::get_first_end) -
        clusters_.begin());
    if (predecessor_count == 0) return nullptr;
    const Cluster& latest = clusters_[latest_in_prefix_[predecessor_count - 1]];
    const bool must_follow = cluster.get_first_end() < latest.get_last_start();
    return must_follow && latest.write != cluster.write ? &latest : nullptr;
  }

  [[nodiscard]] std::optional<Violation> check_clusters(std::span<const Cluster> clusters) const {
    for (const Cluster& cluster : clusters) {
      if (const Cluster* other = find_conflict(cluster)) {
        return make_order_violation(cluster, *other);
      }
    }
    return std::nullopt;
  }

 private:
  std::vector<Cluster> clusters_;         // Ordered by first end.
  std::vector<size_t> latest_in_prefix_;  // Index of the greatest last start in clusters_[0..i].
};

// Checks reads and writes of zeroes, the one value that is not unique, against the other clusters.
class ZeroChecker {
 public:
  ZeroChecker(const OperationList& writes, const ConflictIndex& unique_clusters)
      : unique_clusters_(unique_clusters), clusters_(writes.begin(), writes.end()) {
    clusters_.emplace_back(&kInitialWrite);
    std::ranges::sort(clusters_, {}, &Cluster::get_write_start);
    Candidates last_to_end;
    for (size_t index = 0; index < clusters_.size(); ++index) {
      const auto ends_earlier = [&](size_t other) {
        return clusters_[other].write->end_time < clusters_[index].write->end_time;
      };
      last_to_end.insert(std::ranges::find_if(last_to_end, ends_earlier), index);
      if (last_to_end.size() > 2) last_to_end.pop_back();
      last_to_end_in_prefix_.push_back(last_to_end);
    }
  }

  // A read joins a write's cluster only if no other write can explain it.
  std::optional<Violation> check_reads(const OperationList& reads) {
    if (auto violation = unique_clusters_.check_clusters(clusters_)) return violation;
    for (const Operation* read : reads) {
      const Candidates candidates = find_candidates(*read);
      Candidates sources;
      for (const size_t index : candidates) {
        if (unique_clusters_.find_conflict(make_pair_cluster(index, read)) == nullptr) {
          sources.push_back(index);
        }
      }
      if (sources.empty()) {
        const Cluster best = make_pair_cluster(candidates.front(), read);
        return unique_clusters_.check_clusters({&best, 1});
      }
      if (sources.size() == 1) clusters_[sources.front()].add_read(read);
    }
    return unique_clusters_.check_clusters(clusters_);
  }

 private:
  using Candidates = absl::InlinedVector<size_t, 4>;  // Indexes in clusters_.

  // Of the writes that start before the read, a later end has fewer conflicts. Of those that start
  // during it, an earlier start has. The best two of each show whether 0, 1 or more explain it.
  [[nodiscard]] Candidates find_candidates(const Operation& read) const {
    const auto earlier_count = static_cast<size_t>(
        std::ranges::upper_bound(clusters_, read.start_time, {}, &Cluster::get_write_start) -
        clusters_.begin());
    Candidates candidates = last_to_end_in_prefix_[earlier_count - 1];
    const size_t end_index = std::min(earlier_count + 2, clusters_.size());
    for (size_t index = earlier_count; index < end_index; ++index) {
      if (clusters_[index].get_write_start() <= read.end_time) candidates.push_back(index);
    }
    return candidates;
  }

  [[nodiscard]] Cluster make_pair_cluster(size_t write_index, const Operation* read) const {
    Cluster cluster(clusters_[write_index].write);
    cluster.add_read(read);
    return cluster;
  }

  const ConflictIndex& unique_clusters_;
  std::vector<Cluster> clusters_;  // Ordered by the write's start.
  std::vector<Candidates> last_to_end_in_prefix_;
};

std::optional<Violation> check_sector(const OperationList& operations) {
  std::vector<Cluster> clusters;
  absl::flat_hash_map<uint64_t, size_t> cluster_index_by_value;
  OperationList zero_writes;
  OperationList zero_reads;
  OperationList unique_reads;
  for (const Operation* operation : operations) {
    if (operation->kind == OperationKind::kRead) {
      (operation->value == kZeroValue ? zero_reads : unique_reads).push_back(operation);
    } else if (operation->value == kZeroValue) {
      zero_writes.push_back(operation);
    } else if (cluster_index_by_value.emplace(operation->value, clusters.size()).second) {
      clusters.emplace_back(operation);
    } else {
      return make_violation("invalid history: two writes have the same nonzero value",
                            {clusters[cluster_index_by_value[operation->value]].write, operation});
    }
  }

  for (const Operation* read : unique_reads) {
    const auto entry = cluster_index_by_value.find(read->value);
    if (entry == cluster_index_by_value.end()) {
      return make_violation("a read returned a value that was never written here", {read});
    }
    Cluster& cluster = clusters[entry->second];
    if (read->end_time < cluster.get_write_start()) {
      return make_violation("a read returned a value before its write started",
                            {read, cluster.write});
    }
    cluster.add_read(read);
  }

  const ConflictIndex conflict_index(clusters);
  if (auto violation = conflict_index.check_clusters(clusters)) return violation;
  return ZeroChecker(zero_writes, conflict_index).check_reads(zero_reads);
}

}  // namespace

std::string Violation::to_string() const {
  std::string text = fmt::format("volume {} sector {}: {}", volume, sector, reason);
  for (const Operation& operation : operations) text += "\n  " + describe_operation(operation);
  return text;
}

std::optional<Violation> find_violation(std::span<const Operation> history) {
  absl::btree_map<std::pair<uint32_t, uint64_t>, OperationList> operations_by_sector;
  for (const Operation& operation : history) {
    if (operation.kind == OperationKind::kRead && operation.end_time == kUnknownOutcome) continue;
    for (uint64_t index = 0; index < operation.sector_count; ++index) {
      operations_by_sector[{operation.volume, operation.first_sector + index}].push_back(
          &operation);
    }
  }
  for (const auto& [address, operations] : operations_by_sector) {
    if (std::optional<Violation> violation = check_sector(operations)) {
      violation->volume = address.first;
      violation->sector = address.second;
      return violation;
    }
  }
  return std::nullopt;
}

}  // namespace pairstore::linearizability
