#pragma once

#include <map>

#include "protocol/endpoints.h"
#include "protocol/shelf.pb.h"
#include "protocol/shelf_protocol.h"
#include "shelf/server/shelf_server.h"
#include "unit/runtime/linux/runtime_fixture.h"
#include "unit/shelf/server/intercepting_runtime.h"

namespace pairstore {

// A shelf server on real files, and one connection to it.
class ShelfFixture : public RuntimeFixture {
 protected:
  static constexpr uint64_t kDataDiskSize = 4 * kMiB;

  struct Reply {
    ErrorCode status;
    Epoch reserved_epoch;
    std::string payload;
  };

  ShelfFixture() {
    PairConfig& pair = cluster_.pairs.emplace_back();
    pair.shelves[0] = {"shelf0", {get_path("socket")}, directory_};
    pair.pools.push_back({.name = "pool", .data_disk_size_bytes = kDataDiskSize});
    pair.journal_size_bytes = kMinJournalRegionSize;
    cluster_.secret = "secret";
    cluster_.settings.detection.shelf_timeout = std::chrono::minutes(1);
    restart_server();
  }

  void restart_server() {
    server_.reset();
    server_ = start_shelf_server(intercepting_runtime_, pool_, 0).value();
    connect_to_server(Service::kShelf);
  }

  void connect_to_server(Service service) {
    close_error_.reset();
    connection_ = open_connection(*runtime_, *runtime_, get_shelf_endpoint(pool_, 0), service);
    connection_->set_callbacks(
        {.on_frame =
             [this](FrameType, ByteSpan body) {
               const ShelfReply reply = consume_struct<ShelfReply>(body).value();
               replies_[reply.request_id] = {reply.status, reply.reserved_epoch,
                                             std::string(view_as_text(body))};
             },
         .on_close = [this](const Error& error) { close_error_ = error; }});
  }

  // Takes the other fields from header_. Returns the request ID.
  uint64_t send_request(ShelfOpcode opcode, std::string_view payload = {}) {
    header_.opcode = opcode;
    ++header_.request_id;
    connection_->send_frame(FrameType::kShelfRequest,
                            {view_struct_bytes(header_), view_as_bytes(payload)});
    return header_.request_id;
  }

  uint64_t send_reserve(Epoch epoch, uint64_t incarnation = 1) {
    proto::Reservation reservation;
    reservation.set_epoch(epoch);
    reservation.set_holder("b");
    reservation.set_home_owner("a");
    reservation.set_holder_incarnation(incarnation);
    return send_request(ShelfOpcode::kReserve, reservation.SerializeAsString());
  }

  Reply wait_for_reply(uint64_t request_id) {
    EXPECT_TRUE(run_until([&] { return replies_.contains(request_id) || close_error_; }));
    return replies_.at(request_id);
  }

  Reply execute_request(ShelfOpcode opcode, std::string_view payload = {}) {
    return wait_for_reply(send_request(opcode, payload));
  }

  proto::ShelfState wait_for_state(uint64_t request_id) {
    const Reply reply = wait_for_reply(request_id);
    EXPECT_EQ(reply.status, ErrorCode::kOk) << reply.payload;
    return parse_message<proto::ShelfState>(view_as_bytes(reply.payload)).value();
  }

  proto::ShelfState inspect_shelf() { return wait_for_state(send_request(ShelfOpcode::kInspect)); }

  // Later requests use the epoch and the token that this reserve request returns.
  void adopt_session(uint64_t request_id) {
    const proto::ShelfState state = wait_for_state(request_id);
    header_.epoch = state.reservation().epoch();
    header_.session_token = state.session_token();
  }

  void reserve_epoch(Epoch epoch) { adopt_session(send_reserve(epoch)); }

  [[nodiscard]] std::string get_disk_path(const std::string& role) const {
    return get_path("pool-" + role + ".disk");
  }

  // Runs until the shelf starts a write or a sync on that disk, and returns its callback.
  Callback<Status> intercept_operation(const std::string& role) {
    Callback<Status> on_complete;
    intercepting_runtime_.intercept_next_operation(get_disk_path(role), on_complete);
    EXPECT_TRUE(run_until([&] { return on_complete != nullptr; }));
    return on_complete;
  }

  ClusterConfig cluster_;
  PoolLocator pool_{&cluster_};
  InterceptingRuntime intercepting_runtime_{*runtime_};
  std::unique_ptr<ShelfServer> server_;
  std::unique_ptr<Connection> connection_;
  ShelfRequest header_{.length = kBlockSize, .disk_index = kFirstDataDiskIndex};
  std::map<uint64_t, Reply> replies_;
  std::optional<Error> close_error_;
  const std::string block_ = std::string(kBlockSize, 'x');
  const std::string zero_block_ = std::string(kBlockSize, '\0');
  const Status io_error_ = make_error(ErrorCode::kIoError, "injected failure");
};

}  // namespace pairstore
