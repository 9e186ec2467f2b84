// Lets a controller read bytes of its partner's journal, to repair its own.
#pragma once

#include "base/task.h"
#include "ha/detection/partner_monitor.h"
#include "journal/journal_ring.h"

namespace pairstore {

// Answers with the memory of the ring, whatever this controller's role and whether or not the range
// is live. The partner trusts only bytes that match a checksum of its own.
class JournalReadService {
 public:
  explicit JournalReadService(const JournalRing& ring) : ring_(ring) {}

  // Closes the previous connection: the partner has one read outstanding.
  void add_connection(std::unique_ptr<Connection> connection);

 private:
  void handle_request(FrameType type, ByteSpan body);

  const JournalRing& ring_;
  std::unique_ptr<Connection> connection_;
};

// Reads a range that does not wrap. Fails if the partner does not answer.
Task<Result<Bytes>> read_partner_journal(Clock& clock, const Settings& settings,
                                         PartnerMonitor& partner, uint64_t offset, uint64_t size);

}  // namespace pairstore
