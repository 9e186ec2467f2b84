#pragma once

#include "base/bytes.h"

namespace pairstore {

// Like copy_into(), for a destination that is not cached and that another core reads next. The
// stores bypass the caches, so they do not first load the lines that they replace.
void copy_bypassing_caches(MutableByteSpan destination, ByteSpan source);

}  // namespace pairstore
