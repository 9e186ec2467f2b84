#include "frontend/nvme/admin_pages.h"

#include <ranges>

#include "frontend/nvme/identifiers.h"
#include "frontend/nvme/nvme_protocol.h"

namespace pairstore::nvme {
namespace {

constexpr size_t kPageSize = 4096;
constexpr size_t kIdsPerPage = kPageSize / sizeof(uint32_t);
constexpr size_t kDiscoveryRecordSize = 1024;
constexpr uint32_t kAnaGroupId = 1;
// Always inaccessible. A namespace changes its group at the cutover of a move.
constexpr uint32_t kStandbyGroupId = 2;
constexpr size_t kSmallLogSize = 512;
constexpr const char* kFirmwareRevision = PAIRSTORE_VERSION_NUMBER;
constexpr uint16_t kAtomicSectorCount = kMaxTransferSize / kSectorSize;  // One journal record.
constexpr uint16_t kFusedSectorCount = kMaxFusedSize / kSectorSize;
// A volume has no temperature sensor and does not wear out, but the health log has no value for
// "not applicable": 0 means -273 degrees Celsius and no spare capacity. So these are nominal.
constexpr uint16_t kNominalTemperatureKelvin = 293;
constexpr uint8_t kNominalSparePercent = 100;

// A structure that is mostly zeros. Callers name each field by its mnemonic in the specification.
class Page {
 public:
  explicit Page(size_t size = kPageSize) : bytes_(size) {}

  template <FixedLayout T>
  void set_field(size_t offset, std::type_identity_t<T> value) {
    copy_into(std::span(bytes_).subspan(offset), view_struct_bytes(value));
  }
  void set_text(size_t offset, size_t size, std::string text, char padding) {
    text.resize(size, padding);
    copy_into(std::span(bytes_).subspan(offset), view_as_bytes(text));
  }
  void set_ids(size_t offset, const auto& namespace_ids) {
    for (const uint32_t namespace_id : namespace_ids) {
      set_field<uint32_t>(offset, namespace_id);
      offset += sizeof(uint32_t);
    }
  }
  Bytes take_bytes() { return std::move(bytes_); }

