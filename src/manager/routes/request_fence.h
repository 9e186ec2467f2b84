#pragma once

#include "manager/admin/pool_view.h"
#include "manager/routes/route.h"

namespace pairstore {

// Returns views of pools that precede every response to request, so that a command that is
// conditional on them cannot undo a later change. Fails as make_answered_error() if there is one.
Result<std::vector<PoolView>> fetch_views_before_response(Manager& manager,
                                                          const ApiRequest& request,
                                                          const std::vector<PoolLocator>& pools);

}  // namespace pairstore
