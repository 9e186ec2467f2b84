#include "frontend/scsi/inquiry.h"

#include <absl/strings/escaping.h>

#include "frontend/scsi/nexus.h"

namespace pairstore::scsi {
namespace {

constexpr std::string_view kVendor = "PAIRSTOR";
constexpr std::string_view kProductAndRevision = "pairstore       0001";
constexpr uint8_t kAbsentDeviceType = 0x7f;

enum class VpdPage : uint8_t {
  kSupportedPages = 0x00,
  kSerialNumber = 0x80,
  kIdentification = 0x83,
  kExtendedInquiry = 0x86,
  kBlockLimits = 0xb0,
  kCharacteristics = 0xb1,
  kProvisioning = 0xb2,
};

DataBuilder build_standard_data() {
  DataBuilder data(8);
  data.set_field(2, 1, 0x06);  // SPC-4.
  data.set_field(3, 1, 0x12);  // HISUP, and the response data format.
  data.set_field(5, 1, 0x10);  // TPGS: only implicit transitions.
  data.set_field(6, 1, 0x10);  // MULTIP.
  data.set_field(7, 1, 0x02);  // CMDQUE.
  data.append_data(view_as_bytes(kVendor)).append_data(view_as_bytes(kProductAndRevision));
  // The version descriptors of SAM-5, iSCSI, SPC-4 and SBC-3.
  data.set_field(58, 8, 0x00a0'0960'0460'04c0).set_field(95, 1, 0);
  return data.set_length_field(4, 1);
}

void append_designators(DataBuilder& page, const LogicalUnit& unit, const TargetPort& port) {
  // kind has the protocol, the code set, the association and the designator type.
  const auto append_designator = [&page](uint16_t kind, ByteSpan value) {
    page.append_field(2, kind).append_field(2, value.size()).append_data(value);
  };
  const auto pad_name = [](std::string name) {
    name.resize(align_up(name.size() + 1, 4));
    return name;
  };
  const DataBuilder port_id = DataBuilder().append_field(4, port.get_id());
  const DataBuilder group_id =
      DataBuilder().append_field(4, unit.volume.port_group_offset + port.get_id());
  append_designator(
      0x01'03,
      view_as_bytes(absl::HexStringToBytes(format_volume_designator(unit.volume.scsi_uuid))));
  append_designator(0x02'01, view_as_bytes(std::string(kVendor) + unit.volume.scsi_uuid.to_text()));
  append_designator(0x51'94, port_id.get_bytes());   // The relative target port.
  append_designator(0x51'95, group_id.get_bytes());  // The target port group.
  append_designator(0x53'98, view_as_bytes(pad_name(port.get_options().get_port_name())));
  append_designator(0x53'a8, view_as_bytes(pad_name(port.get_options().get_device_name())));
}

void set_block_limits(DataBuilder& page) {
  page.set_field(4, 1, 1);  // WSNZ: no WRITE SAME extends to the end of the volume by itself.
  page.set_field(5, 1, kMaxCompareSectorCount);
  page.set_field(6, 2, kSectorsPerBlock);  // The optimal transfer length granularity.
  page.set_field(8, 4, kMaxTransferSectorCount).set_field(12, 4, kMaxTransferSectorCount);
  page.set_field(20, 4, kMaxUnmapSectorCount).set_field(24, 4, kMaxUnmapDescriptorCount);
  page.set_field(28, 4, kSectorsPerBlock).set_field(32, 1, 0x80);  // Granularity, and UGAVALID.
  page.set_field(36, 8, kMaxWriteSameSectorCount);
  page.set_field(44, 4, kMaxTransferSectorCount).set_field(63, 1, 0);  // Every write is atomic.
}

std::optional<DataBuilder> build_vpd_page(VpdPage code, const LogicalUnit& unit,
                                          const TargetPort& port) {
  using enum VpdPage;
  DataBuilder page(4);
  if (unit.volume_id == 0 && code != kSupportedPages) return std::nullopt;
  switch (code) {
    case kSupportedPages:
      for (const VpdPage other : {kSupportedPages, kSerialNumber, kIdentification, kExtendedInquiry,
                                  kBlockLimits, kCharacteristics, kProvisioning}) {
        if (unit.volume_id != 0 || other == code) page.append_field(1, std::to_underlying(other));
      }
      break;
    case kSerialNumber:
      page.append_data(view_as_bytes(unit.volume.scsi_uuid.to_text()));
      break;
    case kIdentification:
      append_designators(page, unit, port);
      break;
    case kExtendedInquiry:  // ORDSUP and SIMPSUP, and then LUICLR.
      page.set_field(5, 1, 0x03).set_field(7, 1, 0x01).set_field(63, 1, 0);
      break;
    case kBlockLimits:
      set_block_limits(page);
      break;
    case kCharacteristics:  // The medium does not rotate.
      page.set_field(4, 2, 1).set_field(63, 1, 0);
      break;
    case kProvisioning:  // LBPU, LBPWS, LBPWS10 and LBPRZ, and then thin provisioning.
      page.set_field(5, 1, 0xe4).set_field(6, 1, 0x02).set_field(7, 1, 0);
      break;
    default:
      return std::nullopt;
  }
  return page.set_field(1, 1, std::to_underlying(code)).set_length_field(2, 2);
}

}  // namespace

std::string format_volume_designator(const Uuid& volume_uuid) {
  // NAA 6, and a locally administered company ID.
  const std::string octets(volume_uuid.octets.begin(), volume_uuid.octets.end());
  return "6027073" + absl::BytesToHexString(octets).substr(7);
}

void answer_inquiry(Task& task, LogicalUnit& unit, ByteSpan /*data*/) {
  const Cdb& cdb = task.get_cdb();
  std::optional<DataBuilder> data;
  if (cdb.has_bits(1, 0x01)) {
    data = build_vpd_page(VpdPage{cdb.get_byte(2)}, unit, task.get_nexus().get_port());
  } else if (cdb.get_byte(2) == 0) {
    data = build_standard_data();
  }
  if (!data) {
    task.complete(make_invalid_field_response(2));
    return;
  }
  if (unit.volume_id == 0) data->set_field(0, 1, kAbsentDeviceType);
  task.complete_after_confirmation(*data, cdb.get_field(3, 2));
}

}  // namespace pairstore::scsi
