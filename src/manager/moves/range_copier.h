#pragma once

#include <absl/container/btree_map.h>

#include "base/rate_limiter.h"
#include "host/client/pool_client.h"
#include "runtime/condition.h"

namespace pairstore {

// Disjoint byte ranges.
class RangeSet {
 public:
  void add_range(uint64_t begin, uint64_t end);
  void add_set(const RangeSet& other);
  // See VolumeChanges for the encoding.
  void add_ranges(const google::protobuf::RepeatedField<uint64_t>& offsets_and_lengths);
  // Removes and returns the first max_length bytes.
  RangeSet take_prefix(uint64_t max_length);

  [[nodiscard]] const auto& get_end_offsets() const { return end_offsets_; }
  [[nodiscard]] uint64_t get_total_length() const { return total_length_; }

 private:
  absl::btree_map<uint64_t, uint64_t> end_offsets_;  // By begin offset.
  uint64_t total_length_ = 0;
};

// What makes a volume of the destination equal to one of the source.
struct ChangeSet {
  void add_changes(const proto::VolumeChanges& changes) {
    zeroed_ranges.add_ranges(changes.zeroed_ranges());
    written_ranges.add_ranges(changes.written_ranges());
  }

  RangeSet zeroed_ranges;
  RangeSet written_ranges;
};

// Copies ranges from one pool to another with a bounded number of requests in flight. The clients
// use its buffers: once it is destroyed, they must be destroyed before the event loop continues.
class RangeCopier {
 public:
  RangeCopier(Clock& clock, PoolClient& source, PoolClient& destination,
              proto::MoveProgress& progress)
      : clock_(clock),
        source_(source),
        destination_(destination),
        progress_(progress),
        condition_(clock) {}

  // A rate of 0 means no limit.
  void limit_rate(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }

  // Ends the current copy, as a failed request does.
  void abort_copy(const Error& error);

  // Divides ranges into the source's data and holes. ranges must stay valid until it returns.
  Task<Result<ChangeSet>> split_by_allocation(VolumeId source_id, const RangeSet& ranges) {
    return split_ranges(source_, source_id, ranges);
  }
  // The same for the destination's data and holes.
  Task<Result<ChangeSet>> split_by_destination_allocation(VolumeId destination_id,
                                                          const RangeSet& ranges) {
    return split_ranges(destination_, destination_id, ranges);
  }
  // Starts to read ranges of a snapshot, which a later submit_changes() must copy. Returns false if
  // too much has been read ahead for that.
  bool try_read_ahead(VolumeId snapshot_id, const RangeSet& ranges);
  void discard_read_ahead() {
    early_reads_.clear();
    read_ahead_bytes_ = 0;
  }
  // Returns once the last request has been submitted. changes must stay valid until then.
  Task<> submit_changes(VolumeId source_id, VolumeId destination_id, const ChangeSet& changes);
  // Waits for all submitted requests, and returns the first error since the previous call.
  Task<Status> wait_for_requests();

 private:
  struct SourceRead {
    explicit SourceRead(uint64_t length) : buffer(length) {}

    UninitializedBytes buffer;
    std::optional<Status> status;  // Set when the read completes.
    Callback<> on_complete;        // May be empty.
  };
  using ReadKey = std::tuple<VolumeId, uint64_t /*offset*/, uint64_t /*length*/>;

  Task<Result<ChangeSet>> split_ranges(PoolClient& client, VolumeId volume_id,
                                       const RangeSet& ranges);
  std::shared_ptr<SourceRead> start_read(VolumeId source_id, uint64_t offset, uint64_t length);
  Task<> reserve_request(uint64_t buffer_size);
  void copy_range(VolumeId source_id, VolumeId destination_id, uint64_t offset, uint64_t length);
  void finish_request(uint64_t buffer_size, Status status);

  Clock& clock_;
  PoolClient& source_;
  PoolClient& destination_;
  proto::MoveProgress& progress_;
  Condition condition_;
  absl::btree_map<ReadKey, std::shared_ptr<SourceRead>> early_reads_;
  uint64_t read_ahead_bytes_ = 0;
  Status status_;
  size_t request_count_ = 0;
  uint64_t buffered_bytes_ = 0;
  uint64_t bytes_per_second_ = 0;
  RateLimiter rate_limiter_{/*burst_duration=*/std::chrono::milliseconds(10)};
};

}  // namespace pairstore
