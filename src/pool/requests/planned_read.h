// The messages between a pool's loop and the threads that execute its reads.
#pragma once

#include "pool/requests/reply_queue.h"
#include "pool/sector_sources.h"

namespace pairstore {

// A kRead that the loop has admitted and looked up in the journal's index.
struct PlannedRead {
  HostRequest request;
  SectorSources sources;
  const ReadView* view;
  uint64_t pin_number;  // Keeps view and the journal's bytes valid.
  uint32_t slot_index;  // Identifies the read on the loop.
  VolumeId lineage_id;
  // The blocks of a reply that the loop sends. If it is null, the thread replies on connection_id,
  // once check_id is confirmed and sources.required_offset is committed.
  std::byte* destination;
  uint64_t connection_id;
  uint64_t check_id;
};

// What a thread has done in one iteration.
struct ReadResults {
  struct Unpinning {
    uint64_t pin_number;
    size_t read_count;
  };

  std::vector<Unpinning> unpinnings;
  // The reads that the thread has answered, or whose destination has their data.
  std::vector<uint32_t> completed_slots;
  // With kUnavailable if the loop must repeat the read.
  std::vector<std::pair<uint32_t, Error>> failed_slots;
};

}  // namespace pairstore
