#include "frontend/scsi/command_table.h"

#include <absl/strings/escaping.h>

#include "frontend/memory_budget.h"
#include "frontend/scsi/block_commands.h"
#include "frontend/scsi/inquiry.h"
#include "frontend/scsi/persistent_reservation_commands.h"
#include "frontend/scsi/primary_commands.h"

namespace pairstore::scsi {
namespace {

constexpr uint8_t kServiceActionMask = 0x1f;

void report_supported_opcodes(Task& task, LogicalUnit& unit, ByteSpan data);

using enum CommandAccess;

// Sorted by operation code.
constexpr auto kCommandTypes = std::to_array<CommandType>({
    {"000000000000", kControl, test_unit_ready},
    {"03010000ff00", kTarget, request_sense},
    {"081fffffff00", kRead, read_sectors},
    {"0a1fffffff00", kWrite, write_sectors},
    {"1201ffffff00", kTarget, answer_inquiry},
    {"160000000000", kControl, reserve_unit},
    {"170000000000", kControl, release_unit, false, true},
    {"1a08ffffff00", kDescription, sense_mode},
    {"1b0100000500", kControl, start_or_stop_unit},
    {"1d0400000000", kControl, complete_without_effect},  // SEND DIAGNOSTIC
    {"1e0000000300", kControl, complete_without_effect},  // PREVENT ALLOW MEDIUM REMOVAL
    {"25000000000000000000", kDescription, read_capacity, false, true},
    {"28f8ffffffff00ffff00", kRead, read_sectors},
    {"2af8ffffffff00ffff00", kWrite, write_sectors},
    {"2ef2ffffffff00ffff00", kWrite, write_sectors},  // WRITE AND VERIFY
    {"2ff2ffffffff00ffff00", kRead, verify_sectors},
    {"3402ffffffff00ffff00", kRead, check_sector_range},  // PRE-FETCH
    {"3502ffffffff00ffff00", kWrite, synchronize_cache},
    {"37001f00000000ffff00", kRead, read_defect_data},
    {"41e8ffffffff00ffff00", kWrite, write_same},
    {"42000000000000ffff00", kWrite, unmap_sectors},
    {"5a18ffff000000ffff00", kDescription, sense_mode},
    {"5e000000000000ffff00", kDescription, read_persistent_reservation, true},
    {"5e010000000000ffff00", kDescription, read_persistent_reservation, true},
    {"5e020000000000ffff00", kDescription, read_persistent_reservation, true},
    {"5e030000000000ffff00", kDescription, read_persistent_reservation, true},
    {"5f00000000ffffffff00", kDescription, change_persistent_reservation, true},
    {"5f01ff0000ffffffff00", kDescription, change_persistent_reservation, true},
    {"5f02ff0000ffffffff00", kDescription, change_persistent_reservation, true},
    {"5f03000000ffffffff00", kDescription, change_persistent_reservation, true},
    {"5f04ff0000ffffffff00", kDescription, change_persistent_reservation, true},
    {"5f05ff0000ffffffff00", kDescription, change_persistent_reservation, true},
    {"5f06000000ffffffff00", kDescription, change_persistent_reservation, true},
    {"88f8ffffffffffffffffffffffff0000", kRead, read_sectors},
    {"89f8ffffffffffffffff000000ff0000", kWrite, compare_and_write},
    {"8af8ffffffffffffffffffffffff0000", kWrite, write_sectors},
    {"8bf8ffffffffffffffffffffffff0000", kWrite, or_write_sectors},
    {"8ef2ffffffffffffffffffffffff0000", kWrite, write_sectors},  // WRITE AND VERIFY
    {"8ff2ffffffffffffffffffffffff0000", kRead, verify_sectors},
    {"9002ffffffffffffffffffffffff0000", kRead, check_sector_range},  // PRE-FETCH
    {"9102ffffffffffffffffffffffff0000", kWrite, synchronize_cache},
    {"93e9ffffffffffffffffffffffff0000", kWrite, write_same},
    {"9cf8ffffffffffffffff0000ffff0000", kWrite, write_sectors},  // WRITE ATOMIC
    {"9e100000000000000000ffffffff0000", kDescription, read_capacity, true, true},
    {"9e12ffffffffffffffffffffffff0000", kRead, get_lba_status, true},
    {"a000ff000000ffffffff0000", kTarget, report_luns},
    {"a3ea00000000ffffffff0000", kDescription, report_port_groups, true, true},
    {"a30c87ffffffffffffff0000", kDescription, report_supported_opcodes, true, true},
    {"a8f8ffffffffffffffff0000", kRead, read_sectors},
    {"aaf8ffffffffffffffff0000", kWrite, write_sectors},
    {"aef2ffffffffffffffff0000", kWrite, write_sectors},  // WRITE AND VERIFY
    {"aff2ffffffffffffffff0000", kRead, verify_sectors},
    {"b71f00000000ffffffff0000", kRead, read_defect_data},
});

constexpr uint8_t get_usage_byte(const CommandType& type, size_t offset) {
  const auto decode_digit = [](char digit) {
    return digit <= '9' ? digit - '0' : digit - 'a' + 10;
  };
  return (decode_digit(type.usage[2 * offset]) * 16) + decode_digit(type.usage[(2 * offset) + 1]);
}
constexpr uint8_t get_opcode(const CommandType& type) { return get_usage_byte(type, 0); }
constexpr uint8_t get_service_action(const CommandType& type) {
  return type.has_service_action ? get_usage_byte(type, 1) & kServiceActionMask : 0;
}
static_assert(std::ranges::is_sorted(kCommandTypes, {}, get_opcode));

std::span<const CommandType> list_opcode_types(uint8_t opcode) {
  return std::ranges::equal_range(kCommandTypes, opcode, {}, get_opcode);
}

const CommandType* find_type(uint8_t opcode, uint64_t service_action) {
  for (const CommandType& type : list_opcode_types(opcode)) {
    if (!type.has_service_action || get_service_action(type) == service_action) return &type;
  }
  return nullptr;
}

void report_supported_opcodes(Task& task, LogicalUnit& /*unit*/, ByteSpan /*data*/) {
  enum Option : uint8_t { kAllCommands, kByOpcode, kByServiceAction, kByEither };
  const Cdb& cdb = task.get_cdb();
  const unsigned option = cdb.get_byte(2) & 0x07U;
  const bool has_timeouts = cdb.has_bits(2, 0x80);
  DataBuilder timeouts;  // None is specified.
  if (has_timeouts) timeouts = DataBuilder(12).set_length_field(0, 2);
  DataBuilder reply(4);
  if (option == kAllCommands) {
    for (const CommandType& type : kCommandTypes) {
      reply.append_field(1, get_opcode(type)).append_field(3, get_service_action(type));
      reply.append_field(2, (has_timeouts ? 2U : 0U) | (type.has_service_action ? 1U : 0U));
      reply.append_field(2, type.usage.size() / 2).append_data(timeouts.get_bytes());
    }
    task.complete(reply.set_length_field(0, 4), cdb.get_field(6, 4));
    return;
  }
  const auto types = list_opcode_types(cdb.get_byte(3));
  if (option > kByEither || (option != kByEither && !types.empty() &&
                             types.front().has_service_action != (option == kByServiceAction))) {
    task.complete(make_invalid_field_response(2));
    return;
  }
  constexpr uint8_t kNotSupported = 1;
  constexpr uint8_t kSupported = 3;
  reply.set_field(1, 1, kNotSupported);
  if (const CommandType* type = find_type(cdb.get_byte(3), cdb.get_field(4, 2))) {
    reply.set_field(1, 1, (has_timeouts ? 0x80U : 0U) | kSupported);
    reply.append_data(view_as_bytes(absl::HexStringToBytes(std::string(type->usage))));
    reply.set_length_field(2, 2).append_data(timeouts.get_bytes());
  }
  task.complete(reply, cdb.get_field(6, 4));
}

}  // namespace

const CommandType* find_command_type(const Cdb& cdb) {
  return find_type(cdb.get_byte(0), cdb.get_byte(1) & kServiceActionMask);
}

Response refuse_unknown_command(const Cdb& cdb) {
  return list_opcode_types(cdb.get_byte(0)).empty() ? make_sense_response(SenseCode::kInvalidOpcode)
                                                    : make_invalid_field_response(1);
}

uint64_t get_command_bytes(const Command& command) {
  const CommandType* type = find_command_type(command.cdb);
  const CommandHandler handler = type == nullptr ? nullptr : type->execute;
  const uint64_t data_bytes = std::min(command.expected_size, kMaxCommandDataSize);
  // A read has whole blocks, and its length need not be the expected one. One that needs several
  // requests has a BufferLease too.
  if (handler == read_sectors) {
    const uint64_t read_bytes = std::max(data_bytes, get_transfer_size(command.cdb));
    return kRequestOverheadBytes + std::min<uint64_t>(read_bytes, kMaxTransferSize) + kBlockSize;
  }
  if (handler == compare_and_write || handler == or_write_sectors) {
    return kRequestOverheadBytes + data_bytes +
           (2 * std::min<uint64_t>(data_bytes, kMaxTransferSize)) + (2 * kBlockSize);
  }
  if (handler == read_persistent_reservation || handler == change_persistent_reservation) {
    return kRequestOverheadBytes + data_bytes + kMaxCommandSize +
           (handler == read_persistent_reservation ? kMaxReservationReplySize : 0);
  }
  if (handler == verify_sectors || handler == write_same || handler == get_lba_status) {
    return kRequestOverheadBytes + data_bytes + kMaxTransferSize;
  }
  return kRequestOverheadBytes + data_bytes;
}

}  // namespace pairstore::scsi
