#include <mimalloc.h>

namespace {

// By default mimalloc returns free pages after 25 ms, so each checkpoint would fault its memory in
// again.
constexpr int kDecommitDelayMilliseconds = 10'000;

[[gnu::constructor]] void set_allocator_options() {
  mi_option_set(mi_option_decommit_delay, kDecommitDelayMilliseconds);
}

}  // namespace
