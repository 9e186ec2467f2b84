#pragma once

#include "host/nbd/nbd_export.h"

namespace pairstore::nbd {

// Takes the writer claim of one export in the session that writes it.
class ExportClaim {
 public:
  explicit ExportClaim(const NbdExport& volume) : volume_(volume) {}

  // The server's first attach.
  Task<Status> start_gateway() { return send_attach_command(volume_.gateway_start); }
  // See PoolClient::attach_volume().
  Task<Status> attach_volume() { return send_attach_command(std::nullopt); }

 private:
  Task<Status> send_attach_command(std::optional<proto::GatewayStart> start);

  const NbdExport& volume_;
  // Another gateway can replace this one between its check of NbdExport::claim_generation and its
  // first session. From then on, a replacement fences that session.
  bool is_generation_confirmed_ = false;
};

}  // namespace pairstore::nbd
