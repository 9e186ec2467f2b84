#include "runtime/tls/tls_contexts.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "config/private_file.h"
#include "runtime/tls/certificates.h"

namespace pairstore {
namespace {

// Connects a session of a stream to one with OpenSSL's own cipher, which earlier releases use. The
// parameter says whether the former is the server.
class TlsInteroperabilityTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    const CertifiedKey authority = create_authority();
    const CertifiedKey node = issue_certificate(authority, {"node"}, std::chrono::years(1)).value();
    const TlsOptions options{"node", authority.encode_certificate(), directory_ + "/node.crt",
                             directory_ + "/node.key"};
    ASSERT_TRUE(write_private_file(options.certificate_path, node.encode_certificate()));
    ASSERT_TRUE(write_private_file(options.key_path, node.encode_key()));
    const OpenSslHandle<SSL_CTX> default_context(SSL_CTX_new(TLS_method()));
    if (GetParam()) {
      session_ = create_server_session(*create_server_context(options).value());
      require_certificate(*default_context, options);
      peer_.reset(SSL_new(default_context.get()));
      SSL_set_connect_state(peer_.get());
    } else {
      session_ = create_client_session(options);
      ASSERT_TRUE(present_certificate(*default_context, options));
      peer_ = create_server_session(*default_context);
    }
    connect_sessions(*session_, *peer_);
    connect_sessions(*peer_, *session_);
    for (int round = 0; round < 3; ++round) {
      SSL_do_handshake(session_.get());
      SSL_do_handshake(peer_.get());
    }
    ASSERT_TRUE(SSL_is_init_finished(session_.get()) && SSL_is_init_finished(peer_.get()));
  }

  void TearDown() override { std::filesystem::remove_all(directory_); }

  static void connect_sessions(SSL& sender, SSL& receiver) {
    BIO* buffer = BIO_new(BIO_s_mem());
    BIO_up_ref(buffer);
    SSL_set0_wbio(&sender, buffer);
    SSL_set0_rbio(&receiver, buffer);
  }

  static void send_text(SSL& sender, const std::string& text) {
    ASSERT_EQ(SSL_write(&sender, text.data(), static_cast<int>(text.size())), text.size());
  }

  static std::string receive_text(SSL& receiver) {
    std::string text;
    std::array<char, 4096> buffer{};
    size_t size = 0;
    while (SSL_read_ex(&receiver, buffer.data(), buffer.size(), &size) == 1) {
      text.append(buffer.data(), size);
    }
    return text;
  }

  std::string directory_ = testing::TempDir() + "pairstore-XXXXXX";
  OpenSslHandle<SSL> session_;
  OpenSslHandle<SSL> peer_;
};

TEST_P(TlsInteroperabilityTest, ExchangesRecordsAcrossKeyUpdates) {
  for (const size_t size : {1, 15, 16, 16383, 16384, 16385, 100000}) {
    const std::string text(size, static_cast<char>(size));
    send_text(*session_, text);
    EXPECT_TRUE(receive_text(*peer_) == text) << size;
    send_text(*peer_, text);
    EXPECT_TRUE(receive_text(*session_) == text) << size;
    ASSERT_EQ(SSL_key_update(peer_.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  }
}

TEST_P(TlsInteroperabilityTest, DeliversNothingOfAnAlteredRecord) {
  send_text(*peer_, "confidential");
  char* ciphertext = nullptr;
  ASSERT_GT(BIO_get_mem_data(SSL_get_rbio(session_.get()), &ciphertext), SSL3_RT_HEADER_LENGTH);
  ++ciphertext[SSL3_RT_HEADER_LENGTH];
  EXPECT_EQ(receive_text(*session_), "");
  EXPECT_THAT(describe_tls_failure(*session_), testing::HasSubstr("bad record mac"));
}

INSTANTIATE_TEST_SUITE_P(AsClientAndServer, TlsInteroperabilityTest, testing::Bool());

}  // namespace
}  // namespace pairstore
