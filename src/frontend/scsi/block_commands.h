// The CommandHandlers of SBC-3 that address sectors. Each serves every size of its CDB.
#pragma once

#include "frontend/scsi/task.h"

namespace pairstore::scsi {

// Returns the bytes that a valid read or write with this CDB transfers, and otherwise 0.
uint64_t get_transfer_size(const Cdb& cdb);
// If write_sectors() either refuses the command or passes all of its data_size bytes to one
// request, returns that request without its volume ID. For any thread.
std::optional<HostRequest> find_single_write(const Command& command, size_t data_size);

void read_sectors(Task& task, LogicalUnit& unit, ByteSpan data);
void write_sectors(Task& task, LogicalUnit& unit, ByteSpan data);
void verify_sectors(Task& task, LogicalUnit& unit, ByteSpan data);
// For the commands that only address a cache. A write is durable when it completes.
void check_sector_range(Task& task, LogicalUnit& unit, ByteSpan data);
void synchronize_cache(Task& task, LogicalUnit& unit, ByteSpan data);
void write_same(Task& task, LogicalUnit& unit, ByteSpan data);
void unmap_sectors(Task& task, LogicalUnit& unit, ByteSpan data);
void compare_and_write(Task& task, LogicalUnit& unit, ByteSpan data);
void or_write_sectors(Task& task, LogicalUnit& unit, ByteSpan data);
void get_lba_status(Task& task, LogicalUnit& unit, ByteSpan data);

}  // namespace pairstore::scsi
