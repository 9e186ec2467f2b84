#include "frontend/scsi/primary_commands.h"

#include "config/cluster_config.h"
#include "frontend/scsi/nexus.h"

namespace pairstore::scsi {
namespace {

constexpr uint8_t kCachingPage = 0x08;
constexpr uint8_t kControlPage = 0x0a;
constexpr uint8_t kAllPages = 0x3f;

// No value is changeable. The caching page is all zero, because there is no write cache.
DataBuilder build_mode_page(uint8_t code, bool is_changeable_mask) {
  DataBuilder page(code == kCachingPage ? 20 : 12);
  if (code == kControlPage && !is_changeable_mask) {
    page.set_field(2, 1, 0x02);        // GLTSD.
    page.set_field(3, 1, 0x10);        // Simple tasks may be reordered.
    page.set_field(5, 1, 0x40);        // TAS.
    page.set_field(8, 2, UINT16_MAX);  // BUSY has no time limit.
  }
  return page.set_field(0, 1, code).set_length_field(1, 1);
}

DataBuilder build_block_descriptor(uint64_t sector_count, bool is_long) {
  DataBuilder descriptor;
  if (is_long) return descriptor.append_field(8, sector_count).append_field(8, kSectorSize);
  descriptor.append_field(4, std::min<uint64_t>(sector_count, UINT32_MAX));
  return descriptor.append_field(4, kSectorSize);
}

// RESERVE(6) and RELEASE(6) conflict with the keys of persistent reservations.
bool has_registrations(const Task& task) {
  return task.get_nexus().get_port().get_options().pool.has_registrations(task.get_volume_id());
}

}  // namespace

void complete_without_effect(Task& task, LogicalUnit& /*unit*/, ByteSpan /*data*/) {
  task.complete();
}

void test_unit_ready(Task& task, LogicalUnit& /*unit*/, ByteSpan /*data*/) { task.complete(); }

void request_sense(Task& task, LogicalUnit& unit, ByteSpan /*data*/) {
  const Cdb& cdb = task.get_cdb();
  if (cdb.has_bits(1, 0x01)) {  // The descriptor format.
    task.complete(make_invalid_field_response(1));
    return;
  }
  Nexus& nexus = task.get_nexus();
  Response sense = make_sense_response(nexus.take_unit_attention(unit));
  if (sense.sense_code == SenseCode::kNone) sense = nexus.check_access_state(unit).value_or(sense);
  if (unit.volume_id == 0) sense = make_sense_response(SenseCode::kLunNotSupported);
  task.complete(encode_sense(sense), cdb.get_byte(4));
}

void report_luns(Task& task, LogicalUnit& /*unit*/, ByteSpan /*data*/) {
  enum Selection : uint8_t { kOrdinaryUnits, kWellKnownUnits, kAllUnits };
  const Cdb& cdb = task.get_cdb();
  if (cdb.get_byte(2) > kAllUnits) {
    task.complete(make_invalid_field_response(2));
    return;
  }
  DataBuilder list(8);
  if (cdb.get_byte(2) != kWellKnownUnits) {
    for (const auto& [lun, unit] : task.get_nexus().get_units())
      list.append_field(8, encode_lun(lun));
  }
  task.get_nexus().clear_unit_attention(SenseCode::kReportedLunsChanged);
  task.complete_after_confirmation(list.set_field(0, 4, list.get_bytes().size() - 8),
                                   cdb.get_field(6, 4));
}

void report_port_groups(Task& task, LogicalUnit& unit, ByteSpan /*data*/) {
  constexpr uint8_t kSupportedStates = 0x85;  // Transitioning, standby and optimized.
  constexpr uint8_t kImplicitlyAltered = 2;
  const Cdb& cdb = task.get_cdb();
  const unsigned format = cdb.get_byte(1) >> 5U;
  if (format > 1) {
    task.complete(make_invalid_field_response(1));
    return;
  }
  DataBuilder list(4);
  if (format == 1) {
    list.append_field(1, 0x10).append_field(1, TargetPort::kMaxTransitionTime.count());
    list.append_field(2, 0);
  }
  const TargetPort& port = task.get_nexus().get_port();
  // Linux applies the report to the other group too, so only an owner may deny that it works.
  const bool is_owner = port.get_access_state() == AccessState::kOptimized;
  const AccessState partner_state = is_owner ? AccessState::kStandby : AccessState::kOptimized;
  // Linux would wait 2 s before it asks a port in transition again. The held commands suffice.
  const AccessState own_state = task.get_nexus().is_holding_commands(unit)
                                    ? AccessState::kOptimized
                                    : task.get_nexus().get_access_state(unit);
  for (uint16_t id = 1; id <= kControllerCount; ++id) {
    // The owner's partner may not know yet that a move has changed the owner's state.
    if (id != port.get_id() && !is_owner && unit.volume.is_standby()) continue;
    list.append_field(1, std::to_underlying(id == port.get_id() ? own_state : partner_state));
    list.append_field(1, kSupportedStates).append_field(2, unit.volume.port_group_offset + id);
    list.append_field(2, kImplicitlyAltered);
    list.append_field(2, 1).append_field(4, id);  // Its one port.
  }
  task.complete(list.set_length_field(0, 4), cdb.get_field(6, 4));
}

void sense_mode(Task& task, LogicalUnit& unit, ByteSpan /*data*/) {
  enum PageControl : uint8_t { kCurrent, kChangeable, kDefault, kSaved };
  const Cdb& cdb = task.get_cdb();
  const unsigned control = cdb.get_byte(2) >> 6U;
  const uint8_t code = cdb.get_byte(2) & kAllPages;
  if (control == kSaved) {
    task.complete(SenseCode::kSavingNotSupported);
    return;
  }
  const bool has_page = code == kCachingPage || code == kControlPage || code == kAllPages;
  if (!has_page || (cdb.get_byte(3) != 0 && cdb.get_byte(3) != UINT8_MAX)) {
    task.complete(make_invalid_field_response(has_page ? 3 : 2));
    return;
  }
  const size_t length_size = cdb.get_size() == 6 ? 1 : 2;
  DataBuilder data(4 * length_size);
  // WP and DPOFUA.
  data.set_field(length_size + 1, 1, unit.volume.is_read_only ? 0x90 : 0x10);
  // The block descriptor is optional.
  if (!cdb.has_bits(1, 0x08) && !task.get_nexus().check_capacity(unit)) {
    const bool is_long = length_size == 2 && cdb.has_bits(1, 0x10);
    const DataBuilder descriptor = build_block_descriptor(unit.get_sector_count(), is_long);
    if (is_long) data.set_field(4, 1, 1);
    data.append_data(descriptor.get_bytes()).set_length_field(3 * length_size, length_size);
  }
  for (const uint8_t page : {kCachingPage, kControlPage}) {
    if (code != page && code != kAllPages) continue;
    data.append_data(build_mode_page(page, control == kChangeable).get_bytes());
  }
  task.complete(data.set_length_field(0, length_size),
                length_size == 1 ? cdb.get_byte(4) : cdb.get_field(7, 2));
}

void reserve_unit(Task& task, LogicalUnit& unit, ByteSpan /*data*/) {
  if (task.get_cdb().has_bits(1, 0x11)) {  // For a third party, or of an extent.
    task.complete(make_invalid_field_response(1));
  } else if (unit.volume.is_read_only) {  // It would exclude the hosts that may write.
    task.complete(SenseCode::kWriteProtected);
  } else if (task.get_nexus().awaits_pool_session()) {  // Its writer claims are still unknown.
    task.complete({.status = StatusCode::kBusy});
  } else if (has_registrations(task) || !task.get_nexus().has_write_access(unit.volume_id)) {
    task.complete({.status = StatusCode::kReservationConflict});
  } else {
    task.get_nexus().get_port().reserve_unit(unit.volume_id, task.get_nexus());
    task.complete();
  }
}

void release_unit(Task& task, LogicalUnit& unit, ByteSpan /*data*/) {
  if (has_registrations(task)) {
    task.complete({.status = StatusCode::kReservationConflict});
    return;
  }
  TargetPort& port = task.get_nexus().get_port();
  if (!port.is_reserved_by_other(unit.volume_id, task.get_nexus())) {
    port.release_unit(unit.volume_id);
  }
  task.complete();
}

// A volume is always running, whatever one of its hosts asks for.
void start_or_stop_unit(Task& task, LogicalUnit& /*unit*/, ByteSpan /*data*/) {
  const Cdb& cdb = task.get_cdb();
  const bool is_ejection = cdb.has_bits(4, 0x02) && !cdb.has_bits(4, 0xf0);
  task.complete(is_ejection ? make_invalid_field_response(4) : Response());
}

void read_capacity(Task& task, LogicalUnit& unit, ByteSpan /*data*/) {
  if (const auto refusal = task.get_nexus().check_capacity(unit)) {
    task.complete(*refusal);
    return;
  }
  const uint64_t last_sector = unit.get_sector_count() - 1;
  DataBuilder data;
  if (task.get_cdb().get_size() == 10) {
    data.append_field(4, std::min<uint64_t>(last_sector, UINT32_MAX)).append_field(4, kSectorSize);
    task.complete_after_confirmation(data, data.get_bytes().size());
    return;
  }
  data.append_field(8, last_sector).append_field(4, kSectorSize);
  data.set_field(13, 1, std::countr_zero(kSectorsPerBlock));
  data.set_field(14, 1, 0xc0).set_field(31, 1, 0);  // LBPME and LBPRZ.
  task.complete_after_confirmation(data, task.get_cdb().get_field(10, 4));
}

// The lists are empty, in whichever format is asked for.
void read_defect_data(Task& task, LogicalUnit& /*unit*/, ByteSpan /*data*/) {
  const Cdb& cdb = task.get_cdb();
  const bool is_short = cdb.get_size() == 10;
  DataBuilder header(is_short ? 4 : 8);
  header.set_field(1, 1, cdb.get_byte(is_short ? 2 : 1) & 0x1fU);
  task.complete(header, is_short ? cdb.get_field(7, 2) : cdb.get_field(6, 4));
}

}  // namespace pairstore::scsi
