// Parsers for the data of handshake options. Each returns nullopt if its lengths are inconsistent.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace pairstore::nbd {

// Returns the export name in the data of kInfo or kGo. The information requests that follow it are
// ignored, because the reply always has all the information.
std::optional<std::string_view> parse_info_request(ByteSpan data);

struct ContextRequest {
  std::string_view export_name;
  std::vector<std::string_view> queries;
};

// For kListMetaContext and kSetMetaContext.
std::optional<ContextRequest> parse_context_request(ByteSpan data);

}  // namespace pairstore::nbd
