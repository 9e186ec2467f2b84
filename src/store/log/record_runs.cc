#include "store/log/record_runs.h"

#include <absl/container/flat_hash_set.h>

#include "base/test_hooks.h"
#include "runtime/condition.h"
#include "store/tree/await_all.h"
#include "store/tree/tree_page.h"

namespace pairstore {
namespace {

constexpr size_t kBlobBytesPerAppend = 64 * kBlockSize;
constexpr size_t kBlobBlocksPerRead = 256;
// Mostly the page faults of a new buffer.
constexpr Duration kBlobBlockReadCost = std::chrono::microseconds(2);
constexpr Duration kBlobBlockCopyCost(250);
constexpr Duration kRecordLookupCost(50);
// A changed record causes its run to be written again, and each run takes space in the manifest.
constexpr size_t kMinRunSize = 4 * kBlockSize;
constexpr size_t kMinBytesPerPaddingByte = 8;
// A read of a damaged row does not fail while a disk of that row is absent. It waits.
constexpr Duration kCopyReadDelay = std::chrono::milliseconds(250);
constexpr Duration kSingleBlockReadDelay = std::chrono::seconds(5);

using RecordSet = absl::flat_hash_set<const std::byte*>;

const std::byte* get_record_id(const SharedBytes& record) { return record.get_bytes().data(); }

bool is_run_complete(size_t size_bytes) {
  const size_t padding_size = align_up(size_bytes, kBlockSize) - size_bytes;
  return size_bytes >= kMinRunSize && padding_size * kMinBytesPerPaddingByte <= size_bytes;
}

// Concurrent reads of the same contents, of which one has to succeed.
class RedundantRead {
 public:
  explicit RedundantRead(Clock& clock) : condition_(clock) {}

  void add_read(Task<Result<Bytes>> read) {
    ++pending_count_;
    tasks_.push_back(store_result(std::move(read)));
  }
  // Returns true once a read has succeeded, and false once all have failed or timeout has passed.
  Task<bool> wait_for_success(std::optional<Duration> timeout) {
    co_await condition_.wait_until([this] { return has_succeeded() || pending_count_ == 0; },
                                   timeout);
    co_return has_succeeded();
  }
  // Requires that a read has ended.
  Result<Bytes> take_result() { return std::move(result_).value(); }

 private:
  [[nodiscard]] bool has_succeeded() const { return result_ && result_->has_value(); }

  Task<> store_result(Task<Result<Bytes>> read) {
    Result<Bytes> result = co_await read;
    if (!has_succeeded()) result_ = std::move(result);
    --pending_count_;
    condition_.notify_all();
  }

