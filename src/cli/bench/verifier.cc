#include "cli/bench/verifier.h"

#include "cli/bench/sector_pattern.h"

namespace pairstore {

void Verifier::fill_buffer(LoadRequest& write) const {
  fill_sectors({volume_key_, write.offset / kSectorSize, write.value}, write.get_data());
}

Result<uint64_t> Verifier::decode_value(const LoadRequest& read, uint64_t volume_offset) const {
  const ByteSpan data = std::span(read.buffer).subspan(volume_offset - read.offset, kSectorSize);
  const std::optional<SectorLabel> label = decode_sector(data);
  if (!label) {
    if (is_all_zero(data)) return 0;
    return make_error(ErrorCode::kCorruption, "offset {} holds data that was never written",
                      volume_offset);
  }
  if (label->volume_key != volume_key_) {
    return make_error(ErrorCode::kCorruption, "offset {} holds data of another volume or run",
                      volume_offset);
  }
  if (label->sector != volume_offset / kSectorSize) {
    return make_error(ErrorCode::kCorruption, "offset {} holds data written to offset {}",
                      volume_offset, label->sector * kSectorSize);
  }
  return label->value;
}

}  // namespace pairstore
