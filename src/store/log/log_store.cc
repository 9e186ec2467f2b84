#include "store/log/log_store.h"

#include "base/test_hooks.h"
#include "store/log/garbage_collector.h"
#include "store/log/store_verifier.h"

namespace pairstore {
namespace {

constexpr Duration kWriteRetryDelay = std::chrono::milliseconds(2);
constexpr Duration kBlockedRetryDelay = std::chrono::seconds(1);
// A checkpoint that loses a disk or a shelf starts again well within this time.
constexpr Duration kMinReportedFailureDuration = std::chrono::seconds(3);
// Freeing this many blocks takes about as long as writing one.
constexpr uint64_t kFreedBlocksPerBatchBlock = 32;
constexpr uint64_t kMinBatchBlocks = 8;
// Consecutive reclaim transactions without a gain, after which the pool is physically full.
constexpr int kMaxReclaimsWithoutGain = 4;

// The default map cache holds every page except the leaves of the location and dead block trees.
constexpr uint64_t kCapacityPerMapCacheByte = 1792;

uint64_t get_map_cache_size(const PoolLocator& pool) {
  const uint64_t configured = pool.get_settings().store.map_cache_size;
  return configured != 0
             ? configured
             : std::max(256 * kMiB, pool.get_pool().capacity_bytes / kCapacityPerMapCacheByte);
}

}  // namespace

LogStore::LogStore(StoreEnvironment environment, TreeShape tree_shape)
    : environment_(std::move(environment)),
      tree_shape_(tree_shape),
      array_(create_segment_array(environment_)),
      log_(*array_),
      slicer_(environment_.runtime),
      pages_(log_, slicer_, get_map_cache_size(environment_.pool)),
      release_condition_(environment_.runtime),
      confirmed_(std::make_shared<Checkpoint>()),
      reader_(pages_, environment_.pool.get_settings().store.read_cache_size) {}

Task<Status> LogStore::open(std::string root) {
  Result<Checkpoint> checkpoint = co_await load_checkpoint(log_, std::move(root));
  if (!checkpoint) co_return forward_error(checkpoint);
  set_confirmed(std::move(*checkpoint));
  request_background_work();
  co_return Status();
}

Task<Result<Bytes>> LogStore::read_metadata() { return read_blob(*array_, confirmed_->metadata); }

void LogStore::read_sectors(BlockRange range, SectorMasks /*unneeded_sectors*/,
                            MutableByteSpan destination, Callback<Status> on_complete) {
  reader_.read_blocks({confirmed_, &confirmed_->map}, range, destination, std::move(on_complete));
}

Task<Result<std::vector<BlockRange>>> LogStore::find_allocated_ranges(BlockRange range) {
  const std::shared_ptr<const Checkpoint> checkpoint = confirmed_;
  co_return co_await find_mapped_ranges(pages_, checkpoint->map, range);
}

Task<Result<VolumeDifference>> LogStore::compare_volumes(BlockRange range, VolumeId base_id) {
  const std::shared_ptr<const Checkpoint> checkpoint = confirmed_;
  co_return co_await find_difference(pages_, checkpoint->map, range, base_id);
}

Task<Result<std::string>> LogStore::write_checkpoint(const CheckpointBatch& batch) {
  PAIRSTORE_CHECK(!unconfirmed_);
  array_->set_priority(batch.priority);
  while (true) {
    Result<std::string> root = co_await try_write_checkpoint(batch);
    if (root) {
      checkpoint_failures_.reset();
      co_return root;
    }
    if (root.error().code == ErrorCode::kStaleRequest) co_return root;
    record_checkpoint_failure(root.error());
    // The partner would fail in the same way, and reads can go on until disks return or are added.
    record_probe("store.checkpoint_blocked");
    environment_.logger.log_error(
        "writes wait until a checkpoint succeeds: {}; see 'pairstore disk list'",
        root.error().message);
    co_await sleep_for(environment_.runtime, kBlockedRetryDelay);
  }
}

Task<Result<std::string>> LogStore::try_write_checkpoint(const CheckpointBatch& batch) {
  uint64_t max_free_blocks = 0;
  int reclaims_without_gain = 0;
  bool has_run_out_of_space = false;
  while (true) {
    co_await wait_until_writable();
    const SpaceDemand demand = get_space_demand(batch);
    const SpacePlan plan = plan_checkpoint_space(log_, demand);
    const bool can_reclaim = reclaims_without_gain < kMaxReclaimsWithoutGain;
    if (can_reclaim && (!plan.has_space_for_batch || has_run_out_of_space)) {
      const Result<uint64_t> free_blocks = co_await reclaim_space(demand);
      if (!free_blocks && !free_blocks.error().is_retryable()) co_return forward_error(free_blocks);
      if (!free_blocks) continue;
      reclaims_without_gain = *free_blocks > max_free_blocks ? 0 : reclaims_without_gain + 1;
      max_free_blocks = std::max(max_free_blocks, *free_blocks);
      has_run_out_of_space = false;
      continue;
    }
    Result<std::string> root = co_await run_transaction(batch, plan);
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
  const uint64_t limit_blocks =
      get_allocation_limit(environment_.pool.get_pool().capacity_bytes) / kBlockSize;
  const uint64_t admissible_blocks =
      limit_blocks - std::min(limit_blocks, confirmed_->map.used_blocks);
  return {.batch_blocks = batch.writes.size(),
          .next_batch_blocks =
              std::max(batch.writes.size(), std::min(get_max_batch_blocks(), admissible_blocks)),
          .blob_blocks = divide_rounding_up(batch.metadata.size(), kBlockSize) +
                         confirmed_->manifest.pointers.size() + 1};
}

Task<> LogStore::wait_until_writable() {
  while (release_task_.is_running()) co_await release_condition_.wait();
  co_await array_->begin_checkpoint();
}

Task<Result<uint64_t>> LogStore::reclaim_space(SpaceDemand demand) {
  record_probe("store.reclaim_transaction");
  const Result<Bytes> metadata = co_await read_metadata();
  if (!metadata) co_return forward_error(metadata);
  const CheckpointBatch empty_batch{.metadata = *metadata};
  Result<std::string> root =
      co_await run_transaction(empty_batch, plan_reclaim_space(log_, demand));
  if (!root) co_return forward_error(root);
  co_await environment_.commit_root(std::move(*root));
  commit_transaction();
  while (release_task_.is_running()) co_await release_condition_.wait();
  co_return estimate_free_blocks(log_);
}

Task<Result<std::string>> LogStore::run_transaction(const CheckpointBatch& batch, SpacePlan plan) {
  log_.begin_transaction(plan.width);
  Result<Checkpoint> checkpoint = co_await append_checkpoint(batch, plan);
  const Status flushed = co_await array_->flush();
  if (!flushed) checkpoint = make_error(ErrorCode::kUnavailable, "{}", flushed.error().message);
  if (checkpoint) {
    record_probe("store.checkpoint_written");
    unconfirmed_ = std::move(*checkpoint);
    co_return encode_root(unconfirmed_->manifest, log_);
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
  const uint64_t capacity_blocks = environment_.pool.get_pool().capacity_bytes / kBlockSize;
  BlockMapWriter writer(pages_, confirmed_->map,
                        kFreedBlocksPerBatchBlock * get_max_batch_blocks());
  GarbageCollector collector(log_, writer, plan, damaged_segment_ids_, environment_.logger);
  co_await writer.apply_volume_operations(batch.volume_operations);
  Status status = co_await writer.zero_ranges(batch.zeroed_ranges);
  if (status) status = co_await writer.write_blocks(batch.writes);
  if (status) status = co_await writer.run_sweeps(capacity_blocks);
  if (status) status = co_await collector.collect_garbage();
  if (!status) co_return forward_error(status);
  co_return co_await writer.finish(tree_shape_);
}

Task<Result<Checkpoint>> LogStore::append_checkpoint(const CheckpointBatch& batch,
                                                     const SpacePlan& plan) {
  free_blob(log_, confirmed_->metadata);
  free_blob(log_, confirmed_->manifest);
  Result<BlockMapState> map = co_await update_block_map(batch, plan);
  if (!map) co_return forward_error(map);
  Result<Blob> metadata = co_await append_blob(log_, slicer_, batch.metadata);
  if (!metadata) co_return forward_error(metadata);
  log_.finish_stripes();
  co_await yield_to_event_loop(environment_.runtime);

  Checkpoint checkpoint{std::move(*map), std::move(*metadata)};
  const std::string contents = encode_manifest(checkpoint, log_);
  Result<Blob> manifest = co_await append_blob(log_, slicer_, view_as_bytes(contents));
  if (!manifest) co_return forward_error(manifest);
  checkpoint.manifest = std::move(*manifest);

  const size_t free_count = log_.get_free_segment_count_after_commit();
  if (free_count < plan.min_free_segments) {
    co_return make_error(ErrorCode::kNoSpace, "{} segments would be free, below the minimum of {}",
                         free_count, plan.min_free_segments);
  }
  co_return checkpoint;
}

void LogStore::record_checkpoint_failure(const Error& error) {
  if (!checkpoint_failures_) checkpoint_failures_ = {.first_time = environment_.runtime.get_time()};
  checkpoint_failures_->last_message = error.message;
}

void LogStore::commit_transaction() {
  PAIRSTORE_CHECK(unconfirmed_);
  const std::weak_ptr<const Checkpoint> previous = confirmed_;
  set_confirmed(*std::exchange(unconfirmed_, std::nullopt));
  array_->confirm_checkpoint();
  release_task_ = release_checkpoint(previous, log_.commit());
}

void LogStore::set_confirmed(Checkpoint checkpoint) {
  confirmed_ = std::shared_ptr<const Checkpoint>(new Checkpoint(std::move(checkpoint)),
                                                 [this](const Checkpoint* unused) {
                                                   delete unused;
                                                   release_condition_.notify_all();
                                                 });
}

Task<> LogStore::release_checkpoint(std::weak_ptr<const Checkpoint> previous,
                                    std::vector<SegmentId> removed_segment_ids) {
  while (!previous.expired()) {
    record_probe("store.release_waited_for_read");
    co_await release_condition_.wait();
  }
  co_await pages_.finish_transaction();
  for (const SegmentId segment_id : removed_segment_ids) {
    array_->delete_segment(segment_id);
    damaged_segment_ids_.erase(segment_id);
  }
  release_condition_.notify_all();
}

void LogStore::request_background_work() {
  const bool needs_relocation = std::ranges::any_of(log_.get_segments(), [&](const auto& segment) {
    return array_->get_segment_state(segment.first).needs_relocation &&
           !damaged_segment_ids_.contains(segment.first);
  });
  if (needs_relocation || confirmed_->map.has_sweep()) environment_.request_checkpoint();
}

Task<> LogStore::release_caches() {
  Clock& clock = environment_.runtime;
  const std::array tasks{reader_.release_cache(clock),
                         pages_.release_cache(clock, CachePriority::kLow),
                         pages_.release_cache(clock, CachePriority::kHigh)};
  for (const Task<>& task : tasks) co_await task;
}

void LogStore::handle_disk_state_change() { array_->handle_disk_state_change(); }

Task<std::vector<std::string>> LogStore::verify_contents() {
  return verify_checkpoint(pages_, *confirmed_);
}

uint64_t LogStore::get_used_bytes() const { return confirmed_->map.used_blocks * kBlockSize; }

StoreUsage LogStore::get_usage() const {
  return {.used_bytes = get_used_bytes(), .degraded_bytes = array_->get_degraded_bytes()};
}

std::string LogStore::get_checkpoint_obstacle() const {
  if (!array_->has_write_quorum()) return "too few data disks are available";
  if (!checkpoint_failures_) return "";
  const Duration duration = environment_.runtime.get_time() - checkpoint_failures_->first_time;
  return duration >= kMinReportedFailureDuration ? checkpoint_failures_->last_message : "";
}

std::shared_ptr<const LossReport> LogStore::get_loss_report() const {
  return std::make_shared<LossReport>();
}

uint64_t LogStore::get_volume_used_bytes(VolumeId volume_id) const {
  return confirmed_->map.get_mapped_blocks(volume_id) * kBlockSize;
}

}  // namespace pairstore
