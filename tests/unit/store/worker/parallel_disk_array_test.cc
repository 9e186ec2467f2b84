#include "store/worker/parallel_disk_array.h"

#include "runtime/shared_send.h"
#include "unit/shelf/server/shelf_fixture.h"

namespace pairstore {
namespace {

// The fixture's own connection plays the reservation. Only shelf 0 exists.
class ParallelDiskArrayTest : public ShelfFixture {
 protected:
  struct WriteResult {
    ErrorCode code;
    bool is_disk_available;  // When the write's callback ran.
  };

  ParallelDiskArrayTest() {
    worker_.add_encoder(runtime_->start_worker().value(), pool_);
    worker_.get_loop().run_on_worker([this] {
      disks_.emplace(worker_, 1,
                     DelegatedShelfSessions::Callbacks{
                         .on_disk_state_change = [] {},
                         .on_session_failure = [this](size_t, uint64_t token,
                                                      const Error&) { failed_token_ = token; },
                         .on_conflict = [this](const Error&) { has_conflict_ = true; }});
    });
  }
  ~ParallelDiskArrayTest() override {
    worker_.get_loop().run_on_worker([this] { disks_.reset(); });
  }

  StoreThread& get_encoder() { return worker_.get_encoders().front(); }

  uint64_t start_session() {
    const ShelfSession session{.state = wait_for_state(send_reserve(1))};
    worker_.get_loop().run_on_worker([&] { disks_->set_session(0, session); });
    return session.get_token();
  }

  // The shelf runs on this thread, so it does not answer before wait_for_write().
  void start_write() {
    worker_.get_loop().run_on_worker([this] {
      const auto buffer = std::make_shared<std::string>(block_);
      const std::array parts{view_as_bytes(*buffer)};
      SharedSend shared(parts, buffer);
      shared.set_producer(&get_encoder().get_loop());
      disks_->write({}, 0, parts, Durability::kVolatile, [this](const Status& status) {
        const WriteResult result{status ? ErrorCode::kOk : status.error().code,
                                 disks_->get_disk_state({}).is_available};
        worker_.get_loop().post_to_parent([this, result] { result_ = result; });
      });
    });
  }

  WriteResult wait_for_write() {
    EXPECT_TRUE(run_until([this] { return result_.has_value(); }));
    return std::exchange(result_, std::nullopt).value();
  }

  StoreWorker worker_{runtime_->start_worker().value(), pool_};
  std::optional<ParallelDiskArray> disks_;
  std::optional<WriteResult> result_;
  std::atomic<uint64_t> failed_token_ = 0;
  std::atomic<bool> has_conflict_ = false;
};

TEST_F(ParallelDiskArrayTest, EncoderSendsTheBufferThatItHasProduced) {
  start_session();
  start_write();
  EXPECT_EQ(wait_for_write().code, ErrorCode::kOk);
  reserve_epoch(1);
  EXPECT_EQ(execute_request(ShelfOpcode::kRead).payload, block_);
}

TEST_F(ParallelDiskArrayTest, SessionEndsOnTheWorkerBeforeAnAbandonedWriteFails) {
  const uint64_t token = start_session();
  start_write();
  get_encoder().get_loop().run_on_worker(
      [this] { get_encoder().get_state().shelves[0]->disconnect({.code = ErrorCode::kTimeout}); });
  const WriteResult result = wait_for_write();
  EXPECT_EQ(result.code, ErrorCode::kUnavailable);
  EXPECT_FALSE(result.is_disk_available);
  EXPECT_EQ(failed_token_, token);

  start_session();
  start_write();
  EXPECT_EQ(wait_for_write().code, ErrorCode::kOk);
}

TEST_F(ParallelDiskArrayTest, EncoderReportsAConflict) {
  start_session();
  reserve_epoch(2);
  start_write();
  EXPECT_EQ(wait_for_write().code, ErrorCode::kReservationConflict);
  EXPECT_TRUE(has_conflict_);
}

}  // namespace
}  // namespace pairstore
