// Disks and shelves that are foreign, exchanged, or rolled back without the rest of their shelf.
#include "simulation/simulator/disk_images.h"
#include "simulation/simulator/fault.h"
#include "simulation/simulator/stored_records.h"

namespace pairstore::simulation {
namespace {

size_t draw_other_shelf_index(const Fault& fault) {
  return (fault.shelf_index + 1 + fault.context.random.draw_below(fault.get_shelf_count() - 1)) %
         fault.get_shelf_count();
}

Task<> substitute_files(Fault fault, StorageSnapshot images) {
  for (const auto& [path, image] : images) fault.context.logger.log_info("substitutes {}", path);
  restart_with_substitutes(fault.get_shelf(), images);
  co_await fault.wait_until_end();
  restart_with_substitutes(fault.get_shelf(), {});
}

Task<> insert_foreign_files(Fault fault, std::string_view path_substring) {
  StorageSnapshot images = copy_disk_files(fault.get_shelf(), path_substring);
  // A mailbox disk without a record is empty, whoever has labelled it.
  if (read_stored_record(fault.get_shelf()).version() == 0) {
    images.erase(fault.get_shelf().get_disk_path("mailbox"));
  }
  const LabelFormat format =
      fault.context.random.choose_value({LabelFormat::kCurrent, LabelFormat::kWithoutUuids});
  // Two shelves of one installation would be a majority of its pool.
  return substitute_files(fault, make_foreign_images(std::move(images), format, fault.shelf_index));
}

Task<> insert_foreign_shelf(Fault fault) { return insert_foreign_files(fault, ""); }

Task<> insert_foreign_disks(Fault fault) {
  return insert_foreign_files(
      fault, fault.context.random.choose_value({"mailbox", "log", "data", "data0"}));
}

// The shelf gets files of another shelf, or two of its own files under each other's paths.
Task<> exchange_disks(Fault fault) {
  Random& random = fault.context.random;
  SimulatedShelf& shelf = fault.get_shelf();
  SimulatedShelf& source =
      random.draw_bool() ? shelf : fault.context.cluster.get_shelf(draw_other_shelf_index(fault));
  const std::string_view first = random.choose_value({"mailbox", "log", "data0"});
  std::string_view second = first;
  if (&source == &shelf) second = first == "data0" ? "data1" : "data0";
  const StorageSnapshot files = copy_disk_files(source, "");
  StorageSnapshot images;
  for (const auto& [role, source_role] : {std::pair(first, second), std::pair(second, first)}) {
    const auto file = files.find(source.get_disk_path(source_role));
    if (file != files.end()) images[shelf.get_disk_path(role)] = file->second;
  }
  return substitute_files(fault, std::move(images));
}

Task<> restart_with_exchanged_shelves(Fault fault, size_t other_shelf_index) {
  SimulatedController& controller = fault.get_controller();
  controller.kill();
  controller.set_exchanged_shelves(fault.shelf_index, other_shelf_index);
  controller.start();
  co_await fault.wait_until_end();
  controller.kill();
  controller.set_exchanged_shelves(0, 0);
  controller.start();
}

Task<> exchange_shelves(Fault fault) {
  return restart_with_exchanged_shelves(fault, draw_other_shelf_index(fault));
}

Task<> exchange_shelves_everywhere(Fault fault) {
  const size_t other_shelf_index = draw_other_shelf_index(fault);
  const Task<> first_restart = restart_with_exchanged_shelves(fault, other_shelf_index);
  fault.controller_index = 1 - fault.controller_index;
  co_await restart_with_exchanged_shelves(fault, other_shelf_index);
  co_await first_restart;
}

void overwrite_open_file(SimulatedFile& file, const FileSnapshot& image) {
  SimulatedFile old_file(image);
  const FileSnapshot current = file.take_snapshot();
  for (const auto& [page_index, page] : current.pages) {
    const uint64_t offset = page_index * kBlockSize;
    if (offset < image.size) file.overwrite_bytes(offset, old_file.read_bytes(offset, kBlockSize));
  }
}

Task<> roll_back_data_disks(Fault fault) {
  Random& random = fault.context.random;
  SimulatedShelf& shelf = fault.get_shelf();
  const bool is_whole_shelf = random.draw_bool();
  const StorageSnapshot images = copy_disk_files(shelf, is_whole_shelf ? "data" : "data0");
  co_await fault.wait_until_end();
  if (!(is_whole_shelf ? fault.damage.try_damage_shelf(fault.shelf_index)
                       : fault.damage.try_damage_data_disk(fault.shelf_index, 0))) {
    co_return;
  }
  if (random.draw_bool()) {
    restart_with_old_files(shelf, images);
    co_return;
  }
  const StorageSnapshot current_files = copy_disk_files(shelf, "data");
  for (const auto& [path, image] : images) {
    if (!current_files.contains(path)) continue;
    overwrite_open_file(shelf.get_storage().get_file(path), image);
  }
}

// Covered if the mailbox disk's label exposes it, which it does one heartbeat after a write.
Task<> roll_back_log_disk(Fault fault) {
  SimulatedShelf& shelf = fault.get_shelf();
  const StorageSnapshot images = copy_disk_files(shelf, "log");
  co_await fault.wait_until_end();
  shelf.power_off();
  const StorageSnapshot mailbox = copy_disk_files(shelf, "mailbox");
  if (!images.empty() && !mailbox.empty()) {
    const proto::DiskLabel label = read_stored_label(images.begin()->second);
    const proto::LogMarker marker = read_stored_label(mailbox.begin()->second).log_marker();
    if (marker.disk_id() == label.disk_id() &&
        marker.write_generation() > label.write_generation() &&
        fault.damage.try_damage_shelf(fault.shelf_index)) {
      restart_with_old_files(shelf, images);
    }
  }
  shelf.power_on();
}

}  // namespace

std::vector<FaultType> list_identity_faults() {
  return {{"insert_foreign_shelf", insert_foreign_shelf},
          {"insert_foreign_disks", insert_foreign_disks},
          {"exchange_disks", exchange_disks},
          {"exchange_shelves", exchange_shelves},
          {"exchange_shelves_everywhere", exchange_shelves_everywhere, FaultType::Scope::kMultiple},
          {"roll_back_data_disks", roll_back_data_disks},
          {"roll_back_log_disk", roll_back_log_disk}};
}

}  // namespace pairstore::simulation
