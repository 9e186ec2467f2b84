// Counts the changes of volume names, in the store and in pools of two pairs. Without any one pair,
// the pools can then prove that the store is not old. docs/formats/catalog.md has the protocol.
#pragma once

#include <atomic>
#include <mutex>

#include "manager/catalog/catalog.h"

namespace pairstore {

// Does nothing in a cluster of fewer than three pairs, in which a pair must accept changes while
// it is the only one online. Thread-safe.
class ChangeWitness {
 public:
  ChangeWitness(ClusterFile& cluster_file, KeyValueStore& store, PoolGateway& pools)
      : cluster_file_(cluster_file), store_(store), pools_(pools) {}

  // Once this has succeeded, check_store_is_current() fails for every backup of the store from
  // before the call. Its last step reads the store. Concurrent calls share one increment.
  Status record_change(Duration timeout);
  // replicas are the manager records of all member pools but some of one pair.
  Status check_store_is_current(std::span<const Result<proto::QueryResult>> replicas);
  // Records a change if the pools lack the counter. Does nothing if the membership still has
  // renewed_version, and replaces that after a success.
  Status renew_counter(std::string& renewed_version, Duration timeout);

 private:
  struct Counter;

  Result<Counter> read_counter();
  // These require mutex_.
  Status advance_counter(uint64_t min_count, Duration timeout);
  Status store_in_witnesses(const Counter& counter);
  // Prefers the pools that have not failed to store the counter lately.
  Status select_witnesses(const Membership& membership);

  ClusterFile& cluster_file_;
  KeyValueStore& store_;
  PoolGateway& pools_;
  std::mutex mutex_;
  std::atomic<uint64_t> started_increment_count_ = 0;
  Status last_status_;                      // Of the last increment.
  std::vector<std::string> witness_names_;  // Pools of different pairs.
  std::map<std::string, std::chrono::steady_clock::time_point> failure_times_;  // By pool name.
};

}  // namespace pairstore
