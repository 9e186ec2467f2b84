#include "ha/takeover.h"

#include "base/test_hooks.h"
#include "ha/data_loss_report.h"
#include "ha/journal_recovery.h"
#include "journal/position_encoding.h"

namespace pairstore {
namespace {

constexpr size_t kReplayedRecordsPerYield = 4096;

bool is_in_sync(const proto::MailboxRecord& record) {
  return record.mirror_state() == proto::MIRROR_STATE_IN_SYNC;
}

// True if, by the record, every committed record was written to this controller's journal.
bool has_current_journal_id(const NodeContext& node, const proto::MailboxRecord& record) {
  const uint64_t journal_id = node.replica.journal.get_journal_id();
  if (record.current_owner() == node.get_name()) return journal_id == record.owner_journal_id();
  return is_in_sync(record) && journal_id == record.partner_journal_id();
}

// True after a handover: the former owner is running, and its journal is identical to this one.
bool can_keep_mirror(const NodeContext& node, const proto::MailboxRecord& record) {
  const proto::PeerStatus* partner = node.partner.find_standby_status(record.epoch());
  return is_in_sync(record) && partner != nullptr && partner->can_take_pool() &&
         partner->is_journal_indexed() &&
         decode_position(partner->journal_head()) == node.replica.get_ring().get_head();
}

// Since the takeover that set the fallback, every commit has gone to the disk log. Each earlier one
// is in the disk log too, or else in the journal that the fallback names.
bool can_use_fallback(const NodeContext& node, const proto::MailboxRecord& record) {
  const proto::MailboxRecord::Fallback& fallback = record.fallback();
  return record.has_fallback() && (!fallback.has_journal_id() ||
                                   fallback.journal_id() == node.replica.journal.get_journal_id());
}

// Step 4. Leaves the ring with every record that can be found after the checkpoint. Lowers the
// committed position of adopted if it turns out to name a record that was never committed.
Task<Status> recover_journal(const NodeContext& node, Mailbox& mailbox,
                             proto::MailboxRecord& adopted) {
  Replica& replica = node.replica;
  const JournalPosition checkpoint = decode_position(adopted.checkpoint());
  replica.is_indexed = replica.is_indexed && has_current_journal_id(node, adopted) &&
                       replica.get_ring().contains(checkpoint);
  if (replica.is_indexed) co_return Status();

  co_await scan_journal(node.runtime, replica.get_ring(), checkpoint);
  if (is_in_sync(adopted)) co_return Status();

  record_probe("takeover.reads_disk_log");
  if (!is_mutation_enabled("mailbox-write-back")) {
    mailbox.update_record([](proto::MailboxRecord& /*record*/) {});
    co_await mailbox.wait_until_durable();
  }
  const Result<bool> has_all_chains = co_await merge_disk_log(
      node.runtime, node.get_settings(), replica.get_ring(), mailbox.get_reservation(), adopted);
  if (!has_all_chains) {
    // The owner's own journal stands in for log disks that have been replaced.
    const bool is_log_redundant = has_all_chains.error().code == ErrorCode::kDataLoss &&
                                  has_current_journal_id(node, adopted);
    co_return is_log_redundant ? Status() : forward_error(has_all_chains);
  }
  if (*has_all_chains && can_use_fallback(node, adopted) &&
      !check_journal_complete(node, adopted)) {
    record_probe("takeover.uses_fallback");
    *adopted.mutable_committed() = adopted.fallback().committed();
  }
  co_return Status();
}

// Returns the position after which records must be written to the disk log before a reply may
// depend on them.
JournalPosition get_known_committed_position(const Replica& replica,
                                             const proto::MailboxRecord& adopted) {
  const JournalPosition checkpoint = decode_position(adopted.checkpoint());
  if (!is_in_sync(adopted)) return std::max(checkpoint, decode_position(adopted.disk_log_start()));
  const JournalPosition committed = decode_position(adopted.committed());
  return replica.is_indexed ? std::max(committed, replica.committed) : committed;
}

// Step 5. Returns the committed position that the new epoch starts from.
JournalPosition write_ownership_record(const NodeContext& node, Mailbox& mailbox,
                                       const proto::MailboxRecord& adopted, bool has_lost_data) {
  const bool was_owner = adopted.current_owner() == node.get_name();
  const bool keeps_mirror = !has_lost_data && can_keep_mirror(node, adopted);
  const JournalPosition head = node.replica.get_ring().get_head();
  JournalPosition committed = get_known_committed_position(node.replica, adopted);
  if (keeps_mirror) {
    record_probe("takeover.keeps_mirror");
    committed = head;
  } else if (has_lost_data) {
    committed = decode_position(adopted.checkpoint());
  }
  if (is_mutation_enabled("mailbox-write-back") && was_owner && !is_in_sync(adopted) &&
      adopted.epoch() != 0) {
    return committed;
  }

  mailbox.update_record([&](proto::MailboxRecord& record) {
    // A pool gets its key before its first record.
    if (head.lsn == 0 && adopted.wrapped_pool_key().empty() && !node.master_key.empty()) {
      record.set_wrapped_pool_key(generate_wrapped_pool_key(node.runtime, node.master_key));
    }
    record.set_current_owner(node.get_name());
    record.set_mirror_state(keeps_mirror ? proto::MIRROR_STATE_IN_SYNC : proto::MIRROR_STATE_STALE);
    record.set_owner_journal_id(node.replica.journal.get_journal_id());
    if (!was_owner) record.set_partner_journal_id(adopted.owner_journal_id());
    *record.mutable_disk_log_start() = encode_position(committed);
    // The former owner may have acknowledged any record up to the head.
    *record.mutable_committed() = encode_position(head);
    if (has_lost_data || committed == head) {
      record.clear_fallback();
    } else if (is_in_sync(adopted) || !adopted.has_fallback()) {
      *record.mutable_fallback()->mutable_committed() = adopted.committed();
      if (is_in_sync(adopted))
        record.mutable_fallback()->set_journal_id(record.partner_journal_id());
    }
    if (has_lost_data) record.set_data_generation(adopted.data_generation() + 1);
    if (!was_owner) {
      const proto::PeerStatus* partner = node.partner.find_standby_status(adopted.epoch());
      record.set_is_giveback_manual(partner != nullptr && partner->is_giveback_manual());
    }
  });
  return committed;
}

// Builds the index, the catalog and the duplicate table, unless mirroring has kept them current.
Task<Status> replay_journal(const NodeContext& node, Store& store, JournalPosition checkpoint) {
  Replica& replica = node.replica;
  if (replica.is_indexed) {
    PAIRSTORE_CHECK(replica.state.release_checkpoint(checkpoint));
    co_return Status();
  }
  record_probe("takeover.replays_journal");
  const Result<Bytes> metadata = co_await store.read_metadata();
  if (!metadata) co_return forward_error(metadata);
  if (Status status = replica.state.load_checkpoint(*metadata); !status) co_return status;
  const JournalRing& ring = replica.get_ring();
  for (uint64_t offset = checkpoint.offset; offset < ring.get_head().offset;) {
    const Record record = ring.get_record(offset);
    std::ignore = replica.state.apply_record(record);  // The duplicate table keeps the result.
    offset = record.end.offset;
    if (record.header.lsn % kReplayedRecordsPerYield == 0)
      co_await yield_to_event_loop(node.runtime);
  }
  co_return Status();
}

}  // namespace

Status check_takeover_allowed(const NodeContext& node, const proto::MailboxRecord& record,
                              const TakeoverRequest& request) {
  const std::string& owner = record.current_owner();
  if (const auto key = get_pool_key(node, record); !key) return forward_error(key);
  if (request.accept_data_loss) return {};
  if (is_in_sync(record)) {
    if (has_current_journal_id(node, record)) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "the journal of {} is not current: it was replaced, or its machine lost "
                      "power; start {}, or if that journal is lost too, run `pairstore takeover {} "
                      "--accept-data-loss`",
                      node.get_name(), node.get_partner_name(), owner);
  }
  if (owner == node.get_name() || request.from_disk_log ||
      node.get_settings().takeover.on_stale_mirror == StaleMirrorPolicy::kRecover) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the mirror on {} is stale; if {} is down, start it or run `pairstore takeover "
                    "{} --from-disk-log`",
                    node.get_name(), owner, owner);
}

