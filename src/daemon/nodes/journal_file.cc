#include "daemon/nodes/journal_file.h"

#include <sys/stat.h>

#include <filesystem>

#include "base/directory_sync.h"
#include "base/logger.h"
#include "config/topology.h"
#include "config/units.h"
#include "journal/journal_region.h"
#include "journal/local_log.h"
#include "runtime/linux/errno_error.h"
#include "runtime/linux/files.h"

namespace pairstore {

JournalFile::JournalFile(PairConfig pair, size_t controller_index)
    : pair_(std::move(pair)),
      controller_index_(controller_index),
      controller_name_(pair_.controllers[controller_index].name),
      path_(get_journal_path(pair_.controllers[controller_index])) {
  std::error_code error;
  const std::string target_path = std::filesystem::canonical(path_, error);
  if (error) return;
  path_ = target_path;
  const std::optional<RegionHeader> header = load_region_header(read_header_block(path_, 0));
  if (!header || header->region_size == pair_.get_journal_region_size()) return;
  // JournalRegion refuses a file with another number of regions.
  const uint64_t size_bytes = header->region_size * pair_.pools.size();
  if (std::filesystem::file_size(path_, error) == size_bytes) other_size_ = size_bytes;
}

void JournalFile::prepare_resize() {
  std::error_code error;
  std::filesystem::remove(get_resized_path(), error);
  if (!other_size_) return;
  Logger(controller_name_)
      .log_warning("runs with journal_size = {} until `pairstore pair resize-journal {}`",
                   format_size(*other_size_), pair_.name);
  const auto mapping =
      map_file_range(get_resized_path(), 0, pair_.get_journal_region_size() * pair_.pools.size());
  const Status status = mapping ? check_local_log_space() : forward_error(mapping);
  if (status) return;
  std::filesystem::remove(get_resized_path(), error);
  allocation_ = make_error(ErrorCode::kFailedPrecondition, "{} cannot create its new journal: {}",
                           controller_name_, status.error().message);
}

// The local logs are sparse, and grow to the new size while the pools write them.
Status JournalFile::check_local_log_space() const {
  const ClusterConfig cluster{.pairs = {pair_}};
  uint64_t growth_bytes = 0;
  for (const PoolLocator& pool : list_pools(cluster)) {
    struct stat log_status{};
    if (stat(get_local_log_path(pool, controller_index_).c_str(), &log_status) != 0) continue;
    const uint64_t size_bytes = pair_.get_journal_region_size();
    growth_bytes += size_bytes - std::min<uint64_t>(size_bytes, log_status.st_blocks * S_BLKSIZE);
  }
  const std::string& directory = pair_.controllers[controller_index_].directory;
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(directory, error).available;
  if (growth_bytes <= free_bytes) return {};
  return make_error(ErrorCode::kNoSpace,
                    "its local logs need {} more, but {} would have only {} free",
                    format_size(growth_bytes), directory, format_size(free_bytes));
}

PendingJournalResize JournalFile::describe_resize(size_t pool_index,
                                                  std::function<void()> stop_controller) {
  if (!other_size_) return {};
  return {.capacity_bytes = pair_.get_journal_region_size() - kBlockSize,
          .allocation = allocation_,
          .on_sealed = [this, pool_index, stop_controller = std::move(stop_controller)] {
            const std::lock_guard lock(mutex_);
            const bool is_new = sealed_pool_indexes_.insert(pool_index).second;
            if (is_new && sealed_pool_indexes_.size() == pair_.pools.size()) stop_controller();
          }};
}

Status JournalFile::finish_resize() {
  if (!other_size_ || sealed_pool_indexes_.size() < pair_.pools.size()) return {};
  const uint64_t old_region_size = *other_size_ / pair_.pools.size();
  const uint64_t region_size = pair_.get_journal_region_size();
  for (size_t index = 0; index < pair_.pools.size(); ++index) {
    const auto region = map_file_range(get_resized_path(), index * region_size, region_size);
    if (!region) return forward_error(region);
    copy_resized_header(read_header_block(path_, index * old_region_size), (*region)->get_bytes());
    if (Status status = (*region)->sync(kBlockSize); !status) return status;
  }
  if (std::rename(get_resized_path().c_str(), path_.c_str()) != 0) {
    return make_errno_error("rename", get_resized_path());
  }
  Logger(controller_name_)
      .log_info("replaced its journal by one of {}", format_size(pair_.journal_size_bytes));
  return sync_parent_directories(path_);
}

}  // namespace pairstore
