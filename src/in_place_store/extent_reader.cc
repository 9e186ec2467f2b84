#include "in_place_store/extent_reader.h"

#include <algorithm>

namespace pairstore::in_place {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(5);
constexpr size_t kMaxIoErrorCount = 100;

}  // namespace

ExtentReader::ExtentReader(Clock& clock, DiskArray& disks, const ExtentTable& table)
    : disks_(disks), table_(table), retry_timer_(clock.create_timer([this] {
        for (ExtentRead& read : std::exchange(waiting_reads_, {})) start_read(std::move(read));
      })) {}

void ExtentReader::read_blocks(BlockRange range, MutableByteSpan destination,
                               Callback<Status> on_complete) {
  PAIRSTORE_CHECK(destination.size() == range.block_count * kBlockSize);
  if (destination.empty()) {
    on_complete({});
    return;
  }
  const auto request =
      std::make_shared<Request>(Request{destination.size(), std::move(on_complete)});
  const uint64_t blocks_per_extent = table_.get_blocks_per_extent();
  for (uint64_t block_index = range.first_block; !destination.empty();) {
    const uint64_t first_block = block_index % blocks_per_extent;
    const size_t length =
        std::min(destination.size(), (blocks_per_extent - first_block) * kBlockSize);
    const ExtentKey key{range.volume_id, block_index / blocks_per_extent};
    start_read({request, key, first_block, destination.first(length)});
    destination = destination.subspan(length);
    block_index += length / kBlockSize;
  }
}

void ExtentReader::start_read(ExtentRead read) {
  const Extent* extent = table_.find_extent(read.key);
  const size_t length = read.destination.size();
  const uint64_t mask = make_block_mask(read.first_block, length / kBlockSize);
  if (extent != nullptr && (extent->unreadable_mask & mask) != 0) {
    finish_read(read,
                make_error(ErrorCode::kIoError, "extent {} of volume {} has an unreadable block",
                           read.key.extent_index, read.key.volume_id));
    return;
  }
  if (extent == nullptr || (extent->written_mask & mask) == 0) {
    std::ranges::fill(read.destination, std::byte{0});
    finish_read(read, {});
    return;
  }
  size_t copy_index = (read.key.extent_index + read.attempt_count++) % 2;
  if (!table_.is_copy_usable(extent->copies[copy_index])) copy_index = 1 - copy_index;
  const ExtentCopy copy = extent->copies[copy_index];
  if (!table_.is_copy_usable(copy)) {
    schedule_retry(std::move(read));
    return;
  }
  const uint64_t offset = table_.get_offset(copy, read.first_block);
  disks_.read(
      table_.get_disk_address(copy.disk_index), offset, length,
      [this, read = std::move(read), extent = *extent](const Result<ByteSpan>& result) mutable {
        handle_read_result(std::move(read), extent, result);
      });
}

void ExtentReader::handle_read_result(ExtentRead read, const Extent& extent,
                                      const Result<ByteSpan>& result) {
  if (!result && result.error().code == ErrorCode::kIoError &&
      ++read.io_error_count == kMaxIoErrorCount) {
    finish_read(read, forward_error(result));
    return;
  }
  // The slots of an extent that was freed during the read may already hold other data.
  const Extent* current = table_.find_extent(read.key);
  if (!result || current == nullptr || current->generation != extent.generation) {
    schedule_retry(std::move(read));
    return;
  }
  for (size_t offset = 0; offset < read.destination.size(); offset += kBlockSize) {
    if ((extent.written_mask & make_block_mask(read.first_block + (offset / kBlockSize), 1)) != 0) {
      std::memcpy(&read.destination[offset], &(*result)[offset], kBlockSize);
    } else {
      std::memset(&read.destination[offset], 0, kBlockSize);
    }
  }
  finish_read(read, {});
}

void ExtentReader::schedule_retry(ExtentRead read) {
  waiting_reads_.push_back(std::move(read));
  if (!retry_timer_->is_pending()) retry_timer_->start(kRetryDelay);
}

void ExtentReader::finish_read(const ExtentRead& read, const Status& status) {
  Request& request = *read.request;
  if (!status) request.status = status;
  request.remaining_bytes -= read.destination.size();
  if (request.remaining_bytes == 0) request.on_complete(request.status);
}

}  // namespace pairstore::in_place
