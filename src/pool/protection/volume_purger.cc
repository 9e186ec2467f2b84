#include "pool/protection/volume_purger.h"

#include <fmt/format.h>

#include <ranges>
#include <system_error>

#include "protocol/move_rules.h"

namespace pairstore {
namespace {

// A purge for space frees at least this share of the capacity, so that a stream of writes does not
// wait for one checkpoint per small volume.
constexpr uint64_t kMinPurgeDivisor = 64;
// A checkpoint may have to write all metadata, in the disk space beyond the pool's capacity.
constexpr uint64_t kDeletionMetadataDivisor = 128;
constexpr uint64_t kMaxDeletionMetadataBytes = 16 * kMiB;
constexpr size_t kMaxLoggedNameCount = 10;

// Returns the source of each entry that command adds to the catalog, or null for an empty one.
std::vector<const Volume*> list_entry_sources(const VolumeCatalog& catalog,
                                              const proto::Command& command) {
  if (command.has_create_volume() || command.move().has_put_image()) return {nullptr};
  if (command.has_clone_volume()) {
    return {catalog.find_by_name(command.clone_volume().source_name())};
  }
  std::vector<const Volume*> sources;
  for (const std::string& name : command.create_snapshot().volume_names()) {
    sources.push_back(catalog.find_by_name(name));
  }
  return sources;
}

}  // namespace

uint64_t VolumePurger::count_purgeable_bytes() const {
  uint64_t used_bytes = 0;
  for (const VolumeId id : get_deleted_ids()) {
    used_bytes += pool_.store.get_family_size(id).estimate_stored_bytes(
        pool_.store.get_volume_used_bytes(id));
  }
  return used_bytes;
}

uint64_t VolumePurger::count_private_bytes() const {
  uint64_t private_bytes = 0;
  for (const VolumeId id : get_deleted_ids()) {
    private_bytes += pool_.store.get_stored_private_bytes(id, std::nullopt);
  }
  return private_bytes;
}

bool VolumePurger::is_file_system_full() const {
  return pool_.store.get_checkpoint_obstacle().contains(std::generic_category().message(ENOSPC));
}

bool VolumePurger::try_purge_for_space(uint64_t missing_bytes) {
  const uint64_t target_bytes =
      std::max(missing_bytes, pool_.pool.capacity_bytes / kMinPurgeDivisor);
  // A volume whose blocks are all shared may free nothing, so those are purged last.
  for (const bool counts_shared_blocks : {false, true}) {
    std::vector<VolumeId> volume_ids;
    uint64_t selected_bytes = 0;
    for (const VolumeId id : get_deleted_ids()) {
      const uint64_t size = counts_shared_blocks
                                ? pool_.store.get_volume_used_bytes(id)
                                : pool_.store.get_volume_private_bytes(id, std::nullopt);
      if (size > 0) volume_ids.push_back(id);
      selected_bytes += pool_.store.get_family_size(id).estimate_stored_bytes(size);
      if (selected_bytes >= target_bytes) break;
    }
    if (!volume_ids.empty()) return try_purge_early(std::move(volume_ids), "lacks space");
  }
  return false;
}

bool VolumePurger::try_purge_for_entries(const proto::Command& command) {
  if (get_deleted_ids().empty()) return true;
  const std::vector<const Volume*> sources = list_entry_sources(catalog_, command);
  if (sources.empty()) return true;
  absl::flat_hash_map<VolumeId, size_t> lineage_sizes;  // After the command.
  for (const Volume* source : sources) {
    if (source == nullptr) continue;
    const VolumeId lineage_id = source->lineage_id();
    ++lineage_sizes.try_emplace(lineage_id, catalog_.get_lineage_size(lineage_id)).first->second;
  }
  absl::erase_if(lineage_sizes, [](const auto& entry) { return entry.second <= kMaxVolumeCount; });
  size_t entry_count = catalog_.get_entry_count() + sources.size();
  std::vector<VolumeId> volume_ids;
  for (const VolumeId id : get_deleted_ids()) {
    const bool exceeds_pool_limit = entry_count > catalog_.get_max_entry_count();
    if (!exceeds_pool_limit && lineage_sizes.empty()) break;
    const auto lineage = lineage_sizes.find(catalog_.find_by_id(id)->lineage_id());
    if (!exceeds_pool_limit && lineage == lineage_sizes.end()) continue;
    if (lineage != lineage_sizes.end() && --lineage->second <= kMaxVolumeCount) {
      lineage_sizes.erase(lineage);
    }
    --entry_count;
    volume_ids.push_back(id);
  }
  // The command fails if a lineage remains too large, so a purge would be in vain.
  return volume_ids.empty() || !lineage_sizes.empty() ||
         try_purge_early(std::move(volume_ids), "has its limit of volumes and snapshots");
}

void VolumePurger::try_purge_excess_metadata() {
  const uint64_t max_bytes =
      std::min(pool_.pool.capacity_bytes / kDeletionMetadataDivisor, kMaxDeletionMetadataBytes);
  uint64_t metadata_bytes = catalog_.get_protection_index().get_deletion_bytes();
  std::vector<VolumeId> volume_ids;
  for (const VolumeId id : get_deleted_ids()) {
    if (metadata_bytes <= max_bytes &&
        get_deleted_ids().size() - volume_ids.size() <= kMaxVolumeCount) {
      break;
    }
    metadata_bytes -= catalog_.find_by_id(id)->protection().deletion().ByteSizeLong();
    volume_ids.push_back(id);
  }
  if (volume_ids.empty()) return;
  try_purge_early(std::move(volume_ids), "has its limit of deleted volumes and their mappings");
}

void VolumePurger::try_purge_for_file_system() {
  if (!is_file_system_full()) return;
  std::vector<VolumeId> volume_ids;
  std::ranges::copy_if(get_deleted_ids(), std::back_inserter(volume_ids),
                       [this](VolumeId id) { return pool_.store.get_volume_used_bytes(id) > 0; });
  if (!volume_ids.empty()) try_purge_early(std::move(volume_ids), "has filled a file system");
}

void VolumePurger::try_purge_expired(const std::vector<VolumeId>& volume_ids) {
  if (const auto names = try_append_purge(volume_ids)) {
    pool_.logger.log_info("purged deleted volumes whose retention has ended: {}", *names);
  }
}

bool VolumePurger::try_purge_early(std::vector<VolumeId> volume_ids, std::string_view reason) {
  volume_ids.resize(std::min<size_t>(volume_ids.size(), kMaxDeletionsPerCommand));
  const std::optional<std::string> names = try_append_purge(volume_ids);
  if (!names) return false;
  early_purge_count_ += volume_ids.size();
  pool_.logger.log_warning("purged deleted volumes early, because the pool {}: {}", reason, *names);
  return true;
}

std::optional<std::string> VolumePurger::try_append_purge(const std::vector<VolumeId>& volume_ids) {
  proto::JournalCommand command;
  auto& purge = *command.mutable_host_command()->mutable_protection()->mutable_purge_volumes();
  purge.mutable_volume_ids()->Add(volume_ids.begin(), volume_ids.end());
  if (!pool_.writer.has_space(2 * command.ByteSizeLong(), /*is_for_deletion=*/true) ||
      !pool_.writer.has_generation_for(command.host_command())) {
    return std::nullopt;
  }
  std::vector<std::string> names;
  for (const VolumeId id : volume_ids | std::views::take(kMaxLoggedNameCount)) {
    names.push_back(catalog_.find_by_id(id)->protection().deletion().item().name());
  }
  if (volume_ids.size() > names.size()) {
    names.push_back(fmt::format("and {} more", volume_ids.size() - names.size()));
  }
  PAIRSTORE_CHECK(pool_.writer.append_command({}, command));
  return fmt::to_string(fmt::join(names, " "));
}

}  // namespace pairstore
