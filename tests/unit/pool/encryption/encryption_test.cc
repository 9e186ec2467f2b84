#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/secret_text.h"
#include "pool/encryption/block_cipher.h"
#include "runtime/linux/uring_runtime.h"

namespace pairstore {
namespace {

constexpr PoolKey kKey{1, 2, 3, 4, 5, 6, 7, 8};

Bytes make_counting_bytes(size_t size) {
  Bytes bytes(size);
  for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<std::byte>(index);
  return bytes;
}

Bytes encrypt(BlockCipher& cipher, VolumeId lineage_id, uint64_t offset, ByteSpan plaintext) {
  Bytes ciphertext(plaintext.size());
  cipher.encrypt_sectors(lineage_id, offset, plaintext, ciphertext);
  return ciphertext;
}

TEST(BlockCipherTest, MatchesIeee1619Vector10) {
  const std::string key_bytes = absl::HexStringToBytes(
      "2718281828459045235360287471352662497757247093699959574966967627"
      "3141592653589793238462643383279502884197169399375105820974944592");
  ByteSpan key = view_as_bytes(key_bytes);
  BlockCipher cipher(consume_struct<PoolKey>(key));
  const Bytes ciphertext = encrypt(cipher, 0, 0xff * kBlockSize, make_counting_bytes(kSectorSize));
  EXPECT_EQ(absl::BytesToHexString(std::string(view_as_text(ciphertext).substr(0, 16))),
            "1c3b3a102f770386e4836c99e370cf9b");
}

TEST(BlockCipherTest, SectorsEncryptedSeparatelyFormTheSameBlocks) {
  BlockCipher cipher(kKey);
  const Bytes plaintext = make_counting_bytes(3 * kBlockSize);
  const Bytes expected = encrypt(cipher, 7, kBlockSize, plaintext);
  for (size_t split = kSectorSize; split < plaintext.size(); split += kSectorSize) {
    Bytes blocks = encrypt(cipher, 7, kBlockSize, std::span(plaintext).first(split));
    append_bytes(blocks,
                 encrypt(cipher, 7, kBlockSize + split, std::span(plaintext).subspan(split)));
    ASSERT_EQ(blocks, expected);
    cipher.decrypt_blocks(7, 1, blocks);
    ASSERT_EQ(blocks, plaintext);
  }
}

TEST(BlockCipherTest, UnwrittenSectorsStayZeroBesideWrittenOnes) {
  BlockCipher cipher(kKey);
  Bytes expected(kBlockSize);
  expected[kSectorSize] = std::byte{1};
  Bytes block(kBlockSize);
  cipher.encrypt_sectors(1, kSectorSize, std::span(expected).subspan(kSectorSize, 2 * kSectorSize),
                         std::span(block).subspan(kSectorSize, 2 * kSectorSize));
  cipher.decrypt_blocks(1, 0, block);
  EXPECT_EQ(block, expected);
}

TEST(BlockCipherTest, CiphertextDependsOnLineageAndBlock) {
  BlockCipher cipher(kKey);
  const Bytes plaintext = make_counting_bytes(kBlockSize);
  EXPECT_NE(encrypt(cipher, 1, 0, plaintext), encrypt(cipher, 2, 0, plaintext));
  EXPECT_NE(encrypt(cipher, 1, 0, plaintext), encrypt(cipher, 1, kBlockSize, plaintext));
}

constexpr const char* kMasterKey =
    "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";

TEST(PoolKeyTest, EncodingOfTheKeyFileMakesNoDifference) {
  const auto runtime = UringRuntime::create().value();
  std::vector<std::string> files = list_marked_encodings(kMasterKey);
  files.push_back(absl::AsciiStrToUpper(kMasterKey));
  for (const std::string& contents : files) {
    EXPECT_EQ(compute_key_fingerprint(contents), compute_key_fingerprint(kMasterKey));
    EXPECT_TRUE(unwrap_pool_key(generate_wrapped_pool_key(*runtime, contents), kMasterKey));
    EXPECT_TRUE(unwrap_pool_key(generate_wrapped_pool_key(*runtime, kMasterKey), contents));
  }
}

// `openssl enc -id-aes256-wrap` wrapped kKey with the SHA-256 of kMasterKey with a UTF-8 byte order
// mark, in UTF-16 with CRLF, and in upper case.
TEST(PoolKeyTest, CleanKeyUnwrapsWhatTheBytesOfAnotherEncodingWrapped) {
  for (const char* wrapped_key : {
           "8fb4439ca2190c46fe4e77816721a43d135320c21d5a7091252536014a03d955d6e4d14e"
           "394392185d263664fe73be33531aabd79de2b5c007ea936c8aa5429b5cc467003b2d5457",
           "5f91cee160072331ebe071ba7f61aa0d166d327e7740ca5dff5cf3b98effac4cb9792f9c"
           "db5327f70675a521b80869c0c5574c9204c346725e24bd047d6b919319e036fef235644d",
           "b39c8abb0198f385eb99dcab3d266d20bc858154642b574fd88d1fb8210468585ebcb649"
           "10b9a3a7829eb139b3a59b1bebb8f5b1d19f4456c126ee638e7437da0ccfe15cf533fc40",
       }) {
    EXPECT_EQ(unwrap_pool_key(absl::HexStringToBytes(wrapped_key), kMasterKey).value(), kKey);
  }
}

TEST(PoolKeyTest, OnlyTheSameMasterKeyUnwraps) {
  const auto runtime = UringRuntime::create().value();
  const std::string wrapped_key = generate_wrapped_pool_key(*runtime, "master");
  EXPECT_NE(unwrap_pool_key(wrapped_key, "master").value(),
            unwrap_pool_key(generate_wrapped_pool_key(*runtime, "master"), "master").value());
  EXPECT_EQ(unwrap_pool_key(wrapped_key, "other").error().code, ErrorCode::kPermissionDenied);
  EXPECT_FALSE(unwrap_pool_key(wrapped_key + "trailing", "master"));
}

}  // namespace
}  // namespace pairstore
