// The steps are those of "Planned takeover and giveback" in docs/takeover.md.
#include "ha/handover.h"

#include "base/test_hooks.h"

namespace pairstore {

Task<Status> hand_over_pool(const NodeContext& node, Ownership& ownership, HandoverPolicy& policy,
                            std::string reason, bool ignores_host_paths) {
  // Step 1: check the vetoes.
  if (Status status = policy.check_vetoes(ownership, ignores_host_paths); !status) co_return status;

  // Step 2: stop admitting writes.
  ownership.get_server().set_writes_paused(true);

  // Step 3: wait until the whole journal is committed, which makes both journals identical.
  const bool is_committed =
      co_await ownership.wait_until_journal_committed(node.get_settings().detection.peer_timeout);
  if (!is_committed) {
    ownership.get_server().set_writes_paused(false);
    co_return make_error(ErrorCode::kUnavailable, "the mirror on {} has stopped acknowledging",
                         node.get_partner_name());
  }

  // Step 4: stop serving. The coordinator says so in the link heartbeat, which starts the takeover.
  record_probe("handover.released");
  policy.handle_handover();
  ownership.end_epoch({.code = ErrorCode::kNotOwner, .message = "handover: " + reason});
  co_return Status();
}

}  // namespace pairstore
