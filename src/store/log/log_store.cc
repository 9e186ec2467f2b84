#include "store/log/log_store.h"

#include "base/test_hooks.h"
#include "store/log/family_encoding.h"
#include "store/log/store_verifier.h"
#include "store/map/block_sharing.h"
#include "store/tree/tree_prefetch.h"

namespace pairstore {
namespace {

constexpr Duration kWriteRetryDelay = std::chrono::milliseconds(2);
constexpr Duration kBlockedRetryDelay = std::chrono::seconds(1);
constexpr Duration kBlockedSegmentRetryDelay = std::chrono::seconds(10);
// A checkpoint that loses a disk or a shelf starts again well within this time.
constexpr Duration kMinReportedFailureDuration = std::chrono::seconds(3);
// Freeing this many blocks takes about as long as writing one.
constexpr uint64_t kFreedBlocksPerBatchBlock = 32;
constexpr uint64_t kMinBatchBlocks = 8;
// Consecutive reclaim transactions without a gain, after which the pool is physically full.
constexpr int kMaxReclaimsWithoutGain = 4;
constexpr Duration kLayerDecodingCost(100);
constexpr Duration kBlobCopyRetryDelay = std::chrono::minutes(1);
// The headers and the padding of the stripes that separate blobs from their copies.
constexpr uint64_t kBlobCopyOverheadBlocks = 12;
// A shelf that restarts is back within this time, before checkpoints work around its blocks.
constexpr Duration kReadCancellationDelay = std::chrono::seconds(2);
constexpr size_t kMaxRewrittenPageCount = 4096;

// Requires that log is in the state of checkpoint.
uint64_t count_map_pages(const Checkpoint& checkpoint, const SegmentLog& log) {
  uint64_t block_count = 0;
  for (const auto& [segment_id, usage] : log.get_segments()) {
    if (!usage.holds_data()) block_count += usage.live_blocks;
  }
  const auto subtract_blob = [&block_count](const Blob& blob) {
    block_count -=
        std::min<uint64_t>(block_count, blob.pointers.size() + blob.copy_pointers.size());
  };
  subtract_blob(checkpoint.manifest);
  for (const auto& run : checkpoint.metadata_runs) subtract_blob(run->blob);
  for (const auto& run : checkpoint.family_runs) subtract_blob(run->blob);
  return block_count;
}

}  // namespace

LogStore::LogStore(StoreEnvironment environment, TreeShape tree_shape,
                   std::shared_ptr<StoreCaches> caches)
    : environment_(std::move(environment)),
      tree_shape_(tree_shape),
      array_(create_segment_array(connect_environment())),
      log_(*array_),
      slicer_(environment_.runtime),
      caches_(caches ? std::move(caches) : std::make_shared<StoreCaches>(environment_.pool)),
      layouts_(*array_),
      threads_(environment_.encoder_threads, layouts_, caches_->pages),
      pages_(log_, slicer_, caches_->pages, threads_.is_empty() ? nullptr : &threads_),
      prefetcher_(threads_),
      release_condition_(environment_.runtime),
      confirmed_(std::make_shared<PinnedCheckpoint>()),
      retry_timer_(environment_.runtime.create_timer([this] {
        segment_exceptions_.blocked_ids.clear();
        request_background_work();
      })),
      monitor_({.environment = environment_,
                .pages = pages_,
                .get_map =
                    [this] {
                      return std::shared_ptr<const BlockMapState>(confirmed_, &confirmed_->map);
                    },
                .on_recovery = [this] { retry_unreadable_data(); }}),
      reader_(environment_.runtime, pages_, caches_->data,
              std::bind_front(&LossMonitor::add_suspect_blocks, &monitor_),
              environment_.make_cipher) {}

StoreEnvironment& LogStore::connect_environment() {
  environment_.on_lost_rows = std::bind_front(&LogStore::handle_lost_rows, this);
  environment_.should_cancel_waiting_reads = [this] {
    const bool should_cancel = should_cancel_waiting_reads();
    has_cancelled_read_ |= should_cancel;
    return should_cancel;
  };
  return environment_;
}

bool LogStore::should_cancel_waiting_reads() const {
  // A discard must not destroy a block that only needs an absent disk.
  return disk_change_time_ && !environment_.is_read_only &&
         discarded_obstacle_ == LossObstacle::kNone && array_->has_write_quorum() &&
         environment_.runtime.get_time() - *disk_change_time_ >= kReadCancellationDelay;
}

Task<Status> LogStore::open(std::string root) {
  const bool is_new_pool = root.empty();
  Result<Checkpoint> checkpoint = co_await load_checkpoint(log_, slicer_, std::move(root));
  if (!checkpoint) co_return forward_error(checkpoint);
  protected_capacity_bytes_ = checkpoint->protected_capacity_bytes;
  // The capacity may exceed the devices, but hosts never get their parity reserve.
  if (is_new_pool && environment_.pool.get_pair().has_devices()) {
    protected_capacity_bytes_ = std::min(environment_.pool.get_pool().capacity_bytes,
                                         array_->get_max_protected_capacity_bytes());
  }
  confirmed_ = make_pinned(std::move(*checkpoint), 0);
  is_recounting_ = is_reclaiming() && confirmed_->map.ownership_tree.detach_count > 0;
  should_merge_data_ =
      confirmed_->map.partial_blocks.blocks.size() > tree_shape_.max_partial_blocks / 2;
  disk_change_time_ = environment_.runtime.get_time();
  if (!environment_.is_read_only) monitor_.start_tasks(confirmed_->suspects);
  request_background_work();
  decoding_task_ = decode_families(confirmed_->view);
  co_return Status();
}

Task<> LogStore::decode_families(std::shared_ptr<const ReadView> view) {
  co_await yield_to_event_loop(environment_.runtime);
  for (const auto& entry : view->map.families) {
    co_await slicer_.reserve_time(kLayerDecodingCost * entry.second->get_layers().size());
  }
  view.reset();  // A finished task keeps its parameters.
}

Task<Result<Bytes>> LogStore::read_metadata() {
  while (true) {
    Result<Bytes> contents =
        co_await read_blobs(*array_, slicer_, list_blobs(confirmed_->metadata_runs));
    if (contents || contents.error().code != ErrorCode::kUnavailable) co_return contents;
    co_await sleep_for(environment_.runtime, kUnavailableReadRetryDelay);
  }
}

void LogStore::start_read(StoreRead read) {
  read_view(
      *confirmed_->view, read,
      [checkpoint = confirmed_, on_complete = std::move(read.on_complete)](Status status) mutable {
        checkpoint.reset();
        on_complete(std::move(status));
      });
}

Task<Result<std::vector<BlockRange>>> LogStore::find_allocated_ranges(BlockRange range) {
  const std::shared_ptr<const Checkpoint> checkpoint = confirmed_;
  co_return co_await find_mapped_ranges(pages_, checkpoint->map, range);
}

Task<Result<VolumeDifference>> LogStore::compare_volumes(BlockRange range, VolumeId base_id) {
  const std::shared_ptr<const Checkpoint> checkpoint = confirmed_;
  const uint64_t unavailable_pages = pages_.get_counters().unavailable_pages;
  VolumeDifference difference = co_await find_difference(pages_, checkpoint->map, range, base_id);
  if (pages_.get_counters().unavailable_pages == unavailable_pages) co_return difference;
  co_return make_error(ErrorCode::kUnavailable, "a page of the block map needs an absent disk");
}

Task<std::vector<BlockSharing>> LogStore::find_block_sharing(BlockRange range) {
  while (true) {
    std::shared_ptr<const Checkpoint> checkpoint = confirmed_;
    const uint64_t unavailable_pages = pages_.get_counters().unavailable_pages;
    std::vector<BlockSharing> blocks = co_await scan_block_sharing(pages_, checkpoint->map, range);
    checkpoint.reset();
    // Blocks below an unreadable page count as shared, which would refuse their overwrites.
    if (pages_.get_counters().unavailable_pages == unavailable_pages) co_return blocks;
    co_await sleep_for(environment_.runtime, kUnavailableReadRetryDelay);
  }
}

Task<ExclusiveBlockCounts> LogStore::count_exclusive_blocks(uint64_t position) {
  const std::shared_ptr<const Checkpoint> checkpoint = confirmed_;
  co_return co_await scan_exclusive_blocks(pages_, checkpoint->map, position);
}

Task<std::optional<SharedBlockCount>> LogStore::count_shared_blocks(VolumeId volume_id,
                                                                    uint64_t first_block) {
  const std::shared_ptr<const Checkpoint> checkpoint = confirmed_;
  co_return co_await scan_shared_blocks(pages_, checkpoint->map, volume_id, first_block);
}

Task<> LogStore::compress_ahead(CheckpointBatch& batch) {
  if (threads_.is_empty() || !supports_feature(batch.feature_level, Feature::kCompression)) {
    co_return;
  }
  FragmentCodec codec(environment_.make_cipher);
  BlockCompressor compressor(pages_, codec, environment_.make_cipher);
  co_await compressor.compress_batch(batch, is_writing_);
}

Task<Result<std::string>> LogStore::write_checkpoint(const CheckpointBatch& batch) {
  is_writing_ = true;
  Result<std::string> root = co_await write_with_retries(batch);
  is_writing_ = false;
  co_return root;
}

Task<Result<std::string>> LogStore::write_with_retries(const CheckpointBatch& batch) {
  array_->set_priority(batch.priority);
  has_family_runs_ = get_latest_checkpoint().has_family_runs ||
                     supports_feature(batch.feature_level, Feature::kFamilyRuns);
  if (supports_feature(batch.feature_level, Feature::kMetadataRedundancy) &&
      array_->has_parity_reserve()) {
    protected_capacity_bytes_ = environment_.pool.get_pool().capacity_bytes;
  }
  has_blob_copies_ = supports_feature(batch.feature_level, Feature::kMetadataRedundancy) &&
                     environment_.runtime.get_time() >= blob_copy_retry_time_;
  if (supports_feature(batch.feature_level, Feature::kUnequalDisks)) array_->allow_unequal_disks();
  while (true) {
    array_->set_extra_metadata_parity(has_blob_copies_);
    Result<std::string> root = co_await try_write_checkpoint(batch);
    if (root) {
      checkpoint_failures_.reset();
      max_detached_level_ = 0;
      should_merge_data_ |= discarded_obstacle_ == LossObstacle::kPartialBlocks;
      discarded_obstacle_ = LossObstacle::kNone;
      segment_exceptions_.clear_discarded_segments();
      has_cancelled_read_ &= !segment_exceptions_.blocked_ids.empty();
      co_return root;
    }
    if (root.error().code == ErrorCode::kStaleRequest) co_return root;
    if (root.error().code == ErrorCode::kNoSpace && std::exchange(has_blob_copies_, false)) {
      environment_.logger.log_warning("the disks lack space for a second copy of the metadata: {}",
                                      root.error().message);
      blob_copy_retry_time_ = environment_.runtime.get_time() + kBlobCopyRetryDelay;
      continue;
    }
    record_checkpoint_failure(root.error());
    checkpoint_failures_->loss_obstacle = find_loss_obstacle(root.error());
    if (discarded_obstacle_ == LossObstacle::kBlockedSegments &&
        checkpoint_failures_->loss_obstacle == LossObstacle::kBlockedSegments &&
        !has_disk_state_change_) {
      discard_blocked_segments(batch);
      continue;
    }
    // The partner would fail in the same way, and reads can go on until disks return or are added.
    record_probe("store.checkpoint_blocked");
    environment_.logger.log_error(
        "writes wait until a checkpoint succeeds: {}; see 'pairstore disk list'",
        root.error().message);
    co_await sleep_for(environment_.runtime, kBlockedRetryDelay);
    segment_exceptions_.blocked_ids.clear();
    has_cancelled_read_ = false;
    if (std::exchange(has_disk_state_change_, false))
      segment_exceptions_.clear_discarded_segments();
    // Reattaching an interior page rewrites all pages below it, so it got a second chance first.
    max_detached_level_ = UINT32_MAX;
    // The caller reads the bases of its partial writes again, in case their disks have returned.
    if (root.error().code == ErrorCode::kLimitExceeded) {
      co_return make_error(ErrorCode::kStaleRequest, "{}", root.error().message);
    }
  }
}

Status LogStore::discard_unreadable_data() {
  if (!array_->has_write_quorum()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "too few data disks are available; see 'pairstore disk list'");
  }
  if (get_checkpoint_obstacle().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "checkpoints of {} do not fail; overwrite, trim or delete the lost data",
                      environment_.pool.get_pool().name);
  }
  if (checkpoint_failures_->loss_obstacle == LossObstacle::kNone) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "checkpoints of {} are not blocked by unreadable data; their last error is: {}",
        environment_.pool.get_pool().name, checkpoint_failures_->last_message);
  }
  if (checkpoint_failures_->loss_obstacle == LossObstacle::kAbsentDisk) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "blocks of {} need an absent disk, and its checkpoints may succeed without a "
                      "loss once that is started or replaced; see 'pairstore disk list'",
                      environment_.pool.get_pool().name);
  }
  environment_.logger.make_event_logger("loss").log_warning(
      "an operator has given up the unreadable data that keeps checkpoints from succeeding");
  discarded_obstacle_ = checkpoint_failures_->loss_obstacle;
  return {};
}

