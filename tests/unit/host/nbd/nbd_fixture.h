#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "host/nbd/nbd_protocol.h"
#include "host/nbd/nbd_server.h"
#include "unit/host/client/simulated_loop_test.h"

namespace pairstore::nbd {

inline constexpr VolumeId kVolumeId = 1;

// Holds every request until the test answers it.
class ScriptedPoolClient final : public PoolClient {
 public:
  void read(VolumeId, uint64_t, MutableByteSpan destination,
            Callback<Status> on_complete) override {
    std::ranges::fill(destination, std::byte{'r'});
    requests.push_back(std::move(on_complete));
  }
  void write(VolumeId, uint64_t, ByteSpan data, Callback<Status> on_complete) override {
    last_written_data = view_as_text(data);
    requests.push_back(std::move(on_complete));
  }
  void zero(VolumeId, uint64_t, uint64_t, Callback<Status> on_complete) override {
    requests.push_back(std::move(on_complete));
  }
  void cancel_requests(VolumeId) override { ++volume_cancellation_count; }
  void cancel_writes(const RequesterIdSet&) override { ++cancellation_count; }
  void add_resumption_handler(Callback<> handler) override {
    resumption_handlers.push_back(std::move(handler));
  }
  void map_allocation(VolumeId, uint64_t, uint64_t,
                      Callback<Result<proto::AllocationMap>>) override {
    ++map_count;
  }
  Task<Result<proto::QueryResult>> execute_query(proto::Query) override {
    proto::QueryResult result;
    result.add_volumes()->set_id(kVolumeId);
    result.mutable_volumes(0)->set_size_bytes(volume_size);
    result.mutable_volumes(0)->set_writer_change_count(writer_change_count);
    co_return result;
  }
  Task<Status> open_session() override {
    has_session = true;
    co_return Status();
  }
  Task<Status> execute_command(proto::Command) override { return open_session(); }
  Task<Result<proto::MoveQueryResult>> query_move(proto::MoveQuery) override {
    co_return proto::MoveQueryResult();
  }
  Task<Status> close_session(Duration) override {
    ++closure_count;
    co_return Status();
  }
  [[nodiscard]] PoolClientStatistics get_statistics() const override { return {}; }

  std::deque<Callback<Status>> requests;
  std::string last_written_data;
  uint64_t volume_size = kGiB;
  uint64_t writer_change_count = 0;
  size_t map_count = 0;
  size_t cancellation_count = 0;
  size_t volume_cancellation_count = 0;
  size_t closure_count = 0;
  std::vector<Callback<>> resumption_handlers;  // By export index.
  bool has_session = false;
};

// An NBD client that sends and receives raw messages.
struct RawClient final : StreamHandler {
  explicit RawClient(std::unique_ptr<Stream> connected_stream)
      : stream(std::move(connected_stream)) {
    stream->set_handler(*this);
  }

  size_t handle_data(ByteSpan data) override {
    input += view_as_text(data);
    return data.size();
  }
  void handle_close(const Error&) override { is_closed = true; }

  template <FixedLayout T>
  void send_message(const T& header, std::string_view data = {}) {
    stream->send(std::array{view_struct_bytes(header), view_as_bytes(data)});
  }
  void send_option(Option option, std::string_view data = {}) {
    send_message(OptionHeader{.option = option, .length = data.size()}, data);
  }
  void send_request(Command command, uint32_t length = 0, uint64_t cookie = 0) {
    send_message(RequestHeader{.command = command, .cookie = cookie, .length = length},
                 std::string(command == Command::kWrite ? length : 0, 'w'));
  }

  std::unique_ptr<Stream> stream;
  std::string input;
  bool is_closed = false;
};

class NbdFixture : public SimulatedLoopTest {
 protected:
  void start_server(const NbdLimits& limits = {}) {
    const std::vector<NbdExport> exports{{"first", kVolumeId, &pool_},
                                         {"second", kVolumeId, &pool_}};
    server_ = start_nbd_server(runtime_, address_, exports, limits).value();
  }

  RawClient& open_connection() { return clients_.emplace_back(runtime_.connect(address_)); }

  RawClient& start_handshake(uint32_t flags = kHandshakeFixedNewstyle | kHandshakeNoZeroes) {
    RawClient& client = open_connection();
    receive_message<Greeting>(client);
    client.send_message(BigEndian<uint32_t>(flags));
    return client;
  }

  RawClient& open_export(std::string_view name = "first") {
    RawClient& client = start_handshake();
    client.send_option(Option::kExportName, name);
    receive_message<ExportInfo>(client);
    return client;
  }

  template <FixedLayout T>
  T receive_message(RawClient& client) {
    deliver_messages();
    ByteSpan input = view_as_bytes(client.input);
    const T message = consume_struct<T>(input).value();
    client.input.erase(0, sizeof(T));
    return message;
  }

  Address address_{"node", 10809};
  ScriptedPoolClient pool_;
  std::unique_ptr<NbdServer> server_;
  std::deque<RawClient> clients_;
};

}  // namespace pairstore::nbd
