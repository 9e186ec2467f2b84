// What the bytes of a log disk show about a record that no chain contains.
#pragma once

#include "ha/recovery/journal_copy.h"

namespace pairstore {

// Host data of this or an earlier lap can have a plausible LSN and epoch. Returns false if header,
// which is at offset of copy, links to head or belongs to a record that matches its checksum. A
// write may have lost sectors, so the fields of its header need only be consistent.
Task<bool> is_host_data_header(JournalCopy& copy, RecordHeader header, uint64_t offset,
                               JournalPosition head);

// True if the successor of head is wrong in one bit of its header. A torn write lacks sectors.
bool has_flipped_bit(const JournalCopy& copy, const JournalPosition& head, Epoch min_epoch);

// Returns the header after head if it is that of a write, and its own checksum confirms it.
std::optional<RecordHeader> find_next_write_header(const JournalCopy& copy,
                                                   const JournalPosition& head);

// True if the record of header at offset would match its checksum after one bit of its payload in
// copy is flipped. Considers only the bytes that are loaded.
Task<bool> has_flipped_payload_bit(Clock& clock, const JournalCopy& copy, RecordHeader header,
                                   uint64_t offset);

}  // namespace pairstore
