#pragma once

#include "manager/routes/route.h"

namespace pairstore {

// Calls the route's handler, unless the request's ID has a recorded response, which it returns.
// Records a success or a refusal, so that no other attempt of the request has an effect after it.
// A server error leaves the outcome unknown, and is not recorded. legacy_id is the ID that earlier
// releases derive from the request's bytes.
Result<ApiResponse> execute_request(Manager& manager, const Route& route, ApiRequest request,
                                    const std::string& legacy_id);

}  // namespace pairstore
