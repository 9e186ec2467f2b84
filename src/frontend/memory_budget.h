#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>

#include "base/error.h"
#include "base/logger.h"
#include "protocol/host_protocol.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

class BufferLease;
class MemoryAccount;

// See BufferLease.
struct LeaseFlow {
  uint64_t leased_bytes = 0;
  std::list<BufferLease*> waiting_leases;
};

// The bookkeeping of one request in the front end and the pool.
inline constexpr uint64_t kRequestOverheadBytes = 512;

// The extents of kMaxMapSize, or one page of a move's write log.
inline constexpr uint64_t kMaxExtentListBytes = 768 * kKiB;

// Returns the most memory that the request and its reply hold. The length of a kQuery or a
// kMoveQuery must be the limit of its reply's size.
inline uint64_t get_request_bytes(const HostRequest& request) {
  switch (request.opcode) {
    case HostOpcode::kRead:  // Its buffer has whole blocks.
      return kRequestOverheadBytes +
             align_up((request.offset % kBlockSize) + request.length, kBlockSize);
    case HostOpcode::kWrite:
    case HostOpcode::kQuery:
    case HostOpcode::kMoveQuery:
      return kRequestOverheadBytes + request.length;
    case HostOpcode::kCompareAndWrite:  // Its payload, and the blocks that it reads.
      return kRequestOverheadBytes + (3 * uint64_t{request.length}) + (2 * kBlockSize);
    case HostOpcode::kZero:
    case HostOpcode::kKeepalive:
    case HostOpcode::kConfirmState:
      return kRequestOverheadBytes;
    case HostOpcode::kMapAllocation:
      return kRequestOverheadBytes + (kMaxExtentListBytes * request.length / kMaxMapSize);
    default:
      return kRequestOverheadBytes + kMaxCommandSize;
  }
}

// The memory that one pool holds for its hosts' connections, in all protocols. It has three shares:
//
//   1/2  limited:    stock hosts' requests that have waited for a volume's limit, and their replies
//   3/8  general:    all other requests, partly received requests and unsent replies
//   1/8  read-ahead: input of paused streams, which the runtime bounds
//
// Every connection has a MemoryAccount, and reserves a request's memory before it receives the
// request's data or starts its read. The fuller the general share is, the less one connection may
// hold, so its end serves only connections that hold little. If thousands of those fill it, large
// requests are promoted into their queue. Connections that hold memory without progress are closed
// if others wait for it.
//
// Each thread that serves connections has its own object, a part of the budget, and sees the other
// parts through one counter.
class MemoryBudget {
  struct SharedUsage;

 public:
  static constexpr uint64_t kDefaultSize = 512 * kMiB;

  // Bytes of the general share on their way from one part to another. For any thread.
  class PortableCharge {
   public:
    PortableCharge(const MemoryBudget& budget, uint64_t bytes);
    // Offsets bytes that two parts have charged, until one of them learns of the other's charge.
    static PortableCharge make_credit(const MemoryBudget& budget, uint64_t bytes) {
      return {budget, -bytes};
    }
    PortableCharge(PortableCharge&&) = default;
    PortableCharge& operator=(PortableCharge&&) = delete;
    ~PortableCharge();

   private:
    std::shared_ptr<SharedUsage> shared_;
    uint64_t bytes_;
  };

  // Creates part 0 of part_count.
  MemoryBudget(Clock& clock, uint64_t size_bytes, Logger logger, size_t part_count = 1);
  // Creates another part of the budget of first_part, for the thread of clock.
  MemoryBudget(Clock& clock, const MemoryBudget& first_part, size_t part_index,
               Callback<std::string> log_warning);
  MemoryBudget(const MemoryBudget&) = delete;
  MemoryBudget& operator=(const MemoryBudget&) = delete;
  ~MemoryBudget();

  static constexpr uint64_t get_general_size(uint64_t size_bytes) { return size_bytes / 8 * 3; }

