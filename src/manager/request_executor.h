#pragma once

#include "manager/routes/route.h"

namespace pairstore {

// Calls the route's handler, unless the request's ID has a recorded response, which it returns.
// Records a success or a refusal, so that no other attempt of the request has an effect after it.
// A server error leaves the outcome unknown, and is not recorded.
Result<ApiResponse> execute_request(Manager& manager, const Route& route, ApiRequest request);

// Executes a request of this manager itself, as an administrator.
Result<Json> execute_own_request(Manager& manager, std::string method, std::string path, Json body);

}  // namespace pairstore
