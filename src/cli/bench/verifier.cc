#include "cli/bench/verifier.h"

#include "base/crc32c.h"
#include "cli/bench/sector_pattern.h"

namespace pairstore {
namespace {

ByteSpan get_sector_data(const LoadRequest& read, uint64_t volume_offset) {
  return std::span(read.buffer).subspan(volume_offset - read.offset, kSectorSize);
}

Status check_sector_offset(const SectorLabel& label, uint64_t volume_offset) {
  if (label.sector == volume_offset / kSectorSize) return {};
  return make_error(ErrorCode::kCorruption, "offset {} holds data written to offset {}",
                    volume_offset, label.sector * kSectorSize);
}

// The first word of a sector that has a label determines all others, so it replaces the CRC32C.
uint32_t compute_kept_checksum(ByteSpan data, bool has_label) {
  return has_label ? *consume_struct<uint32_t>(data) : compute_crc32c(data);
}

}  // namespace

void Verifier::fill_buffer(LoadRequest& write) const {
  fill_sectors({volume_key_, write.offset / kSectorSize, write.value}, write.get_data(),
               redundancy_);
}

Status Verifier::record_kept_data(const LoadRequest& read) {
  Status status;
  for (uint64_t offset = read.offset; offset < read.offset + read.length; offset += kSectorSize) {
    const ByteSpan data = get_sector_data(read, offset);
    const std::optional<SectorLabel> label = decode_sector(data);
    kept_checksums_[offset / kSectorSize] = compute_kept_checksum(data, label.has_value());
    if (label && status) status = check_sector_offset(*label, offset);
  }
  return status;
}

Result<uint64_t> Verifier::decode_value(const LoadRequest& read, uint64_t volume_offset) const {
  const ByteSpan data = get_sector_data(read, volume_offset);
  const std::optional<SectorLabel> label = decode_sector(data);
  if (!kept_checksums_.empty() && (!label || label->volume_key != volume_key_)) {
    const uint32_t checksum = compute_kept_checksum(data, label.has_value());
    if (checksum == kept_checksums_[volume_offset / kSectorSize]) return 0;
    return make_error(ErrorCode::kCorruption,
                      "offset {} holds neither its kept data nor a write of this run",
                      volume_offset);
  }
  if (!label) {
    if (is_all_zero(data)) return 0;
    return make_error(ErrorCode::kCorruption, "offset {} holds data that was never written",
                      volume_offset);
  }
  if (label->volume_key != volume_key_) {
    return make_error(ErrorCode::kCorruption, "offset {} holds data of another volume or run",
                      volume_offset);
  }
  const Status status = check_sector_offset(*label, volume_offset);
  if (!status) return forward_error(status);
  return label->value;
}

}  // namespace pairstore
