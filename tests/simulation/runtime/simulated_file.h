#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "simulation/runtime/random.h"

namespace pairstore::simulation {

// Immutable and shared between files and snapshots. A null page is all zeroes.
using Page = std::shared_ptr<const std::array<std::byte, kBlockSize>>;

struct FileSnapshot {
  uint64_t size = 0;
  std::map<uint64_t, Page> pages;  // By page index.
};

// The sparse contents of a file, and the older page versions that a power loss can bring back.
class SimulatedFile {
 public:
  explicit SimulatedFile(FileSnapshot contents) : contents_(std::move(contents)) {}
  SimulatedFile(const SimulatedFile&) = delete;
  SimulatedFile& operator=(const SimulatedFile&) = delete;
  ~SimulatedFile();

  [[nodiscard]] uint64_t get_size() const { return contents_.size; }
  // Durable at once. Requires that the file is not mapped.
  void extend(uint64_t size) { contents_.size = std::max(contents_.size, size); }
  FileSnapshot take_snapshot();

  // The *_bytes functions take any alignment, and their changes are durable at once.
  Bytes read_bytes(uint64_t offset, size_t length);
  void overwrite_bytes(uint64_t offset, ByteSpan data);
  void corrupt_bytes(uint64_t offset, size_t length = 1);

  // offset and the size of data are multiples of kBlockSize. The pages become unsynced.
  void write_pages(uint64_t offset, ByteSpan data);
  // Increases with each page write.
  [[nodiscard]] uint64_t get_version() const { return version_; }
  void sync_through_version(uint64_t version);
  void sync_range(uint64_t offset, size_t length);
  // Replaces each unsynced sector, or page if the file is mapped, by one of its versions.
  void lose_unsynced_writes(Random& random);

  // Extends the file if necessary. The memory lives as long as the file.
  MutableByteSpan map_range(uint64_t offset, size_t length);
  // Records the mapped memory as a version that a power loss can bring back.
  void capture_mapped_pages();

 private:
  struct OldPage {
    Page page;
    uint64_t replaced_at_version;
  };

  [[nodiscard]] Page find_page(uint64_t page_index) const;
  void set_page(uint64_t page_index, Page page);
  void capture_mapped_range(uint64_t offset, size_t length);

  FileSnapshot contents_;
  std::map<uint64_t, std::vector<OldPage>> unsynced_pages_;  // The durable version is the first.
  uint64_t version_ = 0;
  std::byte* mapping_ = nullptr;
};

}  // namespace pairstore::simulation
