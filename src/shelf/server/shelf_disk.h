#pragma once

#include "protocol/shelf_label.pb.h"
#include "runtime/runtime.h"
#include "shelf/server/monitored_disk_file.h"
#include "shelf/server/slot_pair.h"

namespace pairstore {

inline constexpr uint64_t kDiskLabelSize = 2 * kBlockSize;

// What the cluster file says about one disk.
struct ShelfDiskConfig {
  std::string path;
  std::string pool_name;
  std::string shelf_name;
  uint32_t disk_index = 0;
  uint64_t size_bytes = 0;  // Without the label.
  Duration stall_timeout{};
};

// A disk file and its label. Offsets count from the end of the label.
class ShelfDisk {
 public:
  ShelfDisk(Runtime& runtime, ShelfDiskConfig config, Result<std::unique_ptr<DiskFile>> file);

  // Reads the label, or labels an empty disk. Sets the status. Calling it again has an effect only
  // after an I/O error.
  Task<> load_label();
  // Sets the status. Does nothing unless the label is loaded, so a foreign file is never written.
  Task<> write_label(proto::Reservation reservation);
  // The same for a new disk ID, which makes the owner rebuild the disk's contents.
  Task<> assign_new_id();

  // These three require a loaded label.
  void read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete);
  void write(uint64_t offset, ByteSpan data, Durability durability, Callback<Status> on_complete);
  void sync(Callback<Status> on_complete);

  // See MonitoredDiskFile.
  void clear_write_failure();
  Task<> wait_until_idle();

  // An error if the disk is failed or stalled.
  [[nodiscard]] Status get_status() const;
  [[nodiscard]] Status check_progress() const;
  [[nodiscard]] const ShelfDiskConfig& get_config() const { return config_; }
  // Empty until the label is loaded.
  [[nodiscard]] const proto::DiskLabel& get_label() const { return label_; }
  // Adds the path and the operator's next step to a problem with the file's content.
  [[nodiscard]] std::unexpected<Error> make_content_error(std::string_view problem) const;

 private:
  [[nodiscard]] bool is_label_loaded() const { return label_.disk_id() != 0; }
  Task<Status> read_or_create_label();
  // Returns an empty label for an empty disk.
  Result<proto::DiskLabel> parse_label(ByteSpan file_prefix);
  Task<Status> store_label(proto::DiskLabel label);
  void set_status(Status status);

  Runtime& runtime_;
  ShelfDiskConfig config_;
  std::optional<MonitoredDiskFile> file_;  // Empty if the file could not be opened.
  SlotPair label_slots_;
  proto::DiskLabel label_;
  Status status_;
};

}  // namespace pairstore
