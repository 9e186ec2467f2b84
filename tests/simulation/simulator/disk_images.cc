#include "simulation/simulator/disk_images.h"

#include "protocol/frame.h"
#include "protocol/mailbox.pb.h"
#include "shelf/server/disk_set.h"

namespace pairstore::simulation {
namespace {

constexpr Epoch kForeignEpochOffset = 1000;

// Applies change to the message in the two slots at offset.
template <typename Message>
void rewrite_slots(SimulatedFile& file, uint64_t offset, SlotPair slots, size_t slot_size,
                   const std::function<void(Message&)>& change) {
  const Bytes stored = file.read_bytes(offset, 2 * slot_size);
  const auto value = slots.load_value(stored).value_or(std::nullopt);
  if (!value) return;
  Message message = parse_message<Message>(*value).value();
  change(message);
  const SlotPair::Write write = slots.prepare_write(view_as_bytes(message.SerializeAsString()));
  file.overwrite_bytes(offset + write.offset, write.blocks);
}

}  // namespace

proto::DiskLabel read_stored_label(const FileSnapshot& image) {
  if (image.size < kDiskLabelSize) return {};
  const Bytes slots = SimulatedFile(image).read_bytes(0, kDiskLabelSize);
  const auto value = SlotPair(kLabelMagic, kBlockSize).load_value(slots).value_or(std::nullopt);
  return parse_message<proto::DiskLabel>(value.value_or(ByteSpan())).value();
}

StorageSnapshot copy_disk_files(SimulatedShelf& shelf, std::string_view path_substring) {
  StorageSnapshot images = shelf.get_storage().take_snapshot();
  std::erase_if(images, [&](const auto& entry) {
    return !entry.first.ends_with(".disk") || !entry.first.contains(path_substring) ||
           read_stored_label(entry.second).disk_id() == 0;
  });
  return images;
}

StorageSnapshot make_foreign_images(StorageSnapshot images, LabelFormat format,
                                    size_t installation_index) {
  const auto make_foreign_id = [installation_index](uint64_t id) {
    return id == 0 ? 0 : id ^ ((installation_index + 1) << 16U);
  };
  const bool has_uuids = format == LabelFormat::kCurrent;
  const std::string pool_uuid =
      has_uuids ? Uuid::from_random(installation_index, 1).to_bytes() : "";
  const auto change_label = [&](proto::DiskLabel& label) {
    label.set_disk_id(make_foreign_id(label.disk_id()));
    label.mutable_reservation()->set_epoch(label.reservation().epoch() + kForeignEpochOffset);
    label.mutable_reservation()->set_holder_incarnation(0);
    label.mutable_membership()->set_pool_uuid(pool_uuid);
    if (has_uuids) return;
    label.clear_membership();
    label.clear_disk_uuid();
  };
  const auto change_record = [&](proto::MailboxRecord& record) {
    record.set_pool_uuid(pool_uuid);
    record.set_epoch(record.epoch() + kForeignEpochOffset);
    for (uint64_t& disk_id : *record.mutable_log_disk_ids()) disk_id = make_foreign_id(disk_id);
    for (proto::RecordVersion& version : *record.mutable_shelf_versions()) {
      version.set_epoch(version.epoch() + kForeignEpochOffset);
    }
  };
  for (auto& [path, image] : images) {
    SimulatedFile file(image);
    rewrite_slots<proto::DiskLabel>(file, 0, {kLabelMagic, kBlockSize}, kBlockSize, change_label);
    if (path.contains("mailbox")) {
      rewrite_slots<proto::MailboxRecord>(file, kDiskLabelSize, {kMailboxMagic, kMailboxSlotSize},
                                          kMailboxSlotSize, change_record);
    }
    image = file.take_snapshot();
  }
  return images;
}

void restart_with_substitutes(SimulatedShelf& shelf, const StorageSnapshot& images) {
  shelf.kill();
  shelf.get_storage().clear_substitutes();
  for (const auto& [path, image] : images) shelf.get_storage().set_substitute(path, image);
  shelf.start();
}

void restart_with_old_files(SimulatedShelf& shelf, const StorageSnapshot& images) {
  shelf.kill();
  for (const auto& [path, image] : images) shelf.get_storage().restore_file(path, image);
  shelf.start();
}

}  // namespace pairstore::simulation