LogStore::LossObstacle LogStore::find_loss_obstacle(const Error& error) const {
  const bool has_blocked_segments =
      error.code == ErrorCode::kNoSpace && !list_discardable_segments().empty();
  if (!has_blocked_segments && error.code != ErrorCode::kLimitExceeded) return LossObstacle::kNone;
  if (has_cancelled_read_) return LossObstacle::kAbsentDisk;
  return has_blocked_segments ? LossObstacle::kBlockedSegments : LossObstacle::kPartialBlocks;
}

std::vector<SegmentId> LogStore::list_discardable_segments() const {
  std::vector<SegmentId> segment_ids;
  for (const auto& [segment_id, usage] : log_.get_segments()) {
    if (usage.holds_data() && segment_exceptions_.damaged_ids.contains(segment_id) &&
        !segment_exceptions_.discarded_ids.contains(segment_id)) {
      segment_ids.push_back(segment_id);
    }
  }
  std::ranges::stable_sort(segment_ids, {}, [this](SegmentId segment_id) {
    return log_.get_segments().at(segment_id).live_blocks;
  });
  return segment_ids;
}

void LogStore::discard_blocked_segments(const CheckpointBatch& batch) {
  const uint64_t reserve_blocks = plan_reclaim_space(log_, get_space_demand(batch)).reserve_blocks;
  uint64_t free_blocks = log_.get_writable_blocks();
  for (const SegmentId segment_id : list_discardable_segments()) {
    segment_exceptions_.discarded_ids.insert(segment_id);
    free_blocks += array_->get_segment_state(segment_id).capacity_blocks -
                   log_.get_segments().at(segment_id).live_blocks;
    if (free_blocks >= reserve_blocks) break;
  }
}