  [[nodiscard]] uint64_t get_size() const { return size_; }
  // These cover all parts. The bytes are those of the general and the limited share.
  [[nodiscard]] uint64_t get_used_bytes() const;
  [[nodiscard]] uint64_t get_waiting_count() const;
  [[nodiscard]] uint64_t get_eviction_count() const;
  void log_warning(std::string message) { log_warning_(std::move(message)); }

  // A request is charged until the pool answers it, which can be after the end of its connection.
  void add_request(uint64_t bytes) {
    add_general_bytes(bytes);
    general_request_bytes_ += bytes;
  }
  void remove_request(uint64_t bytes) {
    general_request_bytes_ -= bytes;
    release_general_bytes(bytes);
  }
  [[nodiscard]] bool has_limited_space(uint64_t bytes) const {
    return shared_->limited_bytes.load(std::memory_order_relaxed) + bytes <= size_ / 2;
  }
  // False if the general share will soon refuse connections that hold nothing.
  [[nodiscard]] bool has_general_space() const {
    return get_total_general_bytes() <= thresholds_[kFirstRequestTier - 1];
  }
  void move_request_to_limited_share(uint64_t bytes);
  void remove_limited_request(uint64_t bytes);
  // The pool will answer none of the requests.
  void drop_requests();

 private:
  friend class BufferLease;
  friend class MemoryAccount;

  // A connection of tier N may hold kMaxConnectionBytes / 4^N, and reserve while the general share
  // has at most thresholds_[N] bytes.
  static constexpr size_t kTierCount = 6;
  static constexpr uint64_t kMaxConnectionBytes = 17 * kMiB;
  // Holds one request of kMaxTransferSize. A larger request has this tier if it is alone.
  static constexpr size_t kFirstRequestTier = 3;
  // A connection is large if it holds more than this tier allows.
  static constexpr size_t kPromotionTier = kFirstRequestTier + 1;

  static constexpr uint64_t get_tier_allowance(size_t tier) {
    return kMaxConnectionBytes >> (2 * tier);
  }

  // What a part publishes for reports and evictions. Only its own thread writes it.
  struct alignas(64) PartUsage {
    std::atomic<uint64_t> general_bytes = 0;
    std::atomic<uint64_t> waiting_count = 0;
    std::atomic<uint64_t> eviction_count = 0;
    std::atomic<uint64_t> stalled_bytes = 0;
    std::atomic<uint64_t> large_connection_bytes = 0;
    std::atomic<bool> has_blocked_connection = false;
  };
  struct SharedUsage {
    explicit SharedUsage(size_t part_count) : parts(part_count) {}

    // The claims of all parts, and portable_bytes.
    alignas(64) std::atomic<uint64_t> claimed_bytes = 0;
    std::atomic<uint64_t> portable_bytes = 0;
    std::atomic<uint64_t> limited_bytes = 0;
    std::vector<PartUsage> parts;
  };

  MemoryBudget(Clock& clock, uint64_t size_bytes, std::shared_ptr<SharedUsage> shared,
               size_t part_index, Callback<std::string> log_warning);

  // This part's bytes, and the other parts' claims.
  [[nodiscard]] uint64_t get_total_general_bytes() const {
    return general_bytes_ + shared_->claimed_bytes.load(std::memory_order_relaxed) - claimed_bytes_;
  }
  [[nodiscard]] uint64_t sum_parts(std::atomic<uint64_t> PartUsage::* member) const;
  void add_general_bytes(uint64_t bytes) {
    general_bytes_ += bytes;
    publish_usage();
  }
  void release_general_bytes(uint64_t bytes) {
    general_bytes_ -= bytes;
    if (waiting_count_ > 0) grant_reservations();
    publish_usage();
  }
  void publish_usage();
  void set_waiting_count(uint64_t count);
  void grant_reservations();
  void poll_other_parts();
  void promote_first_requests();
  void evict_stalled_connections();

