#include "ha/recovery/served_history.h"

#include <algorithm>
#include <ranges>

#include "ha/ownership_record.h"
#include "protocol/feature_level.h"

namespace pairstore {
namespace {

// Bounds the mailbox record's size.
constexpr int kMaxServedEpochCount = 32;

const proto::ServedEpoch* find_served_epoch(const proto::MailboxRecord& record, Epoch epoch) {
  for (const proto::ServedEpoch& served : std::views::reverse(record.served_epochs())) {
    if (served.epoch() == epoch) return &served;
  }
  return nullptr;
}

// Returns an upper bound if epoch is older than all of epoch_ends.
Lsn find_last_lsn(std::span<const JournalPosition> epoch_ends, Epoch epoch) {
  if (epoch < epoch_ends.back().epoch) return epoch_ends.back().lsn;
  const auto end = std::ranges::find(epoch_ends, epoch, &JournalPosition::epoch);
  return end == epoch_ends.end() ? 0 : end->lsn;
}

}  // namespace

void append_served_epoch(const proto::MailboxRecord& adopted,
                         std::span<const JournalPosition> epoch_ends, uint64_t epoch_id,
                         proto::MailboxRecord& record) {
  auto& epochs = *record.mutable_served_epochs();
  if (get_feature_level(adopted) < kFourthFeatureLevel) return;
  if (record.data_generation() != adopted.data_generation() || epoch_ends.empty()) {
    epochs.Clear();
  } else {
    if (epochs.empty()) epochs.Add()->set_epoch(adopted.takeover_epoch());
    // An owner journals each record before it sends it, so these records were in both journals.
    epochs.rbegin()->set_are_mirrored_records_committed(
        is_in_sync(adopted) && !adopted.is_disk_log_complete() &&
        adopted.current_owner() == record.current_owner());
    // A takeover can also adopt uncommitted records that the previous one did not find.
    for (proto::ServedEpoch& served : epochs) {
      if (served.epoch() < adopted.checkpoint().epoch()) continue;
      served.set_last_lsn(find_last_lsn(epoch_ends, served.epoch()));
    }
  }
  proto::ServedEpoch& current = *epochs.Add();
  current.set_epoch(record.takeover_epoch());
  current.set_epoch_id(epoch_id);
  if (epochs.size() > kMaxServedEpochCount) epochs.erase(epochs.begin());
}

std::optional<CommitReceipt> make_commit_receipt(const proto::MailboxRecord& record,
                                                 const JournalPosition& position) {
  if (get_feature_level(record) < kFourthFeatureLevel || position.lsn == 0) return std::nullopt;
  CommitReceipt receipt{.epoch = position.epoch, .lsn = position.lsn};
  // The list starts at the first takeover after the feature level has been raised.
  if (record.served_epochs().empty() && position.epoch == record.takeover_epoch()) return receipt;
  const proto::ServedEpoch* served = find_served_epoch(record, position.epoch);
  if (served == nullptr) return std::nullopt;
  receipt.epoch_id = served->epoch_id();
  return receipt;
}

bool is_commit_missing(const proto::MailboxRecord& record, const CommitReceipt& receipt) {
  const auto& epochs = record.served_epochs();
  if (receipt.lsn == 0 || epochs.empty() || receipt.epoch < epochs.begin()->epoch()) return false;
  const proto::ServedEpoch* served = find_served_epoch(record, receipt.epoch);
  if (served == nullptr || served->epoch_id() != receipt.epoch_id) {
    return receipt.is_only_mirrored == 0;
  }
  return served != &*epochs.rbegin() && receipt.lsn > served->last_lsn() &&
         (receipt.is_only_mirrored == 0 || served->are_mirrored_records_committed());
}

}  // namespace pairstore
