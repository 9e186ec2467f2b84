#pragma once

#include "protocol/shelf.pb.h"
#include "shelf/client/shelf_client.h"
#include "shelf/disk_array.h"

namespace pairstore {

// What a controller knows of one shelf's reservation.
struct ShelfSession {
  // The shelf's reply to the reservation, or nullopt while the shelf is not reserved.
  std::optional<proto::ShelfState> state;
  // The quorum shelf is reserved and is not known to have lost writes.
  bool is_voting = false;

  // Returns 0, which no shelf issues, if the shelf is not reserved.
  [[nodiscard]] uint64_t get_token() const { return state ? state->session_token() : 0; }
};

// All I/O under one epoch's reservation. A derived class decides when sessions start and end.
// Destroying it drops the callbacks of outstanding requests.
class ShelfSessions : public DiskArray, protected ShelfObserver {
 public:
  ShelfSessions(const ShelfSessions&) = delete;
  ShelfSessions& operator=(const ShelfSessions&) = delete;
  ~ShelfSessions() override;

  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] size_t get_shelf_count() const { return shelves_.size(); }
  [[nodiscard]] const ShelfSession& get_session(size_t shelf_index) const {
    return sessions_[shelf_index];
  }

  // Fills in the request's epoch and session token.
  void send_request(size_t shelf_index, ShelfRequest request, std::span<const ByteSpan> payload,
                    ShelfCallback on_complete);
  // Treats the shelf as failed until it has been reserved again.
  void fail_shelf(size_t shelf_index, const Error& error);
  void handle_reservation_conflict(const Error& error) final;

  [[nodiscard]] DiskState get_disk_state(DiskAddress disk) const final;
  void read(DiskAddress disk, uint64_t offset, size_t length,
            Callback<Result<ByteSpan>> on_complete) final;
  void write(DiskAddress disk, uint64_t offset, std::span<const ByteSpan> parts,
             Durability durability, Callback<Status> on_complete) final;
  void sync(DiskAddress disk, Callback<Status> on_complete) final;
  void reinstall_disk(DiskAddress disk, uint64_t size_bytes) final;
  void install_spare(DiskAddress disk, uint64_t size_bytes) final;

 protected:
  // on_conflict is called when another epoch has been reserved. Every later request fails.
  ShelfSessions(ShelfClients& shelves, Epoch epoch, Callback<const Error&> on_conflict);

  [[nodiscard]] ShelfClient& get_client(size_t shelf_index) const { return *shelves_[shelf_index]; }
  ShelfSession& get_mutable_session(size_t shelf_index) { return sessions_[shelf_index]; }

 private:
  void set_write_generation(DiskAddress disk, ByteSpan sync_reply);

  ShelfClients& shelves_;
  Epoch epoch_;
  Callback<const Error&> on_conflict_;
  std::array<ShelfSession, kMaxShelfCount> sessions_;
  bool has_conflict_ = false;
};

}  // namespace pairstore