 private:
  Bytes bytes_;
};

void set_io_controller_fields(Page& page, uint32_t max_namespace_count) {
  page.set_field<uint8_t>(76, 0b1011);  // CMIC: several ports and controllers, ANA.
  page.set_field<uint32_t>(92, kNamespaceEvent.mask | kAnaEvent.mask);  // OAES
  page.set_field<uint8_t>(260, 0b11);                                   // FRMW: one read-only slot.
  page.set_field<uint8_t>(262, HostStatistics::kMaxErrorCount - 1);     // ELPE
  page.set_field<uint16_t>(266, kWarningTemperatureKelvin);             // WCTEMP
  page.set_field<uint16_t>(268, 358);                                   // CCTEMP
  page.set_field<uint8_t>(342, 10);                                     // ANATT, in seconds.
  // ANACAP: the three AnaStates. With bit 6, a fixed group ID, nvme-cli would print the ANA log's
  // NSIDs without reading them.
  page.set_field<uint8_t>(343, 0b111);
  page.set_field<uint32_t>(344, kStandbyGroupId);     // ANAGRPMAX
  page.set_field<uint32_t>(348, 2);                   // NANAGRPID
  page.set_field<uint8_t>(512, 0x66);                 // SQES: 64 bytes.
  page.set_field<uint8_t>(513, 0x44);                 // CQES: 16 bytes.
  page.set_field<uint32_t>(516, kAllNamespaces - 1);  // NN: NSIDs are never reused.
  page.set_field<uint16_t>(520, 0b101101);            // ONCS: Compare, DSM, zeroes, reservations.
  page.set_field<uint16_t>(522, 1);                   // FUSES: Compare and Write.
  page.set_field<uint16_t>(532, kFusedSectorCount - 1);                            // ACWU
  page.set_field<uint32_t>(540, max_namespace_count);                              // MNAN
  page.set_field<uint16_t>(526, kAtomicSectorCount - 1);                           // AWUN
  page.set_field<uint16_t>(528, kAtomicSectorCount - 1);                           // AWUPF
  page.set_field<uint32_t>(1792, (sizeof(Command) + kMaxInCapsuleDataSize) / 16);  // IOCCSZ
  page.set_field<uint32_t>(1796, 1);                                               // IORCSZ
  page.set_field<uint8_t>(1803, 1);                                                // MSDBD
}

Bytes encode_discovery_entry(const std::string& nqn, const Address& address, uint16_t port_id,
                             bool requires_tls) {
  Page entry(kDiscoveryRecordSize);
  entry.set_field<uint8_t>(0, 3);                                   // TRTYPE: TCP.
  entry.set_field<uint8_t>(1, address.host.contains(':') ? 2 : 1);  // ADRFAM: IPv6 or IPv4.
  entry.set_field<uint8_t>(2, 2);                                   // SUBTYPE: NVM subsystem.
  entry.set_field<uint16_t>(4, port_id);                            // PORTID
  entry.set_field<uint16_t>(6, kAnyControllerId);                   // CNTLID
  entry.set_field<uint16_t>(8, kMaxQueueSize);                      // ASQSZ
  entry.set_text(32, 32, std::to_string(address.port), ' ');        // TRSVCID
  entry.set_text(256, sizeof(NqnField), nqn, '\0');                 // SUBNQN
  entry.set_text(512, 256, address.host, ' ');                      // TRADDR
  if (requires_tls) {
    entry.set_field<uint8_t>(3, 1);    // TREQ: a secure channel is required.
    entry.set_field<uint8_t>(768, 2);  // SECTYPE: TLS 1.3.
  }
  return entry.take_bytes();
}

}  // namespace

Bytes encode_controller(const SubsystemName& subsystem, uint16_t controller_id, bool is_discovery,
                        uint32_t max_namespace_count) {
  const std::string nqn =
      is_discovery ? std::string(kDiscoveryNqn) : format_subsystem_nqn(subsystem);
  Page page;
  page.set_text(4, 20, subsystem.target_uuid.to_text(), ' ');                   // SN
  page.set_text(24, 40, "pairstore", ' ');                                      // MN
  page.set_text(64, 8, kFirmwareRevision, ' ');                                 // FR
  page.set_field<uint8_t>(77, std::countr_zero(kMaxTransferSize / kPageSize));  // MDTS
  page.set_field<uint16_t>(78, controller_id);                                  // CNTLID
  page.set_field<uint32_t>(80, kVersion);                                       // VER
  page.set_field<uint32_t>(96, 0x41);  // CTRATT: 128-bit host IDs, traffic-based keep-alive.
  page.set_field<uint8_t>(111, is_discovery ? 2 : 1);  // CNTRLTYPE
  page.set_field<uint8_t>(261, 0b100);                 // LPA: log page offsets.
  page.set_field<uint16_t>(320, 1);                    // KAS, in units of 100 ms.
  page.set_field<uint16_t>(514, kMaxQueueSize);        // MAXCMD
  page.set_field<uint32_t>(536, 0x300001);             // SGLS: offsets, transport data blocks.
  page.set_text(768, sizeof(NqnField), nqn, '\0');     // SUBNQN
  if (is_discovery) {
    page.set_field<uint32_t>(92, kDiscoveryEvent.mask);  // OAES
  } else {
    set_io_controller_fields(page, max_namespace_count);
  }
  return page.take_bytes();
}

Bytes encode_command_set_limits() {
  constexpr uint8_t kMaxRangeCount = UINT8_MAX;
  Page page;
  page.set_field<uint8_t>(1, 13);                                              // WZSL: 32 MiB.
  page.set_field<uint8_t>(3, kMaxRangeCount);                                  // DMRL
  page.set_field<uint32_t>(4, kMaxZeroSize / kSectorSize);                     // DMRSL
  page.set_field<uint64_t>(8, kMaxRangeCount * (kMaxZeroSize / kSectorSize));  // DMSL
  return page.take_bytes();
}

Bytes encode_namespace(const Namespace& volume, std::optional<uint64_t> used_bytes,
                       bool has_reservations) {
  Page page;
  page.set_field<uint64_t>(0, volume.size_bytes / kSectorSize);  // NSZE
  page.set_field<uint64_t>(8, volume.size_bytes / kSectorSize);  // NCAP
  if (used_bytes) {
    page.set_field<uint64_t>(16, std::min(*used_bytes, volume.size_bytes) / kSectorSize);  // NUSE
    page.set_field<uint64_t>(48, volume.size_bytes);                                       // NVMCAP
  }
  for (const size_t offset : {34U, 36U}) {  // NAWUN, NAWUPF
    page.set_field<uint16_t>(offset, kAtomicSectorCount - 1);
  }
  for (const size_t offset : {64U, 66U, 68U, 70U, 72U}) {  // NPWG, NPWA, NPDG, NPDA, NOWS
    page.set_field<uint16_t>(offset, kSectorsPerBlock - 1);
  }
  page.set_field<uint8_t>(24, 0b10011);  // NSFEAT: thin, and both groups above are valid.
  page.set_field<uint8_t>(30, 1);        // NMIC: shared between controllers.
  // RESCAP: persistence, all types, IEKEY of NVMe 1.3. Unlike ONCS, it may change while connected.
  if (has_reservations) page.set_field<uint8_t>(31, 0xff);
  page.set_field<uint16_t>(38, kFusedSectorCount - 1);  // NACWU
  page.set_field<uint8_t>(33, 0b1001);  // DLFEAT: deallocated sectors read as zeros.
  page.set_field<uint32_t>(92, volume.is_standby() ? kStandbyGroupId : kAnaGroupId);  // ANAGRPID
  page.set_field<uint8_t>(99, volume.is_read_only ? 1 : 0);                           // NSATTR
  if (volume.has_nguid) page.set_field<Uuid>(104, volume.uuid);                       // NGUID
  page.set_field<uint8_t>(130, std::countr_zero(kSectorSize));  // LBADS of format 0.
  page.set_text(384, 256, volume.name, '\0');                   // Vendor specific.
  return page.take_bytes();
}

Bytes encode_inactive_namespace() { return Page().take_bytes(); }

Bytes encode_namespace_identifiers(const Namespace& volume) {
  constexpr uint8_t kNguidType = 2;
  constexpr uint8_t kUuidType = 3;
  Page page;
  const auto set_descriptor = [&](size_t offset, uint8_t type) {
    page.set_field<uint8_t>(offset, type);              // NIDT
    page.set_field<uint8_t>(offset + 1, sizeof(Uuid));  // NIDL
    page.set_field<Uuid>(offset + 4, volume.uuid);      // NID
  };
  set_descriptor(0, kUuidType);
  if (volume.has_nguid) set_descriptor(4 + sizeof(Uuid), kNguidType);
  return page.take_bytes();
}

Bytes encode_active_namespaces(const NamespaceMap& namespaces, uint32_t after_id) {
  Page page;
  page.set_ids(0, std::ranges::subrange(namespaces.upper_bound(after_id), namespaces.end()) |
                      std::views::keys | std::views::take(kIdsPerPage));
  return page.take_bytes();
}

Bytes encode_error_log(const HostStatistics& statistics) {
  constexpr size_t kEntrySize = 64;
  Page page(HostStatistics::kMaxErrorCount * kEntrySize);
  size_t offset = 0;
  for (const MediaError& error : statistics.errors) {
    page.set_field<uint64_t>(offset, error.number);
    page.set_field<uint16_t>(offset + 8, error.queue_id);
    page.set_field<uint16_t>(offset + 10, error.command_id);
    page.set_field<uint16_t>(offset + 12,
                             static_cast<uint16_t>(std::to_underlying(error.status) << 1U));
    page.set_field<uint16_t>(offset + 14, UINT16_MAX);  // No parameter has caused the error.
    page.set_field<uint64_t>(offset + 16, error.first_sector);
    page.set_field<uint32_t>(offset + 24, error.namespace_id);
    page.set_field<uint8_t>(offset + 29, 3);  // TRTYPE: TCP.
    offset += kEntrySize;
  }
  return page.take_bytes();
}

Bytes encode_health_log(const HostStatistics& statistics, Duration uptime) {
  const auto count_data_units = [](uint64_t sector_count) { return (sector_count + 999) / 1000; };
  Page page(kSmallLogSize);
  page.set_field<uint16_t>(1, kNominalTemperatureKelvin);
  page.set_field<uint8_t>(3, kNominalSparePercent);
  page.set_field<uint64_t>(32, count_data_units(statistics.read_sector_count));
  page.set_field<uint64_t>(48, count_data_units(statistics.written_sector_count));
  page.set_field<uint64_t>(64, statistics.read_count);
  page.set_field<uint64_t>(80, statistics.write_count);
  page.set_field<uint64_t>(128, uptime / std::chrono::hours(1));  // Power On Hours
  page.set_field<uint64_t>(160, statistics.media_error_count);
  page.set_field<uint64_t>(176, statistics.media_error_count);  // The entries of the error log.
  return page.take_bytes();
}

Bytes encode_firmware_log() {
  Page page(kSmallLogSize);
  page.set_field<uint8_t>(0, 1);                // AFI: slot 1 is active.
  page.set_text(8, 8, kFirmwareRevision, ' ');  // FRS1
  return page.take_bytes();
}

Bytes encode_changed_namespaces(const std::set<uint32_t>& namespace_ids) {
  Page page;
  page.set_ids(0, namespace_ids.size() > kIdsPerPage ? std::set{kAllNamespaces} : namespace_ids);
  return page.take_bytes();
}

Bytes encode_ana_log(const NamespaceMap& namespaces, size_t max_namespace_count, AnaState state,
                     uint64_t change_count, bool has_ids) {
  constexpr size_t kHeaderSize = 16;
  constexpr size_t kGroupSize = 32;
  std::map<uint32_t, std::vector<uint32_t>> ids_by_group{{kAnaGroupId, {}}};
  for (const auto& [namespace_id, volume] : namespaces) {
    auto& ids = ids_by_group[volume.is_standby() ? kStandbyGroupId : kAnaGroupId];
    if (has_ids) ids.push_back(namespace_id);
  }
  Page page(kHeaderSize + (2 * kGroupSize) +
            (std::max(namespaces.size(), max_namespace_count) * sizeof(uint32_t)));
  page.set_field<uint64_t>(0, change_count);
  page.set_field<uint16_t>(8, static_cast<uint16_t>(ids_by_group.size()));
  size_t offset = kHeaderSize;
  for (const auto& [group_id, ids] : ids_by_group) {
    page.set_field<uint32_t>(offset, group_id);
    page.set_field<uint32_t>(offset + 4, static_cast<uint32_t>(ids.size()));
    page.set_field<uint64_t>(offset + 8, change_count);
    page.set_field<AnaState>(offset + 16,
                             group_id == kAnaGroupId ? state : AnaState::kInaccessible);
    page.set_ids(offset + kGroupSize, ids);
    offset += kGroupSize + (ids.size() * sizeof(uint32_t));
  }
  return page.take_bytes();
}

DiscoveredSubsystems list_discovered_subsystems(const Subsystem& subsystem,
                                                const std::string& host_nqn) {
  DiscoveredSubsystems subsystems;
  PoolLocator pool = subsystem.pool;
  for (pool.pool_index = 0; pool.pool_index < pool.get_pair().pools.size(); ++pool.pool_index) {
    if (const std::optional<Uuid> uuid = subsystem.port.find_target_uuid(pool.pool_index)) {
      subsystems.emplace(pool.pool_index, format_subsystem_nqn(pool, *uuid));
    }
    for (const auto& name : subsystem.port.list_moved_subsystems(pool.pool_index, host_nqn)) {
      subsystems.emplace(pool.pool_index, format_subsystem_nqn(name));
    }
  }
  return subsystems;
}

Bytes encode_discovery_log(PoolLocator pool, const DiscoveredSubsystems& subsystems,
                           uint64_t generation, bool requires_tls) {
  Bytes entries;
  for (const auto& [pool_index, nqn] : subsystems) {
    pool.pool_index = pool_index;
    const std::vector<Address> addresses = list_target_addresses(pool);
    auto port_id = static_cast<uint16_t>(pool_index * addresses.size());
    for (const Address& address : addresses) {
      append_bytes(entries, encode_discovery_entry(nqn, address, ++port_id, requires_tls));
    }
  }
  Page header(kDiscoveryRecordSize);
  header.set_field<uint64_t>(0, generation);                             // GENCTR
  header.set_field<uint64_t>(8, entries.size() / kDiscoveryRecordSize);  // NUMREC
  Bytes log = header.take_bytes();
  append_bytes(log, entries);
  return log;
}

}  // namespace pairstore::nvme