  std::shared_ptr<SharedUsage> shared_;
  PartUsage& usage_;
  uint64_t claimed_bytes_ = 0;  // At least general_bytes_. It changes rarely.
  Callback<std::string> log_warning_;
  uint64_t size_;
  uint64_t general_size_;
  std::array<uint64_t, kTierCount> thresholds_{};
  uint64_t general_bytes_ = 0;
  uint64_t general_request_bytes_ = 0;  // Part of general_bytes_.
  uint64_t limited_request_bytes_ = 0;  // Part of the limited share.
  uint64_t transfer_bytes_ = 0;         // Part of general_bytes_.
  uint64_t leased_bytes_ = 0;           // Part of transfer_bytes_.
  std::list<LeaseFlow*> waiting_flows_;
  std::list<MemoryAccount*> accounts_;
  // By tier, in the order of their arrival.
  std::array<std::list<MemoryAccount*>, kTierCount> waiting_accounts_;
  uint64_t waiting_count_ = 0;
  std::unique_ptr<Timer> lease_timer_;
  std::unique_ptr<Timer> poll_timer_;  // Pending while accounts wait, if there are other parts.
  std::optional<PeriodicTimer> tick_timer_;  // Exists while there are accounts.
  Clock& clock_;
};

// What one connection holds of a MemoryBudget, which must outlive it.
class MemoryAccount {
 public:
  struct TransportUsage {
    uint64_t output_bytes = 0;
    bool is_waiting = false;
  };

  // None of the callbacks may destroy an account.
  struct Options {
    std::string peer_host;  // For the log.
    // Returns the size of the connection's unsent output.
    std::function<uint64_t()> get_output_bytes;
    // The reservation that was refused has been made. Must not use an account.
    Callback<> on_grant;
    // Must close the connection.
    Callback<const Error&> on_eviction;
    // Optional. Ends each update_output().
    Callback<bool /*is_limited*/> on_update;
    // Optional, if the connection's socket has another account. For leases and evictions.
    std::function<TransportUsage()> get_transport_usage;
    uint64_t max_bytes = MemoryBudget::kMaxConnectionBytes;
  };

  MemoryAccount(MemoryBudget& budget, Options options);
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount();

  // Raises the reservation for the connection's next request to bytes. If it returns false, the
  // connection must stop reading until on_grant, and then repeat the call.
  [[nodiscard]] bool try_reserve(uint64_t bytes) {
    if (bytes <= reserved_bytes_) return true;
    if (reserved_bytes_ > 0 || is_waiting() || get_held_bytes() + bytes > options_.max_bytes ||
        budget_.get_total_general_bytes() > budget_.thresholds_[0]) {
      return try_reserve_in_tier(bytes);
    }
    add_reservation(bytes);
    return true;
  }
  // Call once the next request has been submitted, answered or forwarded.
  void release_reservation() {
    if (reserved_bytes_ > 0) budget_.release_general_bytes(std::exchange(reserved_bytes_, 0));
  }
  [[nodiscard]] bool is_waiting() const { return requested_bytes_ > 0; }
  // True while each connection may hold its max_bytes.
  [[nodiscard]] bool has_full_allowance() const {
    return budget_.get_total_general_bytes() <= budget_.thresholds_[0];
  }

  // These count the connection's unanswered requests, which are charged to the budget
  // separately.
  void add_request(uint64_t bytes) { request_bytes_ += bytes; }
  // Call after the reply has been queued.
  void remove_request(uint64_t bytes) {
    request_bytes_ -= bytes;
    update_output();
  }
  // Call after the reply to a request of the limited share has been queued. It stays in that share.
  void add_limited_reply() { update_output(/*is_limited=*/true); }
  void drop_requests() { remove_request(request_bytes_); }
  // These charge a request to the budget until it is passed to the RequestRouter.
  void add_held_request(uint64_t bytes) {
    held_request_bytes_ += bytes;
    budget_.add_general_bytes(bytes);
  }
  void remove_held_request(uint64_t bytes) {
    held_request_bytes_ -= bytes;
    budget_.release_general_bytes(bytes);
  }

