#include "simulation/simulator/catalog_model.h"

#include "protocol/volume_rules.h"

namespace pairstore::simulation {
namespace {

constexpr uint64_t kVolumeNameCount = 3;
constexpr uint64_t kSnapshotNameCount = 2;
constexpr uint64_t kMaxVolumeBlockCount = 96;

std::string get_snapshot_name(const proto::Command::SnapshotSet& snapshot) {
  return snapshot.volume_names(0) + "@" + snapshot.name();
}

ErrorCode add_volume(const std::string& name, ModelVolume volume, CatalogModel& model) {
  if (volume.origin == 0) {
    for (const auto& entry : model) volume.origin = std::max(volume.origin, entry.second.origin);
    ++volume.origin;
  }
  return model.emplace(name, std::move(volume)).second ? ErrorCode::kOk : ErrorCode::kAlreadyExists;
}

ErrorCode copy_volume(const std::string& source_name, const std::string& name,
                      CatalogModel& model) {
  if (!model.contains(source_name)) return ErrorCode::kNotFound;
  ModelVolume copy = model[source_name];
  if (split_snapshot_name(name).first != split_snapshot_name(source_name).first) copy.origin = 0;
  return add_volume(name, std::move(copy), model);
}

ErrorCode resize_volume(const proto::Command::ResizeVolume& command, CatalogModel& model) {
  if (!model.contains(command.name())) return ErrorCode::kNotFound;
  SectorValues& values = model[command.name()].values;
  if (command.size_bytes() / kSectorSize < values.size()) return ErrorCode::kInvalidArgument;
  values.resize(command.size_bytes() / kSectorSize);
  return ErrorCode::kOk;
}

ErrorCode restore_snapshot(const proto::Command::SnapshotSet& command, CatalogModel& model) {
  const auto volume = model.find(command.volume_names(0));
  const auto snapshot = model.find(get_snapshot_name(command));
  if (volume == model.end() || snapshot == model.end()) return ErrorCode::kNotFound;
  if (volume->second.origin != snapshot->second.origin) return ErrorCode::kFailedPrecondition;
  SectorValues& values = volume->second.values;
  const size_t sector_count = std::max(values.size(), snapshot->second.values.size());
  values = snapshot->second.values;
  values.resize(sector_count);
  return ErrorCode::kOk;
}

}  // namespace

proto::Command draw_volume_command(Random& random, const CatalogModel& model) {
  const std::string name =
      fmt::format("{}{}", kModelVolumePrefix, random.draw_below(kVolumeNameCount));
  const std::string existing_name = model.empty() ? name : random.choose_element(model).first;
  const uint64_t size_bytes = random.draw_between(1, kMaxVolumeBlockCount) * kBlockSize;
  proto::Command::SnapshotSet snapshot;
  snapshot.set_name(fmt::format("snapshot{}", random.draw_below(kSnapshotNameCount)));
  snapshot.add_volume_names(name);

  using Command = proto::Command;
  Command command;
  switch (random.choose_value(
      {Command::kCreateVolume, Command::kCreateVolume, Command::kResizeVolume,
       Command::kDeleteVolume, Command::kDeleteVolume, Command::kCloneVolume,
       Command::kCreateSnapshot, Command::kCreateSnapshot, Command::kRestoreSnapshot})) {
    case Command::kCreateVolume:
      command.mutable_create_volume()->set_name(name);
      command.mutable_create_volume()->set_size_bytes(size_bytes);
      break;
    case Command::kResizeVolume:
      command.mutable_resize_volume()->set_name(name);
      command.mutable_resize_volume()->set_size_bytes(size_bytes);
      break;
    case Command::kDeleteVolume:
      command.mutable_delete_volume()->set_name(existing_name);
      command.mutable_delete_volume()->set_is_retained(size_bytes % (2 * kBlockSize) == 0);
      break;
    case Command::kCloneVolume:
      command.mutable_clone_volume()->set_name(name);
      command.mutable_clone_volume()->set_source_name(existing_name);
      break;
    case Command::kCreateSnapshot:
      *command.mutable_create_snapshot() = snapshot;
      break;
    default:
      *command.mutable_restore_snapshot() = snapshot;
  }
  return command;
}

ErrorCode apply_volume_command(const proto::Command& command, CatalogModel& model) {
  switch (command.operation_case()) {
    case proto::Command::kCreateVolume:
      return add_volume(command.create_volume().name(),
                        {SectorValues(command.create_volume().size_bytes() / kSectorSize)}, model);
    case proto::Command::kResizeVolume:
      return resize_volume(command.resize_volume(), model);
    case proto::Command::kDeleteVolume:
      return model.erase(command.delete_volume().name()) != 0 ? ErrorCode::kOk
                                                              : ErrorCode::kNotFound;
    case proto::Command::kCloneVolume:
      return copy_volume(command.clone_volume().source_name(), command.clone_volume().name(),
                         model);
    case proto::Command::kCreateSnapshot:
      return copy_volume(command.create_snapshot().volume_names(0),
                         get_snapshot_name(command.create_snapshot()), model);
    default:
      PAIRSTORE_CHECK(command.has_restore_snapshot());
      return restore_snapshot(command.restore_snapshot(), model);
  }
}

}  // namespace pairstore::simulation
