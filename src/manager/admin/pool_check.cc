#include "manager/admin/pool_check.h"

#include "ha/mailbox/mailbox_reader.h"
#include "manager/admin/admin_client.h"
#include "manager/admin/pool_view.h"
#include "shelf/client/shelf_reservation.h"
#include "shelf/server/shelf_server.h"
#include "store/log/log_store.h"

namespace pairstore {
namespace {

using Defects = std::vector<std::string>;

// How many detection.shelf_timeout periods without a disk read end the check.
constexpr int kIdleTimeoutPeriods = 3;
constexpr const char* kCheckHolderName = "pairstore check";
constexpr Duration kProgressInterval = std::chrono::seconds(2);

class PoolChecker final : private DiskArray {
 public:
  PoolChecker(Runtime& runtime, const PoolLocator& pool)
      : runtime_(runtime),
        pool_(pool),
        changed_(runtime),
        shelves_(connect_to_shelves(runtime, pool, std::nullopt)),
        mailbox_reader_(runtime, pool, shelves_, known_versions_) {}

  Task<Result<Defects>> find_defects() {
    const Result<std::string> root = co_await reserve_disks();
    if (!root) co_return forward_error(root);
    Task<Result<Defects>> verification = verify_store(*root);
    // The store waits for unavailable disks without a limit.
    for (std::optional<uint64_t> previous_bytes; verification.is_running() && status_;) {
      if (std::exchange(previous_bytes, read_bytes_) == read_bytes_) {
        co_return make_error(ErrorCode::kUnavailable,
                             "too few disks are available to read the pool; start all shelves");
      }
      const auto has_ended = [&] { return !verification.is_running() || !status_; };
      co_await changed_.wait_until(has_ended, kIdleTimeoutPeriods * get_shelf_timeout());
    }
    if (!status_) co_return forward_error(status_);
    co_return verification.take_result();
  }

  [[nodiscard]] uint64_t get_read_bytes() const { return read_bytes_; }

 private:
  [[nodiscard]] Duration get_shelf_timeout() const {
    return pool_.get_settings().detection.shelf_timeout;
  }

  // Returns the store's root.
  Task<Result<std::string>> reserve_disks() {
    const auto record = co_await mailbox_reader_.read_record();
    if (!record) co_return forward_error(record);
    if (record->epoch() == 0) {
      co_return make_error(
          ErrorCode::kNotFound,
          "the shelves hold no pool; mount their file systems, or restore their disk files");
    }
    // get_next_epoch() needs every shelf's reply: an interrupted takeover may have reserved only
    // one.
    for (const auto& shelf : shelves_) {
      Completion<Result<ByteSpan>> completion;
      shelf->send_request({.opcode = ShelfOpcode::kInspect}, {}, completion.make_callback());
      std::ignore = co_await completion;
    }
    proto::Reservation request;
    request.set_holder(kCheckHolderName);
    request.set_holder_incarnation(runtime_.generate_random());
    request.set_home_owner(record->home_owner());
    request.set_epoch(get_next_epoch(shelves_));
    reservation_.emplace(
        shelves_, request,
        ShelfReservation::Callbacks{
            .on_shelf_change = [this](size_t index) { handle_shelf_change(index); },
            .on_conflict = [this](const Error& error) { handle_conflict(error); }});
    reservation_->reserve_shelves();
    // A drained quorum shelf still votes.
    stripes::ShelfMask used_shelves = get_used_shelves(pool_, *record);
    for (size_t index = 0; index < kQuorumShelfCount; ++index) used_shelves.set(index);
    const auto are_all_reserved = [this, used_shelves] {
      return (used_shelves & ~reserved_shelves_).none();
    };
    co_await changed_.wait_until(are_all_reserved, get_shelf_timeout());
    const Result<MailboxQuorum> quorum = find_mailbox_quorum(pool_, states_, known_versions_);
    if (!quorum) co_return forward_error(quorum);
    for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
      if (quorum->voters[shelf_index]) reservation_->grant_vote(shelf_index);
    }
    co_return quorum->record.store_root();
  }

