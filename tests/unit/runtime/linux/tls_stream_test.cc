#include <deque>
#include <ranges>
#include <thread>

#include "config/private_file.h"
#include "runtime/tls/certificates.h"
#include "unit/runtime/linux/runtime_fixture.h"
#include "unit/stream_peer.h"

namespace pairstore {
namespace {

using std::chrono::milliseconds;
using testing::HasSubstr;

class TlsStreamTest : public RuntimeFixture {
 protected:
  [[nodiscard]] Address make_address(const std::string& node_name,
                                     const CertifiedKey& authority) const {
    return {.host = get_path("socket"),
            .tls = std::make_shared<TlsOptions>(node_name, authority.encode_certificate(),
                                                get_path("node.crt"), get_path("node.key"))};
  }

  Status start_server(Duration certificate_lifetime = std::chrono::days(365)) {
    const CertifiedKey node = issue_certificate(authority_, {"node"}, certificate_lifetime).value();
    EXPECT_TRUE(write_private_file(get_path("node.crt"), node.encode_certificate()));
    EXPECT_TRUE(write_private_file(get_path("node.key"), node.encode_key()));
    auto listener =
        runtime_->listen(address_, std::bind_front(&StreamPeer::attach_stream, &server_));
    if (!listener) return forward_error(listener);
    listener_ = std::move(*listener);
    return {};
  }

  void connect_peers() {
    ASSERT_TRUE(start_server());
    client_.attach_stream(runtime_->connect(address_));
    client_.send_text("early");
    ASSERT_TRUE(run_until([&] { return server_.received == "early"; }));
    server_.received.clear();
    client_.drain_count = 0;
  }

  std::string get_connect_failure(const Address& address) {
    StreamPeer client;
    client.attach_stream(runtime_->connect(address));
    client.send_text("confidential");
    EXPECT_TRUE(run_until([&] { return client.close_error.has_value(); }));
    EXPECT_EQ(server_.received, "");
    return client.close_error.value_or(Error()).message;
  }

