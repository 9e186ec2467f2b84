#pragma once

#include <cstdio>
#include <map>

#include "store_driver.h"

namespace pairstore {

// Data disks as temporary local files, without shelves or a network.
class FileDiskArray final : public DiskArray {
 public:
  FileDiskArray() = default;  // Without disks.

  FileDiskArray(FileSystem& file_system, const PoolConfig& pool, const std::string& directory) {
    for (uint16_t shelf = 0; shelf < kShelfCount; ++shelf) {
      for (size_t slot = 0; slot < pool.data_disks_per_shelf; ++slot) {
        const std::string path =
            fmt::format("{}/store-{}-{}-{}.disk", directory, getpid(), shelf, slot);
        files_[{shelf, static_cast<uint16_t>(slot)}] =
            get_value_or_exit(file_system.open_disk_file(path, pool.data_disk_size_bytes));
        paths_.push_back(path);
      }
    }
  }

  ~FileDiskArray() override {
    for (const std::string& path : paths_) std::remove(path.c_str());
  }

  [[nodiscard]] const auto& get_files() const { return files_; }
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }
  [[nodiscard]] uint64_t get_read_count() const { return read_count_; }

  [[nodiscard]] DiskState get_disk_state(DiskAddress disk) const override {
    if (!files_.contains(disk)) return {};
    return {.is_available = true,
            .disk_id = 1 + disk.shelf_index + (kShelfCount * disk.slot_index),
            .size_bytes = files_.at(disk)->get_size()};
  }

  void read(DiskAddress disk, uint64_t offset, size_t length,
            Callback<Result<ByteSpan>> on_complete) override {
    ++read_count_;
    files_.at(disk)->read(offset, length, std::move(on_complete));
  }

  void write(DiskAddress disk, uint64_t offset, std::span<const ByteSpan> parts,
             Durability durability, Callback<Status> on_complete) override {
    ByteSpan data = parts.front();
    if (parts.size() > 1) {
      joined_parts_.clear();
      for (const ByteSpan part : parts) append_bytes(joined_parts_, part);
      data = joined_parts_;
    }
    written_bytes_ += data.size();
    files_.at(disk)->write(offset, data, durability, std::move(on_complete));
  }

  void sync(DiskAddress disk, Callback<Status> on_complete) override {
    files_.at(disk)->sync(std::move(on_complete));
  }

 private:
  std::map<DiskAddress, std::unique_ptr<DiskFile>> files_;
  std::vector<std::string> paths_;
  Bytes joined_parts_;
  uint64_t written_bytes_ = 0;
  uint64_t read_count_ = 0;
};

}  // namespace pairstore