  Task<Result<Defects>> verify_store(std::string root) {
    store_.emplace(StoreEnvironment{.runtime = runtime_,
                                    .disks = *this,
                                    .pool = pool_,
                                    .logger = Logger(pool_.get_pool().name),
                                    .request_checkpoint = [] {},
                                    .is_read_only = true});
    const Status opened = co_await store_->open(std::move(root));
    Defects defects;
    if (opened) {
      defects = co_await store_->verify_contents();
    } else {
      defects.push_back("the store cannot be opened: " + opened.error().message);
    }
    changed_.notify_all();
    co_return defects;
  }

  void handle_shelf_change(size_t shelf_index) {
    const std::optional<proto::ShelfState>& state = reservation_->get_shelf_state(shelf_index);
    reserved_shelves_[shelf_index] = state.has_value();
    if (shelf_index < kQuorumShelfCount) states_[shelf_index] = state;
    if (store_) store_->handle_disk_state_change();
    changed_.notify_all();
  }

  void handle_conflict(const Error& error) {
    status_ = make_error(error.code, "a controller has taken the pool during the check: {}",
                         error.message);
    changed_.notify_all();
  }

  [[nodiscard]] DiskState get_disk_state(DiskAddress disk) const override {
    return reservation_->get_disk_state(disk);
  }
  void read(DiskAddress disk, uint64_t offset, size_t length,
            Callback<Result<ByteSpan>> on_complete) override {
    read_bytes_ += length;
    reservation_->read(disk, offset, length, std::move(on_complete));
  }
  void write(DiskAddress, uint64_t, std::span<const ByteSpan>, Durability,
             Callback<Status>) override {
    abort_on_broken_invariant("a read-only store does not write", __FILE__, __LINE__);
  }
  void sync(DiskAddress, Callback<Status>) override {
    abort_on_broken_invariant("a read-only store does not sync", __FILE__, __LINE__);
  }

  Runtime& runtime_;
  PoolLocator pool_;
  Condition changed_;
  ShelfClients shelves_;
  ShelfVersions known_versions_;
  MailboxReader mailbox_reader_;
  ShelfStates states_;
  stripes::ShelfMask reserved_shelves_;
  Status status_;
  uint64_t read_bytes_ = 0;
  std::optional<ShelfReservation> reservation_;
  std::optional<LogStore> store_;
};

}  // namespace

Task<Result<Defects>> check_pool(Runtime& runtime, PoolLocator pool,
                                 std::function<void(uint64_t)> report_progress) {
  proto::AdminRequest request;
  request.mutable_get_status();
  for (size_t index = 0; index < kControllerCount; ++index) {
    const auto reply =
        co_await send_admin_request(runtime, pool, index, request, kDefaultStatusTimeout);
    if (!reply) continue;
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} is running; stop both controllers, or verify the pool online with "
                         "`pairstore disk scrub {}`",
                         pool.get_pair().controllers[index].name, pool.get_pool().name);
  }
  std::vector<std::unique_ptr<ShelfServer>> local_shelves;
  for (size_t shelf_index = 0; shelf_index < pool.get_shelf_count(); ++shelf_index) {
    const ShelfRequest inspection{.opcode = ShelfOpcode::kInspect};
    const auto state = co_await send_shelf_request(runtime, pool, shelf_index, inspection);
    if (state) continue;
    // This fails for a shelf on another machine, whose disks are then reported as missing.
    if (auto server = start_read_only_shelf_server(runtime, pool, shelf_index, kCheckHolderName)) {
      local_shelves.push_back(std::move(*server));
    }
  }
  PoolChecker checker(runtime, pool);
  const PeriodicTimer progress_timer(runtime, kProgressInterval,
                                     [&] { report_progress(checker.get_read_bytes()); });
  co_return co_await checker.find_defects();
}

}  // namespace pairstore
