#include <list>
#include <random>

#include "config/private_file.h"
#include "runtime/linux/read_ahead_meter.h"
#include "runtime/tls/certificates.h"
#include "unit/runtime/linux/reserved_port.h"
#include "unit/runtime/linux/runtime_fixture.h"
#include "unit/stream_peer.h"

namespace pairstore {
namespace {

using std::chrono::milliseconds;

// The parameter selects TLS.
class PortableStreamTest : public RuntimeFixture, public testing::WithParamInterface<bool> {
 protected:
  [[nodiscard]] virtual Address get_address() const { return {get_path("socket")}; }

  void SetUp() override {
    Address address = get_address();
    if (GetParam()) {
      const CertifiedKey authority = create_authority();
      const CertifiedKey node =
          issue_certificate(authority, {"node"}, std::chrono::days(365)).value();
      ASSERT_TRUE(write_private_file(get_path("node.crt"), node.encode_certificate()));
      ASSERT_TRUE(write_private_file(get_path("node.key"), node.encode_key()));
      address.tls = std::make_shared<TlsOptions>("node", authority.encode_certificate(),
                                                 get_path("node.crt"), get_path("node.key"));
    }
    listener_ =
        runtime_->listen(address, std::bind_front(&StreamPeer::attach_stream, &server_)).value();
    client_.attach_stream(runtime_->connect(address));
    client_.send_text("early");
    ASSERT_TRUE(run_until([&] { return server_.received == "early"; }));
    server_.received.clear();
  }

  void move_stream(StreamPeer& peer, bool is_paused = false) {
    peer.stream->set_reading_paused(true);
    peer.attach_stream(runtime_->resume_stream(runtime_->release_stream(peer.stream)).value());
    peer.stream->set_reading_paused(is_paused);
  }

  std::unique_ptr<Listener> listener_;
  StreamPeer client_;
  StreamPeer server_;
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, PortableStreamTest, testing::Bool());

TEST_P(PortableStreamTest, KeepsEveryByteInOrderThroughMovesAndPauses) {
  std::mt19937 random(1);  // NOLINT(cert-*)
  const std::array peers{&client_, &server_};
  std::array<std::string, 2> expected;
  for (StreamPeer* peer : peers) peer->on_data = [](size_t size) { return size - (size % 7); };
  for (int step = 0; step < 3000; ++step) {
    const size_t index = random() % 2;
    std::string text(random() % 50 == 0 ? 300001 : random() % 5000, '\0');
    std::ranges::generate(text,
                          [next = random()]() mutable { return static_cast<char>(next++ % 251); });
    peers[index]->send_text(text);
    expected[1 - index] += text;
    if (random() % 8 == 0) peers[random() % 2]->stream->set_reading_paused(random() % 3 == 0);
    if (random() % 4 == 0) move_stream(*peers[random() % 2], /*is_paused=*/random() % 3 == 0);
    if (random() % 2 == 0) run_for(std::chrono::microseconds(random() % 100));
  }
  for (size_t index = 0; index < peers.size(); ++index) {
    peers[index]->stream->set_reading_paused(false);
    expected[index].resize(expected[index].size() - (expected[index].size() % 7));
  }
  ASSERT_TRUE(run_until([&] {
    return client_.received.size() >= expected[0].size() &&
           server_.received.size() >= expected[1].size();
  }));
  EXPECT_TRUE(client_.received == expected[0]);
  EXPECT_TRUE(server_.received == expected[1]);
  EXPECT_EQ(client_.close_count + server_.close_count, 0);
}

TEST_P(PortableStreamTest, PausedStreamReadsAheadByABoundedAmount) {
  move_stream(server_);
  server_.on_data = [this](size_t /*size*/) {
    server_.stream->set_reading_paused(true);
    return size_t{0};
  };
  constexpr size_t kSize = 16 * kMiB;
  client_.send_text(std::string(kSize, 'x'));
  run_for(milliseconds(100));
  EXPECT_EQ(server_.received, "");
  EXPECT_GT(client_.stream->get_queued_bytes(), kSize - (2 * kMiB));
  ASSERT_TRUE(run_until([&] { return runtime_->get_read_ahead_bytes() > 0; }));
  const uint64_t read_ahead_bytes = runtime_->get_read_ahead_bytes();
  EXPECT_LE(read_ahead_bytes, ReadAheadMeter::kMaxReceiveSize);
  move_stream(server_, /*is_paused=*/true);
  EXPECT_EQ(runtime_->get_read_ahead_bytes(), read_ahead_bytes);
  server_.on_data = [](size_t size) { return size; };
  server_.stream->set_reading_paused(false);
  EXPECT_TRUE(run_until(
      [&] { return server_.received.size() == kSize && runtime_->get_read_ahead_bytes() == 0; }));
}

TEST(ReadAheadMeterTest, ReceivesShrinkAsPausedStreamsAccumulate) {
  const auto meter = std::make_shared<ReadAheadMeter>();
  std::list<ReadAheadMeter::Charge> charges;
  for (int index = 0; index < 4096; ++index) {
    charges.emplace_back(meter).set_bytes(meter->get_receive_size());
  }
  EXPECT_LT(meter->get_bytes(), 64 * kMiB);
  charges.clear();
  EXPECT_EQ(meter->get_receive_size(), ReadAheadMeter::kMaxReceiveSize);
}

TEST_P(PortableStreamTest, CountsOutputUntilTheSocketHasTakenIt) {
  client_.stream->set_reading_paused(true);
  run_for(milliseconds(10));
  constexpr size_t kSize = 16 * kMiB;
  server_.send_text(std::string(kSize, 'x'));
  move_stream(server_);
  server_.drain_count = 0;
  run_for(milliseconds(50));
  EXPECT_GT(server_.stream->get_queued_bytes(), kSize - (2 * kMiB));
  EXPECT_EQ(server_.drain_count, 0);
  client_.stream->set_reading_paused(false);
  ASSERT_TRUE(run_until([&] { return server_.drain_count > 0; }));
  EXPECT_EQ(server_.stream->get_queued_bytes(), 0);
}

TEST_P(PortableStreamTest, DeliversNoInputAfterItsDestructionAndSendsItsLastOutput) {
  move_stream(server_);
  int call_count = 0;
  server_.on_data = [&](size_t size) {
    EXPECT_EQ(++call_count, 1);
    server_.send_text("last");
    server_.stream.reset();
    return size;
  };
  client_.send_text(std::string(4 * kMiB, 'x'));
  ASSERT_TRUE(run_until([&] { return client_.close_count > 0; }));
  EXPECT_EQ(client_.received, "last");
  EXPECT_EQ(server_.close_count, 0);
}

class TcpPortableStreamTest : public PortableStreamTest {
  [[nodiscard]] Address get_address() const override { return port_.address; }

