#include "manager/moves/range_copier.h"

#include "protocol/host_protocol.h"

namespace pairstore {
namespace {

constexpr size_t kMaxRequestCount = 512;
constexpr uint64_t kMaxBufferedBytes = 8 * kMiB;
constexpr uint64_t kMaxReadAheadBytes = kMiB;

// Returns the end of the request that copies a range from offset on.
uint64_t get_request_end(uint64_t offset, uint64_t range_end) {
  return std::min(range_end, align_up(offset + 1, kMaxTransferSize));
}

}  // namespace

void RangeSet::add_ranges(const google::protobuf::RepeatedField<uint64_t>& offsets_and_lengths) {
  for (int index = 0; index + 1 < offsets_and_lengths.size(); index += 2) {
    const uint64_t offset = offsets_and_lengths[index];
    add_range(offset, offset + offsets_and_lengths[index + 1]);
  }
}

void RangeSet::add_set(const RangeSet& other) {
  for (const auto& [begin, end] : other.end_offsets_) add_range(begin, end);
}

RangeSet RangeSet::take_prefix(uint64_t max_length) {
  RangeSet prefix;
  while (!end_offsets_.empty() && prefix.total_length_ < max_length) {
    const auto [begin, end] = *end_offsets_.begin();
    const uint64_t split_offset = std::min(end, begin + max_length - prefix.total_length_);
    end_offsets_.erase(end_offsets_.begin());
    if (split_offset < end) end_offsets_.emplace(split_offset, end);
    prefix.add_range(begin, split_offset);
  }
  total_length_ -= prefix.total_length_;
  return prefix;
}

void RangeSet::add_range(uint64_t begin, uint64_t end) {
  auto range = end_offsets_.upper_bound(begin);
  if (range != end_offsets_.begin() && std::prev(range)->second >= begin) --range;
  for (; range != end_offsets_.end() && range->first <= end; range = end_offsets_.erase(range)) {
    total_length_ -= range->second - range->first;
    begin = std::min(begin, range->first);
    end = std::max(end, range->second);
  }
  end_offsets_.emplace_hint(range, begin, end);
  total_length_ += end - begin;
}

void RangeCopier::abort_copy(const Error& error) {
  if (status_) status_ = std::unexpected(error);
  condition_.notify_all();
}

Task<Result<ChangeSet>> RangeCopier::split_ranges(PoolClient& client, VolumeId volume_id,
                                                  const RangeSet& ranges) {
  ChangeSet changes;
  const auto& end_offsets = ranges.get_end_offsets();
  proto::AllocationMap map;
  uint64_t map_end = 0;
  int index = 0;  // Of the first extent that may end after offset.
  for (const auto& range : end_offsets) {
    for (uint64_t offset = range.first; offset < range.second;) {
      if (offset >= map_end) {
        map_end = offset + kMaxMapSize;
        map_end = std::min(map_end, std::prev(end_offsets.lower_bound(map_end))->second);
        Completion<Result<proto::AllocationMap>> completion;
        client.map_allocation(volume_id, offset, map_end - offset, completion.make_callback());
        Result<proto::AllocationMap> result = co_await completion;
        // Leaves the client's call stack, so that the caller may destroy the client.
        co_await sleep_for(clock_, Duration::zero());
        if (!result) co_return forward_error(result);
        map = std::move(*result);
        index = 0;
      }
      const auto get_end = [&map](int extent_index) {
        return map.extents(extent_index).offset() + map.extents(extent_index).length();
      };
      while (index < map.extents_size() && get_end(index) <= offset) ++index;
      const uint64_t data_offset =
          index < map.extents_size() ? map.extents(index).offset() : map_end;
      const bool is_data = data_offset <= offset;
      const uint64_t end =
          std::min({is_data ? get_end(index) : data_offset, range.second, map_end});
      (is_data ? changes.written_ranges : changes.zeroed_ranges).add_range(offset, end);
      offset = end;
    }
  }
  co_return changes;
}

bool RangeCopier::try_read_ahead(VolumeId snapshot_id, const RangeSet& ranges) {
  if (read_ahead_bytes_ + ranges.get_total_length() > kMaxReadAheadBytes) return false;
  read_ahead_bytes_ += ranges.get_total_length();
  for (const auto& range : ranges.get_end_offsets()) {
    for (uint64_t offset = range.first; offset < range.second;) {
      const uint64_t length = get_request_end(offset, range.second) - offset;
      early_reads_[{snapshot_id, offset, length}] = start_read(snapshot_id, offset, length);
      offset += length;
    }
  }
  return true;
}

Task<> RangeCopier::submit_changes(VolumeId source_id, VolumeId destination_id,
                                   const ChangeSet& changes) {
  for (const auto& range : changes.zeroed_ranges.get_end_offsets()) {
    if (!status_) co_return;
    co_await reserve_request(0);
    destination_.zero(destination_id, range.first, range.second - range.first,
                      std::bind_front(&RangeCopier::finish_request, this, 0));
  }
  while (changes.zeroed_ranges.get_total_length() > 0 && request_count_ > 0) {
    co_await condition_.wait();
  }
  for (const auto& range : changes.written_ranges.get_end_offsets()) {
    for (uint64_t offset = range.first; offset < range.second && status_;) {
      const uint64_t end = get_request_end(offset, range.second);
      co_await reserve_request(end - offset);
      copy_range(source_id, destination_id, offset, end - offset);
      offset = end;
    }
  }
}

Task<Status> RangeCopier::wait_for_requests() {
  while (request_count_ > 0) co_await condition_.wait();
  co_return std::exchange(status_, {});
}

Task<> RangeCopier::reserve_request(uint64_t buffer_size) {
  if (bytes_per_second_ != 0) {
    const TimePoint now = clock_.get_time();
    rate_limiter_.charge_cost(divide_by_rate(buffer_size, bytes_per_second_), now);
    const Duration delay = rate_limiter_.get_delay(now);
    if (delay > Duration::zero()) {
      const Task<bool> wait = condition_.wait_until([this] { return !status_; }, delay);
      co_await wait;
    }
  }
  while (request_count_ == kMaxRequestCount || buffered_bytes_ + buffer_size > kMaxBufferedBytes) {
    co_await condition_.wait();
  }
  ++request_count_;
  buffered_bytes_ += buffer_size;
}

std::shared_ptr<RangeCopier::SourceRead> RangeCopier::start_read(VolumeId source_id,
                                                                 uint64_t offset, uint64_t length) {
  auto read = std::make_shared<SourceRead>(length);
  source_.read(source_id, offset, read->buffer.get_bytes(), [read](Status status) {
    read->status = std::move(status);
    if (read->on_complete) std::exchange(read->on_complete, nullptr)();
  });
  return read;
}

void RangeCopier::copy_range(VolumeId source_id, VolumeId destination_id, uint64_t offset,
                             uint64_t length) {
  auto early_read = early_reads_.extract({source_id, offset, length});
  if (early_read) read_ahead_bytes_ -= length;
  const std::shared_ptr<SourceRead> read =
      early_read ? std::move(early_read.mapped()) : start_read(source_id, offset, length);
  auto write_data = [=, this, weak_read = std::weak_ptr(read)] {
    const std::shared_ptr<SourceRead> completed = weak_read.lock();
    if (!*completed->status) {
      finish_request(length, *completed->status);
      return;
    }
    destination_.write(
        destination_id, offset, completed->buffer.get_bytes(),
        [this, completed, length](Status status) { finish_request(length, std::move(status)); });
  };
  if (read->status) {
    write_data();
  } else {
    read->on_complete = std::move(write_data);
  }
}

void RangeCopier::finish_request(uint64_t buffer_size, Status status) {
  --request_count_;
  buffered_bytes_ -= buffer_size;
  if (status) progress_.set_copied_bytes(progress_.copied_bytes() + buffer_size);
  if (status_) status_ = std::move(status);
  condition_.notify_all();
}

}  // namespace pairstore
