// Sends arbitrary requests to a JournalReadService. Each reply must hold the bytes of the ring at
// the requested offset.
#include "fuzz/fuzz_cluster.h"
#include "fuzz/fuzz_target.h"
#include "ha/mirror/journal_read_service.h"
#include "ha/mirror/mirror_protocol.h"
#include "protocol/endpoints.h"

namespace pairstore::fuzz {
namespace {

constexpr size_t kRingSize = 32 * kKiB;

void check_reply(ByteSpan ring_memory, ByteSpan request_body, ByteSpan reply_body) {
  const JournalReadRequest request = consume_struct<JournalReadRequest>(request_body).value();
  const ByteSpan suffix = ring_memory.subspan(request.offset % kRingSize);
  const ByteSpan expected = suffix.first(std::min(suffix.size(), request.size));
  PAIRSTORE_CHECK(view_as_text(reply_body) == view_as_text(expected));
}

}  // namespace

void run_target(std::span<const ByteSpan> messages) {
  FuzzCluster cluster;
  Runtime& runtime = cluster.get_runtime();
  Bytes memory(kRingSize);
  const JournalRing ring(memory);
  for (size_t offset = 0; offset < kRingSize; offset += kSectorSize) {
    memory[offset] = static_cast<std::byte>(offset / kSectorSize + 1);
  }
  JournalReadService service(ring);
  const Endpoint endpoint = get_controller_endpoint(FuzzCluster::get_pool(), 0);
  const auto listener =
      listen_for_connections(runtime, runtime, endpoint, [&service](Service, auto connection) {
        service.add_connection(std::move(connection));
      }).value();

  size_t reply_count = 0;
  bool is_closed = false;
  const auto client = open_connection(runtime, runtime, endpoint, Service::kJournalRead);
  client->set_callbacks({
      .on_frame = [&](FrameType,
                      ByteSpan body) { check_reply(memory, messages[reply_count++], body); },
      .on_close = [&is_closed](const Error&) { is_closed = true; },
  });
  // The service accepts one outstanding request.
  for (size_t index = 0; index < messages.size() && !is_closed; ++index) {
    client->send_frame(FrameType::kJournalReadRequest, {messages[index]});
    cluster.run_until([&] { return is_closed || reply_count > index; });
  }
}

std::vector<Seed> make_seeds() {
  return {
      {make_message(JournalReadRequest{.offset = kSectorSize, .size = kBlockSize}),
       make_message(JournalReadRequest{.offset = 2 * kRingSize - 1, .size = kMaxJournalReadSize}),
       make_message(JournalReadRequest{.offset = UINT64_MAX, .size = kMaxJournalReadSize + 1})},
  };
}

}  // namespace pairstore::fuzz
