#pragma once

#include "manager/admin/pool_view.h"
#include "manager/routes/route.h"

namespace pairstore {

// Returns views of pools that precede every response to request, so that a command that is
// conditional on them cannot undo a later change. Fails as make_answered_error() if there is one.
// Stores which controllers' request fences this attempt has read.
Result<std::vector<PoolView>> fetch_views_before_response(Manager& manager,
                                                          const ApiRequest& request,
                                                          const std::vector<PoolLocator>& pools);

// Call before a refusal is stored. Returns true if no other attempt holds a valid fence, and adds
// to transaction the condition under which that still holds. Otherwise advances those fences and
// returns false: the other attempt may have had an effect, so this one must run again.
Result<bool> exclude_other_attempts(Manager& manager, const ApiRequest& request,
                                    Transaction& transaction);

// Advances the request fence of each controller of pools that answers. Call after the response is
// stored: an attempt then either has an outdated fence, or sees the response.
void advance_request_fences(Manager& manager, const std::vector<PoolLocator>& pools);

}  // namespace pairstore
