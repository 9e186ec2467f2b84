#include "base/uuid.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

TEST(UuidTest, SetsVersionAndVariant) {
  EXPECT_EQ(Uuid::from_random(0, UINT64_MAX).to_text(), "00000000-0000-4000-bfff-ffffffffffff");
}

TEST(UuidTest, SurvivesBothEncodings) {
  for (const Uuid& uuid : {Uuid(), Uuid::from_random(0x0123456789abcdef, 42)}) {
    EXPECT_EQ(Uuid::from_bytes(uuid.to_bytes()), uuid);
    EXPECT_EQ(Uuid::from_text(uuid.to_text()), uuid);
  }
  EXPECT_EQ(Uuid::from_text("00000000-0000-4000-BFFF-FFFFFFFFFFFF"),
            Uuid::from_random(0, UINT64_MAX));
}

TEST(UuidTest, RejectsOtherInput) {
  EXPECT_EQ(Uuid::from_bytes("short"), std::nullopt);
  for (const char* text :
       {"", "0000000000004000bfffffffffffffff", "g0000000-0000-4000-bfff-ffffffffffff"}) {
    EXPECT_EQ(Uuid::from_text(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace pairstore
