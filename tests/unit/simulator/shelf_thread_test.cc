// A shelf whose data threads execute the reads and writes.
#include "shelf/client/shelf_reservation.h"
#include "store/worker/delegated_sessions.h"
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

constexpr DiskAddress kFirstDisk{0, 0};

// One shelf, a reservation of it, and a second client that uses that session for data.
class ShelfThreadTest : public testing::Test {
 protected:
  explicit ShelfThreadTest(ThreadMode mode = ThreadMode::kAlways) {
    config_.settings.threads.mode = mode;
    shelf_.power_on();
    reserve_epoch(1);
    data_sessions_.set_session(0, reservation_->get_session(0));
    // The first transfer of each connection runs on the pool's thread.
    EXPECT_TRUE(finish_operation(start_write()));
    EXPECT_TRUE(finish_operation(start_read()));
    world_.run_for(100ms);
    get_test_hooks().probe_counts.clear();
  }
  ~ShelfThreadTest() override { get_test_hooks().mutation = kNoMutation; }

  using Outcome = std::shared_ptr<std::optional<Status>>;

  void start_reservation(Epoch epoch) {
    proto::Reservation request;
    request.set_epoch(epoch);
    reservation_.emplace(control_clients_, request,
                         ShelfReservation::Callbacks{.on_shelf_change = [](size_t) {},
                                                     .on_conflict = [](const Error&) {}});
    reservation_->reserve_shelves();
  }
  bool wait_for_reservation(Duration timeout = 30s) {
    return world_.run_until([&] { return reservation_->get_shelf_state(0).has_value(); }, timeout);
  }
  void reserve_epoch(Epoch epoch) {
    start_reservation(epoch);
    EXPECT_TRUE(wait_for_reservation());
  }

  Outcome start_write(uint64_t offset = 0) {
    Outcome outcome = std::make_shared<std::optional<Status>>();
    data_sessions_.write(kFirstDisk, offset, std::array{ByteSpan(block_)}, Durability::kVolatile,
                         [outcome](Status status) { *outcome = std::move(status); });
    return outcome;
  }
  Outcome start_read() {
    Outcome outcome = std::make_shared<std::optional<Status>>();
    data_sessions_.read(kFirstDisk, 0, kBlockSize, [this, outcome](const Result<ByteSpan>& data) {
      EXPECT_TRUE(!data || std::ranges::equal(*data, block_));
      *outcome = data ? Status() : forward_error(data);
    });
    return outcome;
  }
  Outcome start_sync() {
    Outcome outcome = std::make_shared<std::optional<Status>>();
    reservation_->sync(kFirstDisk, [outcome](Status status) { *outcome = std::move(status); });
    return outcome;
  }
  Status finish_operation(const Outcome& outcome) {
    EXPECT_TRUE(world_.run_until([&] { return outcome->has_value(); }, 60s));
    return outcome->value_or(Status());
  }

  Status write_during_reservation() {
    get_conditions().latency = {20ms, 20ms};
    start_reservation(2);
    world_.run_for(10ms);
    return finish_operation(start_write());
  }

  static uint64_t count_thread_transfers() {
    return get_test_hooks().probe_counts["shelf.data_thread_transfer"];
  }
  void wait_for_thread_transfer() {
    ASSERT_TRUE(world_.run_until([] { return count_thread_transfers() > 0; }, 1s));
  }
  DiskConditions& get_conditions() { return shelf_.get_storage().get_conditions(); }

  ClusterConfig config_ = make_cluster_config();
  PoolLocator pool_{&config_};
  World world_;
  SimulatedShelf shelf_{world_, pool_, 0, /*core_count=*/64};
  Process& controller_ = world_.add_process("controller");
  ShelfClients control_clients_ = connect_to_shelves(controller_, pool_, std::nullopt);
  ShelfClients data_clients_ = connect_to_shelves(controller_, pool_, std::nullopt);
  std::optional<ShelfReservation> reservation_;
  DelegatedShelfSessions data_sessions_{
      data_clients_,
      /*epoch=*/1,
      {.on_disk_state_change = [] {},
       .on_session_failure = [](size_t, uint64_t, const Error&) {},
       .on_conflict = [](const Error&) {}}};
  Bytes block_ = Bytes(kBlockSize, std::byte{7});
};

TEST_F(ShelfThreadTest, DataThreadsExecuteReadsAndWrites) {
  EXPECT_TRUE(finish_operation(start_write()));
  EXPECT_TRUE(finish_operation(start_read()));
  EXPECT_TRUE(finish_operation(start_sync()));
  EXPECT_EQ(count_thread_transfers(), 2);
}

class AutomaticShelfThreadTest : public ShelfThreadTest {
 protected:
  AutomaticShelfThreadTest() : ShelfThreadTest(ThreadMode::kAuto) {}
};

