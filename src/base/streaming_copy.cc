#include "base/streaming_copy.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <bit>

namespace pairstore {

void copy_bypassing_caches(MutableByteSpan destination, ByteSpan source) {
  size_t offset = 0;
#ifdef __SSE2__
  // NOLINTBEGIN(portability-simd-intrinsics): the standard library has no non-temporal store.
  if (std::bit_cast<uintptr_t>(destination.data()) % sizeof(__m128i) == 0) {
    for (; offset + sizeof(__m128i) <= source.size(); offset += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(&destination[offset]),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(&source[offset])));
    }
    _mm_sfence();  // No other synchronization orders these stores.
  }
  // NOLINTEND(portability-simd-intrinsics)
#endif
  copy_into(destination.subspan(offset), source.subspan(offset));
}

}  // namespace pairstore
