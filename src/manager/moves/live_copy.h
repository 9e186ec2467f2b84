#pragma once

#include "manager/moves/write_log_copier.h"

namespace pairstore {

// Completes the volumes' images in a round without temporary snapshots, by reading the volumes
// themselves. Whatever hosts change meanwhile is in the write log, which it copies at intervals so
// that it does not overflow. A max_bytes_per_second of 0 means no limit.
Task<Status> copy_live_volumes(MoveContext& context, const ImageMap& images,
                               WriteLogCopier& log_copier, uint64_t max_bytes_per_second);

}  // namespace pairstore
