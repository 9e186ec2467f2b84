#include "protocol/connection.h"
#include "unit/runtime/linux/runtime_fixture.h"

namespace pairstore {
namespace {

using ConnectionAcceptorTest = RuntimeFixture;

TEST_F(ConnectionAcceptorTest, AuthenticatesWhileItsParentLoopDoesNotRun) {
  const Endpoint endpoint{{.host = get_path("socket")}, "node", "pool", "secret"};
  const auto parent = UringRuntime::create().value();
  const auto worker = parent->start_worker().value();
  std::unique_ptr<Connection> server;
  std::string received;
  const auto listener =
      listen_on_worker(*worker, endpoint, [&](Service service, PortableConnection connection) {
        EXPECT_EQ(service, Service::kAdmin);
        server = resume_connection(*parent, std::move(connection)).value();
        server->set_callbacks({.on_frame = [&](FrameType /*type*/, ByteSpan body) {
          received = view_as_text(body);
        }});
      });
  ASSERT_TRUE(listener);

  // The frame leaves the client only after the server has proved its key.
  bool is_sent = false;
  const auto client = open_connection(*runtime_, *runtime_, endpoint, Service::kAdmin);
  client->set_callbacks({.on_close = [](const Error& error) { ADD_FAILURE() << error.message; },
                         .on_drain = [&] { is_sent = true; }});
  client->send_frame(FrameType::kHostRequest, {view_as_bytes("early")});
  ASSERT_TRUE(run_until([&] { return is_sent; }));
  EXPECT_EQ(server, nullptr);

  parent->run_until([&] { return !received.empty(); });
  EXPECT_EQ(received, "early");
}

}  // namespace
}  // namespace pairstore
