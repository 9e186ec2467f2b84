#pragma once

#include <array>
#include <list>
#include <optional>
#include <span>
#include <vector>

#include "frontend/active_threads.h"
#include "frontend/front_end_thread.h"
#include "runtime/clock.h"

namespace pairstore {

// Decides which thread runs each host connection of a pool. Idle connections are spread over the
// first half of the front-end threads, which a sudden load then has at once, and busy ones evenly
// over the ActiveThreads. While one thread suffices for the pool, its active connections run on its
// loop, which saves two hand-offs per request. Bulk connections, whose load is mostly large
// requests, get the other threads, because each such request would delay many small ones
// (journal/7200).
class ConnectionPlacer {
 public:
  // The index of a front-end thread, or nullopt for the pool's loop.
  using Location = std::optional<size_t>;

  // A connection's entry. It must not outlive its ConnectionPlacer.
  class Placement {
   public:
    // try_move runs from a timer, and must not destroy a Placement. It returns false if the
    // connection cannot move now.
    Placement(ConnectionPlacer& placer, std::function<bool(Location)> try_move);
    Placement(const Placement&) = delete;
    Placement& operator=(const Placement&) = delete;
    ~Placement();

    // Where the connection is, or is moving to.
    [[nodiscard]] Location get_location() const { return location_; }
    // Call for each request but a keepalive, with the bytes that it and its reply transfer.
    void record_request(uint64_t bytes) {
      const int64_t load = static_cast<int64_t>(bytes) + kRequestLoad;
      const bool is_large = bytes > kMaxSmallRequestSize;
      if (!entry_) {
        entry_ = placer_.placements_.insert(placer_.placements_.end(), this);
        is_bulk_ = is_large;
      }
      new_load_ += load;
      if (is_large) large_load_ += load;
      // A bulk connection's thread spares the loop its load.
      placer_.record_load(is_bulk_ && location_ ? 0 : load);
    }

   private:
    friend class ConnectionPlacer;

    ConnectionPlacer& placer_;
    std::function<bool(Location)> try_move_;
    std::optional<std::list<Placement*>::iterator> entry_;
    Location location_;
    int64_t load_ = 0;        // A moving sum, as of the last tick.
    int64_t new_load_ = 0;    // Since then.
    int64_t large_load_ = 0;  // The large requests' part of both.
    bool is_bulk_ = false;
    // Since it last moved or was idle. A connection with little load is not worth a move.
    int64_t total_load_ = 0;
    bool has_moved_for_load_ = false;  // It is spread again once it is idle.
    TimePoint active_time_;
  };

  // If is_forced, the connections stay on all of the threads under any load.
  ConnectionPlacer(Clock& clock, std::span<const FrontEndThread> threads, bool is_forced);
  ConnectionPlacer(const ConnectionPlacer&) = delete;
  ConnectionPlacer& operator=(const ConnectionPlacer&) = delete;
  ~ConnectionPlacer() = default;

 private:
  // A request costs a thread about as much as so many transferred bytes.
  static constexpr int64_t kRequestLoad = 8 * kKiB;
  static constexpr uint64_t kMaxSmallRequestSize = 64 * kKiB;

  void record_load(int64_t load) {
    burst_credit_ -= load;
    if (burst_credit_ < 0 || !is_ticking_) update_burst_credit();
  }
  void update_burst_credit();
  void handle_tick();
  void update_loads();
  void update_bulk_threads();
  void update_locations();
  // Returns false if no connection has moved.
  bool balance_threads(bool is_bulk);
  [[nodiscard]] std::span<const size_t> get_thread_indexes(bool is_bulk) const {
    return is_bulk ? bulk_threads_ : active_threads_.get_indexes();
  }
  [[nodiscard]] size_t find_least_loaded_thread(bool is_bulk) const;
  [[nodiscard]] size_t find_thread_with_fewest_connections() const;
  bool move_connection(Placement& placement, Location location);
  void add_to_location(const Placement& placement, int sign);

  Clock& clock_;
  std::span<const FrontEndThread> threads_;
  bool is_forced_;
  ActiveThreads active_threads_;
  std::list<Placement*> placements_;        // Without the idle ones, so that those cost no time.
  std::vector<int64_t> connection_counts_;  // By thread.
  // This pool's part of each thread's load. The index is is_bulk_.
  std::array<std::vector<int64_t>, 2> own_loads_;
  int64_t inline_load_ = 0;
  std::vector<size_t> bulk_threads_;
  int64_t inline_count_ = 0;
  // A token bucket. When it is empty, the pool needs more than its loop until overload_end_time_.
  int64_t burst_credit_ = 0;
  TimePoint credit_time_;
  TimePoint overload_end_time_;
  bool is_ticking_ = false;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace pairstore
