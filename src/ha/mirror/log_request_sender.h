#pragma once

#include <absl/container/inlined_vector.h>

#include "base/lifetime_guard.h"
#include "journal/journal_ring.h"
#include "journal/log_threads.h"
#include "shelf/client/shelf_reservation.h"
#include "store/worker/delegated_sessions.h"

namespace pairstore {

// The log thread's connections to the log disks. They outlast the epochs, so that a takeover waits
// for no handshake.
class LogThreadShelves {
 public:
  LogThreadShelves(WorkerLoop& thread, const PoolLocator& pool);
  LogThreadShelves(const LogThreadShelves&) = delete;
  LogThreadShelves& operator=(const LogThreadShelves&) = delete;
  ~LogThreadShelves();

  // Only for the log thread.
  [[nodiscard]] ShelfClients& get_clients() { return clients_; }

 private:
  WorkerLoop& thread_;
  ShelfClients clients_;
};

// Verifies a range of the journal and sends it to log disks, from the loop or from the log thread.
class LogRequestSender {
 public:
  // A range of this size goes to the log thread at any load.
  static constexpr uint64_t kMinThreadedSize = 32 * kKiB;

  struct Request {
    size_t shelf_index;
    ShelfRequest header;
    Bytes payload_prefix;
    bool has_data;  // The range follows payload_prefix.
    Callback<const Status&> on_reply;
  };
  using Requests = absl::InlinedVector<Request, kQuorumShelfCount>;

  struct Range {
    uint64_t begin_offset;
    uint64_t end_offset;       // In the same lap.
    uint64_t verified_offset;  // Records that end up to here are not verified.
    bool is_ordered = false;   // Such ranges reach a shelf in the order of the calls.
  };

  // thread_shelves is null if there is no log thread.
  LogRequestSender(JournalRing& ring, ShelfReservation& reservation, const LogThreads& threads,
                   LogThreadShelves* thread_shelves);
  LogRequestSender(const LogRequestSender&) = delete;
  LogRequestSender& operator=(const LogRequestSender&) = delete;
  // Waits until the log thread has stopped using the ring and the reservation.
  ~LogRequestSender();

  // Calls make_requests and sends its result, or returns false if the range is found damaged at
  // once. If the log thread finds that later, on_damage is called, and then each request fails.
  bool try_send_requests(const Range& range, absl::FunctionRef<Requests()> make_requests,
                         Callback<> on_damage);
  // Call after a shelf's session has changed.
  void update_sessions();

 private:
  // The result may be called on the log thread.
  template <typename... Arguments>
  Callback<Arguments...> bind_to_loop(Callback<Arguments...> callback) const;

  JournalRing& ring_;
  ShelfReservation& reservation_;
  const LogThreads& threads_;
  WorkerLoop* thread_;
  std::array<uint64_t, kQuorumShelfCount> delegated_tokens_{};
  std::unique_ptr<DelegatedShelfSessions> thread_sessions_;  // Only for the log thread.
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
