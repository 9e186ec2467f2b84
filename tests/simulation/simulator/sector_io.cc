#include "simulation/simulator/sector_io.h"

#include "base/bit_mixing.h"
#include "cli/bench/sector_pattern.h"

namespace pairstore::simulation {

SectorRange draw_sector_range(Random& random, VolumeId volume_id, uint64_t end_sector,
                              uint64_t max_sector_count) {
  const uint64_t alignment = random.choose_value<uint64_t>({1, kSectorsPerBlock});
  const uint64_t count =
      align_up(random.draw_between(1, std::min(max_sector_count, end_sector)), alignment);
  return {volume_id, align_down(random.draw_between(0, end_sector - count), alignment),
          static_cast<uint32_t>(count)};
}

Task<Status> write_sectors(PoolClient& client, SectorRange range, uint64_t value) {
  const uint64_t offset = range.first_sector * kSectorSize;
  const uint64_t length = range.sector_count * kSectorSize;
  if (value == 0) return zero_volume(client, range.volume_id, offset, length);
  Bytes data(length);
  // Two thirds of the writes are compressible, each to its own degree.
  const uint32_t redundancy = mix_bits(value) % (kMaxRedundancy * 3 / 2);
  fill_sectors({.sector = range.first_sector, .value = value}, data,
               redundancy > kMaxRedundancy ? 0 : redundancy);
  return write_volume(client, range.volume_id, offset, std::move(data));
}

Task<Result<SectorValues>> read_sectors(PoolClient& client, SectorRange range) {
  const Result<Bytes> data = co_await read_volume(
      client, range.volume_id, range.first_sector * kSectorSize, range.sector_count * kSectorSize);
  if (!data) co_return forward_error(data);
  SectorValues values(range.sector_count);
  for (size_t index = 0; index < values.size(); ++index) {
    const ByteSpan sector = ByteSpan(*data).subspan(index * kSectorSize, kSectorSize);
    if (is_all_zero(sector)) continue;
    const std::optional<SectorLabel> label = decode_sector(sector);
    if (!label || label->sector != range.first_sector + index) {
      co_return make_error(ErrorCode::kCorruption,
                           "sector {} of volume {} holds bytes that no host wrote there",
                           range.first_sector + index, range.volume_id);
    }
    values[index] = label->value;
  }
  co_return values;
}

}  // namespace pairstore::simulation