Task<> LogStore::prepare_discarded_segments() {
  if (segment_exceptions_.discarded_ids.empty()) co_return;
  co_await load_mapped_blocks(pages_, confirmed_->map, segment_exceptions_);
  for (const auto& [segment_id, blocks] : segment_exceptions_.mapped_blocks) {
    segment_exceptions_.blocked_ids.erase(segment_id);
  }
}

Task<Result<std::string>> LogStore::try_write_checkpoint(const CheckpointBatch& batch) {
  uint64_t max_free_blocks = 0;
  int reclaims_without_gain = 0;
  bool has_run_out_of_space = false;
  while (true) {
    const SpacePlan plan = co_await plan_transaction(batch);
    const bool can_reclaim = reclaims_without_gain < kMaxReclaimsWithoutGain;
    if (can_reclaim && (!plan.has_space_for_batch || has_run_out_of_space)) {
      const Result<uint64_t> free_blocks = co_await reclaim_space(get_space_demand(batch));
      if (!free_blocks && !free_blocks.error().is_retryable()) co_return forward_error(free_blocks);
      if (!free_blocks) continue;
      reclaims_without_gain = *free_blocks > max_free_blocks ? 0 : reclaims_without_gain + 1;
      max_free_blocks = std::max(max_free_blocks, *free_blocks);
      has_run_out_of_space = false;
      continue;
    }
    Transaction transaction;
    Result<std::string> root = co_await run_transaction(batch, plan, std::move(transaction));
    if (root) co_return root;
    has_run_out_of_space = can_reclaim && root.error().code == ErrorCode::kNoSpace;
    if (!has_run_out_of_space && !root.error().is_retryable()) co_return root;
  }
}

