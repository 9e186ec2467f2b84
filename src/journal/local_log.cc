#include "journal/local_log.h"

#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "journal/journal_region.h"

namespace pairstore {
namespace {

constexpr std::array<char, 8> kLocalLogMagic{'P', 'S', 'L', 'O', 'C', 'L', 'O', 'G'};
constexpr uint32_t kLocalLogFormatVersion = 1;
// Bounds the time for which verifying and copying a batch holds a thread.
constexpr uint64_t kMaxBatchSize = 4 * kMiB;
constexpr uint64_t kMaxBatchWriteSize = kMiB;
// Damage to a later record than the header's equals a torn batch.
constexpr Duration kHeaderInterval = std::chrono::milliseconds(10);
constexpr Duration kLocalRetryDelay = std::chrono::milliseconds(100);
// LatencyEstimator clips a sample to twice its timeout.
constexpr Duration kMinLatencyTimeout = std::chrono::milliseconds(50);

Durability get_batch_durability() {
  return is_mutation_enabled("local-log-sync") ? Durability::kVolatile : Durability::kDurable;
}

template <typename Header>
uint32_t compute_log_header_crc(Header header) {
  header.crc = 0;
  return compute_crc32c(view_struct_bytes(header));
}

// The file may not exist yet, or be a symbolic link to another file system.
bool is_file_in_memory(const FileSystem& files, const std::string& path) {
  return files.is_in_memory(path).value_or(
      files.is_in_memory(path.substr(0, path.rfind('/'))).value_or(false));
}

}  // namespace

std::string get_local_log_path(const PoolLocator& pool, size_t controller_index) {
  return fmt::format("{}/{}.log", pool.get_pair().controllers[controller_index].directory,
                     pool.get_pool().name);
}

LocalLog::LocalLog(Runtime& runtime, std::string path, JournalRing& ring, const LogThreads& threads,
                   Logger logger)
    : runtime_(runtime),
      path_(std::move(path)),
      is_in_memory_(is_file_in_memory(runtime, path_)),
      ring_(ring),
      threads_(threads),
      logger_(std::move(logger)),
      latency_(kMinLatencyTimeout),
      retry_timer_(runtime.create_timer([this] { start_writes(); })),
      header_timer_(runtime.create_timer([this] { update_header_commit(); })),
      condition_(runtime) {}

LocalLog::~LocalLog() {
  if (thread_file_) threads_.find_log_thread()->run_on_worker([this] { thread_file_.reset(); });
}

void LocalLog::allocate_file() {
  if (try_open_file()) file_->allocate_space();
}

bool LocalLog::try_open_file() {
  if (file_) return true;
  const uint64_t size_bytes = kBlockSize + ring_.get_capacity();
  Result<std::unique_ptr<DiskFile>> file = runtime_.open_disk_file(path_, size_bytes);
  const Status status =
      file ? (*file)->extend(size_bytes, DiskAllocation::kSparse) : forward_error(file);
  if (!status) {
    record_failure(status.error());
    return false;
  }
  file_ = std::move(*file);
  return true;
}

Task<bool> LocalLog::load_header(Duration timeout) {
  start_header_read();
  co_await condition_.wait_until([this] { return is_header_loaded_ || !is_header_pending_; },
                                 timeout);
  co_return is_header_loaded_;
}

void LocalLog::start_header_read() {
  if (is_header_loaded_ || is_header_pending_ || !try_open_file()) return;
  is_header_pending_ = true;
  file_->read(0, kBlockSize, [this](const Result<ByteSpan>& block) { handle_header(block); });
}

void LocalLog::handle_header(const Result<ByteSpan>& block) {
  is_header_pending_ = false;
  condition_.notify_all();
  if (!block) {
    record_failure(block.error());
    return;
  }
  ByteSpan bytes = *block;
  const Header stored = consume_struct<Header>(bytes).value_or(Header());
  if (stored.magic == kLocalLogMagic && stored.format_version > kLocalLogFormatVersion &&
      stored.crc == compute_log_header_crc(stored)) {
    record_failure(make_error(ErrorCode::kFailedPrecondition,
                              "{} has format version {}, but this release reads version {}; run "
                              "the release that wrote it",
                              path_, stored.format_version, kLocalLogFormatVersion)
                       .error());
    return;
  }
  is_header_loaded_ = true;
  header_ = stored;
  // start() has preceded this read, and the stored position can be of an earlier pool.
  if (is_header_outdated_) header_.committed = {};
  if (stored.magic != kLocalLogMagic || stored.crc != compute_log_header_crc(stored) ||
      stored.ring_size != ring_.get_capacity() || is_id_revoked_) {
    revoke_id();
  }
  start_writes();
}

void LocalLog::revoke_id() {
  is_id_revoked_ = true;
  if (!is_header_loaded_) return;
  header_ = {.magic = kLocalLogMagic,
             .format_version = kLocalLogFormatVersion,
             .ring_size = ring_.get_capacity(),
             .log_id = generate_journal_id(runtime_)};
  is_header_outdated_ = true;
  if (!is_header_pending_) write_header();
}

Task<Status> LocalLog::read_blocks(Duration timeout, uint64_t offset, MutableByteSpan destination) {
  // The read can outlive this task, and so destination.
  const auto result = std::make_shared<std::optional<Result<Bytes>>>();
  file_->read(kBlockSize + (offset % ring_.get_capacity()), destination.size(),
              [this, result](const Result<ByteSpan>& bytes) {
                *result = bytes ? Result<Bytes>(copy_bytes(*bytes)) : forward_error(bytes);
                condition_.notify_all();
              });
  co_await condition_.wait_until([&] { return result->has_value(); }, timeout);
  const Result<Bytes> bytes = std::move(*result).value_or(
      make_error(ErrorCode::kTimeout, "no read of {} within {} s", path_, to_seconds(timeout)));
  if (!bytes) co_return forward_error(bytes);
  copy_into(destination, *bytes);
  co_return Status();
}

void LocalLog::start(bool is_current, Callback<> on_change) {
  stop();
  on_change_ = std::move(on_change);
  committed_ = {};
  if (is_current) {
    durable_offset_ = ring_.get_head().offset;
  } else {
    header_.committed = {};
    is_batch_needed_ = true;
    is_header_outdated_ = true;
  }
  retry_timer_->start(Duration::zero());
}

void LocalLog::stop() {
  on_change_ = nullptr;
  batch_.is_void = true;
  durable_offset_ = 0;
}

void LocalLog::write_records(const JournalPosition& committed) {
  if (!retry_timer_->is_pending()) start_writes();
  record_commit(committed);
}

void LocalLog::record_commit(const JournalPosition& committed) {
  if (committed.offset <= durable_offset_) committed_ = committed;
  if (!header_timer_->is_pending()) update_header_commit();
}

void LocalLog::start_writes() {
  if (!on_change_) return;
  if (!is_header_loaded_) {
    start_header_read();
    return;
  }
  if (header_.log_id == 0) return;
  if (const Status status = file_->check_path(); !status) {
    record_failure(status.error());
    return;
  }
  // The next batch omits the record that ends at the tail, so only the header can show a recovery
  // that the file is no copy from before that checkpoint.
  if (batch_.pending_count == 0 &&
      std::max(durable_offset_, header_.committed.offset) < ring_.get_tail().offset) {
    header_.committed = ring_.get_tail();
    is_header_outdated_ = true;
  }
  if (is_header_outdated_) {
    if (!is_header_pending_) write_header();
    return;
  }
  if (batch_.pending_count == 0 &&
      (durable_offset_ < ring_.get_head().offset || is_batch_needed_)) {
    write_batch();
  }
}

void LocalLog::update_header_commit() {
  if (!on_change_ || header_.log_id == 0 || is_header_pending_ || is_header_outdated_ ||
      committed_.offset <= header_.committed.offset) {
    return;
  }
  if (const Duration delay = next_header_time_ - runtime_.get_wake_time();
      delay > Duration::zero()) {
    header_timer_->start(delay);
    return;
  }
  header_.committed = committed_;
  write_header();
}

void LocalLog::write_header() {
  header_.crc = compute_log_header_crc(header_);
  Bytes block(kBlockSize, std::byte{0});
  copy_into(block, view_struct_bytes(header_));
  is_header_pending_ = true;
  next_header_time_ = runtime_.get_wake_time() + kHeaderInterval;
  file_->write(0, block, Durability::kDurable, [this, written = header_](const Status& status) {
    is_header_pending_ = false;
    if (!status) {
      record_failure(status.error());
    } else if (written.log_id != header_.log_id || written.committed != header_.committed) {
      write_header();
    } else if (std::exchange(is_header_outdated_, false)) {
      start_writes();
    } else {
      update_header_commit();
    }
  });
}

void LocalLog::write_batch() {
  const uint64_t begin_offset =
      align_down(std::max(durable_offset_, ring_.get_tail().offset), kBlockSize);
  uint64_t end_offset = std::min(ring_.get_head().offset, begin_offset + kMaxBatchSize);
  // The blocks of a padding whose parity is not stored yet are left to the next batch.
  if (const uint64_t stable_offset = ring_.get_stable_offset();
      stable_offset < ring_.get_head().offset) {
    const uint64_t limit = align_down(stable_offset, kBlockSize);
    if (limit <= std::max(durable_offset_, begin_offset) + sizeof(RecordHeader)) return;
    end_offset = std::min(end_offset, limit - sizeof(RecordHeader));
  }
  // The file must not continue the chain with a record of an earlier pool in its directory.
  const uint64_t block_end_offset =
      std::min(align_up(end_offset + sizeof(RecordHeader), kBlockSize),
               align_down(ring_.get_tail().offset, kBlockSize) + ring_.get_capacity());
  batch_ = {.end_offset = end_offset, .start_time = runtime_.get_time()};
  if (threads_.is_active_for_batch(end_offset - begin_offset) &&
      try_share_file(*threads_.find_log_thread())) {
    post_batch(*threads_.find_log_thread(), begin_offset, block_end_offset);
    return;
  }
  if (!ring_.verify_records(begin_offset, end_offset)) {
    handle_damage();
    return;
  }
  for (const FileWrite& write : list_writes(begin_offset, block_end_offset)) {
    ++batch_.pending_count;
    file_->write(write.file_offset, write.bytes, get_batch_durability(),
                 [this](const Status& status) { handle_batch_write(status); });
  }
}

bool LocalLog::try_share_file(WorkerLoop& thread) {
  if (thread_file_) return true;
  thread.run_on_worker([&] {
    auto file = thread.get_runtime().duplicate_disk_file(*file_);
    if (file) thread_file_ = std::move(*file);
  });
  return thread_file_ != nullptr;
}

void LocalLog::post_batch(WorkerLoop& thread, uint64_t begin_offset, uint64_t block_end_offset) {
  record_probe("log_thread.wrote_local_log");
  // The loop appends to the head's block meanwhile, so the thread gets a copy from there on.
  const uint64_t copy_offset =
      std::min(align_down(ring_.get_head().offset, kBlockSize), block_end_offset);
  std::vector<FileWrite> writes = list_writes(begin_offset, copy_offset);
  std::vector<Bytes> copies;
  for (const FileWrite& write : list_writes(copy_offset, block_end_offset)) {
    writes.push_back({write.file_offset, copies.emplace_back(copy_bytes(write.bytes))});
  }
  batch_.pending_count = writes.size();
  ring_.post_verification(
      thread, begin_offset, begin_offset, batch_.end_offset,
      [this, &thread, begin_offset, writes = std::move(writes), copies = std::move(copies),
       lifetime = lifetime_.make_observer()](bool is_intact) {
        if (!is_intact) {
          thread.post_to_parent([this, lifetime, begin_offset] {
            if (lifetime.expired()) return;
            batch_.pending_count = 0;
            std::ignore = ring_.verify_records(begin_offset, batch_.end_offset);
            handle_damage();
          });
          return;
        }
        for (const FileWrite& write : writes) {
          thread_file_->write(write.file_offset, write.bytes, get_batch_durability(),
                              [this, &thread, lifetime](const Status& status) {
                                thread.post_to_parent([this, lifetime, status] {
                                  if (!lifetime.expired()) handle_batch_write(status);
                                });
                              });
        }
      });
}

std::vector<LocalLog::FileWrite> LocalLog::list_writes(uint64_t begin_offset,
                                                       uint64_t end_offset) const {
  std::vector<FileWrite> writes;
  for (uint64_t offset = begin_offset; offset < end_offset; offset += writes.back().bytes.size()) {
    writes.push_back(
        {kBlockSize + (offset % ring_.get_capacity()),
         ring_.get_contiguous_bytes(offset, std::min(end_offset, offset + kMaxBatchWriteSize))});
  }
  return writes;
}

void LocalLog::handle_damage() {
  record_probe("local_log.meets_damage");
  retry_timer_->start(kLocalRetryDelay);
}

void LocalLog::handle_batch_write(const Status& status) {
  --batch_.pending_count;
  if (!status) {
    batch_.is_void = true;
    record_failure(status.error());
  }
  if (batch_.pending_count > 0) return;
  if (!batch_.is_void) {
    latency_.add_sample(runtime_.get_time() - batch_.start_time);
    durable_offset_ = batch_.end_offset;
    is_batch_needed_ = false;
    if (!std::exchange(failure_, {}).empty()) logger_.log_info("{} works again", path_);
  }
  const bool has_progress = !batch_.is_void;
  if (!retry_timer_->is_pending()) start_writes();
  if (has_progress) on_change_();
}

void LocalLog::record_failure(const Error& error) {
  record_probe("local_log.failed");
  if (std::exchange(failure_, error.message).empty()) {
    logger_.log_error("the local log has failed: {}", error.message);
  }
  is_batch_needed_ = true;
  // The records in a removed or truncated file are lost.
  if (file_ && !file_->check_intact()) header_.log_id = 0;
  if (!on_change_) return;
  retry_timer_->start(kLocalRetryDelay);
  on_change_();
}

}  // namespace pairstore
