// The steps are those of "Taking a pool" in docs/takeover.md, in order. take_pool(), at the end of
// the file, runs them.
#include "ha/takeover.h"

#include "base/test_hooks.h"
#include "ha/data_loss_report.h"
#include "ha/journal_recovery.h"
#include "ha/ownership_record.h"
#include "ha/standby.h"
#include "ha/takeover_trace.h"
#include "journal/position_encoding.h"

namespace pairstore {
namespace {

constexpr size_t kReplayedRecordsPerYield = 4096;

// True if, by the record, every committed record was written to this controller's journal.
bool has_current_journal_id(const NodeContext& node, const proto::MailboxRecord& record) {
  const uint64_t journal_id = node.replica.journal.get_journal_id();
  if (record.current_owner() == node.get_name()) return journal_id == record.owner_journal_id();
  return is_in_sync(record) && journal_id == record.partner_journal_id();
}

}  // namespace

// Step 1.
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

namespace {

// Step 3, the fence. Returns the record that the new epoch has adopted.
Task<Result<proto::MailboxRecord>> reserve_epoch(const NodeContext& node, Mailbox& mailbox,
                                                 const TakeoverRequest& request) {
  record_probe("takeover.started");
  // A shelf that has received this request rejects all I/O of the former owner.
  mailbox.get_reservation().reserve_shelves();
  const Status status = co_await mailbox.adopt_record(request.observed_epoch);
  if (!status) co_return forward_error(status);
  record_probe("takeover.reserved");

  const proto::MailboxRecord& adopted = mailbox.get_record();
  if (adopted.epoch() > request.observed_epoch) {
    co_return make_error(ErrorCode::kUnavailable, "the pool has moved on to epoch {}",
                         adopted.epoch());
  }
  if (const Status allowed = check_takeover_allowed(node, adopted, request); !allowed) {
    record_probe("takeover.refused_after_reserve");
    co_return make_error(ErrorCode::kUnavailable, "{}", allowed.error().message);
  }
  co_return adopted;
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

// True after a handover: the former owner is running, and its journal is identical to this one.
bool can_keep_mirror(const NodeContext& node, const proto::MailboxRecord& record) {
  const proto::PeerStatus* partner = node.partner.find_standby_status(record.epoch());
  return is_in_sync(record) && partner != nullptr && partner->can_take_pool() &&
         partner->is_journal_indexed() &&
         decode_position(partner->journal_head()) == node.replica.get_ring().get_head();
}

NewOwner describe_new_owner(const NodeContext& node, const proto::MailboxRecord& adopted,
                            bool has_lost_data) {
  const Replica& replica = node.replica;
  const proto::PeerStatus* partner = node.partner.find_standby_status(adopted.epoch());
  NewOwner owner{.name = node.get_name(),
                 .journal_id = replica.journal.get_journal_id(),
                 .head = replica.get_ring().get_head(),
                 .can_keep_mirror = can_keep_mirror(node, adopted),
                 .has_lost_data = has_lost_data,
                 .is_giveback_manual = partner != nullptr && partner->is_giveback_manual()};
  if (replica.is_indexed) owner.committed = replica.committed;
  // A pool gets its key before its first record.
  if (owner.head.lsn == 0 && adopted.wrapped_pool_key().empty() && !node.master_key.empty()) {
    owner.wrapped_pool_key = generate_wrapped_pool_key(node.runtime, node.master_key);
  }
  return owner;
}

// Step 5.
Task<> write_ownership_record(Mailbox& mailbox, const proto::MailboxRecord& adopted,
                              const proto::MailboxRecord& record) {
  if (is_in_sync(record)) record_probe("takeover.keeps_mirror");
  if (is_mutation_enabled("mailbox-write-back") && !is_in_sync(adopted) && adopted.epoch() != 0 &&
      adopted.current_owner() == record.current_owner()) {
    co_return;
  }
  mailbox.replace_record(record);
  co_await mailbox.wait_until_durable();
}

// Step 6. Builds the index, the catalog and the duplicate table, unless mirroring has kept them
// current.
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

// Step 7.
void serve_hosts(const NodeContext& node, Ownership& ownership, HostFrontEnd& hosts) {
  ownership.start_serving(hosts);
  proto::OwnerAnnouncement announcement;
  announcement.set_is_owner(true);
  announcement.set_epoch(ownership.get_epoch());
  announcement.set_last_lsn(node.replica.get_ring().get_head().lsn);
  announcement.set_data_generation(ownership.get_mailbox().get_record().data_generation());
  hosts.set_pool_state(&node.replica.state);
  hosts.start_serving(ownership.get_server(), announcement);
}

}  // namespace

Task<Result<TakeoverResult>> take_pool(const NodeContext& node, Standby& standby,
                                       Ownership& ownership, HostFrontEnd& hosts,
                                       const TakeoverRequest& request) {
  TakeoverTrace trace(node, standby.get_record(), request.detection_time);
  Mailbox& mailbox = ownership.get_mailbox();

  // Step 1: check the record that the standby has read.
  Status status = check_takeover_allowed(node, standby.get_record(), request);
  if (!status) co_return forward_error(status);

  // Step 2: close the mirror connection, so that the former owner can commit nothing.
  standby.stop_mirroring();

  // Step 3: fence the former owner at the shelves, and check the record again.
  Result<proto::MailboxRecord> reserved = co_await reserve_epoch(node, mailbox, request);
  if (!reserved) co_return forward_error(reserved);
  proto::MailboxRecord& adopted = *reserved;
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
  const proto::MailboxRecord record =
      make_ownership_record(adopted, describe_new_owner(node, adopted, has_lost_data));
  co_await write_ownership_record(mailbox, adopted, record);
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
  node.replica.committed = decode_position(record.disk_log_start());
  node.replica.is_indexed = true;
  trace.finish_phase("replay");

  // Step 7: serve, and announce the epoch to the hosts.
  serve_hosts(node, ownership, hosts);
  trace.finish_phase("resume");
  trace.log_event(ownership.get_epoch(), request.reason);
  record_probe("takeover.serving");
  co_return result;
}

}  // namespace pairstore