void LogStore::confirm_checkpoint() {
  commit_transaction();
  request_background_work();
}

uint64_t LogStore::get_max_batch_blocks() const {
  return std::max(kMinBatchBlocks,
                  environment_.pool.get_pair().get_journal_region_size() / 8 / kBlockSize);
}

SpaceDemand LogStore::get_space_demand(const CheckpointBatch& batch) const {
  const Checkpoint& latest = get_latest_checkpoint();
  const uint64_t limit_blocks =
      get_allocation_limit(environment_.pool.get_pool().capacity_bytes) / kBlockSize;
  const uint64_t admissible_blocks =
      limit_blocks - std::min(limit_blocks, latest.map.get_used_bytes() / kBlockSize);
  size_t write_count = batch.writes.size();
  for (const CheckpointBatch& later : batch.later_batches) write_count += later.writes.size();
  const uint64_t blob_blocks =
      estimate_run_blocks(batch.metadata.size() + get_total_size(batch.metadata_pages)) +
      count_blocks(latest.family_runs) + latest.manifest.pointers.size() + 1;
  return {
      .batch_blocks = write_count,
      .next_batch_blocks =
          std::max(write_count, std::min(get_max_batch_blocks(), admissible_blocks)),
      .blob_blocks = has_blob_copies_ ? (2 * blob_blocks) + kBlobCopyOverheadBlocks : blob_blocks,
      .has_protected_capacity = protected_capacity_bytes_ != 0,
      .unreleased_segment_count = unreleased_segment_count_};
}

// A raised capacity takes effect only once the disks keep parity for it with a shelf down. With
// devices, hosts get the part of it for which they do.
uint64_t LogStore::get_max_capacity_bytes() const {
  if (protected_capacity_bytes_ == 0 || array_->has_parity_reserve()) {
    return array_->get_max_capacity_bytes();
  }
  return environment_.pool.get_pair().has_devices() ? array_->get_max_protected_capacity_bytes()
                                                    : protected_capacity_bytes_;
}

Task<SpacePlan> LogStore::plan_transaction(const CheckpointBatch& batch) {
  if (!can_overlap(batch)) co_await wait_for_release();
  while (true) {
    co_await prepare_discarded_segments();
    co_await array_->begin_checkpoint();
    const SpacePlan plan = plan_checkpoint_space(log_, get_space_demand(batch));
    if (!unconfirmed_ && !release_task_.is_running()) co_return plan;
    if (plan.has_space_for_batch) {
      record_probe("store.checkpoint_overlapped");
      co_return plan;
    }
    co_await wait_for_release();
  }
}

