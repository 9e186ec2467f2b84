#include "in_place_store/in_place_store.h"

#include <algorithm>

#include "base/crc32c.h"
#include "in_place_store/extent_reader.h"
#include "in_place_store/extent_writer.h"

namespace pairstore {
namespace in_place {
namespace {

constexpr uint32_t kRootMagic = 0x4c504e49;  // "INPL"
constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kMaxVolumeBlockCount = kMaxVolumeSize / kBlockSize;

// A root is this header, disk_count disk IDs, and the extents of kTableVolumeId. Those extents hold
// the image: the other volumes' extents, then the metadata, padded to whole blocks.
struct RootHeader {
  uint32_t magic = kRootMagic;
  uint32_t format_version = kFormatVersion;
  uint64_t generation = 0;
  uint64_t extent_size = 0;
  uint64_t table_size = 0;
  uint64_t metadata_size = 0;
  uint32_t image_crc = 0;
  uint32_t disk_count = 0;

  // Consecutive generations use different ranges, so an image is never updated in place.
  [[nodiscard]] BlockRange get_image_range() const {
    return {kTableVolumeId, generation % 2 * (kMaxVolumeBlockCount / 2),
            divide_rounding_up(table_size + metadata_size, kBlockSize)};
  }
};
static_assert(FixedLayout<RootHeader> && sizeof(RootHeader) == 48);

class InPlaceStore final : public Store {
 public:
  explicit InPlaceStore(StoreEnvironment environment)
      : environment_(std::move(environment)),
        table_(environment_.pool.get_pool(), environment_.disks),
        reader_(environment_.runtime, environment_.disks, table_),
        writer_(environment_.runtime, environment_.disks, table_),
        disk_ids_(table_.get_disk_count()) {}

  Task<Status> open(std::string root) override {
    if (!root.empty()) {
      if (Status status = parse_root(view_as_bytes(root)); !status) co_return status;
    }
    invalidate_changed_disks();
    Bytes image(header_.get_image_range().block_count * kBlockSize);
    Completion<Status> completion;
    reader_.read_blocks(header_.get_image_range(), image, completion.make_callback());
    Status status = co_await completion;
    if (!status) co_return status;
    if (compute_crc32c(image) != header_.image_crc) {
      co_return make_error(ErrorCode::kCorruption,
                           "the extent table of generation {} has a wrong checksum",
                           header_.generation);
    }
    status = table_.load_extents(ByteSpan(image).first(header_.table_size));
    if (!status) co_return status;
    metadata_ = copy_bytes(ByteSpan(image).subspan(header_.table_size, header_.metadata_size));
    for (const size_t disk_index : disks_invalidated_in_open_) table_.invalidate_disk(disk_index);
    is_open_ = true;
    request_repair();
    co_return status;
  }

  Task<Result<Bytes>> read_metadata() override { co_return metadata_; }

  void read_blocks(BlockRange range, MutableByteSpan destination,
                   Callback<Status> on_complete) override {
    reader_.read_blocks(range, destination, std::move(on_complete));
  }

  Task<Result<std::string>> write_checkpoint(const CheckpointBatch& batch) override {
    ++header_.generation;
    for (const VolumeOperation operation : batch.volume_operations) {
      if (operation.source_id != 0) {
        co_return make_error(ErrorCode::kInvalidArgument,
                             "the in-place store cannot clone volume {}", operation.source_id);
      }
      zero_range({operation.target_id, 0, kMaxVolumeBlockCount});
    }
    zero_range({kTableVolumeId, 0, kMaxVolumeBlockCount});
    for (const BlockRange range : batch.zeroed_ranges) zero_range(range);
    const Status status = co_await writer_.write_blocks(batch.writes, header_.generation);
    if (!status) co_return forward_error(status);
    co_await writer_.repair_extents();
    co_return co_await write_image(batch.metadata);
  }

  void confirm_checkpoint() override {
    table_.confirm_staged_extents();
    request_repair();
  }

  void handle_disk_state_change() override {
    invalidate_changed_disks();
    writer_.handle_disk_state_change();
    if (is_open_) request_repair();
  }

  [[nodiscard]] uint64_t get_allocation_bound(BlockRange range) const override {
    const uint64_t blocks_per_extent = table_.get_blocks_per_extent();
    uint64_t bound_bytes = 0;
    for (uint64_t index = range.first_block / blocks_per_extent;
         index * blocks_per_extent < range.first_block + range.block_count; ++index) {
      if (table_.find_extent({range.volume_id, index}) != nullptr) continue;
      bound_bytes += table_.get_extent_size();
    }
    return bound_bytes;
  }

