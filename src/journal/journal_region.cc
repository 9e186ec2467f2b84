#include "journal/journal_region.h"

#include "base/crc32c.h"
#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kPrefaultStep = 4 * kMiB;

}  // namespace

Result<JournalRegion> JournalRegion::open(Runtime& runtime, const PoolLocator& pool,
                                          size_t controller_index) {
  const std::string path = pool.get_pair().controllers[controller_index].directory + "/journal";
  const uint64_t region_size = pool.get_pair().get_journal_region_size();
  const uint32_t pool_name_crc = compute_crc32c(view_as_bytes(pool.get_pool().name));
  const std::string& controller_name = pool.get_pair().controllers[controller_index].name;
  const uint32_t controller_name_crc = compute_crc32c(view_as_bytes(controller_name));
  auto mapping = runtime.map_file(path, pool.pool_index * region_size, region_size);
  if (!mapping) return forward_error(mapping);
  JournalRegion region(std::move(*mapping));
  RegionHeader& header = region.header_;
  header = load_region_header(region.mapping_->get_bytes()).value_or(RegionHeader());

  // A changed region size moves every later region into the middle of another pool's ring, so the
  // first region's header decides for all of them.
  auto first_block = runtime.map_file(path, 0, kBlockSize);
  if (!first_block) return forward_error(first_block);
  const auto first_header = load_region_header((*first_block)->get_bytes());
  if (first_header && first_header->region_size != 0 && first_header->region_size != region_size) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has regions of {} bytes, but the cluster file gives {}; restore the "
                      "pair's journal size and number of pools",
                      path, first_header->region_size, region_size);
  }

  if (header.magic != kRegionMagic) {
    header = {.magic = kRegionMagic,
              .format_version = kFormatVersion,
              .pool_name_crc = pool_name_crc,
              .region_size = region_size,
              .journal_id = generate_journal_id(runtime),
              .controller_name_crc = controller_name_crc};
  } else if (header.format_version != kFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has format version {}, but this release reads version {}; run the "
                      "release that wrote it",
                      path, header.format_version, kFormatVersion);
  } else if (header.pool_name_crc != pool_name_crc) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "region {} of {} belongs to another pool than {}; check the directory and "
                      "the order of pools in the cluster file",
                      pool.pool_index, path, pool.get_pool().name);
  } else if (header.controller_name_crc != 0 && header.controller_name_crc != controller_name_crc) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is the journal of another controller than {}; check the directory in the "
                      "cluster file, or move the file away to start with an empty journal",
                      path, controller_name);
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
