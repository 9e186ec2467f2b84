// Copies of a shelf's disk files, as another installation or an earlier time would have them.
#pragma once

#include "protocol/shelf_label.pb.h"
#include "simulation/cluster/simulated_nodes.h"

namespace pairstore::simulation {

enum class LabelFormat : uint8_t { kCurrent, kWithoutUuids };

// Returns an empty label if the image has no intact one.
proto::DiskLabel read_stored_label(const FileSnapshot& image);

// Returns the shelf's labelled files whose paths contain path_substring.
StorageSnapshot copy_disk_files(SimulatedShelf& shelf, std::string_view path_substring);

// Gives the images the identity of another pool with the same names and a far higher epoch.
StorageSnapshot make_foreign_images(StorageSnapshot images, LabelFormat format,
                                    size_t installation_index);

// Restarts the shelf on images in place of its own files. No images restore its own.
void restart_with_substitutes(SimulatedShelf& shelf, const StorageSnapshot& images);

// Replaces the shelf's files by images while it is stopped.
void restart_with_old_files(SimulatedShelf& shelf, const StorageSnapshot& images);

}  // namespace pairstore::simulation
