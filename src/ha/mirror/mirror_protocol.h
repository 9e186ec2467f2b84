// The mirror connection. After a proto::MirrorStart and the kMirrorMetadata frames that it
// announces, the owner sends kMirrorAppend frames. The partner answers each batch of them with one
// kMirrorAck.
//
// A saturated owner also opens a Service::kSecondaryMirror connection, and sends a MirrorStart with
// the same epoch and journal_id. After the partner's empty kMirrorAck, it may send any append with
// bytes there. The next append of the primary connection then skips those offsets.
#pragma once

#include "journal/local_log.h"
#include "journal/record.h"

namespace pairstore {

// While there is a secondary connection. It bounds what the partner must queue.
inline constexpr uint64_t kMaxUnacknowledgedMirrorBytes = 16 * kMiB;

// Followed by bytes of the journal, which need not end with a record.
struct MirrorAppend {
  uint64_t offset;
  uint64_t check_id;
  JournalPosition committed;
  JournalPosition checkpoint;  // The partner may free the records up to here.
};
static_assert(FixedLayout<MirrorAppend> && sizeof(MirrorAppend) == 80);

struct MirrorAck {
  uint64_t head_offset;  // The end of the last record that the partner has verified.
  uint64_t check_id;
};
static_assert(FixedLayout<MirrorAck> && sizeof(MirrorAck) == 16);

// Follows the MirrorAck if MirrorStart.requests_local_log is set.
struct LocalLogAck {
  uint64_t log_id;  // 0 if the partner has no working local log.
  uint64_t durable_offset;
  uint64_t mean_latency_ns;
};
static_assert(FixedLayout<LocalLogAck> && sizeof(LocalLogAck) == 24);

inline LocalLogAck describe_local_log(const LocalLog& log) {
  return {.log_id = log.get_failure().empty() ? log.get_id() : 0,
          .durable_offset = log.get_durable_offset(),
          .mean_latency_ns = static_cast<uint64_t>(log.get_mean_latency().count())};
}

// The body of kJournalReadRequest, on a Service::kJournalRead connection. The body of the
// kJournalReadReply is the ring's memory at offset, up to size bytes or the end of the ring.
struct JournalReadRequest {
  uint64_t offset;
  uint64_t size;
};
static_assert(FixedLayout<JournalReadRequest> && sizeof(JournalReadRequest) == 16);

inline constexpr uint64_t kMaxJournalReadSize = kMiB;

}  // namespace pairstore
