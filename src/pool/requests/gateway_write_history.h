#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/types.h"

namespace pairstore {

// The recent writes of gateways to one shared volume, as far as this owner has seen them.
//
// An NBD client may close its connection to one gateway, and write the same blocks through another
// to which it is connected already. The first gateway drops the closed connection's writes when it
// resumes its session. So a write is refused with kWritesSuspended if another gateway may have
// written its range since its session's last such refusal. That rule needs no clock.
class GatewayWriteHistory {
 public:
  static constexpr size_t kMaxEntryCount = 1024;
  // A session that has sent no write for this long may have been cut off. Its next one conflicts
  // with the writes of every range, which costs a busy gateway nothing.
  static constexpr Duration kSilenceTimeout = std::chrono::milliseconds(100);
  // A write's priority ends unless it is repeated within this time, which each refusal doubles.
  static constexpr Duration kMinPriorityTimeout = std::chrono::milliseconds(250);
  static constexpr Duration kMaxPriorityTimeout = std::chrono::seconds(4);

  struct Write {
    ClientId client_id = 0;
    uint64_t resumption_id = 0;  // Changes whenever the session resumes its writes.
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  enum class Decision : uint8_t {
    kApply,
    kSuspend,
    kRetry,  // A write that has been refused repeatedly goes first.
  };

  // The sessions up to last_client_id may be older than writes that an earlier owner has applied.
  explicit GatewayWriteHistory(ClientId last_client_id)
      : forgotten_{.last = {.number = 1, .last_client_id = last_client_id}} {}

  [[nodiscard]] bool has_session(ClientId client_id) const { return sessions_.contains(client_id); }
  // gateway_id is not 0, and is common to the sessions of one gateway.
  void add_session(ClientId client_id, uint64_t gateway_id);
  template <typename Predicate>
  void remove_sessions(Predicate has_ended) {
    std::erase_if(sessions_, [&](const auto& entry) { return has_ended(entry.first); });
    std::erase_if(priority_ids_, has_ended);
  }

  // These require add_session(). last_client_id is that of the pool's newest session.
  Decision check_write(const Write& write, TimePoint now);
  void record_write(const Write& write, ClientId last_client_id);

 private:
  struct Range {
    uint64_t begin = 0;
    uint64_t end = 0;

    [[nodiscard]] bool overlaps(const Range& other) const {
      return begin < other.end && other.begin < end;
    }
  };

  // Neither number nor last_client_id falls from one write to the next.
  struct Stamp {
    uint64_t number = 0;
    ClientId last_client_id = 0;
    uint64_t gateway_id = 0;
  };

  // Of a sequence of writes.
  struct Summary {
    Stamp last;
    Stamp last_of_others;  // Of a gateway other than that of last.

    void add_stamp(const Stamp& stamp);
    [[nodiscard]] const Stamp& get_last_foreign(uint64_t gateway_id) const {
      return last.gateway_id == gateway_id ? last_of_others : last;
    }
  };

  struct Entry {
    Range range;
    Stamp stamp;
  };

  // The first refused write of a session that has not been applied since.
  struct RefusedWrite {
    uint64_t offset = 0;
    uint64_t resumption_id = 0;
    Range reserved_range;
    TimePoint last_attempt_time;
    Duration timeout = kMinPriorityTimeout;

    [[nodiscard]] bool has_expired(TimePoint now) const {
      return now - last_attempt_time > timeout;
    }
  };

  struct Refusal {
    uint64_t last_number = 0;  // Of the writes before it.
    uint64_t resumption_id = 0;
  };

  struct Session {
    uint64_t gateway_id = 0;
    uint64_t checked_number = 0;  // It has resumed since the writes up to this one.
    std::optional<TimePoint> last_write_time;
    std::optional<Refusal> refusal;  // The last one, until it has resumed.
    std::optional<RefusedWrite> refused_write;
  };

  // Returns the range that other gateways must leave alone for a repetition to succeed.
  [[nodiscard]] std::optional<Range> find_conflict(const Write& write, const Session& session,
                                                   bool was_silent) const;
  void record_refusal(const Write& write, Range conflict, TimePoint now);
  void end_priority(ClientId client_id);

  std::map<ClientId, Session> sessions_;
  std::deque<Entry> entries_;
  Summary forgotten_;         // The writes before entries_.
  Summary all_ = forgotten_;  // Those and entries_.
  // The sessions whose refused_write has been refused again, the earliest first.
  std::vector<ClientId> priority_ids_;
};

}  // namespace pairstore
