#pragma once

#include "protocol/host_protocol.h"
#include "protocol/principal.h"

namespace pairstore {

// Records the failure of request in the audit log, if error means that access was refused.
void audit_refusal(const std::string& pool_name, const Principal& principal,
                   const HostRequest& request, const Error& error);

}  // namespace pairstore
