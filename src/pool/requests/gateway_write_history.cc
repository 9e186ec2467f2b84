#include "pool/requests/gateway_write_history.h"

#include <algorithm>
#include <utility>

namespace pairstore {

void GatewayWriteHistory::Summary::add_stamp(const Stamp& stamp) {
  if (stamp.gateway_id != last.gateway_id) last_of_others = last;
  last = stamp;
}

void GatewayWriteHistory::add_session(ClientId client_id, uint64_t gateway_id) {
  sessions_[client_id].gateway_id = gateway_id;
}

GatewayWriteHistory::Decision GatewayWriteHistory::check_write(const Write& write, TimePoint now) {
  Session& session = sessions_.at(write.client_id);
  const Duration silence =
      session.last_write_time ? now - *session.last_write_time : Duration::max();
  bool was_silent = silence > kSilenceTimeout;
  session.last_write_time = now;
  if (session.refusal && session.refusal->resumption_id != write.resumption_id) {
    session.checked_number = std::exchange(session.refusal, std::nullopt)->last_number;
    // The resumption takes round trips, and a distant gateway must write beside a busy one too.
    if (silence <= kMaxPriorityTimeout) was_silent = false;
  }
  if (std::optional<RefusedWrite>& refused = session.refused_write) {
    if (refused->offset == write.offset) refused->last_attempt_time = now;
    if (refused->has_expired(now)) end_priority(write.client_id);
  }
  // The writes that follow a refused one are as old.
  const std::optional<Range> conflict = session.refusal
                                            ? Range{write.offset, write.offset + write.length}
                                            : find_conflict(write, session, was_silent);
  if (conflict) {
    record_refusal(write, *conflict, now);
    return Decision::kSuspend;
  }
  for (const ClientId client_id : priority_ids_) {
    if (client_id == write.client_id) break;
    const Session& other = sessions_.at(client_id);
    if (other.gateway_id != session.gateway_id && !other.refused_write->has_expired(now) &&
        other.refused_write->reserved_range.overlaps({write.offset, write.offset + write.length})) {
      return Decision::kRetry;
    }
  }
  return Decision::kApply;
}

void GatewayWriteHistory::record_write(const Write& write, ClientId last_client_id) {
  const Session& session = sessions_.at(write.client_id);
  if (session.refused_write && session.refused_write->offset == write.offset) {
    end_priority(write.client_id);
  }
  const Stamp stamp{all_.last.number + 1, last_client_id, session.gateway_id};
  all_.add_stamp(stamp);
  entries_.push_back({{write.offset, write.offset + write.length}, stamp});
  if (entries_.size() <= kMaxEntryCount) return;
  forgotten_.add_stamp(entries_.front().stamp);
  entries_.pop_front();
}

std::optional<GatewayWriteHistory::Range> GatewayWriteHistory::find_conflict(
    const Write& write, const Session& session, bool was_silent) const {
  // A session that was opened after a write has no request that precedes it.
  const auto is_unchecked = [&](const Stamp& stamp) {
    return stamp.number > session.checked_number && write.client_id <= stamp.last_client_id;
  };
  if (!is_unchecked(all_.get_last_foreign(session.gateway_id))) return std::nullopt;
  if (was_silent || is_unchecked(forgotten_.get_last_foreign(session.gateway_id)))
    return Range{0, UINT64_MAX};
  const Range range{write.offset, write.offset + write.length};
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && is_unchecked(entry->stamp);
       ++entry) {
    if (entry->stamp.gateway_id != session.gateway_id && entry->range.overlaps(range)) return range;
  }
  return std::nullopt;
}

// Without a priority, a gateway that writes one block continuously would exclude the others.
void GatewayWriteHistory::record_refusal(const Write& write, Range conflict, TimePoint now) {
  Session& session = sessions_.at(write.client_id);
  session.refusal = Refusal{all_.last.number, write.resumption_id};
  std::optional<RefusedWrite>& refused = session.refused_write;
  if (!refused) refused = RefusedWrite{write.offset, write.resumption_id, conflict, now};
  if (refused->offset != write.offset || refused->resumption_id == write.resumption_id) return;
  refused->reserved_range = conflict;
  refused->timeout = std::min(2 * refused->timeout, kMaxPriorityTimeout);
  if (std::ranges::find(priority_ids_, write.client_id) == priority_ids_.end()) {
    priority_ids_.push_back(write.client_id);
  }
}

void GatewayWriteHistory::end_priority(ClientId client_id) {
  sessions_.at(client_id).refused_write.reset();
  std::erase(priority_ids_, client_id);
}

}  // namespace pairstore
