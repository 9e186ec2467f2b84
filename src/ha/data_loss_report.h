#pragma once

#include <string>

#include "journal/journal_ring.h"

namespace pairstore {

// States what is known to be lost, and what is unknown, if a pool continues with the records in
// ring. committed is the mailbox's position, which trails the last acknowledged write.
std::string describe_data_loss(std::string_view pool_name, const JournalRing& ring,
                               const JournalPosition& committed, size_t lost_write_count);

}  // namespace pairstore
