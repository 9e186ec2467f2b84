// What a controller knows of the shelves that have no vote, without reserving them.
#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/mailbox.pb.h"
#include "shelf/client/shelf_client.h"
#include "store/stripes/disk_table.h"

namespace pairstore {

// Returns the reply of the quorum or data shelf with that index, or nullopt if there is none.
using ShelfStateGetter = absl::FunctionRef<const std::optional<proto::ShelfState>&(size_t)>;

// Returns the shelves that may hold data of the checkpoint in record. Before the first checkpoint,
// those are all shelves of the cluster file.
stripes::ShelfMask get_used_shelves(const PoolLocator& pool, const proto::MailboxRecord& record);

// Returns the first shelf without a state that the checkpoint in record needs: to read some data,
// or because the other shelves have too few working disks for a stripe.
std::optional<size_t> find_missing_shelf(const PoolLocator& pool,
                                         const proto::MailboxRecord& record,
                                         ShelfStateGetter get_state);

size_t count_working_data_disks(const proto::ShelfState& shelf);

// Must be destroyed together with the shelf clients.
class DataShelfInspector {
 public:
  explicit DataShelfInspector(ShelfClients& shelves) : shelves_(shelves) {}

  // Skips the shelves that have not answered the previous request.
  void send_inspect_requests();
  // The last reply, or nullopt if the last request failed or the shelf is not the pool's.
  [[nodiscard]] const std::optional<proto::ShelfState>& get_state(size_t shelf_index) const {
    return states_[shelf_index];
  }

 private:
  void handle_reply(size_t shelf_index, const Result<ByteSpan>& reply);

  ShelfClients& shelves_;
  std::array<std::optional<proto::ShelfState>, kMaxShelfCount> states_;
  stripes::ShelfMask is_pending_;
};

}  // namespace pairstore
