#include "host/nbd/export_claim.h"

#include "protocol/writer_change_count.h"

namespace pairstore::nbd {

Task<Status> ExportClaim::send_attach_command(std::optional<proto::GatewayStart> start) {
  proto::Command command;
  auto& attachment = *command.mutable_access()->mutable_attach_volume();
  attachment.set_volume_id(volume_.volume_id);
  if (start) *attachment.mutable_gateway_start() = *start;
  const Status status = co_await volume_.client->execute_command(command);
  if (!status || is_generation_confirmed_ || !volume_.claim_generation) co_return status;
  const auto query = query_export(volume_);
  const auto info = co_await query;
  if (!info) co_return forward_error(info);
  is_generation_confirmed_ |=
      get_claim_generation(info->writer_change_count()) == volume_.claim_generation;
  if (is_generation_confirmed_) co_return Status();
  co_return make_error(ErrorCode::kReservationConflict,
                       "another writer has claimed volume '{}' while this gateway started; stop "
                       "its clients, and attach again with --reset",
                       volume_.name);
}

}  // namespace pairstore::nbd