  [[nodiscard]] StoreUsage get_usage() const override { return table_.get_usage(); }

  [[nodiscard]] uint64_t get_volume_used_bytes(VolumeId volume_id) const override {
    return table_.list_extents({volume_id, 0, kMaxVolumeBlockCount}).size() *
           table_.get_extent_size();
  }

 private:
  Status parse_root(ByteSpan root) {
    const auto header = consume_struct<RootHeader>(root);
    if (!header || header->magic != kRootMagic || header->format_version != kFormatVersion) {
      return make_error(ErrorCode::kCorruption,
                        "the store root is not in version {} of the in-place format",
                        kFormatVersion);
    }
    if (header->extent_size != table_.get_extent_size() || header->disk_count != disk_ids_.size()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the pool was created with {} data disks and extents of {} bytes; restore "
                        "its capacity and disk count in the cluster file",
                        header->disk_count, header->extent_size);
    }
    header_ = *header;
    for (uint64_t& disk_id : disk_ids_) disk_id = consume_struct<uint64_t>(root).value_or(0);
    disks_invalidated_in_open_.clear();
    return table_.load_extents(root);
  }

  void zero_range(BlockRange range) {
    if (range.block_count == 0) return;
    const uint64_t blocks_per_extent = table_.get_blocks_per_extent();
    for (const ExtentKey key : table_.list_extents(range)) {
      const uint64_t extent_start = key.extent_index * blocks_per_extent;
      const uint64_t first_block = std::max(range.first_block, extent_start) - extent_start;
      const uint64_t end_block =
          std::min(range.first_block + range.block_count - extent_start, blocks_per_extent);
      const uint64_t mask = make_block_mask(first_block, end_block - first_block);
      Extent& extent = table_.stage_extent(key);
      extent.written_mask &= ~mask;
      extent.unreadable_mask &= ~mask;
    }
  }

  // Returns the root that refers to the image.
  Task<Result<std::string>> write_image(ByteSpan metadata) {
    Bytes image = table_.serialize_extents(/*is_table_volume=*/false);
    header_.extent_size = table_.get_extent_size();
    header_.disk_count = static_cast<uint32_t>(disk_ids_.size());
    header_.table_size = image.size();
    header_.metadata_size = metadata.size();
    append_bytes(image, metadata);
    const BlockRange range = header_.get_image_range();
    image.resize(range.block_count * kBlockSize);
    header_.image_crc = compute_crc32c(image);
    // A disk that is replaced from here on must not match the root: the image has it as current.
    std::string root(view_as_text(view_struct_bytes(header_)));
    root += view_as_text(std::as_bytes(std::span(disk_ids_)));

    std::vector<BlockWrite> writes;
    writes.reserve(range.block_count);
    for (uint64_t index = 0; index < range.block_count; ++index) {
      writes.push_back({kTableVolumeId, range.first_block + index, &image[index * kBlockSize]});
    }
    const Status status = co_await writer_.write_blocks(writes, header_.generation);
    if (!status) co_return forward_error(status);
    root += view_as_text(table_.serialize_extents(/*is_table_volume=*/true));
    if (root.size() > kMaxStoreRootSize) {
      co_return make_error(ErrorCode::kLimitExceeded,
                           "an extent table of {} bytes is too large for the in-place store",
                           image.size());
    }
    co_return root;
  }

  void invalidate_changed_disks() {
    for (size_t disk_index = 0; disk_index < disk_ids_.size(); ++disk_index) {
      const DiskState state =
          environment_.disks.get_disk_state(table_.get_disk_address(disk_index));
      if (!state.is_available) continue;
      if (state.disk_id == disk_ids_[disk_index] && !state.has_lost_writes) continue;
      disk_ids_[disk_index] = state.disk_id;
      table_.invalidate_disk(disk_index);
      if (!is_open_) disks_invalidated_in_open_.insert(disk_index);
    }
  }

  void request_repair() {
    if (!writer_.list_repairable_extents().empty()) environment_.request_checkpoint();
  }

  StoreEnvironment environment_;
  ExtentTable table_;
  ExtentReader reader_;
  ExtentWriter writer_;
  RootHeader header_;
  std::vector<uint64_t> disk_ids_;  // The disks that the table's copies are on, by disk index.
  std::set<size_t> disks_invalidated_in_open_;
  Bytes metadata_;
  bool is_open_ = false;
};

}  // namespace
}  // namespace in_place

std::unique_ptr<Store> create_in_place_store(StoreEnvironment environment) {
  return std::make_unique<in_place::InPlaceStore>(std::move(environment));
}

}  // namespace pairstore
