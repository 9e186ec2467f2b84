#pragma once

#include "manager/admin/status_report.h"

namespace pairstore {

// Asks every shelf that has `devices` in config. Returns the document of
// `pairstore disk devices --json`.
Task<Json> fetch_device_report(Runtime& runtime, const ClusterConfig& config);

}  // namespace pairstore
