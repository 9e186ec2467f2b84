#pragma once

#include <atomic>

#include "record_check/load/backend.h"

namespace pairstore::record_check {

// Sends and records requests from options.depth threads, until is_stopping or the end of a scan.
void run_workload(const LoadOptions& options, const RecordWriter& record, Backend& backend,
                  const std::atomic<bool>& is_stopping);

}  // namespace pairstore::record_check
