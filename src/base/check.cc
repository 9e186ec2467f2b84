#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace pairstore {

void abort_on_broken_invariant(std::string_view description, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, description);
  std::abort();
}

}  // namespace pairstore