  ReservedPort port_;
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, TcpPortableStreamTest, testing::Bool());

TEST_P(TcpPortableStreamTest, PresentsInputFromBeforeAPauseBeforeTheClose) {
  server_.stream->set_reading_paused(true);
  run_for(milliseconds(10));
  client_.send_text("abc");
  client_.stream.reset();
  run_for(milliseconds(50));
  ASSERT_EQ(server_.close_count, 0);
  move_stream(server_, /*is_paused=*/true);
  server_.stream->set_reading_paused(false);
  ASSERT_TRUE(run_until([&] { return server_.close_count > 0; }));
  EXPECT_EQ(server_.received, "abc");
  run_for(milliseconds(10));
  EXPECT_EQ(server_.close_count, 1);
}

TEST_P(TcpPortableStreamTest, PausedSenderLearnsOfTheEnd) {
  server_.stream->set_reading_paused(true);
  client_.send_text("unread");
  client_.stream.reset();
  run_for(milliseconds(50));
  move_stream(server_, /*is_paused=*/true);
  server_.send_text("x");
  ASSERT_TRUE(run_until([&] { return server_.close_count > 0; }));
  EXPECT_EQ(server_.stream->get_queued_bytes(), 0);
}

using UnixPortableStreamTest = PortableStreamTest;

INSTANTIATE_TEST_SUITE_P(WithoutTls, UnixPortableStreamTest, testing::Values(false));

TEST_P(UnixPortableStreamTest, CloseIsVisibleAheadOfTheInput) {
  move_stream(server_);
  client_.send_text("last");
  EXPECT_FALSE(server_.stream->is_closed_by_peer());
  client_.stream.reset();
  EXPECT_TRUE(server_.stream->is_closed_by_peer());
  ASSERT_TRUE(run_until([&] { return server_.close_count > 0; }));
  EXPECT_EQ(server_.received, "last");
}

TEST_P(UnixPortableStreamTest, PausedStreamReportsTheCloseAheadOfItsInput) {
  move_stream(server_, /*is_paused=*/true);
  client_.send_text("abandoned");
  client_.stream.reset();
  ASSERT_TRUE(run_until([&] { return server_.close_count > 0; }));
  EXPECT_EQ(server_.received, "");
}

}  // namespace
}  // namespace pairstore
