#pragma once

#include <thread>

#include "shelf/client/shelf_reservation.h"
#include "shelf/server/shelf_server.h"
#include "store_driver.h"

namespace pairstore {

// A real shelf server on its own thread.
class ShelfThread {
 public:
  ShelfThread(const PoolLocator& pool, size_t shelf_index)
      : runtime_(get_value_or_exit(UringRuntime::create())),
        server_(get_value_or_exit(start_shelf_server(*runtime_, pool, shelf_index))),
        thread_([this] { runtime_->run(); }) {}
  ~ShelfThread() { runtime_->stop(); }

  void freeze_loop(Duration duration) {
    runtime_->post([duration] { std::this_thread::sleep_for(duration); });
  }

 private:
  std::unique_ptr<UringRuntime> runtime_;
  std::unique_ptr<ShelfServer> server_;
  std::jthread thread_;
};

// The shelves on loopback TCP, reserved as a controller does. Counts the I/O.
class LocalShelves final : public DiskArray {
 public:
  LocalShelves(UringRuntime& runtime, const PoolLocator& pool)
      : threads_(start_threads(pool)),
        clients_(connect_to_shelves(runtime, pool, std::nullopt)),
        reservation_(
            clients_, make_reservation(),
            {.on_shelf_change = [](size_t) {},
             .on_conflict =
                 [](const Error& error) { get_value_or_exit<void>(std::unexpected(error)); }}) {
    reservation_.reserve_shelves();
    for (size_t index = 0; index < pool.get_shelf_count(); ++index) {
      runtime.run_until([&] { return reservation_.get_shelf_state(index).has_value(); });
      reservation_.grant_vote(index);
    }
  }

  [[nodiscard]] ShelfReservation& get_reservation() { return reservation_; }
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }
  [[nodiscard]] uint64_t get_read_count() const { return read_count_; }

  [[nodiscard]] DiskState get_disk_state(DiskAddress disk) const override {
    return reservation_.get_disk_state(disk);
  }
  void read(DiskAddress disk, uint64_t offset, size_t length,
            Callback<Result<ByteSpan>> on_complete) override {
    ++read_count_;
    reservation_.read(disk, offset, length, std::move(on_complete));
  }
  void write(DiskAddress disk, uint64_t offset, std::span<const ByteSpan> parts,
             Durability durability, Callback<Status> on_complete) override {
    for (const ByteSpan part : parts) written_bytes_ += part.size();
    reservation_.write(disk, offset, parts, durability,
                       [on_complete = std::move(on_complete)](const Status& status) mutable {
                         get_value_or_exit(status);
                         on_complete(status);
                       });
  }
  void sync(DiskAddress disk, Callback<Status> on_complete) override {
    reservation_.sync(disk, std::move(on_complete));
  }

 private:
  static std::deque<ShelfThread> start_threads(const PoolLocator& pool) {
    std::deque<ShelfThread> threads;
    for (size_t index = 0; index < pool.get_shelf_count(); ++index)
      threads.emplace_back(pool, index);
    return threads;
  }

  static proto::Reservation make_reservation() {
    proto::Reservation reservation;
    reservation.set_holder("store_drain");
    reservation.set_epoch(1);
    return reservation;
  }

  std::deque<ShelfThread> threads_;
  ShelfClients clients_;
  ShelfReservation reservation_;
  uint64_t written_bytes_ = 0;
  uint64_t read_count_ = 0;
};

}  // namespace pairstore
