#include "simulation/runtime/simulated_file.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/error.h"

namespace pairstore::simulation {
namespace {

// Address space reserved per mapped file, so that growth never moves a mapping.
constexpr size_t kMaxMappedFileSize = 4 * kGiB;

using PageBytes = std::array<std::byte, kBlockSize>;
constexpr PageBytes kZeroPage{};

const std::byte* get_page_data(const Page& page) { return page ? page->data() : kZeroPage.data(); }

Page make_page(ByteSpan bytes) {
  if (is_all_zero(bytes)) return nullptr;
  auto page = std::make_shared_for_overwrite<PageBytes>();
  std::memcpy(page->data(), bytes.data(), kBlockSize);
  return page;
}

Page mix_sectors(const std::vector<Page>& versions, Random& random) {
  PageBytes bytes;
  for (size_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    std::memcpy(&bytes[offset], get_page_data(random.choose_element(versions)) + offset,
                kSectorSize);
  }
  return make_page(bytes);
}

}  // namespace

SimulatedFile::~SimulatedFile() {
  if (mapping_ != nullptr) munmap(mapping_, kMaxMappedFileSize);
}

FileSnapshot SimulatedFile::take_snapshot() {
  capture_mapped_pages();
  return contents_;
}

Bytes SimulatedFile::read_bytes(uint64_t offset, size_t length) {
  PAIRSTORE_CHECK(offset + length <= get_size());
  capture_mapped_range(offset, length);
  Bytes bytes;
  bytes.reserve(length);
  while (bytes.size() < length) {
    const uint64_t position = offset + bytes.size();
    const uint64_t page_offset = position % kBlockSize;
    append_bytes(bytes, {get_page_data(find_page(position / kBlockSize)) + page_offset,
                         std::min(kBlockSize - page_offset, length - bytes.size())});
  }
  return bytes;
}

void SimulatedFile::overwrite_bytes(uint64_t offset, ByteSpan data) {
  const uint64_t start = align_down(offset, kBlockSize);
  Bytes pages = read_bytes(start, align_up(offset + data.size(), kBlockSize) - start);
  std::ranges::copy(data, pages.data() + (offset - start));
  write_pages(start, pages);
  sync_range(start, pages.size());
}

void SimulatedFile::corrupt_bytes(uint64_t offset, size_t length) {
  Bytes bytes = read_bytes(offset, length);
  for (std::byte& value : bytes) value = ~value;
  overwrite_bytes(offset, bytes);
}

void SimulatedFile::write_pages(uint64_t offset, ByteSpan data) {
  for (size_t position = 0; position < data.size(); position += kBlockSize) {
    const uint64_t page_index = (offset + position) / kBlockSize;
    unsynced_pages_[page_index].push_back({find_page(page_index), ++version_});
    set_page(page_index, make_page(data.subspan(position, kBlockSize)));
  }
}

void SimulatedFile::sync_through_version(uint64_t version) {
  for (auto& [page_index, old_pages] : unsynced_pages_) {
    std::erase_if(old_pages,
                  [&](const OldPage& old) { return old.replaced_at_version <= version; });
  }
  std::erase_if(unsynced_pages_, [](const auto& entry) { return entry.second.empty(); });
}

void SimulatedFile::sync_range(uint64_t offset, size_t length) {
  capture_mapped_range(offset, length);
  unsynced_pages_.erase(
      unsynced_pages_.lower_bound(offset / kBlockSize),
      unsynced_pages_.lower_bound(divide_rounding_up(offset + length, kBlockSize)));
}

void SimulatedFile::lose_unsynced_writes(Random& random) {
  capture_mapped_pages();
  const double loss_probability = random.choose_value({0.1, 0.5, 1.0, 1.0});
  const bool reverts_to_durable_version = random.draw_bool(0.3);
  for (const auto& [page_index, old_pages] : std::exchange(unsynced_pages_, {})) {
    if (!random.draw_bool(loss_probability)) continue;
    std::vector<Page> versions;
    for (const OldPage& old : old_pages) versions.push_back(old.page);
    versions.push_back(find_page(page_index));
    if (reverts_to_durable_version) versions.resize(1);
    set_page(page_index,
             mapping_ != nullptr ? random.choose_element(versions) : mix_sectors(versions, random));
  }
}

MutableByteSpan SimulatedFile::map_range(uint64_t offset, size_t length) {
  contents_.size = std::max(contents_.size, offset + length);
  PAIRSTORE_CHECK(contents_.size <= kMaxMappedFileSize);
  if (mapping_ == nullptr) {
    void* memory = mmap(nullptr, kMaxMappedFileSize, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    PAIRSTORE_CHECK(memory != MAP_FAILED);
    mapping_ = static_cast<std::byte*>(memory);
    for (const auto& [page_index, page] : contents_.pages) set_page(page_index, page);
  }
  return {mapping_ + offset, length};
}

void SimulatedFile::capture_mapped_pages() { capture_mapped_range(0, get_size()); }

Page SimulatedFile::find_page(uint64_t page_index) const {
  const auto entry = contents_.pages.find(page_index);
  return entry == contents_.pages.end() ? nullptr : entry->second;
}

void SimulatedFile::set_page(uint64_t page_index, Page page) {
  if (mapping_ != nullptr) {
    std::memcpy(mapping_ + (page_index * kBlockSize), get_page_data(page), kBlockSize);
  }
  if (page) {
    contents_.pages[page_index] = std::move(page);
  } else {
    contents_.pages.erase(page_index);
  }
}

void SimulatedFile::capture_mapped_range(uint64_t offset, size_t length) {
  if (mapping_ == nullptr) return;
  for (uint64_t position = align_down(offset, kBlockSize); position < offset + length;
       position += kBlockSize) {
    const Page page = find_page(position / kBlockSize);
    if (std::memcmp(mapping_ + position, get_page_data(page), kBlockSize) != 0) {
      write_pages(position, {mapping_ + position, kBlockSize});
    }
  }
}

}  // namespace pairstore::simulation