bool LogStore::can_overlap(const CheckpointBatch& batch) const {
  const auto has_damaged_write = [](const CheckpointBatch& changes) {
    return std::ranges::any_of(changes.writes, [](const BlockWrite& write) {
      return (write.inherited_sectors | write.lost_sectors) != 0;
    });
  };
  return healthy_fault_count_ == array_->get_fault_count() && array_->get_degraded_bytes() == 0 &&
         !checkpoint_failures_ && !should_merge_data_ &&
         get_latest_map().partial_blocks.blocks.empty() &&
         unreadable_pages_ == UnreadableMapPages() && segment_exceptions_.damaged_ids.empty() &&
         !has_damaged_write(batch) && std::ranges::none_of(batch.later_batches, has_damaged_write);
}

Task<> LogStore::wait_for_release() {
  while (unconfirmed_ || release_task_.is_running()) co_await release_condition_.wait();
}

Task<Result<std::vector<SharedBytes>>> LogStore::load_metadata_pages() {
  std::vector<SharedBytes> pages;
  for (const auto& run : confirmed_->metadata_runs) {
    pages.insert(pages.end(), run->records.begin(), run->records.end());
  }
  if (!pages.empty()) co_return pages;
  Result<Bytes> contents =
      co_await read_blobs(*array_, slicer_, list_blobs(confirmed_->metadata_runs));
  if (!contents) co_return forward_error(contents);
  if (!contents->empty()) pages.emplace_back(std::move(*contents));
  co_return pages;
}

Task<Result<uint64_t>> LogStore::reclaim_space(SpaceDemand demand) {
  record_probe("store.reclaim_transaction");
  const Result<std::vector<SharedBytes>> metadata = co_await load_metadata_pages();
  CheckpointBatch empty_batch;
  if (metadata) empty_batch.metadata_pages = *metadata;
  const size_t blocked_count = segment_exceptions_.blocked_ids.size();
  Transaction transaction{.is_reclaim = true, .keeps_metadata = !metadata};
  Result<std::string> root = co_await run_transaction(empty_batch, plan_reclaim_space(log_, demand),
                                                      std::move(transaction));
  if (!root && root.error().code == ErrorCode::kNoSpace) {
    if (segment_exceptions_.blocked_ids.size() > blocked_count) {
      root.error().code = ErrorCode::kUnavailable;  // The next attempt has other victims.
    } else if (blocked_count > 0) {
      co_return 0;  // The batch may fit nevertheless.
    }
  }
  if (!root) co_return forward_error(root);
  co_await environment_.commit_root(std::move(*root));
  commit_transaction();
  while (release_task_.is_running()) co_await release_condition_.wait();
  co_return estimate_free_blocks(log_);
}

Task<Result<std::string>> LogStore::run_transaction(const CheckpointBatch& batch, SpacePlan plan,
                                                    Transaction transaction) {
  transaction_ = std::move(transaction);
  for (const SegmentId segment_id : segment_exceptions_.damaged_ids) log_.close_segment(segment_id);
  log_.begin_transaction(plan.width);
  healthy_fault_count_.reset();
  if (array_->get_degraded_bytes() == 0) healthy_fault_count_ = array_->get_fault_count();
  const UnreadableMapPages known_pages = unreadable_pages_;
  Result<Checkpoint> checkpoint = co_await append_checkpoint(batch, plan);
  if (checkpoint) {
    unreadable_pages_.remove_pages(known_pages);
  } else if (unreadable_pages_ != known_pages &&
             checkpoint.error().code == ErrorCode::kCorruption) {
    checkpoint.error().code = ErrorCode::kUnavailable;  // The next attempt detaches the page.
  }
  const Status flushed = co_await array_->flush();
  layouts_.mark_outdated();
  if (!flushed) {
    checkpoint = forward_error(flushed);
    ErrorCode& code = checkpoint.error().code;
    if (code != ErrorCode::kStaleRequest) code = ErrorCode::kUnavailable;
  }
  if (checkpoint) {
    record_probe("store.checkpoint_written");
    std::string root = encode_root(*checkpoint, log_);
    unconfirmed_ = make_pinned(std::move(*checkpoint), confirmed_->view->checkpoint_number + 1);
    // The root is now either committed or the end of this store, so no transaction rolls back over
    // it.
    pending_release_ = {transaction_.is_reclaim, std::move(transaction_.rewritten_pages),
                        pages_.finish_transaction(), log_.commit()};
    unreleased_segment_count_ = pending_release_.removed_segment_ids.size();
    co_await pages_.cache_written_pages();
    co_return root;
  }
  record_probe("store.checkpoint_rolled_back");
  record_checkpoint_failure(checkpoint.error());
  environment_.logger.log_warning("checkpoint rolled back: {}", checkpoint.error().message);
  pages_.roll_back();
  log_.roll_back();
  co_await sleep_for(environment_.runtime, kWriteRetryDelay);
  co_return forward_error(checkpoint);
}

