// Rules for proto::ManagerRecord that both the manager and the pool use.
#pragma once

#include <cstddef>

namespace pairstore {

// For proto::Query. Not a valid volume name.
inline constexpr const char* kManagerRecordSelector = "/manager-records";
// The record whose value is a JSON object with the state of each member pair, by name.
inline constexpr const char* kMembershipRecordName = "pairs";
// Includes the records of deleted keys.
inline constexpr size_t kMaxManagerRecordCount = 16384;
// Small, because each checkpoint stores them.
inline constexpr size_t kMaxTransientRecordCount = 256;

}  // namespace pairstore
