#pragma once

#include "base/task_set.h"
#include "protocol/shelf_label.pb.h"
#include "runtime/runtime.h"
#include "shelf/server/monitored_disk_file.h"
#include "shelf/server/slot_pair.h"

namespace pairstore {

inline constexpr SlotPair::Magic kLabelMagic{'P', 'S', 'T', 'L', 'A', 'B', 'E', 'L'};
inline constexpr uint64_t kDiskLabelSize = 2 * kBlockSize;

// Returns the label in the first kDiskLabelSize bytes of a disk, or nullopt if they hold none.
std::optional<proto::DiskLabel> parse_disk_label(ByteSpan label_slots);

// Fails unless the request covers whole blocks within a disk of size_bytes, whose file is path.
Status check_transfer_range(uint64_t offset, uint64_t length, uint64_t size_bytes,
                            std::string_view path);

// What the cluster file says about one disk.
struct ShelfDiskConfig {
  std::string path;
  std::string pool_name;
  std::string shelf_name;
  uint32_t disk_index = 0;
  // Without the label. A labelled data disk keeps the size that it has.
  uint64_t size_bytes = 0;
  DiskAllocation allocation = DiskAllocation::kSparse;
  Duration stall_timeout{};
  bool is_device = false;       // An empty device is not labelled: only `disk format` does that.
  bool may_take_spare = false;  // A spare's label is replaced by one for this disk.
  uint64_t installation_number = 0;  // Of a device. See DiskLabel.
};

// A disk file and its label. Offsets count from the end of the label.
class ShelfDisk {
 public:
  using LabelChange = std::function<void(proto::DiskLabel&)>;

  // on_file_change is called if the file turns out to be overwritten or replaced while it is open,
  // or if it fails outside any request.
  ShelfDisk(Runtime& runtime, ShelfDiskConfig config, Result<std::unique_ptr<DiskFile>> file,
            CompletionHistory& history, Callback<> on_file_change);

  // Reads the label, or labels an empty disk. Sets the status. Calling it again has an effect only
  // after an I/O error or on_file_change.
  Task<> load_label();
  // Sets the status. Does nothing unless the label is loaded and accepted, so a foreign file is
  // never written.
  Task<> write_label(LabelChange change);
  // Gives the disk a new ID, which makes the owner rebuild its contents. Sets the status.
  Task<> assign_new_id();
  // Extends the disk unless it has size_bytes already. Requires a working disk.
  Task<Status> grow(uint64_t size_bytes);
  // Grows a working log disk to size_bytes, or refuses it until the next set_membership_status().
  Task<> require_log_size(uint64_t size_bytes);
  // Shrinks an empty disk that its file system cannot hold to size_bytes, and has no effect on any
  // other. The next load_label() allocates it.
  void shrink_if_unallocated(uint64_t size_bytes);
  // Unless status is a success, the disk counts as failed until the next call.
  void set_membership_status(Status status);
  // Starts to check that the file is still the one that was opened and written.
  void start_verification();

  // read, write, sync and allocate_space require a working disk.
  void read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete);
  void write(uint64_t offset, ByteSpan data, Durability durability, Callback<Status> on_complete);
  // Also advances the label's write generation, and passes it to on_complete.
  void sync(Callback<Result<uint64_t>> on_complete);
  // Advances the label's write generation and applies change. Nobody else sees a failure, so it
  // fails the disk and calls on_file_change.
  Task<Result<uint64_t>> write_marker(LabelChange change = nullptr);
  // See DiskFile. Only the first call has an effect.
  void allocate_space();

  // See MonitoredDiskFile. A failure of the disk also revokes the session.
  void admit_session(SessionKey session, std::span<DataThreadFiles* const> threads);
  void revoke_session();
  void clear_write_failure();
  Task<> wait_until_idle();

  // Waits for operation, which does I/O only on this disk. A data disk that stalls for
  // timeout_count times stall_timeout is isolated instead: it counts as stalled until
  // try_end_isolation(), and operation continues in the background. on_file_change is called once
  // all its I/O has finished. Requires !is_isolated().
  Task<> await_or_isolate(Task<> operation, int timeout_count = 1);
  // Returns true if the disk was isolated, and its I/O has finished.
  bool try_end_isolation();
  [[nodiscard]] bool is_isolated() const { return !isolation_status_; }

  // An error if the disk is failed or stalled.
  [[nodiscard]] Status get_status() const;
  [[nodiscard]] Status check_progress() const;
  [[nodiscard]] const ShelfDiskConfig& get_config() const { return config_; }
  [[nodiscard]] uint64_t get_size() const;
  [[nodiscard]] bool is_open() const { return file_.has_value(); }
  [[nodiscard]] bool is_label_loaded() const { return label_.disk_id() != 0; }
  // True once an owner has asked for a sync, which it does only for a disk that it has adopted.
  [[nodiscard]] bool has_been_synced() const { return has_been_synced_; }
  [[nodiscard]] bool is_empty_without_space() const { return is_empty_without_space_; }
  // Empty until the label is loaded.
  [[nodiscard]] const proto::DiskLabel& get_label() const { return label_; }
  // Adds the path and the operator's next step to a problem with the file's content.
  [[nodiscard]] std::unexpected<Error> make_content_error(std::string_view problem) const;

 private:
  Task<Status> read_or_create_label();
  Task<Status> create_label();
  // Returns an empty label for an empty file, and for a spare that this disk may take.
  Result<proto::DiskLabel> parse_label(ByteSpan file_prefix);
  // Returns false if the file is no log disk, or has size_bytes already.
  Result<bool> extend_log(uint64_t size_bytes);
  [[nodiscard]] Status make_size_error() const;
  [[nodiscard]] Status check_size(const proto::DiskLabel& label) const;
  // Verifies the stored label, and then writes it with change applied, unless change is null.
  Task<Status> update_label(LabelChange change);
  Task<Result<uint64_t>> advance_write_generation(LabelChange change = nullptr);
  Task<Status> verify_label();
  Task<Status> store_label(proto::DiskLabel label);
  Task<> run_sync(Callback<Result<uint64_t>> on_complete);
  Task<> run_verification();
  Task<> finish_operation(Task<> operation);
  void set_status(Status status);

  Runtime& runtime_;
  ShelfDiskConfig config_;
  Callback<> on_file_change_;
  std::optional<MonitoredDiskFile> file_;  // Empty if the file could not be opened.
  SlotPair label_slots_;
  proto::DiskLabel label_;
  Status status_;
  Status membership_status_;
  Status isolation_status_;
  bool is_space_allocated_ = false;
  bool has_been_synced_ = false;
  bool is_empty_without_space_ = false;  // As of the last attempt to load the label.
  bool is_updating_label_ = false;
  size_t label_update_count_ = 0;  // Running and waiting.
  Condition label_condition_;
  TaskSet background_tasks_;
  Task<> awaited_operation_;  // Of await_or_isolate().
};

}  // namespace pairstore