Task<Result<BlockMapState>> LogStore::update_block_map(const CheckpointBatch& batch,
                                                       const SpacePlan& plan) {
  const uint64_t capacity_blocks =
      (std::min(environment_.pool.get_pool().capacity_bytes, get_max_capacity_bytes()) +
       get_latest_map().saved_bytes) /
      kBlockSize;
  BlockMapWriter writer(
      pages_, get_latest_map(),
      {.shape = tree_shape_,
       .reclaim_budget = kFreedBlocksPerBatchBlock * get_max_batch_blocks(),
       .max_detached_level = max_detached_level_,
       .unreadable_pages = unreadable_pages_,
       .on_unreadable_block = std::bind_front(&LossMonitor::add_transaction_suspect, &monitor_),
       .may_discard_bases = discarded_obstacle_ == LossObstacle::kPartialBlocks,
       .has_lost_sector_masks = supports_feature(batch.feature_level, Feature::kLostSectorMasks),
       .has_page_stamps = supports_feature(batch.feature_level, Feature::kPageStamps),
       .has_several_batches = !batch.later_batches.empty(),
       .find_checksum = batch.find_checksum,
       .compressed_volumes = supports_feature(batch.feature_level, Feature::kCompression)
                                 ? &batch.compressed_volumes
                                 : nullptr,
       .make_cipher = environment_.make_cipher,
       .on_unreadable_cell = std::bind_front(&LogStore::handle_unreadable_cell, this),
       .suspect_blocks = &monitor_.get_suspect_blocks()});
  GarbageCollector collector(log_, writer, plan, segment_exceptions_, prefetcher_,
                             environment_.logger);
  Status status = co_await writer.detach_unreadable_pages();
  if (status && !transaction_.is_reclaim) status = co_await merge_readable_data(writer);
  for (size_t index = 0; status && index <= batch.later_batches.size(); ++index) {
    const CheckpointBatch& changes = index == 0 ? batch : batch.later_batches[index - 1];
    status = co_await writer.apply_volume_operations(changes.volume_operations);
    if (status) status = co_await writer.zero_ranges(changes.zeroed_ranges);
    if (status) status = co_await writer.write_blocks(changes.writes);
  }
  // The encoder threads now have the batch's blocks, so the rest loses nothing by waiting.
  co_await wait_for_release();
  if (status) status = co_await writer.run_sweeps(capacity_blocks);
  if (status) status = co_await collector.collect_garbage();
  if (!status) co_return forward_error(status);
  collector.prefetch_victims(confirmed_->view);
  if (!transaction_.is_reclaim) {
    transaction_.rewritten_pages =
        co_await collector.rewrite_pages(monitor_.list_unprotected_pages(kMaxRewrittenPageCount));
  }
  transaction_.changed_chunks = writer.take_changed_chunks();
  co_return co_await writer.finish();
}

Task<Status> LogStore::merge_readable_data(BlockMapWriter& writer) {
  if (std::exchange(should_merge_data_, false)) {
    const Result<bool> has_merged = co_await writer.merge_readable_data();
    if (!has_merged) co_return forward_error(has_merged);
    should_merge_data_ |= *has_merged;
  }
  co_return co_await writer.shorten_partial_chains();
}

