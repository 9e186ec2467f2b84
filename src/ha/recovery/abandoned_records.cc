#include "ha/recovery/abandoned_records.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// Bounds the mailbox record's size.
constexpr size_t kMaxEpochEndCount = 16;

// Returns the last position of the prefix of ring whose record ends satisfy is_in_prefix, or the
// tail. Nullopt if the search meets a damaged record.
template <typename Predicate>
std::optional<JournalPosition> find_prefix_end(const JournalRing& ring, Predicate is_in_prefix) {
  JournalPosition end = ring.get_tail();
  for (Lsn last_lsn = ring.get_head().lsn; end.lsn < last_lsn;) {
    const Lsn lsn = last_lsn - ((last_lsn - end.lsn) / 2);
    const std::optional<JournalRecord> record = ring.read_record(lsn);
    if (!record) return std::nullopt;
    if (is_in_prefix(record->end)) {
      end = record->end;
    } else {
      last_lsn = lsn - 1;
    }
  }
  return end;
}

bool is_abandoned(const JournalPosition& position, const proto::MailboxRecord& record) {
  const auto& ends = record.adopted_epoch_ends();
  if (ends.empty() || position.epoch >= record.takeover_epoch() ||
      position.epoch < ends.rbegin()->epoch()) {
    return false;
  }
  return std::ranges::none_of(ends, [&position](const proto::JournalPosition& end) {
    return end.epoch() == position.epoch && end.lsn() >= position.lsn;
  });
}

}  // namespace

std::vector<JournalPosition> list_epoch_ends(const JournalRing& ring) {
  std::vector<JournalPosition> ends{ring.get_head()};
  while (ends.size() < kMaxEpochEndCount && ends.back().epoch > ring.get_tail().epoch) {
    const std::optional<JournalPosition> end = find_prefix_end(
        ring, [&](const JournalPosition& position) { return position.epoch < ends.back().epoch; });
    if (!end) break;
    ends.push_back(*end);
  }
  return ends;
}

bool has_abandoned_records(const JournalRing& ring, const proto::MailboxRecord& record) {
  return is_abandoned(ring.get_head(), record) && !is_mutation_enabled("abandoned-records");
}

bool may_have_discarded_records(const JournalRing& ring, const proto::MailboxRecord& record) {
  const Epoch epoch = ring.get_head().epoch;
  const auto& ends = record.adopted_epoch_ends();
  return epoch < record.data_loss_epoch() && (ends.empty() || epoch < ends.rbegin()->epoch());
}

Status discard_abandoned_records(JournalRing& ring, const proto::MailboxRecord& record) {
  record_probe("recovery.discarded_abandoned_records");
  const std::optional<JournalPosition> end = find_prefix_end(
      ring, [&record](const JournalPosition& position) { return !is_abandoned(position, record); });
  if (!end)
    return make_error(ErrorCode::kUnavailable, "the journal was damaged during the recovery");
  ring.truncate_suffix(*end);
  return {};
}

}  // namespace pairstore