  // For the buffer of a request that arrives in parts, between other requests. It does not count
  // toward the connection's tier, because its rest may follow a request that waits for memory.
  void add_transfer(uint64_t bytes);
  void remove_transfer(uint64_t bytes);
  // True if a transfer may keep its first bytes until it gets a BufferLease for the rest. is_first
  // if the connection has no other.
  [[nodiscard]] bool can_hold_partial_transfer(bool is_first) const {
    return budget_.transfer_bytes_ - budget_.leased_bytes_ <= budget_.thresholds_[is_first ? 1 : 0];
  }
  // For work that needs no reservation.
  void record_progress(uint64_t bytes) { progress_bytes_ += bytes; }

  // Call after any other change of the output.
  void update_output(bool is_limited = false) {
    const uint64_t bytes = options_.get_output_bytes();
    if (bytes != output_bytes_) set_output_bytes(bytes, is_limited);
    if (is_waiting()) update_tier();
    if (options_.on_update) options_.on_update(is_limited);
  }

  [[nodiscard]] uint64_t get_request_bytes() const { return request_bytes_; }
  [[nodiscard]] uint64_t get_transfer_bytes() const { return transfer_bytes_; }
  // Of the front-end thread that runs the connection, or nullopt for the pool's loop.
  [[nodiscard]] std::optional<uint8_t> get_thread_index() const { return thread_index_; }
  void set_thread_index(std::optional<uint8_t> index) { thread_index_ = index; }

 private:
  friend class BufferLease;
  friend class MemoryBudget;

  // True if it waits for a BufferLease, and has none.
  [[nodiscard]] bool awaits_first_lease() const;
  [[nodiscard]] TransportUsage get_transport_usage() const {
    return options_.get_transport_usage ? options_.get_transport_usage() : TransportUsage();
  }
  [[nodiscard]] uint64_t get_held_bytes() const { return request_bytes_ + output_bytes_; }
  [[nodiscard]] uint64_t get_general_bytes() const {
    return reserved_bytes_ + transfer_bytes_ + output_bytes_ - limited_output_bytes_;
  }
  void add_reservation(uint64_t bytes) {
    reserved_bytes_ = bytes;
    budget_.add_general_bytes(bytes);
    progress_bytes_ += bytes;
  }
  bool try_reserve_in_tier(uint64_t bytes);
  // Returns nullopt if the connection would hold more than its max_bytes.
  [[nodiscard]] std::optional<size_t> find_tier(uint64_t bytes) const;
  void set_tier(std::optional<size_t> tier);
  void update_tier();
  void set_output_bytes(uint64_t bytes, bool is_limited);
  void measure_stall(Duration interval);

  MemoryBudget& budget_;
  Options options_;
  std::list<MemoryAccount*>::iterator entry_;
  uint64_t request_bytes_ = 0;
  uint64_t held_request_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  uint64_t transfer_bytes_ = 0;
  uint64_t output_bytes_ = 0;
  uint64_t limited_output_bytes_ = 0;          // Part of output_bytes_.
  std::map<uint32_t, LeaseFlow> lease_flows_;  // By flow ID.

  uint64_t requested_bytes_ = 0;  // Of the refused reservation.
  std::optional<size_t> tier_;    // Of the list that has waiting_entry_.
  std::list<MemoryAccount*>::iterator waiting_entry_;
  bool is_promoted_ = false;  // That reservation has kPromotionTier.

  uint64_t progress_bytes_ = 0;  // Reserved or sent since stall_timer_ started.
  InactivityTimer stall_timer_;
  bool is_evicted_ = false;
  std::optional<uint8_t> thread_index_;
};

}  // namespace pairstore