Task<Result<Checkpoint>> LogStore::append_checkpoint(const CheckpointBatch& batch,
                                                     const SpacePlan& plan) {
  const Checkpoint& previous = get_latest_checkpoint();
  const size_t ignored_blocked_count =
      segment_exceptions_.discarded_ids.empty() ? 0 : segment_exceptions_.blocked_ids.size();
  // A reclaim transaction can use the last free segments, so it must not enlarge the metadata.
  const bool may_add_copies = !transaction_.is_reclaim || !previous.manifest.copy_pointers.empty();
  // The store cannot open without its runs, and does not read them while it is open. So any fault
  // causes all of them to be written again, with the best redundancy that is available then.
  const RunOptions options{.serial = 1 + array_->get_fault_count() + lost_range_count_,
                           .is_single_run = !has_family_runs_,
                           .has_copies = has_blob_copies_ && may_add_copies};
  RunWriter metadata_writer(
      log_, slicer_, transaction_.keeps_metadata ? RunList() : previous.metadata_runs, options);
  RunWriter family_writer(log_, slicer_, previous.family_runs, options);
  free_blob(log_, previous.manifest);
  Result<BlockMapState> map = co_await update_block_map(batch, plan);
  if (!map) co_return forward_error(map);

  const auto must_vacate = std::bind_front(&LogStore::must_vacate_segment, this);
  std::vector<SharedBytes> records = batch.metadata_pages;
  if (!batch.metadata.empty()) records.emplace_back(copy_bytes(batch.metadata));
  co_await metadata_writer.set_records(std::move(records), must_vacate);
  if (has_family_runs_) {
    records = co_await list_family_records(*map, slicer_);
    co_await family_writer.set_records(std::move(records), must_vacate);
  }
  log_.remove_empty_segments();  // Those whose last blocks were runs.
  Result<RunList> metadata_runs = co_await metadata_writer.append_runs();
  if (!metadata_runs) co_return forward_error(metadata_runs);
  if (transaction_.keeps_metadata) metadata_runs = previous.metadata_runs;
  Result<RunList> family_runs = co_await family_writer.append_runs();
  if (!family_runs) co_return forward_error(family_runs);
  log_.finish_stripes();
  co_await yield_to_event_loop(environment_.runtime);

  Checkpoint checkpoint{.map = std::move(*map),
                        .metadata_runs = std::move(*metadata_runs),
                        .suspects = monitor_.get_suspects(),
                        .has_family_runs = has_family_runs_,
                        .family_runs = std::move(*family_runs),
                        .protected_capacity_bytes = protected_capacity_bytes_};
  const std::string contents = encode_manifest(checkpoint, log_);
  Result<Blob> manifest = co_await append_blob(log_, slicer_, view_as_bytes(contents));
  if (!manifest) co_return forward_error(manifest);
  checkpoint.manifest = std::move(*manifest);
  if (options.has_copies) {
    log_.finish_stripes();
    const Status status =
        co_await append_blob_copy(log_, slicer_, view_as_bytes(contents), checkpoint.manifest);
    if (!status) co_return forward_error(status);
  }

  // A disk that has returned can make the discard unnecessary.
  if (has_disk_state_change_ && !segment_exceptions_.discarded_ids.empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the disks' states have changed since segments were selected for discard");
  }
  const size_t free_count = log_.get_free_segment_count_after_commit();
  // A reclaim transaction may use the last segments, because its victims become free later. Victims
  // with unreadable blocks do not, and would leave no space to collect them once that is possible.
  const bool may_use_reserve =
      transaction_.is_reclaim && segment_exceptions_.blocked_ids.size() <= ignored_blocked_count;
  if (free_count < plan.min_free_segments && !may_use_reserve) {
    co_return make_error(ErrorCode::kNoSpace, "{} segments would be free, below the minimum of {}",
                         free_count, plan.min_free_segments);
  }
  co_return checkpoint;
}

bool LogStore::must_vacate_segment(SegmentId segment_id) const {
  return log_.get_segments().at(segment_id).collected_offset > 0 ||
         segment_exceptions_.damaged_ids.contains(segment_id) ||
         segment_exceptions_.needs_relocation(log_, segment_id);
}

void LogStore::record_checkpoint_failure(const Error& error) {
  if (!checkpoint_failures_) checkpoint_failures_ = {.first_time = environment_.runtime.get_time()};
  checkpoint_failures_->last_message = error.message;
}

void LogStore::commit_transaction() {
  PAIRSTORE_CHECK(unconfirmed_);
  const std::weak_ptr<const Checkpoint> previous = confirmed_;
  is_recounting_ |=
      confirmed_->map.ownership_tree.detached != unconfirmed_->map.ownership_tree.detached;
  confirmed_ = std::exchange(unconfirmed_, nullptr);
  // The pool learns the used bytes of a reclaim transaction only with the next checkpoint.
  if (!pending_release_.is_reclaim) is_recounting_ &= is_reclaiming();
  reader_.switch_view(*confirmed_->view);
  monitor_.handle_confirmation(pending_release_.rewritten_pages);
  array_->confirm_checkpoint();
  prefetcher_.handle_commit(log_);
  release_task_ = release_checkpoint(previous, std::exchange(pending_release_, {}));
}

std::shared_ptr<const PinnedCheckpoint> LogStore::make_pinned(Checkpoint checkpoint,
                                                              uint64_t checkpoint_number) {
  auto view = std::make_shared<ReadView>(
      ReadView{checkpoint_number, checkpoint.map, std::exchange(transaction_.changed_chunks, {})});
  const uint64_t map_page_count = count_map_pages(checkpoint, log_);
  caches_->adapt_to_data(environment_.pool, checkpoint.map.used_blocks * kBlockSize);
  return {new PinnedCheckpoint{std::move(checkpoint), std::move(view), map_page_count},
          [this](const PinnedCheckpoint* unused) {
            delete unused;
            release_condition_.notify_all();
          }};
}

Task<> LogStore::release_checkpoint(std::weak_ptr<const Checkpoint> previous,
                                    PendingRelease release) {
  while (!previous.expired()) {
    record_probe("store.release_waited_for_read");
    co_await release_condition_.wait();
  }
  co_await pages_.evict_pages(std::move(release.freed_page_addresses));
  unreleased_segment_count_ = 0;
  for (const SegmentId segment_id : release.removed_segment_ids) {
    array_->delete_segment(segment_id);
    segment_exceptions_.remove_segment(segment_id);
  }
  release_condition_.notify_all();
}

