#include "frontend/scsi/block_commands.h"

#include <deque>

#include "frontend/scsi/nexus.h"
#include "protocol/frame.h"
#include "protocol/host.pb.h"

namespace pairstore::scsi {
namespace {

constexpr uint8_t kProtectionMask = 0xe0;
constexpr uint8_t kWriteAtomicOpcode = 0x9c;

struct SectorRange {
  [[nodiscard]] uint64_t get_size() const { return count * kSectorSize; }
  [[nodiscard]] bool is_within(const LogicalUnit& unit) const {
    return first <= unit.get_sector_count() && count <= unit.get_sector_count() - first;
  }
  [[nodiscard]] HostRequest make_request(HostOpcode opcode) const {
    return {.offset = first * kSectorSize,
            .length = static_cast<uint32_t>(get_size()),
            .opcode = opcode};
  }

  uint64_t first = 0;
  uint64_t count = 0;
  uint16_t count_offset = 0;  // In the CDB.
};

SectorRange parse_range(const Cdb& cdb) {
  switch (cdb.get_size()) {
    case 6:
      return {cdb.get_field(1, 3) & 0x1fffffU, cdb.get_byte(4) == 0 ? 256U : cdb.get_byte(4), 4};
    case 10:
      return {cdb.get_field(2, 4), cdb.get_field(7, 2), 7};
    case 12:
      return {cdb.get_field(2, 4), cdb.get_field(6, 4), 6};
    default:  // In WRITE ATOMIC, the upper half is the atomic boundary, which must be 0.
      return {cdb.get_field(2, 8), cdb.get_field(10, 4), 10};
  }
}

// Completes the task and returns false, unless the range is valid and has sectors.
bool admit_range(Task& task, const LogicalUnit& unit, const SectorRange& range,
                 uint64_t max_count) {
  const Cdb& cdb = task.get_cdb();
  if (cdb.get_size() > 6 && cdb.has_bits(1, kProtectionMask)) {
    task.complete(make_invalid_field_response(1));
  } else if (!range.is_within(unit)) {
    task.complete(SenseCode::kLbaOutOfRange);
  } else if (range.count > max_count) {
    task.complete(make_invalid_field_response(range.count_offset));
  } else if (range.count == 0) {
    task.complete();
  } else {
    return true;
  }
  return false;
}

// For a command that cannot use a part of its data. Completes the task unless it returns true.
bool admit_exact_data(Task& task, ByteSpan data, uint64_t size, uint16_t cdb_offset) {
  task.set_data_out_size(size);
  if (data.size() == size) return true;
  task.complete(make_invalid_field_response(cdb_offset));
  return false;
}

// A command that needs several requests.
struct SplitCommand {
  HostOpcode opcode;
  std::deque<SectorRange> ranges;  // What remains.
  // The data of a write, which repeats, or the buffer of a read, which may be empty.
  MutableByteSpan buffer;
  uint64_t completed_size = 0;
};

// Sends one request after the other.
void submit_parts(Task& task, SplitCommand command) {
  std::deque<SectorRange>& ranges = command.ranges;
  while (!ranges.empty() && ranges.front().count == 0) ranges.pop_front();
  if (ranges.empty()) {
    task.complete({.data = command.opcode == HostOpcode::kRead ? command.buffer : ByteSpan()});
    return;
  }
  const uint32_t max_size = command.opcode == HostOpcode::kZero ? kMaxZeroSize : kMaxTransferSize;
  SectorRange& rest = ranges.front();
  const SectorRange part{rest.first, std::min<uint64_t>(rest.count, max_size / kSectorSize)};
  rest = {part.first + part.count, rest.count - part.count};
  const HostRequest request = part.make_request(command.opcode);
  MutableByteSpan data = command.buffer;
  if (!data.empty()) data = data.subspan(command.completed_size % data.size(), request.length);
  command.completed_size += request.length;
  task.submit_step(request, request.opcode == HostOpcode::kWrite ? data : ByteSpan(),
                   [&task, data, command = std::move(command)](ByteSpan reply) mutable {
                     if (!data.empty()) copy_into(data, reply);
                     submit_parts(task, std::move(command));
                   });
}

Response make_miscompare_response(uint64_t offset) {
  return {.status = StatusCode::kCheckCondition,
          .sense_code = SenseCode::kMiscompare,
          .information = offset};
}

// Repeats until no other write falls between the read and the write.
void apply_or_mask(Task& task, const SectorRange& range, ByteSpan mask) {
  task.submit_step(range.make_request(HostOpcode::kRead), {}, [=, &task](ByteSpan current) {
    Bytes payload = concatenate_bytes(std::array{current, current});
    for (size_t index = 0; index < mask.size(); ++index)
      payload[mask.size() + index] |= mask[index];
    task.submit_step(range.make_request(HostOpcode::kCompareAndWrite), payload,
                     [=, &task](ByteSpan difference) {
                       difference.empty() ? task.complete() : apply_or_mask(task, range, mask);
                     });
  });
}

DataBuilder build_lba_status(const SectorRange& range, uint64_t sector_count,
                             const proto::AllocationMap& map) {
  enum ProvisioningStatus : uint8_t { kMapped, kDeallocated };
  DataBuilder list(8);
  uint64_t next_sector = range.first;
  const auto append_descriptor = [&](uint64_t end_offset, ProvisioningStatus status) {
    const uint64_t end_sector =
        std::min({end_offset / kSectorSize, sector_count, next_sector + UINT32_MAX});
    if (end_sector <= next_sector) return;
    list.append_field(8, next_sector).append_field(4, end_sector - next_sector);
    list.append_field(1, status).append_field(3, 0);
    next_sector = end_sector;
  };
  for (const proto::AllocationMap::Extent& extent : map.extents()) {
    append_descriptor(extent.offset(), kDeallocated);
    append_descriptor(extent.offset() + extent.length(), kMapped);
  }
  append_descriptor(std::max((range.first + range.count) * kSectorSize, map.hole_end_offset()),
                    kDeallocated);
  return list.set_length_field(0, 4);
}

}  // namespace

uint64_t get_transfer_size(const Cdb& cdb) {
  const SectorRange range = parse_range(cdb);
  return range.get_size() <= kMaxCommandDataSize ? range.get_size() : 0;
}

std::optional<HostRequest> find_single_write(const Command& command, size_t data_size) {
  const CommandType* type = find_command_type(command.cdb);
  if (type == nullptr || type->execute != write_sectors) return std::nullopt;
  const SectorRange range = parse_range(command.cdb);
  if (range.first > kMaxVolumeSize / kSectorSize || range.count > kMaxTransferSectorCount ||
      range.get_size() != data_size || command.expected_size != data_size) {
    return std::nullopt;
  }
  return range.make_request(HostOpcode::kWrite);
}

void read_sectors(Task& task, LogicalUnit& unit, ByteSpan /*data*/) {
  const SectorRange range = parse_range(task.get_cdb());
  if (!admit_range(task, unit, range, kMaxCommandDataSize / kSectorSize)) return;
  if (range.count <= kMaxTransferSectorCount) {
    task.submit_request(range.make_request(HostOpcode::kRead));
  } else {
    task.allocate_buffer(range.get_size(), [&task, range](MutableByteSpan buffer) {
      submit_parts(task, {HostOpcode::kRead, {range}, buffer});
    });
  }
}

void write_sectors(Task& task, LogicalUnit& unit, ByteSpan data) {
  SectorRange range = parse_range(task.get_cdb());
  const bool is_atomic = task.get_cdb().get_byte(0) == kWriteAtomicOpcode;
  const uint32_t max_size = is_atomic ? kMaxTransferSize : kMaxCommandDataSize;
  if (!admit_range(task, unit, range, max_size / kSectorSize)) return;
  task.set_data_out_size(range.get_size());
  // The transport reports the rest as an overflow. Too much data is not received at all.
  range.count = std::min<uint64_t>(range.count, data.size() / kSectorSize);
  if (task.get_command().expected_size != data.size() ||
      (data.size() < get_transfer_size(task.get_cdb()) && data.size() % kSectorSize != 0)) {
    task.complete(SenseCode::kInvalidInformationUnit);
  } else if (range.count == 0) {
    task.complete();
  } else if (range.count <= kMaxTransferSectorCount) {
    task.submit_write(range.make_request(HostOpcode::kWrite), data.first(range.get_size()));
  } else {
    submit_parts(task, {HostOpcode::kWrite, {range}, task.retain_data(copy_bytes(data))});
  }
}

void verify_sectors(Task& task, LogicalUnit& unit, ByteSpan data) {
  const Cdb& cdb = task.get_cdb();
  const SectorRange range = parse_range(cdb);
  const bool has_data = cdb.has_bits(1, 0x02);
  if (cdb.has_bits(1, 0x04)) {  // One sector of data for the whole range.
    task.complete(make_invalid_field_response(1));
    return;
  }
  if (!admit_range(task, unit, range, has_data ? kMaxTransferSectorCount : UINT32_MAX)) return;
  if (!has_data) {
    submit_parts(task, {HostOpcode::kRead, {range}});
  } else if (admit_exact_data(task, data, range.get_size(), range.count_offset)) {
    const ByteSpan expected = task.retain_data(copy_bytes(data));
    task.submit_step(range.make_request(HostOpcode::kRead), {}, [&task, expected](ByteSpan stored) {
      const auto difference = std::ranges::mismatch(expected, stored).in1;
      task.complete(difference == expected.end()
                        ? Response()
                        : make_miscompare_response(difference - expected.begin()));
    });
  }
}

void check_sector_range(Task& task, LogicalUnit& unit, ByteSpan /*data*/) {
  if (admit_range(task, unit, parse_range(task.get_cdb()), UINT32_MAX)) task.complete();
}

void synchronize_cache(Task& task, LogicalUnit& unit, ByteSpan data) {
  if (task.get_nexus().may_write(unit.volume_id)) {
    check_sector_range(task, unit, data);
  } else {
    task.complete({.status = StatusCode::kReservationConflict});
  }
}

void write_same(Task& task, LogicalUnit& unit, ByteSpan data) {
  const Cdb& cdb = task.get_cdb();
  const SectorRange range = parse_range(cdb);
  const bool has_data = cdb.get_size() == 10 || !cdb.has_bits(1, 0x01);
  // ANCHOR, and the obsolete PBDATA and LBDATA.
  if (cdb.has_bits(1, 0x16) || range.count == 0) {
    task.complete(make_invalid_field_response(range.count == 0 ? range.count_offset : 1));
    return;
  }
  if (!admit_range(task, unit, range, kMaxWriteSameSectorCount)) return;
  if (unit.volume.is_read_only && data.empty()) {
    task.complete(SenseCode::kWriteProtected);
    return;
  }
  if (!admit_exact_data(task, data, has_data ? kSectorSize : 0, 1)) return;
  if (is_all_zero(data)) {
    task.submit_request(range.make_request(HostOpcode::kZero));
    return;
  }
  Bytes pattern;
  pattern.reserve(std::min<uint64_t>(range.get_size(), kMaxTransferSize));
  while (pattern.size() < std::min<uint64_t>(range.get_size(), kMaxTransferSize)) {
    append_bytes(pattern, data);
  }
  submit_parts(task, {HostOpcode::kWrite, {range}, task.retain_data(std::move(pattern))});
}

void unmap_sectors(Task& task, LogicalUnit& unit, ByteSpan data) {
  constexpr size_t kHeaderSize = 8;
  constexpr size_t kDescriptorSize = 16;
  const uint64_t list_size = task.get_cdb().get_field(7, 2);
  task.set_data_out_size(list_size);
  if (task.get_cdb().has_bits(1, 0x01)) {  // ANCHOR.
    task.complete(make_invalid_field_response(1));
    return;
  }
  if (list_size < kHeaderSize || data.size() < list_size) {
    list_size == 0 ? task.complete() : task.complete(SenseCode::kParameterListLengthError);
    return;
  }
  const uint64_t descriptor_count =
      std::min(read_big_endian(data, 2, 2), list_size - kHeaderSize) / kDescriptorSize;
  std::deque<SectorRange> ranges;
  uint64_t total_count = 0;
  for (size_t index = 0; index < descriptor_count; ++index) {
    const size_t offset = kHeaderSize + (index * kDescriptorSize);
    ranges.push_back({read_big_endian(data, offset, 8), read_big_endian(data, offset + 8, 4)});
    total_count += ranges.back().count;
  }
  if (!std::ranges::all_of(ranges, [&unit](const auto& range) { return range.is_within(unit); })) {
    task.complete(SenseCode::kLbaOutOfRange);
  } else if (descriptor_count > kMaxUnmapDescriptorCount || total_count > kMaxUnmapSectorCount) {
    task.complete(SenseCode::kInvalidParameterField);
  } else {
    submit_parts(task, {HostOpcode::kZero, std::move(ranges)});
  }
}

void compare_and_write(Task& task, LogicalUnit& unit, ByteSpan data) {
  static_assert(kMaxCompareSectorCount * kSectorSize <= kMaxCompareSize);
  const SectorRange range = parse_range(task.get_cdb());
  if (range.count == 0 && !admit_exact_data(task, data, 0, 13)) return;
  if (!admit_range(task, unit, range, kMaxCompareSectorCount) ||
      !admit_exact_data(task, data, 2 * range.get_size(), 13)) {
    return;
  }
  task.submit_step(range.make_request(HostOpcode::kCompareAndWrite), data, [&task](ByteSpan reply) {
    const std::optional<uint32_t> offset = consume_struct<uint32_t>(reply);
    task.complete(offset ? make_miscompare_response(*offset) : Response());
  });
}

void or_write_sectors(Task& task, LogicalUnit& unit, ByteSpan data) {
  const SectorRange range = parse_range(task.get_cdb());
  if (admit_range(task, unit, range, kMaxCompareSize / kSectorSize) &&
      admit_exact_data(task, data, range.get_size(), range.count_offset)) {
    apply_or_mask(task, range, task.retain_data(copy_bytes(data)));
  }
}

void get_lba_status(Task& task, LogicalUnit& unit, ByteSpan /*data*/) {
  const uint64_t first_sector = task.get_cdb().get_field(2, 8);
  const uint64_t sector_count = unit.get_sector_count();
  if (first_sector >= sector_count) {
    task.complete(SenseCode::kLbaOutOfRange);
    return;
  }
  const SectorRange range{first_sector, std::min<uint64_t>(sector_count - first_sector,
                                                           kAllocationMapSize / kSectorSize)};
  task.submit_step(range.make_request(HostOpcode::kMapAllocation), {}, [=, &task](ByteSpan reply) {
    const auto map = parse_message<proto::AllocationMap>(reply);
    task.complete(build_lba_status(range, sector_count, map.value()),
                  task.get_cdb().get_field(10, 4));
  });
}

}  // namespace pairstore::scsi
