// Reads what an AuditLog has written.
#pragma once

#include "base/error.h"
#include "base/task.h"
#include "protocol/admin.pb.h"
#include "runtime/clock.h"

namespace pairstore {

inline constexpr uint32_t kMaxAuditRecordCount = 10'000;

// Returns the last records in the log of directory that match query: at most its limit, and about
// 4 MiB. Blocks.
Result<proto::AuditRecords> read_audit_log(const std::string& directory,
                                           const proto::AuditQuery& query);
// The same without blocking the event loop of clock, even when the task is cancelled. Fails while
// too many reads of this process are running.
Task<Result<proto::AuditRecords>> read_audit_log_on_thread(Clock& clock, std::string directory,
                                                           proto::AuditQuery query);

}  // namespace pairstore