TEST_F(AutomaticShelfThreadTest, ConnectionsMoveInBothDirectionsWithoutAFailure) {
  for (const TimePoint end_time = controller_.get_time() + 5s; controller_.get_time() < end_time;) {
    const Outcome read = start_read();
    ASSERT_TRUE(finish_operation(start_write()));
    ASSERT_TRUE(finish_operation(read));
  }
  EXPECT_GT(get_test_hooks().probe_counts["shelf.connection_left_loop"], 0);
  EXPECT_GT(get_test_hooks().probe_counts["shelf.connection_passed_to_next"], 0);
  EXPECT_GT(get_test_hooks().probe_counts["shelf.connection_passed_to_previous"], 0);
}

TEST_F(AutomaticShelfThreadTest, DataWritesLeaveALoopThatWritesTheLog) {
  for (size_t count = 0; count < 3; ++count) {
    const Outcome log_write = std::make_shared<std::optional<Status>>();
    const Bytes block(kBlockSize);
    reservation_->send_request(
        0,
        {.length = kBlockSize, .disk_index = kLogDiskIndex, .opcode = ShelfOpcode::kWriteDurable},
        std::array{ByteSpan(block)}, [log_write](const Result<ByteSpan>& reply) {
          EXPECT_TRUE(reply);
          log_write->emplace();
        });
    ASSERT_TRUE(finish_operation(log_write));
    get_test_hooks().probe_counts.clear();
    ASSERT_TRUE(finish_operation(start_write()));
    // The loop executes the write with which it passes the connection on.
    EXPECT_GT(
        count_thread_transfers() + get_test_hooks().probe_counts["shelf.connection_left_loop"], 0);
  }
}

TEST_F(ShelfThreadTest, InvalidRangeIsRefused) {
  EXPECT_EQ(finish_operation(start_write(kTiB)).error().code, ErrorCode::kOutOfRange);
  EXPECT_EQ(finish_operation(start_write(1)).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(count_thread_transfers(), 0);
}

TEST_F(ShelfThreadTest, ReservationWaitsForTheWriteOfADataThread) {
  const DiskConditions normal = std::exchange(get_conditions(), {.latency = {500ms, 500ms}});
  const Outcome outcome = start_write();
  wait_for_thread_transfer();
  get_conditions() = normal;
  start_reservation(2);
  EXPECT_FALSE(wait_for_reservation(400ms));
  EXPECT_TRUE(wait_for_reservation(200ms));
  EXPECT_TRUE(finish_operation(outcome));
}

TEST_F(ShelfThreadTest, DataThreadsRefuseAFormerEpoch) {
  reserve_epoch(2);
  const Outcome write = start_write();
  const Outcome read = start_read();
  EXPECT_EQ(finish_operation(write).error().code, ErrorCode::kReservationConflict);
  EXPECT_EQ(finish_operation(read).error().code, ErrorCode::kReservationConflict);
  EXPECT_EQ(count_thread_transfers(), 0);
}

TEST_F(ShelfThreadTest, WriteDuringAReservationIsRefused) {
  EXPECT_EQ(write_during_reservation().error().code, ErrorCode::kReservationConflict);
}

TEST_F(ShelfThreadTest, WriteDuringAReservationSucceedsWithoutTheFence) {
  get_test_hooks().mutation = "data-thread-fence";
  EXPECT_TRUE(write_during_reservation());
}

TEST_F(ShelfThreadTest, FailedWriteOfADataThreadFailsTheSync) {
  get_conditions().write_failure_probability = 1;
  EXPECT_EQ(finish_operation(start_write()).error().code, ErrorCode::kIoError);
  EXPECT_EQ(count_thread_transfers(), 1);
  get_conditions().write_failure_probability = 0;
  EXPECT_EQ(finish_operation(start_sync()).error().code, ErrorCode::kIoError);
  ASSERT_TRUE(wait_for_reservation());
  EXPECT_TRUE(finish_operation(start_sync()));
}

TEST_F(ShelfThreadTest, StalledWriteOfADataThreadIsolatesItsDisk) {
  const DiskConditions normal = std::exchange(get_conditions(), {.latency = {60s, 60s}});
  const Outcome outcome = start_write();
  wait_for_thread_transfer();
  get_conditions() = normal;
  EXPECT_FALSE(finish_operation(outcome));
  reserve_epoch(2);
  EXPECT_FALSE(reservation_->get_disk_state(kFirstDisk).is_available);
  EXPECT_TRUE(reservation_->get_disk_state({0, 1}).is_available);
}

TEST_F(ShelfThreadTest, SlowDeviceIsLeftToThePoolThreadForAWhile) {
  const DiskConditions normal = std::exchange(get_conditions(), {.latency = {100ms, 100ms}});
  EXPECT_TRUE(finish_operation(start_write()));
  get_conditions() = normal;
  EXPECT_TRUE(finish_operation(start_write()));
  EXPECT_EQ(count_thread_transfers(), 1);
  world_.run_for(1s);
  EXPECT_TRUE(finish_operation(start_write()));
  EXPECT_EQ(count_thread_transfers(), 2);
}

}  // namespace
}  // namespace pairstore::simulation