Status check_journal_complete(const NodeContext& node, const proto::MailboxRecord& record) {
  const JournalRing& ring = node.replica.get_ring();
  if (ring.contains(decode_position(record.committed()))) return {};
  return make_error(
      ErrorCode::kDataLoss,
      "the journal has a gap: the records that {} can reach end at LSN {}, but LSN {} "
      "was committed; start {}, or run `pairstore takeover {} --accept-data-loss`",
      node.get_name(), ring.get_head().lsn, record.committed().lsn(), node.get_partner_name(),
      record.current_owner());
}

Task<Result<TakeoverResult>> take_pool(const NodeContext& node, Ownership& ownership,
                                       const TakeoverRequest& request, TakeoverTrace& trace) {
  Mailbox& mailbox = ownership.get_mailbox();

  // Step 3: fence the former owner, and check the record again.
  record_probe("takeover.started");
  Status status = co_await mailbox.adopt_record(request.observed_epoch);
  if (!status) co_return forward_error(status);
  record_probe("takeover.reserved");
  proto::MailboxRecord adopted = mailbox.get_record();
  if (adopted.epoch() > request.observed_epoch) {
    co_return make_error(ErrorCode::kUnavailable, "the pool has moved on to epoch {}",
                         adopted.epoch());
  }
  if (status = check_takeover_allowed(node, adopted, request); !status) {
    record_probe("takeover.refused_after_reserve");
    co_return make_error(ErrorCode::kUnavailable, "{}", status.error().message);
  }
  trace.finish_phase("fence");

  // Step 4: find the end of the journal, and make sure that nothing before it is missing.
  status = co_await recover_journal(node, mailbox, adopted);
  if (!status && status.error().code != ErrorCode::kDataLoss) co_return forward_error(status);
  if (status) status = check_journal_complete(node, adopted);
  const bool has_lost_data =
      !status || (is_in_sync(adopted) && !has_current_journal_id(node, adopted));
  TakeoverResult result;
  if (has_lost_data) {
    record_probe("takeover.gap");
    if (!request.accept_data_loss) co_return forward_error(status);
    result.data_loss = describe_data_loss(node.pool.get_pool().name, node.replica.get_ring(),
                                          decode_position(adopted.committed()));
  }
  trace.finish_phase("recover");

  // Step 5: become the owner.
  const JournalPosition committed = write_ownership_record(node, mailbox, adopted, has_lost_data);
  co_await mailbox.wait_until_durable();
  record_probe("takeover.record_written");
  if (has_lost_data) node.logger.log_error("{}", result.data_loss);
  trace.finish_phase("record");

  // Step 6: open the checkpoint, and apply the journal to it in memory.
  status = co_await ownership.open_store();
  if (!status) co_return forward_error(status);
  trace.finish_phase("open");
  status =
      co_await replay_journal(node, ownership.get_store(), decode_position(adopted.checkpoint()));
  if (!status) co_return forward_error(status);
  node.replica.committed = committed;
  node.replica.is_indexed = true;
  trace.finish_phase("replay");
  co_return result;
}

}  // namespace pairstore
