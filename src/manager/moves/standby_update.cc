#include "manager/moves/standby_update.h"

#include "base/test_hooks.h"

namespace pairstore {

Task<Result<bool>> update_standby_attributes(MoveEndpoint& source, MoveEndpoint& destination) {
  proto::MoveQuery listing;
  listing.mutable_list_standby_attributes();
  while (true) {
    const auto page = co_await destination.send_query(listing);
    if (!page) co_return forward_error(page);
    const auto& entries = page->standby_attributes().entries();
    if (entries.empty()) co_return !listing.list_standby_attributes().host_name().empty();
    proto::MoveQuery query;
    *query.mutable_correct_standby_attributes() = page->standby_attributes();
    const auto corrections = co_await source.send_query(query);
    if (!corrections) co_return forward_error(corrections);
    if (corrections->standby_attributes().entries().empty()) {
      if (!page->has_more()) co_return true;
      *listing.mutable_list_standby_attributes() = *entries.rbegin();
      continue;
    }
    // The page is read again, because a concurrent update makes this one ineffective.
    record_probe("move.standby_attributes_updated");
    proto::MoveCommand command;
    *command.mutable_update_standby_mappings() = corrections->standby_attributes();
    const Status status = co_await destination.execute_command(command);
    if (!status) co_return forward_error(status);
  }
}

Task<Result<bool>> update_standby_attributes(Runtime& runtime, PoolLocator source,
                                             PoolLocator destination, uint64_t move_id,
                                             Duration timeout) {
  MoveEndpoint source_endpoint(runtime, source, move_id, timeout);
  MoveEndpoint destination_endpoint(runtime, destination, move_id, timeout);
  const Result<bool> result =
      co_await update_standby_attributes(source_endpoint, destination_endpoint);
  co_await destination_endpoint.close_session();
  co_await source_endpoint.close_session();
  co_return result;
}

}  // namespace pairstore
