// A durable copy of the journal ring on the controller's own device. See "Local logs" in
// docs/takeover.md, and docs/formats/journal.md for the layout.
#pragma once

#include "base/lifetime_guard.h"
#include "base/logger.h"
#include "config/cluster_config.h"
#include "journal/journal_ring.h"
#include "journal/log_threads.h"
#include "runtime/condition.h"
#include "runtime/latency_estimator.h"
#include "runtime/runtime.h"

namespace pairstore {

std::string get_local_log_path(const PoolLocator& pool, size_t controller_index);

// Writes one batch at a time, so batches grow with the load, and no write can land after a later
// one. A batch rewrites the last block of its predecessor with the same records.
class LocalLog {
 public:
  // Opens no file.
  LocalLog(Runtime& runtime, std::string path, JournalRing& ring, const LogThreads& threads,
           Logger logger);
  LocalLog(const LocalLog&) = delete;
  LocalLog& operator=(const LocalLog&) = delete;
  ~LocalLog();

  // Creates the file and writes its holes, so that no batch has to allocate space. Blocks.
  void allocate_file();
  // True if a power loss would erase the file.
  [[nodiscard]] bool is_in_memory() const { return is_in_memory_; }
  // Reads the header unless that has succeeded before. Returns false after an error or timeout.
  Task<bool> load_header(Duration timeout);

  // The random ID by which the mailbox names this file, or 0 if that is unknown or the file is
  // gone.
  [[nodiscard]] uint64_t get_id() const { return header_.log_id; }
  // Call if the file may hold records that no other copy continues.
  void revoke_id();
  // A committed position up to which the file has held every record that no checkpoint had freed.
  // It lags by a few batches.
  [[nodiscard]] const JournalPosition& get_committed_position() const { return header_.committed; }
  // Reads whole blocks that do not wrap. Fails with kTimeout if the device does not answer.
  Task<Status> read_blocks(Duration timeout, uint64_t offset, MutableByteSpan destination);

  // Starts to copy the ring. If is_current is set, the file has every record up to the head.
  // on_change is called when the durable offset or the failure has changed.
  void start(bool is_current, Callback<> on_change);
  void stop();
  // Starts a batch with the new records, or adds them to the next one.
  void write_records(const JournalPosition& committed);
  // Stores committed in the header within 10 ms, if the file holds it. Starts no batch.
  void record_commit(const JournalPosition& committed);

  // The file holds every live record before this offset. 0 until the first batch is durable.
  [[nodiscard]] uint64_t get_durable_offset() const { return durable_offset_; }
  // Empty unless the last operation has failed.
  [[nodiscard]] const std::string& get_failure() const { return failure_; }
  [[nodiscard]] Duration get_mean_latency() const { return latency_.get_mean(); }

 private:
  struct Header {
    std::array<char, 8> magic;
    uint32_t format_version;
    uint32_t crc;  // Of the header with 0 in this member.
    uint64_t ring_size;
    uint64_t log_id;
    JournalPosition committed;
  };
  static_assert(FixedLayout<Header> && sizeof(Header) == 64);

  struct Batch {
    uint64_t end_offset = 0;
    TimePoint start_time;
    size_t pending_count = 0;
    bool is_void = false;  // A write has failed, or stop() was called.
  };

  struct FileWrite {
    uint64_t file_offset;
    ByteSpan bytes;
  };

  [[nodiscard]] bool try_open_file();
  void start_header_read();
  void handle_header(const Result<ByteSpan>& block);
  void start_writes();
  void update_header_commit();
  void write_header();
  void write_batch();
  // Returns false if the log thread cannot open the file.
  [[nodiscard]] bool try_share_file(WorkerLoop& thread);
  // Writes up to block_end_offset, and verifies the records up to the batch's end.
  void post_batch(WorkerLoop& thread, uint64_t begin_offset, uint64_t block_end_offset);
  // Returns the writes that copy a range of whole blocks.
  [[nodiscard]] std::vector<FileWrite> list_writes(uint64_t begin_offset,
                                                   uint64_t end_offset) const;
  void handle_damage();
  void handle_batch_write(const Status& status);
  void record_failure(const Error& error);

  Runtime& runtime_;
  std::string path_;
  bool is_in_memory_;
  JournalRing& ring_;
  const LogThreads& threads_;
  Logger logger_;
  Callback<> on_change_;  // Null while stopped.
  Header header_{};
  bool is_header_loaded_ = false;
  bool is_header_pending_ = false;  // A read or a write.
  // No batch may start before the header is written, because the stored one may be of another
  // history.
  bool is_header_outdated_ = false;
  // Even without new records: to replace what follows the head, or to show that a failure is over.
  bool is_batch_needed_ = false;
  bool is_id_revoked_ = false;
  TimePoint next_header_time_;
  JournalPosition committed_;
  uint64_t durable_offset_ = 0;
  Batch batch_;
  std::string failure_;
  LatencyEstimator latency_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> header_timer_;
  Condition condition_;
  std::unique_ptr<DiskFile> file_;
  std::unique_ptr<DiskFile> thread_file_;  // A handle of file_ for the log thread.
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
