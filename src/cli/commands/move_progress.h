#pragma once

#include "cli/commands/api_command.h"

namespace pairstore {

// Polls a move that the API has returned until it has finished, and prints its progress.
Result<Json> wait_for_move(const ApiCaller& api, Result<Json> move);

// Moves the volumes of a group of the pair, waits for that, and prints the result.
Status move_volume_group(const ApiCaller& api, const Json& volume_names,
                         const std::string& pair_name, const std::string& destination_name,
                         uint64_t max_bytes_per_second);
// Abbreviates a long list.
std::string format_names(const Json& names);

}  // namespace pairstore
