#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/error.h"
#include "protocol/host.pb.h"

namespace pairstore {

// Fails, with the name of the field, unless this release knows every field of encoding at every
// depth. type_name is the MessageLite::GetTypeName() of pool_state.proto's or an imported message.
Status check_fields_known(const std::string& type_name, ByteSpan encoding);

// Returns the name of a field of command that release 0.1.0 does not know, and so would ignore.
// Requires that command is not a move, which has its own protocol version.
std::optional<std::string> find_field_after_first_release(const proto::Command& command);

}  // namespace pairstore