  CertifiedKey authority_ = create_authority();
  Address address_ = make_address("node", authority_);
  std::unique_ptr<Listener> listener_;
  StreamPeer client_;
  StreamPeer server_;
};

TEST_F(TlsStreamTest, KeepsSendsOfAnySizeInOrderUnderBackpressure) {
  connect_peers();
  server_.stream->set_reading_paused(true);
  std::string expected;
  for (size_t index = 0; index < 200; ++index) {
    const size_t size = std::array{1, 16378, 16384, 16385, 300001}[index % 5];
    const std::string chunk(size, static_cast<char>(index));
    client_.stream->send(std::array{view_as_bytes("header"), ByteSpan(), view_as_bytes(chunk)});
    expected += "header" + chunk;
  }
  run_for(milliseconds(10));
  EXPECT_EQ(server_.received.size(), 0);
  EXPECT_GT(client_.stream->get_queued_bytes(), 0);
  server_.stream->set_reading_paused(false);
  ASSERT_TRUE(run_until([&] { return server_.received.size() == expected.size(); }));
  EXPECT_TRUE(server_.received == expected);
  EXPECT_EQ(client_.drain_count, 1);
}

TEST_F(TlsStreamTest, DeliversManyTinyRecordsInSeveralIterationsBeforeTheClose) {
  connect_peers();
  server_.stream->set_reading_paused(true);
  for (int index = 0; index < 1000; ++index) {
    client_.send_text("x");
    run_for(Duration(1));
  }
  size_t largest_size = 0;
  server_.on_data = [&](size_t size) {
    largest_size = std::max(largest_size, size);
    if (client_.stream && client_.stream->get_queued_bytes() == 0) client_.stream.reset();
    return size;
  };
  server_.stream->set_reading_paused(false);
  ASSERT_TRUE(run_until([&] { return server_.close_error.has_value(); }));
  EXPECT_EQ(server_.received.size(), 1000);
  EXPECT_LE(largest_size, 128);
}

TEST_F(TlsStreamTest, PassesALargeSendOnInBatches) {
  connect_peers();
  size_t largest_size = 0;
  server_.on_data = [&](size_t size) {
    largest_size = std::max(largest_size, size);
    return size;
  };
  client_.send_text(std::string(kMiB, 'x'));
  // Callers bound their work per iteration by this size, so it includes the written batches.
  EXPECT_GE(client_.stream->get_queued_bytes(), kMiB);
  ASSERT_TRUE(run_until([&] { return server_.received.size() == kMiB; }));
  EXPECT_LE(largest_size, 80 * kKiB);
  EXPECT_EQ(client_.stream->get_queued_bytes(), 0);
  EXPECT_EQ(client_.drain_count, 1);
}

TEST_F(TlsStreamTest, PauseBetweenBatchesLosesNoInputBeforeTheClose) {
  connect_peers();
  std::string expected;
  while (expected.size() < kMiB) expected += std::to_string(expected.size());
  bool is_paused = false;
  server_.on_data = [&](size_t size) {
    EXPECT_FALSE(std::exchange(is_paused, true));
    server_.stream->set_reading_paused(true);
    return size;
  };
  client_.send_text(expected);
  ASSERT_TRUE(run_until([&] {
    if (client_.stream && client_.stream->get_queued_bytes() == 0) client_.stream.reset();
    is_paused = false;
    server_.stream->set_reading_paused(false);
    return server_.close_error.has_value();
  }));
  EXPECT_TRUE(server_.received == expected);
}

TEST_F(TlsStreamTest, RepeatedPausesDoNotAccumulateInput) {
  connect_peers();
  size_t largest_size = 0;
  server_.on_data = [&](size_t size) {
    largest_size = std::max(largest_size, size);
    server_.stream->set_reading_paused(true);
    return std::min(size, kBlockSize);
  };
  client_.send_text(std::string(4 * kMiB, 'x'));
  ASSERT_TRUE(run_until([&] {
    server_.stream->set_reading_paused(false);
    return server_.received.size() == 4 * kMiB;
  }));
  EXPECT_LT(largest_size, 512 * kKiB);
}

TEST_F(TlsStreamTest, HandlerMayAnswerAndDestroyTheStream) {
  connect_peers();
  server_.on_data = [&](size_t size) {
    server_.send_text("last");
    server_.stream.reset();
    return size;
  };
  client_.send_text("abc");
  ASSERT_TRUE(run_until([&] { return client_.close_error.has_value(); }));
  EXPECT_EQ(server_.received, "abc");
  EXPECT_EQ(client_.received, "last");
}

TEST_F(TlsStreamTest, ConcurrentHandshakesOutliveTheListenerAndClosedNeighbours) {
  constexpr size_t kConnectionCount = 90;
  std::deque<StreamPeer> servers;
  ASSERT_TRUE(start_server());
  listener_.reset();
  auto listener = runtime_->listen(address_, [&servers](std::unique_ptr<Stream> stream) {
    servers.emplace_back().attach_stream(std::move(stream));
  });
  ASSERT_TRUE(listener);
  std::deque<StreamPeer> clients(kConnectionCount);
  for (StreamPeer& client : clients) {
    client.attach_stream(runtime_->connect(address_));
    client.send_text("request");
  }
  ASSERT_TRUE(run_until([&] { return servers.size() == kConnectionCount; }));
  listener->reset();
  // One per iteration, so that their steps are waiting, running or complete.
  size_t closed_count = 0;
  ASSERT_TRUE(run_until([&] {
    if (closed_count < kConnectionCount / 3) servers[closed_count++].stream.reset();
    return closed_count == kConnectionCount / 3;
  }));
  for (StreamPeer& server : std::views::drop(servers, closed_count)) {
    server.send_text("reply");
    ASSERT_TRUE(run_until([&] { return server.received == "request"; }));
  }
  EXPECT_TRUE(run_until([&] {
    return std::ranges::all_of(clients, [](const StreamPeer& client) {
      return client.close_error || client.received == "reply";
    });
  }));
  EXPECT_EQ(std::ranges::count(clients, "reply", &StreamPeer::received),
            kConnectionCount - closed_count);
}

TEST_F(TlsStreamTest, ReleasedStreamKeepsItsBufferedBytesOnAnotherThread) {
  connect_peers();
  server_.on_data = [](size_t /*size*/) { return 0; };
  client_.send_text("unconsumed");
  client_.stream->set_reading_paused(true);
  const std::string output(4 * kMiB, 'o');
  server_.send_text(output);
  run_for(milliseconds(10));
  ASSERT_GT(server_.stream->get_queued_bytes(), 0);
  server_.stream->set_reading_paused(true);
  std::unique_ptr<PortableStream> portable = runtime_->release_stream(server_.stream);

  const auto worker = runtime_->start_worker().value();
  StreamPeer moved;
  worker->run_on_worker([&] {
    moved.attach_stream(worker->get_runtime().resume_stream(std::move(portable)).value());
    moved.on_data = [&moved](size_t size) {
      moved.send_text(std::string(size, 'i'));
      return size;
    };
    moved.stream->set_reading_paused(false);
  });
  client_.stream->set_reading_paused(false);
  const std::string expected = output + "iiiiiiiiii";
  EXPECT_TRUE(run_until([&] { return client_.received.size() == expected.size(); }));
  worker->run_on_worker([&] { moved.stream.reset(); });
  EXPECT_TRUE(client_.received == expected);
  EXPECT_EQ(moved.received, "unconsumed");
}

TEST_F(TlsStreamTest, HandshakesTakeFewIterationsHoweverManyThereAre) {
  constexpr size_t kConnectionCount = 200;
  std::deque<StreamPeer> servers;
  ASSERT_TRUE(start_server());
  listener_.reset();
  const auto listener = runtime_->listen(address_, [&servers](std::unique_ptr<Stream> stream) {
    servers.emplace_back().attach_stream(std::move(stream));
  });
  std::deque<StreamPeer> clients(kConnectionCount);
  for (StreamPeer& client : clients) {
    client.attach_stream(runtime_->connect(address_));
    client.send_text("request");
  }
  // Like a saturated loop. With one step per iteration, it would need 400 of them.
  size_t iteration_count = 0;
  ASSERT_TRUE(run_until([&] {
    ++iteration_count;
    std::this_thread::sleep_for(milliseconds(20));
    return std::ranges::count(servers, "request", &StreamPeer::received) == kConnectionCount;
  }));
  EXPECT_LT(iteration_count, 2 * kConnectionCount);
}

TEST_F(TlsStreamTest, SendsNothingToAnotherNodeOrCluster) {
  ASSERT_TRUE(start_server());
  EXPECT_THAT(get_connect_failure(make_address("other", authority_)), HasSubstr("mismatch"));
  EXPECT_THAT(get_connect_failure(make_address("node", create_authority())),
              HasSubstr("pairstore certificates create"));
}

TEST_F(TlsStreamTest, ServerRefusesPlaintext) {
  ASSERT_TRUE(start_server());
  get_connect_failure({address_.host});
  EXPECT_THAT(server_.close_error.value_or(Error()).message, HasSubstr("tls.mode"));
}

TEST_F(TlsStreamTest, ExpiredCertificateNamesTheCommandThatRenewsIt) {
  const Status status = start_server(-std::chrono::hours(1));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("has expired, and this machine's clock shows"));
  EXPECT_THAT(status.error().message, HasSubstr("run `pairstore certificates create`"));
}

}  // namespace
}  // namespace pairstore
