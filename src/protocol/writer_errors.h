// The refusals of unsafe writers. A pool gives them from feature level 5, and a gateway below it.
#pragma once

#include "protocol/writer_name.h"

namespace pairstore {

// See are_rival_writers().
inline std::unexpected<Error> make_rival_error(std::string_view volume_name,
                                               const WriterIdentity& holder) {
  return make_error(ErrorCode::kReservationConflict,
                    "volume '{0}' is attached for writing by {1} of this machine, and a resent "
                    "write of one writer could undo another's; stop or use that writer, attach "
                    "with --read-only, fence it with 'pairstore attach --force', or run 'pairstore "
                    "volume share {0}' and use --allow-duplicate-writes",
                    volume_name, describe_writer_kind(holder));
}

inline std::unexpected<Error> make_shared_claim_error(std::string_view volume_name) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume '{}' is shared, so it has no single writer to fence; use 'pairstore "
                    "volume unmap' to stop a host",
                    volume_name);
}

// host_name is kAdministratorHostName for a gateway that states the option itself.
inline std::unexpected<Error> make_shared_gateway_error(std::string_view volume_name,
                                                        std::string_view host_name) {
  const std::string command = host_name == kAdministratorHostName
                                  ? fmt::format("attach {}", volume_name)
                                  : fmt::format("volume map {} {}", volume_name, host_name);
  return make_error(ErrorCode::kFailedPrecondition,
                    "a gateway of host '{}' may not write '{}' while it is shared, because a write "
                    "that an NBD client resends can be applied twice and undo another writer's; "
                    "attach it with --read-only, or accept that with 'pairstore {} "
                    "--allow-duplicate-writes'",
                    host_name, volume_name, command);
}

}  // namespace pairstore