  Condition condition_;
  size_t pending_count_ = 0;
  std::optional<Result<Bytes>> result_;
  std::vector<Task<>> tasks_;
};

// copies has the size of originals, and repeats the pointers of the blocks that have no copy.
Task<Result<Bytes>> read_originals_or_copies(SegmentArray& array, Clock& clock,
                                             std::span<const BlockPointer> originals,
                                             std::span<const BlockPointer> copies) {
  Task<Result<Bytes>> first_read = read_block_list(array, {originals.begin(), originals.end()});
  if (std::ranges::equal(originals, copies)) co_return co_await first_read;
  RedundantRead read(clock);
  read.add_read(std::move(first_read));
  bool has_succeeded = co_await read.wait_for_success(kCopyReadDelay);
  if (has_succeeded) co_return read.take_result();

  record_probe("store.blob_copy_read");
  read.add_read(read_block_list(array, {copies.begin(), copies.end()}));
  std::optional<Duration> timeout;
  if (originals.size() > 1) timeout = kSingleBlockReadDelay;
  has_succeeded = co_await read.wait_for_success(timeout);
  if (has_succeeded || originals.size() == 1) co_return read.take_result();

  // Each copy can lack other blocks.
  std::vector<Task<Result<Bytes>>> block_reads;
  block_reads.reserve(originals.size());
  for (size_t index = 0; index < originals.size(); ++index) {
    block_reads.push_back(read_originals_or_copies(array, clock, originals.subspan(index, 1),
                                                   copies.subspan(index, 1)));
  }
  const Result<std::vector<Bytes>> blocks = co_await await_all(std::move(block_reads));
  if (!blocks) co_return forward_error(blocks);
  Bytes contents;
  for (const Bytes& block : *blocks) append_bytes(contents, block);
  co_return contents;
}

}  // namespace

std::vector<BlockPointer> Blob::list_all_pointers() const {
  std::vector<BlockPointer> all_pointers = pointers;
  all_pointers.insert(all_pointers.end(), copy_pointers.begin(), copy_pointers.end());
  return all_pointers;
}

Task<Result<Blob>> append_blob(SegmentLog& log, TimeSlicer& slicer, ByteSpan contents) {
  Blob blob{.size_bytes = contents.size()};
  while (!contents.empty()) {
    Bytes part = copy_bytes(contents.first(std::min(contents.size(), kBlobBytesPerAppend)));
    contents = contents.subspan(part.size());
    part.resize(align_up(part.size(), kBlockSize));
    std::vector<BlockAppend> blocks;
    for (size_t offset = 0; offset < part.size(); offset += kBlockSize) {
      blocks.push_back({&part[offset], make_block_tag(BlockKind::kBlob)});
    }
    co_await log.get_array().wait_for_write_capacity();
    co_await slicer.reserve_time(kBlockAppendCost * blocks.size());
    const Status status = log.append_blocks(LogStream::kMetadata, blocks, blob.pointers);
    if (!status) co_return forward_error(status);
  }
  co_return blob;
}

Task<Status> append_blob_copy(SegmentLog& log, TimeSlicer& slicer, ByteSpan contents, Blob& blob) {
  Result<Blob> copy = co_await append_blob(log, slicer, contents);
  if (!copy) co_return forward_error(copy);
  blob.copy_pointers = std::move(copy->pointers);
  co_return Status();
}

Task<Result<Bytes>> read_blobs(SegmentArray& array, TimeSlicer& slicer, std::vector<Blob> blobs) {
  std::vector<BlockPointer> originals;
  std::vector<BlockPointer> copies;
  std::vector<size_t> used_sizes;  // Of each block, without the padding.
  for (const Blob& blob : blobs) {
    for (size_t index = 0; index < blob.pointers.size(); ++index) {
      originals.push_back(blob.pointers[index]);
      copies.push_back(blob.copy_pointers.empty() ? originals.back() : blob.copy_pointers[index]);
      used_sizes.push_back(std::min<uint64_t>(kBlockSize, blob.size_bytes - (index * kBlockSize)));
    }
  }
  std::vector<Task<Result<Bytes>>> reads;
  for (size_t first = 0; first < originals.size(); first += kBlobBlocksPerRead) {
    const size_t count = std::min(originals.size() - first, kBlobBlocksPerRead);
    co_await slicer.reserve_time(kBlobBlockReadCost * count);
    reads.push_back(read_originals_or_copies(array, slicer.get_clock(),
                                             std::span(originals).subspan(first, count),
                                             std::span(copies).subspan(first, count)));
  }
  Bytes contents;
  contents.reserve(originals.size() * kBlockSize);
  auto used_size = used_sizes.begin();
  for (const Task<Result<Bytes>>& read : reads) {
    const Result<Bytes> blocks = co_await read;
    if (!blocks) {
      co_return make_error(blocks.error().code,
                           "the pool's manifest or metadata is unreadable: {}; bring back the "
                           "damaged disks with their original files",
                           blocks.error().message);
    }
    co_await slicer.reserve_time(kBlobBlockCopyCost * (blocks->size() / kBlockSize));
    for (size_t offset = 0; offset < blocks->size(); offset += kBlockSize) {
      append_bytes(contents, ByteSpan(*blocks).subspan(offset, *used_size++));
    }
  }
  co_return contents;
}

void free_blob(SegmentLog& log, const Blob& blob) {
  for (const BlockPointer& pointer : blob.list_all_pointers())
    PAIRSTORE_CHECK(log.free_block(pointer.address));
}

std::vector<Blob> list_blobs(const RunList& runs) {
  std::vector<Blob> blobs;
  blobs.reserve(runs.size());
  for (const auto& run : runs) blobs.push_back(run->blob);
  return blobs;
}

uint64_t count_blocks(const RunList& runs) {
  uint64_t block_count = 0;
  for (const auto& run : runs) block_count += run->blob.pointers.size();
  return block_count;
}

uint64_t estimate_run_blocks(uint64_t size_bytes) {
  return divide_rounding_up(size_bytes + (size_bytes / kMinBytesPerPaddingByte), kBlockSize);
}

RunWriter::RunWriter(SegmentLog& log, TimeSlicer& slicer, const RunList& previous_runs,
                     RunOptions options)
    : log_(log), slicer_(slicer), options_(options) {
  for (const auto& run : previous_runs)
    keep_or_free_run(run, run->serial == options_.serial &&
                              run->blob.copy_pointers.empty() != options_.has_copies);
}

void RunWriter::keep_or_free_run(std::shared_ptr<const RecordRun> run, bool is_kept) {
  if (!is_kept) free_blob(log_, run->blob);
  (is_kept ? runs_ : freed_runs_).push_back(std::move(run));
}

Task<> RunWriter::set_records(std::vector<SharedBytes> records,
                              absl::FunctionRef<bool(SegmentId)> must_vacate) {
  RecordSet unwritten_ids(records.size());
  for (const SharedBytes& record : records) unwritten_ids.insert(get_record_id(record));
  const auto is_unwritten = [&](const SharedBytes& record) {
    return unwritten_ids.contains(get_record_id(record));
  };
  const auto must_move = [&](const BlockPointer& pointer) {
    return must_vacate(get_segment_id(pointer.address));
  };
  co_await slicer_.reserve_time(kRecordLookupCost * records.size());
  const RunList candidates = std::exchange(runs_, {});
  for (const auto& run : candidates) {
    co_await slicer_.reserve_time(kRecordLookupCost *
                                  ((2 * run->records.size()) + run->blob.pointers.size()));
    const bool is_kept = std::ranges::all_of(run->records, is_unwritten) &&
                         std::ranges::none_of(run->blob.pointers, must_move) &&
                         std::ranges::none_of(run->blob.copy_pointers, must_move);
    keep_or_free_run(run, is_kept);
    if (!is_kept) continue;
    for (const SharedBytes& record : run->records) unwritten_ids.erase(get_record_id(record));
  }
  if (!runs_.empty()) record_probe("store.run_kept");

  co_await slicer_.reserve_time(kRecordLookupCost * records.size());
  std::erase_if(records, std::not_fn(is_unwritten));
  // Records that have just changed are likely to change again, so they get their own runs.
  RecordSet previous_ids;
  for (const auto& run : freed_runs_) {
    for (const SharedBytes& record : run->records) previous_ids.insert(get_record_id(record));
  }
  std::ranges::stable_partition(
      records, [&](const auto& record) { return previous_ids.contains(get_record_id(record)); });
  unwritten_records_ = std::move(records);
}

Task<Result<RunList>> RunWriter::append_runs() {
  std::vector<std::shared_ptr<RecordRun>> new_runs;
  for (auto record = unwritten_records_.begin(); record != unwritten_records_.end();) {
    const auto run = std::make_shared<RecordRun>();
    for (size_t size = 0; run->serial == 0 && record != unwritten_records_.end(); ++record) {
      size += run->records.emplace_back(*record).size();
      if (!options_.is_single_run && is_run_complete(size)) run->serial = options_.serial;
    }
    const Bytes contents = concatenate_bytes(run->records);
    Result<Blob> blob = co_await append_blob(log_, slicer_, contents);
    if (!blob) co_return forward_error(blob);
    run->blob = std::move(*blob);
    runs_.push_back(run);
    new_runs.push_back(run);
  }
  if (!options_.has_copies || new_runs.empty()) co_return std::move(runs_);
  log_.finish_stripes();
  for (const std::shared_ptr<RecordRun>& run : new_runs) {
    const Bytes contents = concatenate_bytes(run->records);
    const Status status = co_await append_blob_copy(log_, slicer_, contents, run->blob);
    if (!status) co_return forward_error(status);
  }
  co_return std::move(runs_);
}

}  // namespace pairstore
