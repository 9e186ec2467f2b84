#include "simulation/simulator/stored_records.h"

#include "ha/mailbox/mailbox_quorum.h"
#include "protocol/frame.h"
#include "shelf/server/disk_set.h"

namespace pairstore::simulation {

proto::MailboxRecord read_stored_record(SimulatedShelf& shelf) {
  const std::string path = shelf.get_disk_path("mailbox");
  if (std::ranges::count(shelf.get_storage().list_paths(), path) == 0) return {};
  const Bytes slots =
      shelf.get_storage().get_file(path).read_bytes(kDiskLabelSize, kMailboxDiskSize);
  const auto value = SlotPair(kMailboxMagic, kMailboxSlotSize).load_value(slots);
  return parse_message<proto::MailboxRecord>(value.value().value_or(ByteSpan())).value();
}

void write_stored_record(SimulatedShelf& shelf, const proto::MailboxRecord& record) {
  SimulatedFile& file = shelf.get_storage().get_file(shelf.get_disk_path("mailbox"));
  SlotPair slots(kMailboxMagic, kMailboxSlotSize);
  PAIRSTORE_CHECK(slots.load_value(file.read_bytes(kDiskLabelSize, kMailboxDiskSize)));
  const SlotPair::Write write = slots.prepare_write(view_as_bytes(record.SerializeAsString()));
  file.overwrite_bytes(kDiskLabelSize + write.offset, write.blocks);
}

proto::MailboxRecord read_newest_record(SimulatedCluster& cluster) {
  proto::MailboxRecord newest;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    proto::MailboxRecord record = read_stored_record(cluster.get_shelf(index));
    if (get_record_version(record) > get_record_version(newest)) newest = std::move(record);
  }
  return newest;
}

std::string describe_record(const proto::MailboxRecord& record) {
  const auto describe_position = [](const proto::JournalPosition& position) {
    return fmt::format("{}:{}", position.epoch(), position.lsn());
  };
  return fmt::format(
      "epoch={} version={} owner={} {} checkpoint={} disk_log_start={} committed={} "
      "local_log_end={}",
      record.epoch(), record.version(), record.current_owner(),
      proto::MirrorState_Name(record.mirror_state()), describe_position(record.checkpoint()),
      describe_position(record.disk_log_start()), describe_position(record.committed()),
      record.local_log_ids().empty() ? "none" : describe_position(record.local_log_end()));
}

bool is_rollback_detectable(SimulatedCluster& cluster, size_t shelf_index,
                            const proto::MailboxRecord& old_record) {
  for (size_t other_index = 0; other_index < kQuorumShelfCount; ++other_index) {
    if (other_index == shelf_index) continue;
    const proto::MailboxRecord record = read_stored_record(cluster.get_shelf(other_index));
    if (record.shelf_versions().empty()) return false;
    const proto::RecordVersion& known = record.shelf_versions(static_cast<int>(shelf_index));
    if (std::pair(known.epoch(), known.version()) <=
        std::pair(old_record.epoch(), old_record.version())) {
      return false;
    }
  }
  return true;
}

}  // namespace pairstore::simulation
