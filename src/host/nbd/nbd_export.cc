#include "host/nbd/nbd_export.h"

namespace pairstore {

Task<Result<proto::VolumeInfo>> query_export(const NbdExport& volume) {
  proto::Query request;
  request.set_volume_name(volume.name);
  request.set_includes_socket_changes(true);
  const auto query = volume.client->execute_query(std::move(request));
  const auto result = co_await query;
  if (!result) co_return forward_error(result);
  if (result->volumes().empty() || result->volumes(0).id() != volume.volume_id) {
    co_return make_error(ErrorCode::kNotFound,
                         "volume '{}' was deleted or unmapped after it was attached", volume.name);
  }
  co_return result->volumes(0);
}

}  // namespace pairstore
