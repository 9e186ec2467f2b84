#pragma once

#include <map>

#include "shelf/server/shelf_connections.h"

namespace pairstore {

// Joins each kWriteForwarded with its kSupplyData, which can arrive first, twice or never. Only the
// controller's own request causes a write, so data that a frozen shelf sends late cannot overwrite
// a later lap of the log.
class ForwardedWrites {
 public:
  // on_join receives a kWriteForwarded and its data, whose size is unchecked.
  explicit ForwardedWrites(Callback<const ReceivedShelfRequest&, ByteSpan> on_join)
      : on_join_(std::move(on_join)) {}

  // Both require that the request's session is valid.
  void add_request(const ReceivedShelfRequest& request, uint64_t transfer_id);
  void add_data(const ShelfRequest& request, uint64_t transfer_id, ByteSpan data);

  void drop_requests(uint64_t connection_id);
  // Joins every request with empty data, and forgets all transfers. Call when the session has
  // ended.
  void end_session();

 private:
  void select_session(uint64_t session_token);

  Callback<const ReceivedShelfRequest&, ByteSpan> on_join_;
  uint64_t session_token_ = 0;
  uint64_t last_requested_id_ = 0;
  std::map<uint64_t, ReceivedShelfRequest> requests_;  // Bounded by the connections' limits.
  std::map<uint64_t, Bytes> early_data_;
};

}  // namespace pairstore
