#include <gtest/gtest.h>
#include <openssl/provider.h>
#include <openssl/rand.h>

#include <array>
#include <optional>
#include <thread>
#include <vector>

#include "runtime/tls/openssl_handle.h"
#include "runtime/tls/openssl_library.h"

namespace pairstore {
namespace {

using Octets = std::vector<uint8_t>;

constexpr int kTagSize = 16;

Octets make_random_octets(size_t size) {
  Octets octets(size);
  EXPECT_EQ(RAND_bytes(octets.data(), static_cast<int>(size)), 1);
  return octets;
}

OpenSslHandle<EVP_CIPHER> fetch_stream_cipher() {
  return OpenSslHandle<EVP_CIPHER>(
      EVP_CIPHER_fetch(get_openssl_library(), "id-aes128-GCM", kOpenSslPropertyQuery));
}

OpenSslHandle<EVP_CIPHER> fetch_default_cipher() {
  return OpenSslHandle<EVP_CIPHER>(EVP_CIPHER_fetch(nullptr, "id-aes128-GCM", nullptr));
}

std::string get_provider_name(const OpenSslHandle<EVP_CIPHER>& cipher) {
  return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher.get()));
}

bool is_provider_supported() {
#ifdef __x86_64__
  return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul");
#else
  return false;
#endif
}

struct Record {
  bool operator==(const Record&) const = default;

  Octets nonce = make_random_octets(12);
  Octets header = make_random_octets(5);
  Octets data;
  Octets tag = Octets(kTagSize);
};

// Makes the calls of OpenSSL's TLS 1.3 record layer.
class RecordCipher {
 public:
  RecordCipher(const OpenSslHandle<EVP_CIPHER>& cipher, const Octets& key) {
    EXPECT_EQ(EVP_CipherInit_ex(get_context(), cipher.get(), nullptr, key.data(), nullptr, 1), 1);
  }

  EVP_CIPHER_CTX* get_context() { return context_.get(); }

  Record encrypt_record(Record record) {
    EXPECT_TRUE(start_record(record, 1) && transform_record(record) && get_tag(record));
    return record;
  }

  std::optional<Octets> decrypt_record(Record record) {
    const bool is_valid = start_record(record, 0) && set_tag(record) && transform_record(record);
    return is_valid ? std::optional(record.data) : std::nullopt;
  }

  bool start_record(const Record& record, int is_encrypting) {
    return EVP_CipherInit_ex(get_context(), nullptr, nullptr, nullptr, record.nonce.data(),
                             is_encrypting) == 1;
  }

  bool transform_record(Record& record) {
    int size = 0;
    uint8_t* data = record.data.data();
    return EVP_CipherUpdate(get_context(), nullptr, &size, record.header.data(), 5) == 1 &&
           EVP_CipherUpdate(get_context(), data, &size, data,
                            static_cast<int>(record.data.size())) == 1 &&
           size == std::ssize(record.data) && EVP_CipherFinal_ex(get_context(), data, &size) == 1 &&
           size == 0;
  }

 private:
  bool get_tag(Record& record) { return control_tag(EVP_CTRL_AEAD_GET_TAG, record.tag); }
  bool set_tag(Record& record) { return control_tag(EVP_CTRL_AEAD_SET_TAG, record.tag); }
  bool control_tag(int command, Octets& tag) {
    return EVP_CIPHER_CTX_ctrl(get_context(), command, static_cast<int>(tag.size()), tag.data()) >
           0;
  }

  OpenSslHandle<EVP_CIPHER_CTX> context_{EVP_CIPHER_CTX_new()};
};

class GcmProviderTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!is_provider_supported()) GTEST_SKIP() << "the provider needs x86-64 with AES-NI";
  }
  void TearDown() override { ERR_clear_error(); }

  Octets key_ = make_random_octets(16);
  RecordCipher cipher_{fetch_stream_cipher(), key_};
  Record plaintext_{.data = make_random_octets(100)};
};

TEST_F(GcmProviderTest, OnlyTheStreamsLibraryContextHasIt) {
  EXPECT_EQ(get_provider_name(fetch_stream_cipher()), "pairstore");
  EXPECT_EQ(get_provider_name(fetch_default_cipher()), "default");
  EXPECT_EQ(OSSL_PROVIDER_available(nullptr, "pairstore"), 0);
}

TEST_F(GcmProviderTest, ConcurrentCiphersMatchOpenSslAtEveryRecordSize) {
  constexpr size_t kThreadCount = 4;
  std::vector<std::jthread> threads;
  for (size_t first_size = 1; first_size <= kThreadCount; ++first_size) {
    threads.emplace_back([first_size] {
      const Octets key = make_random_octets(16);
      RecordCipher cipher(fetch_stream_cipher(), key);
      RecordCipher reference(fetch_default_cipher(), key);
      for (size_t size = first_size; size <= SSL3_RT_MAX_TLS13_ENCRYPTED_LENGTH;
           size += kThreadCount) {
        const Record plaintext{.data = make_random_octets(size)};
        const Record expected = reference.encrypt_record(plaintext);
        ASSERT_TRUE(cipher.encrypt_record(plaintext) == expected) << size;
        ASSERT_TRUE(cipher.decrypt_record(expected) == plaintext.data) << size;
      }
    });
  }
}

TEST_F(GcmProviderTest, RejectsEveryFlippedBit) {
  const Record encrypted = cipher_.encrypt_record(plaintext_);
  for (const auto field : {&Record::nonce, &Record::header, &Record::data, &Record::tag}) {
    for (size_t bit = 0; bit < (encrypted.*field).size() * 8; ++bit) {
      Record altered = encrypted;
      (altered.*field)[bit / 8] ^= 1U << (bit % 8);
      ASSERT_FALSE(cipher_.decrypt_record(altered)) << bit;
    }
  }
  EXPECT_EQ(cipher_.decrypt_record(encrypted), plaintext_.data);
}

TEST_F(GcmProviderTest, RejectsAMissingOrTruncatedTag) {
  const Record encrypted = cipher_.encrypt_record(plaintext_);
  Record record = encrypted;
  ASSERT_TRUE(cipher_.start_record(record, 0));
  EXPECT_FALSE(cipher_.transform_record(record));
  record = encrypted;
  record.tag.pop_back();
  EXPECT_FALSE(cipher_.decrypt_record(record));
}

TEST_F(GcmProviderTest, NeedsANewNonceOfTwelveBytesForEachRecord) {
  cipher_.encrypt_record(plaintext_);
  EXPECT_FALSE(cipher_.transform_record(plaintext_));
  EXPECT_LE(EVP_CIPHER_CTX_ctrl(cipher_.get_context(), EVP_CTRL_AEAD_SET_IVLEN, 8, nullptr), 0);
}

}  // namespace
}  // namespace pairstore
