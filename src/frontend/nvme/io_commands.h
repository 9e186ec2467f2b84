// Translation between NVM commands and the pool's requests.
#pragma once

#include "frontend/nvme/nvme_protocol.h"

namespace pairstore::nvme {

using RequestList = std::vector<HostRequest>;

// For a command with one range of sectors.
std::expected<HostRequest, StatusCode> translate_block_command(const Command& command,
                                                               HostOpcode opcode);

// Returns at most max_request_count requests, without request IDs. The payload of a kWrite is data.
// If the command needs more, remaining_data is set to the data with which to translate it again.
std::expected<RequestList, StatusCode> translate_io_command(const Command& command, ByteSpan data,
                                                            size_t max_request_count,
                                                            Bytes& remaining_data);

StatusCode translate_error(const Command& command, const Error& error);

// Returns the most memory that the command, its requests and its response hold.
uint64_t get_command_bytes(const Command& command);

}  // namespace pairstore::nvme
