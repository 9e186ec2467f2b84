#pragma once

#include "manager/routes/route.h"

namespace pairstore {

// Calls the route's handler, unless the request's ID has a recorded response, which it returns.
// Records a success or a refusal, so that no other attempt of the request has an effect after it.
// A server error leaves the outcome unknown, and is not recorded.
Result<ApiResponse> execute_request(Manager& manager, const Route& route, ApiRequest request);

}  // namespace pairstore
