#pragma once

#include <string>

#include "base/bytes.h"
#include "base/error.h"

namespace pairstore {

// Fails, with the name of the field, unless this release knows every field of encoding at every
// depth. type_name is the MessageLite::GetTypeName() of pool_state.proto's or an imported message.
Status check_fields_known(const std::string& type_name, ByteSpan encoding);

}  // namespace pairstore
