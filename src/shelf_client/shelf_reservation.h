#pragma once

#include "protocol/shelf.pb.h"
#include "shelf_client/shelf_client.h"
#include "store/disk_array.h"

namespace pairstore {

// One epoch's reservation of a pool's disks, and all I/O under it. Reserves each shelf whenever it
// connects. Destroying it drops the callbacks of outstanding requests.
class ShelfReservation final : public DiskArray, private ShelfObserver {
 public:
  struct Callbacks {
    // A shelf has been reserved, or is reserved no longer.
    Callback<size_t /*shelf_index*/> on_shelf_change;
    // Another epoch has been reserved. Every later request fails.
    Callback<const Error&> on_conflict;
  };

  ShelfReservation(ShelfClients& shelves, proto::Reservation reservation, Callbacks callbacks);
  ShelfReservation(const ShelfReservation&) = delete;
  ShelfReservation& operator=(const ShelfReservation&) = delete;
  ~ShelfReservation() override;

  [[nodiscard]] Epoch get_epoch() const { return reservation_.epoch(); }
  // The shelf's reply to the reservation, or nullopt while the shelf is not reserved.
  [[nodiscard]] const std::optional<proto::ShelfState>& get_shelf_state(size_t shelf_index) const {
    return sessions_[shelf_index].state;
  }
  // Returns 0 unless the shelf is reserved and its log disk works.
  [[nodiscard]] uint64_t get_log_disk_id(size_t shelf_index) const;
  // True if the shelf is reserved and is not known to have lost writes.
  [[nodiscard]] bool is_voting(size_t shelf_index) const {
    return sessions_[shelf_index].is_voting;
  }
  [[nodiscard]] bool has_voting_majority() const;
  // Lasts until the shelf disconnects. Requires that it is reserved.
  void grant_vote(size_t shelf_index);

  // Fills in the request's epoch and session token.
  void send_request(size_t shelf_index, ShelfRequest request, std::span<const ByteSpan> payload,
                    ShelfCallback on_complete);
  // Treats the shelf as failed until it has been reserved again.
  void fail_shelf(size_t shelf_index, const Error& error);

  [[nodiscard]] DiskState get_disk_state(DiskAddress disk) const override;
  void read(DiskAddress disk, uint64_t offset, size_t length,
            Callback<Result<ByteSpan>> on_complete) override;
  void write(DiskAddress disk, uint64_t offset, std::span<const ByteSpan> parts,
             Durability durability, Callback<Status> on_complete) override;
  void sync(DiskAddress disk, Callback<Status> on_complete) override;

 private:
  struct Session {
    std::optional<proto::ShelfState> state;
    bool is_voting = false;
  };

  void handle_connection_change(size_t shelf_index) override;
  void handle_reservation_conflict(const Error& error) override;
  void handle_reserve_reply(size_t shelf_index, const Result<ByteSpan>& reply);

  ShelfClients& shelves_;
  proto::Reservation reservation_;
  Callbacks callbacks_;
  std::array<Session, kShelfCount> sessions_;
  bool has_conflict_ = false;
};

}  // namespace pairstore
