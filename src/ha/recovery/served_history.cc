#include "ha/recovery/served_history.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "protocol/feature_level.h"

namespace pairstore {
namespace {

// The list has this many of the newest epochs, and at most one more for each node.
constexpr int kRecentEpochCount = 32;

const proto::ServedEpoch* find_served_epoch(const proto::MailboxRecord& record, Epoch epoch) {
  for (const proto::ServedEpoch& served : std::views::reverse(record.served_epochs())) {
    if (served.epoch() == epoch) return &served;
  }
  return nullptr;
}

// An epoch that is older than all of epoch_ends keeps the end that an earlier takeover has set.
void set_epoch_end(std::span<const JournalPosition> epoch_ends, proto::ServedEpoch& served) {
  if (served.epoch() < epoch_ends.back().epoch) return;
  const auto found = std::ranges::find(epoch_ends, served.epoch(), &JournalPosition::epoch);
  const JournalPosition end = found == epoch_ends.end() ? JournalPosition() : *found;
  served.set_last_lsn(end.lsn);
  served.set_last_offset(end.offset);
  served.set_last_crc(static_cast<uint32_t>(end.crc));
}

void reset_attendance(Epoch epoch, proto::MailboxRecord& record) {
  record.clear_attended_epochs();
  record.mutable_attended_epochs()->Resize(kControllerCount + kQuorumShelfCount, epoch);
}

void record_adopted_attendance(const proto::MailboxRecord& adopted, const NewOwner& owner,
                               proto::MailboxRecord& record) {
  const Epoch epoch = adopted.takeover_epoch();
  if (record.attended_epochs().empty()) reset_attendance(epoch, record);
  const bool is_same_owner = adopted.current_owner() == owner.name;
  for (size_t index = 0; index < kControllerCount; ++index) {
    const bool was_owner = (index == owner.controller_index) == is_same_owner;
    if (was_owner || is_in_sync(adopted)) record_attendance(index, epoch, record);
  }
  size_t node_index = kControllerCount;
  for (const proto::RecordVersion& version : adopted.shelf_versions()) {
    record_attendance(node_index++, std::min(version.epoch(), epoch), record);
  }
}

// Keeps the last epoch of each node, which may return at any time with a later record of it.
void remove_old_epochs(proto::MailboxRecord& record) {
  auto& epochs = *record.mutable_served_epochs();
  for (int index = epochs.size() - kRecentEpochCount - 1; index >= 0; --index) {
    const bool is_needed = std::ranges::any_of(record.attended_epochs(), [&](Epoch attended) {
      return attended >= epochs[index].epoch() && attended < epochs[index + 1].epoch();
    });
    if (!is_needed) epochs.DeleteSubrange(index, 1);
  }
}

// True if the receipt is of an epoch that was removed from the list, or that precedes it, and in
// which its node can have taken part.
bool is_of_forgotten_epoch(const proto::MailboxRecord& record, const CommitReceipt& receipt) {
  const auto& epochs = record.served_epochs();
  const auto& attended_epochs = record.attended_epochs();
  return receipt.epoch < epochs[std::max(epochs.size() - kRecentEpochCount, 0)].epoch() &&
         (std::cmp_greater_equal(receipt.node_index, attended_epochs.size()) ||
          receipt.epoch <= attended_epochs[static_cast<int>(receipt.node_index)]);
}

}  // namespace

void append_served_epoch(const proto::MailboxRecord& adopted, const NewOwner& owner,
                         proto::MailboxRecord& record) {
  auto& epochs = *record.mutable_served_epochs();
  if (!supports_feature(adopted, Feature::kServedHistory)) return;
  if (record.data_generation() != adopted.data_generation() || owner.epoch_ends.empty()) {
    epochs.Clear();
    reset_attendance(record.takeover_epoch(), record);
  } else {
    if (epochs.empty()) epochs.Add()->set_epoch(adopted.takeover_epoch());
    const bool is_same_owner = adopted.current_owner() == record.current_owner();
    // An owner journals each record before it sends it, so these records were in both journals.
    // It need not have synced them to its local log.
    epochs.rbegin()->set_are_mirrored_records_committed(is_in_sync(adopted) &&
                                                        !adopted.is_disk_log_complete() &&
                                                        !has_local_logs(adopted) && is_same_owner);
    // Only a running mirror takes the pool without reading the log disks.
    epochs.rbegin()->set_are_logged_records_adopted(is_same_owner || !owner.committed);
    // A takeover can also adopt uncommitted records that the previous one did not find.
    for (proto::ServedEpoch& served : epochs) {
      if (served.epoch() < adopted.checkpoint().epoch()) continue;
      const Lsn previous_last_lsn = served.last_lsn();
      set_epoch_end(owner.epoch_ends, served);
      // The former owner keeps records that it has inherited, and that were never mirrored.
      if (!is_same_owner && served.last_lsn() < previous_last_lsn) {
        served.set_are_mirrored_records_committed(false);
      }
    }
    record_adopted_attendance(adopted, owner, record);
  }
  proto::ServedEpoch& current = *epochs.Add();
  current.set_epoch(record.takeover_epoch());
  current.set_epoch_id(owner.epoch_id);
  remove_old_epochs(record);
}

void record_attendance(size_t node_index, Epoch epoch, proto::MailboxRecord& record) {
  if (std::cmp_greater_equal(node_index, record.attended_epochs_size())) return;
  const auto index = static_cast<int>(node_index);
  record.set_attended_epochs(index, std::max(record.attended_epochs(index), epoch));
}

std::optional<CommitReceipt> make_commit_receipt(const proto::MailboxRecord& record,
                                                 const JournalPosition& position) {
  if (!supports_feature(record, Feature::kServedHistory) || position.lsn == 0) return std::nullopt;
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
  if (receipt.lsn == 0 || epochs.empty()) return false;
  const proto::ServedEpoch* served = find_served_epoch(record, receipt.epoch);
  if (served == nullptr && is_of_forgotten_epoch(record, receipt)) return false;
  if (served == nullptr || served->epoch_id() != receipt.epoch_id) {
    return receipt.is_only_mirrored == 0;
  }
  return served != &*epochs.rbegin() && receipt.lsn > served->last_lsn() &&
         (receipt.is_only_mirrored == 0 || served->are_mirrored_records_committed());
}

bool is_of_other_history(const proto::MailboxRecord& record, const CommitReceipt& receipt) {
  return record.takeover_epoch() >= receipt.epoch && is_commit_missing(record, receipt);
}

}  // namespace pairstore
