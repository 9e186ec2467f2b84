#include "protocol/handshake.h"

#include "unit/runtime/linux/runtime_fixture.h"

namespace pairstore {
namespace {

HandshakeFrame get_response(Handshake& receiver, const HandshakeFrame& frame) {
  return receiver.handle_frame(frame.type, frame.body).value().value();
}

Error get_error(Handshake& receiver, const HandshakeFrame& frame) {
  const auto result = receiver.handle_frame(frame.type, frame.body);
  return result ? Error{ErrorCode::kOk, ""} : result.error();
}

class HandshakeTest : public RuntimeFixture {
 protected:
  HandshakeFrame get_client_proof() { return get_response(client_, get_response(server_, hello_)); }

  Endpoint endpoint_{{}, "node", "pool", "secret"};
  Handshake client_{*runtime_, endpoint_};
  Handshake server_{*runtime_, endpoint_};
  HandshakeFrame hello_ = client_.start_as_client(Service::kHost);
};

TEST_F(HandshakeTest, ReplayedClientProofIsRefused) {
  const HandshakeFrame proof = get_client_proof();
  EXPECT_EQ(get_error(server_, proof).code, ErrorCode::kOk);
  Handshake second_server(*runtime_, endpoint_);
  get_response(second_server, hello_);
  EXPECT_EQ(get_error(second_server, proof).code, ErrorCode::kPermissionDenied);
}

TEST_F(HandshakeTest, ReflectedClientProofIsRefused) {
  EXPECT_EQ(get_error(client_, {kServerProofFrame, get_client_proof().body}).code,
            ErrorCode::kPermissionDenied);
  EXPECT_FALSE(client_.is_complete());
}

TEST_F(HandshakeTest, ProofCoversTheService) {
  hello_.body[sizeof(kProtocolVersion)] = static_cast<std::byte>(Service::kAdmin);
  EXPECT_EQ(get_error(server_, get_client_proof()).code, ErrorCode::kPermissionDenied);
}

TEST_F(HandshakeTest, EmptyProofIsRefused) {
  get_response(server_, hello_);
  EXPECT_EQ(get_error(server_, {kClientProofFrame, {}}).code, ErrorCode::kPermissionDenied);
}

TEST_F(HandshakeTest, WrongVersionIsNamedWhateverFollowsIt) {
  const Error error =
      get_error(server_, {kHelloFrame, copy_bytes(view_struct_bytes(uint32_t{99}))});
  EXPECT_EQ(error.code, ErrorCode::kProtocolError);
  EXPECT_THAT(error.message, testing::HasSubstr("version 99"));
}

TEST_F(HandshakeTest, TruncatedOrOutOfOrderFrameIsAProtocolError) {
  EXPECT_EQ(get_error(server_, {kServerProofFrame, {}}).code, ErrorCode::kProtocolError);
  hello_.body.resize(42);  // Ends inside the node name.
  EXPECT_EQ(get_error(server_, hello_).code, ErrorCode::kProtocolError);
}

}  // namespace
}  // namespace pairstore
