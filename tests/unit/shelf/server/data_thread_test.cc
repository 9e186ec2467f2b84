#include "unit/shelf/server/shelf_fixture.h"

namespace pairstore {
namespace {

// Keeps one write outstanding on its own connection, each with a higher value, until one fails.
class CountingWriter {
 public:
  CountingWriter(Runtime& runtime, const PoolLocator& pool, const ShelfRequest& header)
      : connection_(
            open_connection(runtime, runtime, get_shelf_endpoint(pool, 0), Service::kShelf)),
        header_(header) {
    header_.opcode = ShelfOpcode::kWrite;
    connection_->set_callbacks(
        {.on_frame =
             [this](FrameType, ByteSpan body) {
               status_ = consume_struct<ShelfReply>(body).value().status;
               if (status_ == ErrorCode::kOk) send_write();
             },
         .on_close = [](const Error& error) { ADD_FAILURE() << error.message; }});
    send_write();
  }

  [[nodiscard]] ErrorCode get_status() const { return status_; }
  [[nodiscard]] uint64_t get_acknowledged_value() const { return header_.request_id - 1; }

 private:
  void send_write() {
    std::array<uint64_t, kBlockSize / sizeof(uint64_t)> words{};
    words.fill(++header_.request_id);
    connection_->send_frame(FrameType::kShelfRequest,
                            {view_struct_bytes(header_), view_struct_bytes(words)});
  }

  std::unique_ptr<Connection> connection_;
  ShelfRequest header_;
  ErrorCode status_ = ErrorCode::kOk;
};

class DataThreadTest : public ShelfFixture {
 protected:
  DataThreadTest() {
    server_.reset();
    server_ = start_shelf_server(*runtime_, pool_, 0, std::make_shared<CompletionHistory>(),
                                 {.core_count = 64, .get_busy_time = get_elapsed_time})
                  .value();
    connect_to_server(Service::kShelf);
  }

  // Every thread seems overloaded, so the connections keep moving.
  static Duration get_elapsed_time(Runtime& runtime) {
    return runtime.get_time().time_since_epoch();
  }

  // Returns once the data threads have answered some of the writes.
  std::deque<CountingWriter> start_writers(size_t count, uint64_t first_offset = 0) {
    std::deque<CountingWriter> writers;
    const uint64_t initial_count = server_->get_statistics().data_thread_reply_count;
    for (size_t index = 0; index < count; ++index) {
      writers.emplace_back(*runtime_, pool_,
                           ShelfRequest{.epoch = header_.epoch,
                                        .session_token = header_.session_token,
                                        .offset = first_offset + (index * kBlockSize),
                                        .disk_index = kFirstDataDiskIndex});
    }
    EXPECT_TRUE(run_until([&] {
      return server_->get_statistics().data_thread_reply_count > initial_count + (5 * count);
    }));
    return writers;
  }

  bool wait_until_stopped(const std::deque<CountingWriter>& writers) {
    return run_until([&] {
      return std::ranges::count(writers, ErrorCode::kOk, &CountingWriter::get_status) == 0;
    });
  }

  uint64_t read_value(uint64_t offset) {
    header_.offset = offset;
    const Bytes payload = copy_bytes(view_as_bytes(execute_request(ShelfOpcode::kRead).payload));
    ByteSpan bytes = payload;
    return consume_struct<uint64_t>(bytes).value();
  }
};

TEST_F(DataThreadTest, NoWriteOfAnyThreadLandsAfterTheNextReservation) {
  constexpr size_t kWriterCount = 6;
  reserve_epoch(1);
  for (Epoch epoch = 2; epoch < 20; ++epoch) {
    const uint64_t first_offset = epoch * kWriterCount * kBlockSize;
    const std::deque<CountingWriter> writers = start_writers(kWriterCount, first_offset);
    reserve_epoch(epoch);
    std::array<uint64_t, kWriterCount> values{};
    for (size_t index = 0; index < kWriterCount; ++index) {
      values[index] = read_value(first_offset + (index * kBlockSize));
    }
    ASSERT_TRUE(wait_until_stopped(writers));
    for (size_t index = 0; index < kWriterCount; ++index) {
      EXPECT_EQ(writers[index].get_status(), ErrorCode::kReservationConflict);
      EXPECT_EQ(writers[index].get_acknowledged_value(), values[index]);
    }
  }
}

TEST_F(DataThreadTest, ThreadsUseAReinstalledAndAGrownDisk) {
  reserve_epoch(1);
  start_writers(3);
  header_.offset = 0;
  const proto::ShelfState state = wait_for_state(send_request(ShelfOpcode::kInstallDisk));
  EXPECT_EQ(state.disks(kFirstDataDiskIndex).failure(), "");
  reserve_epoch(1);
  start_writers(3);

  header_.offset = 2 * kDataDiskSize;
  wait_for_state(send_request(ShelfOpcode::kGrowDisks));
  reserve_epoch(1);
  const std::deque<CountingWriter> writers = start_writers(3, kDataDiskSize);
  reserve_epoch(2);
  ASSERT_TRUE(wait_until_stopped(writers));
  EXPECT_EQ(read_value(kDataDiskSize), writers.front().get_acknowledged_value());
}

}  // namespace
}  // namespace pairstore
