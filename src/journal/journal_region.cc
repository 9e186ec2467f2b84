#include "journal/journal_region.h"

#include <fstream>

#include "base/crc32c.h"
#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kPrefaultStep = 4 * kMiB;

uint32_t compute_name_crc(const std::string& name) { return compute_crc32c(view_as_bytes(name)); }

// Fails unless the header at the start of the file and that of the pool's region, which may both
// be absent, agree with the cluster file.
Status check_region_headers(ByteSpan first_block, ByteSpan region_block, const PoolLocator& pool,
                            size_t controller_index) {
  const std::string path = get_journal_path(pool, controller_index);
  const uint64_t region_size = pool.get_pair().get_journal_region_size();
  const std::string& controller_name = pool.get_pair().controllers[controller_index].name;
  // A changed region size moves every later region into the middle of another pool's ring, so the
  // first region's header decides for all of them.
  const auto first_header = load_region_header(first_block);
  if (first_header && first_header->region_size != 0 && first_header->region_size != region_size) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has regions of {} bytes, but the cluster file gives {}; restore the "
                      "pair's journal size and number of pools",
                      path, first_header->region_size, region_size);
  }
  const RegionHeader header = load_region_header(region_block).value_or(RegionHeader());
  if (header.magic != kRegionMagic) return {};
  if (header.format_version != kFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has format version {}, but this release reads version {}; run the "
                      "release that wrote it",
                      path, header.format_version, kFormatVersion);
  }
  if (header.pool_name_crc != compute_name_crc(pool.get_pool().name)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "region {} of {} belongs to another pool than {}; check the directory and "
                      "the order of pools in the cluster file",
                      pool.pool_index, path, pool.get_pool().name);
  }
  if (header.controller_name_crc != 0 &&
      header.controller_name_crc != compute_name_crc(controller_name)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is the journal of another controller than {}; check the directory in the "
                      "cluster file, or move the file away to start with an empty journal",
                      path, controller_name);
  }
  return {};
}

}  // namespace

std::string get_journal_path(const ControllerConfig& controller) {
  return controller.directory + "/journal";
}

std::string get_journal_path(const PoolLocator& pool, size_t controller_index) {
  return get_journal_path(pool.get_pair().controllers[controller_index]);
}

Bytes read_header_block(const std::string& path, uint64_t offset) {
  Bytes block(kBlockSize);
  std::ifstream(path, std::ios::binary)
      .seekg(static_cast<std::streamoff>(offset))
      .read(reinterpret_cast<char*>(block.data()), kBlockSize);
  return block;
}

void copy_resized_header(ByteSpan block, MutableByteSpan region) {
  copy_into(region, block);
  std::optional<RegionHeader> header = load_region_header(block);
  if (!header) return;
  header->region_size = region.size();
  store_region_header(*header, region);
}

Status JournalRegion::check_stored_headers(const PoolLocator& pool, size_t controller_index) {
  const std::string path = get_journal_path(pool, controller_index);
  const uint64_t region_offset = pool.pool_index * pool.get_pair().get_journal_region_size();
  return check_region_headers(read_header_block(path, 0), read_header_block(path, region_offset),
                              pool, controller_index);
}

Result<JournalRegion> JournalRegion::open(Runtime& runtime, const PoolLocator& pool,
                                          size_t controller_index) {
  const std::string path = get_journal_path(pool, controller_index);
  const uint64_t region_size = pool.get_pair().get_journal_region_size();
  const uint32_t controller_name_crc =
      compute_name_crc(pool.get_pair().controllers[controller_index].name);
  auto mapping = runtime.map_file(path, pool.pool_index * region_size, region_size);
  if (!mapping) return forward_error(mapping);
  auto first_block = runtime.map_file(path, 0, kBlockSize);
  if (!first_block) return forward_error(first_block);
  const Status checked = check_region_headers((*first_block)->get_bytes(), (*mapping)->get_bytes(),
                                              pool, controller_index);
  if (!checked) return forward_error(checked);
  JournalRegion region(std::move(*mapping));
  RegionHeader& header = region.header_;
  header = load_region_header(region.mapping_->get_bytes()).value_or(RegionHeader());
  for (const ReceiptSlot slot : kReceiptSlots) {
    const CommitReceipt receipt = load_commit_receipt(slot, region.mapping_->get_bytes());
    region.set_receipt(slot, header.pool_uuid.is_nil() ? CommitReceipt() : receipt);
  }

  if (header.magic != kRegionMagic) {
    header = {.magic = kRegionMagic,
              .format_version = kFormatVersion,
              .pool_name_crc = compute_name_crc(pool.get_pool().name),
              .region_size = region_size,
              .journal_id = generate_journal_id(runtime),
              .controller_name_crc = controller_name_crc};
  } else if (header.boot_id != runtime.get_boot_id() && header.is_closed == 0) {
    record_probe("journal.distrusted_after_reboot");
    region.revoke_journal_id(runtime);
  }
  region.controller_name_crc_ = controller_name_crc;
  // A crash must not leave the new boot ID beside the distrusted journal ID.
  region.save_header();
  header.boot_id = runtime.get_boot_id();
  header.is_closed = 0;
  region.save_header();
  if (const Status status = region.mapping_->sync(kBlockSize); !status) {
    return forward_error(status);
  }
  return region;
}

void JournalRegion::set_journal_id(uint64_t journal_id) {
  header_.journal_id = journal_id;
  header_.controller_name_crc = controller_name_crc_;
  save_header();
}

void JournalRegion::revoke_journal_id(Runtime& runtime) {
  header_.journal_id = generate_journal_id(runtime);
  header_.acknowledged = {};
  header_.retained_journal_id = 0;
  save_header();
}

void JournalRegion::set_retained_journal_id(uint64_t journal_id) {
  header_.retained_journal_id = journal_id;
  save_header();
}

void JournalRegion::record_ownership(const Uuid& pool_uuid) {
  header_.pool_uuid = pool_uuid;
  header_.controller_name_crc = controller_name_crc_;
  save_header();
}

void JournalRegion::set_acknowledged_position(const JournalPosition& position) {
  AcknowledgedPosition& stored = header_.acknowledged;
  // An idle pool must not dirty the page.
  if (stored.epoch == position.epoch && stored.lsn == position.lsn) return;
  stored = AcknowledgedPosition::from_lsn(position.epoch, position.lsn);
  store_acknowledged_position(stored, mapping_->get_bytes());
}

JournalPosition JournalRegion::get_acknowledged_position() const {
  const AcknowledgedPosition stored = header_.acknowledged;
  if (!stored.is_valid()) return {};
  return {.epoch = stored.epoch, .lsn = stored.lsn};
}

void JournalRegion::set_receipt(ReceiptSlot slot, const CommitReceipt& receipt) {
  receipts_[std::to_underlying(slot)] = receipt;
  store_commit_receipt(slot, receipt, mapping_->get_bytes());
}

void JournalRegion::prefault_ahead_of_head() {
  const uint64_t offset = align_up(ring_.get_head().offset, kPrefaultStep);
  if (std::exchange(prefaulted_offset_, offset) == offset) return;
  mapping_->prefault(kBlockSize + (offset % ring_.get_capacity()),
                     ring_.get_contiguous_bytes(offset, offset + kPrefaultStep).size());
}

Status JournalRegion::close() {
  if (Status status = mapping_->sync(mapping_->get_bytes().size()); !status) return status;
  header_.is_closed = 1;
  save_header();
  return mapping_->sync(kBlockSize);
}

}  // namespace pairstore
