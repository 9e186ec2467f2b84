#pragma once

#include <functional>
#include <map>
#include <string>

#include "runtime/file_system.h"
#include "simulation/runtime/event_loop.h"
#include "simulation/runtime/simulated_file.h"

namespace pairstore::simulation {

struct DiskConditions {
  // Drawn per operation, so concurrent operations complete in any order.
  DurationRange latency{std::chrono::microseconds(50), std::chrono::microseconds(200)};
  // Unless 0, the reads and writes of all files first pass one FIFO queue of this rate.
  uint64_t bytes_per_second = 0;
  // Only files whose path contains this string pass that queue.
  std::string limited_path_substring;
  double read_failure_probability = 0;
  // Every read that overlaps this range of file offsets fails.
  uint64_t unreadable_begin_offset = 0;
  uint64_t unreadable_end_offset = 0;
  // A failed write may have been applied, without being durable.
  double write_failure_probability = 0;
  // Also applies to durable writes. A failed sync loses unsynced writes of its file.
  double sync_failure_probability = 0;
  // Only volatile writes are lost or misdirected, and they report success. A misdirected write goes
  // to the offset of the previous volatile write.
  double lost_write_probability = 0;
  double misdirected_write_probability = 0;
  // Only files whose path contains this string fail.
  std::string failing_path_substring;
};

using StorageSnapshot = std::map<std::string, FileSnapshot>;

// The files of one machine. Directories are implicit.
class Storage {
 public:
  using WriteObserver =
      std::function<void(const std::string& path, uint64_t offset, ByteSpan data)>;

  explicit Storage(Scheduler& scheduler) : scheduler_(scheduler) {}

  DiskConditions& get_conditions() { return conditions_; }
  // No DiskFile operation completes while the storage is stalled.
  void set_stalled(bool is_stalled);
  // observer is called when a DiskFile write changes its file.
  void set_write_observer(WriteObserver observer) { write_observer_ = std::move(observer); }
  // Attaches tag to the next DiskFile::write() call. The observer can get it; the default is 0.
  void tag_next_write(uint64_t tag) { next_write_tag_ = tag; }
  [[nodiscard]] uint64_t get_observed_write_tag() const { return observed_write_tag_; }

  // Returns the total length of the DiskFile reads of path.
  [[nodiscard]] uint64_t get_read_bytes(const std::string& path) { return read_bytes_[path]; }

  [[nodiscard]] std::vector<std::string> list_paths() const;
  // path must exist.
  SimulatedFile& get_file(const std::string& path) { return *files_.at(path); }
  StorageSnapshot take_snapshot();

  // The remove and restore functions do not affect handles that are already open.
  void remove_file(const std::string& path) { files_.erase(path); }
  void remove_all_files() { files_.clear(); }
  void restore_file(const std::string& path, const FileSnapshot& snapshot);
  void restore_snapshot(const StorageSnapshot& snapshot);

  // Until clear_substitutes(), opening path as a disk opens a copy of contents, whose path ends
  // with kSubstituteSuffix. Everything else still accesses the original file.
  static constexpr std::string_view kSubstituteSuffix = ".substitute";
  void set_substitute(const std::string& path, FileSnapshot contents) {
    substitutes_[path] = std::move(contents);
  }
  void clear_substitutes() { substitutes_.clear(); }

 private:
  friend class Machine;
  friend class Process;
  class OpenFile;
  class Mapping;

  Result<std::unique_ptr<DiskFile>> open_disk_file(EventLoop& loop, const std::string& path,
                                                   uint64_t size_if_created);
  static std::unique_ptr<DiskFile> duplicate_disk_file(EventLoop& loop, const DiskFile& file);
  std::unique_ptr<MappedRegion> map_file(const std::string& path, uint64_t offset, size_t length);
  void close_files(const EventLoop& loop);
  void lose_unsynced_writes();
  // Returns the time until the device has transferred length more bytes.
  Duration enqueue_transfer(const std::string& path, size_t length);
  Status draw_status(const std::string& path, double failure_probability);

  Scheduler& scheduler_;
  DiskConditions conditions_;
  Duration transfer_end_time_{};
  bool is_stalled_ = false;
  WriteObserver write_observer_;
  uint64_t next_write_tag_ = 0;
  uint64_t observed_write_tag_ = 0;
  std::map<std::string, std::shared_ptr<SimulatedFile>> files_;
  std::map<std::string, uint64_t> read_bytes_;
  StorageSnapshot substitutes_;
  std::vector<OpenFile*> open_files_;
};

}  // namespace pairstore::simulation
