#include "base/streaming_copy.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

TEST(StreamingCopyTest, CopiesExactlyTheSourceAtEveryAlignmentAndSize) {
  constexpr size_t kBufferSize = 256;
  Bytes source(kBufferSize);
  for (size_t index = 0; index < source.size(); ++index) {
    source[index] = static_cast<std::byte>(index | 1U);
  }
  for (size_t offset = 0; offset < 32; ++offset) {
    for (size_t size = 0; size < 100; ++size) {
      const ByteSpan bytes = ByteSpan(source).subspan(size % 7, size);
      Bytes expected(kBufferSize, std::byte{0});
      Bytes actual = expected;
      copy_into(MutableByteSpan(expected).subspan(offset), bytes);
      copy_bypassing_caches(MutableByteSpan(actual).subspan(offset), bytes);
      ASSERT_TRUE(actual == expected) << "offset " << offset << ", size " << size;
    }
  }
}

}  // namespace
}  // namespace pairstore
