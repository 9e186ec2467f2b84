#pragma once

#include "base/error.h"

namespace pairstore {

// Checks the CRC, the cipher and the erasure code against known answers. Their libraries choose an
// implementation by CPU at run time, so tests of the build do not cover this machine. Takes a few
// milliseconds.
Status run_self_tests();

}  // namespace pairstore