void LogStore::request_background_work() {
  const bool needs_relocation = std::ranges::any_of(log_.get_segments(), [&](const auto& segment) {
    const auto& [segment_id, usage] = segment;
    return segment_exceptions_.needs_relocation(log_, segment_id) &&
           !usage.is_held_by_detached_pages();
  });
  if (needs_relocation || should_merge_data_ || confirmed_->map.has_sweep() ||
      monitor_.has_unprotected_pages()) {
    environment_.request_checkpoint();
  }
  if (!segment_exceptions_.blocked_ids.empty() && !retry_timer_->is_pending()) {
    retry_timer_->start(kBlockedSegmentRetryDelay);
  }
}

void LogStore::handle_lost_rows(BlockAddress begin, BlockAddress end) {
  ++lost_range_count_;
  monitor_.add_suspect_addresses(begin, end);
  // The readable blocks of those rows regain their redundancy.
  segment_exceptions_.damaged_ids.insert(get_segment_id(begin));
  environment_.request_checkpoint();
}

void LogStore::handle_unreadable_cell(BlockAddress address) {
  // Each report costs a scan of the map, and garbage collection meets the cell at every retry.
  if (segment_exceptions_.unreadable_cells.insert(address).second) {
    monitor_.add_suspect_addresses(address, address + 1);
  }
}

void LogStore::retry_unreadable_data() {
  segment_exceptions_.blocked_ids.clear();
  should_merge_data_ = true;
  environment_.request_checkpoint();
}

Task<> LogStore::prefetch_map() {
  // See journal/7002.
  constexpr size_t kMaxPagesPerTree = 4096;
  constexpr size_t kMinTreesPerCache = 4;
  constexpr Duration kMaxDuration = std::chrono::milliseconds(30);
  Clock& clock = environment_.runtime;
  const std::shared_ptr<const Checkpoint> checkpoint = confirmed_;
  const auto start_prefetch = [&](const TreeOptions& options, const TreeState& tree) {
    return prefetch_tree(
        clock, pages_, options, tree.root,
        std::min(kMaxPagesPerTree, caches_->pages.get_max_entry_count() / kMinTreesPerCache),
        clock.get_time() + kMaxDuration);
  };
  const std::array tasks{start_prefetch(kOwnershipTree, checkpoint->map.ownership_tree),
                         start_prefetch(kLocationTree, checkpoint->map.location_tree)};
  for (const Task<>& task : tasks) co_await task;
}

Task<> LogStore::release_caches() {
  Clock& clock = environment_.runtime;
  const std::array tasks{caches_->data.release_entries(clock),
                         caches_->pages.release_entries(clock)};
  for (const Task<>& task : tasks) co_await task;
}

void LogStore::handle_disk_state_change() {
  if (disk_change_time_) disk_change_time_ = environment_.runtime.get_time();
  has_disk_state_change_ = true;
  layouts_.mark_outdated();
  array_->handle_disk_state_change();
}

Task<std::vector<std::string>> LogStore::verify_contents() {
  return verify_checkpoint(pages_, *confirmed_);
}

uint64_t LogStore::get_used_bytes() const { return confirmed_->map.get_used_bytes(); }

StoreUsage LogStore::get_usage() const {
  return {.used_bytes = get_used_bytes(),
          .degraded_bytes = array_->get_degraded_bytes(),
          .map_bytes = pin_latest_checkpoint()->map_page_count * kBlockSize,
          .deferred_hole_entry_count = count_deferred_hole_entries(pin_latest_checkpoint()->map),
          .max_capacity_bytes = get_max_capacity_bytes(),
          .is_recount_pending = is_recounting_ ||
                                monitor_.may_reattach_ownership_pages(confirmed_->map) ||
                                monitor_.may_reattach_ownership_pages(pin_latest_checkpoint()->map),
          .appended_bytes = {.host_data = log_.get_appended_bytes(LogStream::kHostData),
                             .relocated_data = log_.get_appended_bytes(LogStream::kRelocatedData),
                             .metadata = log_.get_appended_bytes(LogStream::kMetadata)}};
}

std::string LogStore::get_checkpoint_obstacle() const {
  if (!array_->has_write_quorum()) return "too few data disks are available";
  if (!checkpoint_failures_) return "";
  const Duration duration = environment_.runtime.get_time() - checkpoint_failures_->first_time;
  return duration >= kMinReportedFailureDuration ? checkpoint_failures_->last_message : "";
}

std::shared_ptr<const LossReport> LogStore::get_loss_report() const {
  return monitor_.get_report();
}

uint64_t LogStore::get_volume_private_bytes(VolumeId volume_id,
                                            std::optional<uint64_t> max_shared_bytes) const {
  return count_private_blocks(confirmed_->map, volume_id, max_shared_bytes) * kBlockSize;
}

bool LogStore::is_reclaiming() const { return confirmed_->map.has_sweep(); }

uint64_t LogStore::get_volume_used_bytes(VolumeId volume_id) const {
  return confirmed_->map.get_mapped_blocks(volume_id) * kBlockSize;
}

}  // namespace pairstore
