#include "ha/recovery/missing_commit.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "ha/recovery/retained_commits.h"
#include "ha/recovery/served_history.h"
#include "journal/position_encoding.h"
#include "protocol/handover_rules.h"

namespace pairstore {
namespace {

CommitReceipts list_local_receipts(const NodeContext& node, const proto::MailboxRecord& record) {
  const JournalRegion& journal = node.replica.journal;
  CommitReceipts receipts{journal.get_receipt(ReceiptSlot::kMissingCommit),
                          journal.get_receipt(ReceiptSlot::kLastCommit)};
  if (auto receipt = make_commit_receipt(record, journal.get_acknowledged_position())) {
    receipt->node_index = static_cast<uint32_t>(node.controller_index);
    receipt->is_only_mirrored = 1;
    receipts.push_back(*receipt);
  }
  // A power loss clears the acknowledged position, and can have erased the newest receipt.
  if (!node.replica.is_indexed && journal.get_acknowledged_position().lsn == 0) {
    CommitReceipt receipt = find_retained_commit(journal.get_ring(), record);
    if (receipt.lsn != 0) receipt.node_index = static_cast<uint32_t>(node.controller_index);
    receipts.push_back(receipt);
  }
  std::erase(receipts, CommitReceipt());
  return receipts;
}

const std::string& get_receipt_node_name(const NodeContext& node, const CommitReceipt& receipt) {
  const PairConfig& pair = node.pool.get_pair();
  if (receipt.node_index < kControllerCount) return pair.controllers[receipt.node_index].name;
  return pair.shelves[(receipt.node_index - kControllerCount) % kQuorumShelfCount].name;
}

}  // namespace

void record_commit(const NodeContext& node, const proto::MailboxRecord& record,
                   const JournalPosition& position) {
  JournalRegion& journal = node.replica.journal;
  const CommitReceipt& last = journal.get_receipt(ReceiptSlot::kLastCommit);
  if (std::pair(position.epoch, position.lsn) <= std::pair(last.epoch, last.lsn)) return;
  if (auto receipt = make_commit_receipt(record, position)) {
    receipt->node_index = static_cast<uint32_t>(node.controller_index);
    journal.set_receipt(ReceiptSlot::kLastCommit, *receipt);
  }
}

void add_commit_receipts(const NodeContext& node, const proto::MailboxRecord& record,
                         proto::PeerStatus& status) {
  for (const CommitReceipt& receipt : list_local_receipts(node, record)) {
    status.add_commit_receipts(std::string(view_as_text(view_struct_bytes(receipt))));
  }
}

CommitReceipt make_shelf_receipt(size_t shelf_index, const proto::ShelfState& state) {
  return make_shelf_receipt(shelf_index, decode_mailbox_record(state));
}

CommitReceipt make_shelf_receipt(size_t shelf_index, const proto::MailboxRecord& record) {
  // Until an owner has committed a record of its own, committed is the end of what it has adopted.
  const bool is_committed = record.committed().epoch() >= record.takeover_epoch();
  std::optional<CommitReceipt> receipt = make_commit_receipt(
      record, decode_position(is_committed ? record.committed() : record.checkpoint()));
  if (receipt) receipt->node_index = static_cast<uint32_t>(kControllerCount + shelf_index);
  return receipt.value_or(CommitReceipt());
}

CommitReceipts list_shelf_receipts(const ShelfStates& shelves) {
  CommitReceipts receipts;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (const auto& state = shelves[index]) receipts.push_back(make_shelf_receipt(index, *state));
  }
  return receipts;
}

size_t count_shelves_of_other_history(const proto::MailboxRecord& record,
                                      const ShelfStates& shelves) {
  return std::ranges::count_if(list_shelf_receipts(shelves), [&](const CommitReceipt& receipt) {
    return is_of_other_history(record, receipt);
  });
}

CommitReceipts list_remote_receipts(const NodeContext& node, const ShelfStates& shelves) {
  CommitReceipts receipts = list_shelf_receipts(shelves);
  const std::optional<proto::PeerStatus>& partner = node.partner.get_recent_status();
  if (partner && partner->pool_uuid() == node.replica.journal.get_pool_uuid().to_bytes()) {
    for (const std::string& encoded : partner->commit_receipts()) {
      ByteSpan bytes = view_as_bytes(encoded);
      receipts.push_back(consume_struct<CommitReceipt>(bytes).value_or(CommitReceipt()));
    }
  }
  return receipts;
}

std::optional<CommitReceipt> find_missing_commit(const NodeContext& node,
                                                 const proto::MailboxRecord& record,
                                                 const CommitReceipts& remote_receipts) {
  if (is_mutation_enabled("journal-acknowledged-position")) return std::nullopt;
  CommitReceipts receipts = list_local_receipts(node, record);
  std::ranges::copy(remote_receipts, std::back_inserter(receipts));
  std::erase_if(receipts, [&](const auto& receipt) { return !is_commit_missing(record, receipt); });
  if (receipts.empty()) return std::nullopt;
  return std::ranges::max(
      receipts, {}, [](const auto& receipt) { return std::pair(receipt.epoch, receipt.lsn); });
}

Status update_missing_commit(const NodeContext& node, const proto::MailboxRecord& record,
                             const CommitReceipts& remote_receipts) {
  const std::optional<CommitReceipt> missing = find_missing_commit(node, record, remote_receipts);
  node.replica.journal.set_receipt(ReceiptSlot::kMissingCommit, missing.value_or(CommitReceipt()));
  return missing ? make_missing_commit_error(node, record, *missing) : Status();
}

bool has_missing_commit(const NodeContext& node) {
  return node.replica.journal.get_receipt(ReceiptSlot::kMissingCommit) != CommitReceipt();
}

Status make_missing_commit_error(const NodeContext& node, const proto::MailboxRecord& record,
                                 const CommitReceipt& receipt) {
  record_probe("recovery.commit_is_missing");
  return make_error(ErrorCode::kDataLoss,
                    "{}: {} has seen LSN {} of epoch {}; copy that "
                    "node's files, then restore the newest files of the other nodes, or discard "
                    "the write with `pairstore takeover {} --accept-data-loss`",
                    kMissingCommitObstacle, get_receipt_node_name(node, receipt), receipt.lsn,
                    receipt.epoch, record.current_owner());
}

Epoch get_last_epoch_of_missing_history(const NodeContext& node) {
  Epoch epoch = node.replica.journal.get_receipt(ReceiptSlot::kMissingCommit).epoch;
  if (const auto& partner = node.partner.get_recent_status(); partner && epoch != 0) {
    for (const auto& version : partner->shelf_versions()) epoch = std::max(epoch, version.epoch());
  }
  return epoch;
}

}  // namespace pairstore
