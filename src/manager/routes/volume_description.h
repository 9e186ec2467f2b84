#pragma once

#include "manager/routes/volume_queries.h"

namespace pairstore {

// Returns the schema Volume of docs/openapi.yaml.
Json describe_volume(const LocatedVolume& volume);
Result<ApiResponse> respond_with_volume(Manager& manager, const std::string& name,
                                        Duration timeout);

}  // namespace pairstore
