// How each command authenticates, if the operator has a token.
#pragma once

#include <string>

#include "config/config_file.h"

namespace pairstore {

struct CommandInvocation {
  std::string config_path;
  AuthorityCertificate authority = AuthorityCertificate::kRequired;
  std::string token_path;
  std::string name;          // Such as "disk replace".
  std::string command_line;  // For the audit log.
  // The command is a request to the API, whose route has a role.
  bool uses_api = false;
  // It has an option that gives up data.
  bool accepts_data_loss = false;
};

// Loads the cluster file with the token of the invocation or of PAIRSTORE_TOKEN, or else with its
// secret. Fails if a manager refuses the token for a command that goes to the nodes.
Result<ClusterConfig> load_command_config(const CommandInvocation& invocation);

}  // namespace pairstore
