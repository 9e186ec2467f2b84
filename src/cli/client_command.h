#pragma once

#include "cli/command.h"
#include "client/cluster_client.h"

namespace pairstore {

using ClientAction = std::function<Task<Status>(ClusterClient&)>;

// Adds a subcommand that has --timeout and runs action with a ClusterClient.
Command add_client_command(Command& parent, const std::string& name, const std::string& description,
                           ClientAction action);

}  // namespace pairstore
