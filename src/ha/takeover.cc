// The steps are those of "Taking a pool" in docs/takeover.md, in order. take_pool(), at the end of
// the file, runs them.
#include "ha/takeover.h"

#include "base/test_hooks.h"
#include "ha/data_loss_report.h"
#include "ha/journal_recovery.h"
#include "ha/journal_resize.h"
#include "ha/ownership_record.h"
#include "ha/recovery/abandoned_records.h"
#include "ha/recovery/local_log_recovery.h"
#include "ha/recovery/missing_commit.h"
#include "ha/standby.h"
#include "ha/takeover_trace.h"
#include "journal/position_encoding.h"
#include "pool/state/record_replayer.h"
#include "protocol/feature_level.h"

namespace pairstore {
namespace {

constexpr size_t kReplayedRecordsPerYield = 4096;

}  // namespace

bool has_current_journal_id(const NodeContext& node, const proto::MailboxRecord& record) {
  const uint64_t journal_id = node.replica.journal.get_journal_id();
  if (record.current_owner() == node.get_name()) return journal_id == record.owner_journal_id();
  return is_in_sync(record) && journal_id == record.partner_journal_id();
}

uint64_t find_fallback_journal_id(const NodeContext& node, const proto::MailboxRecord& record) {
  const JournalRegion& journal = node.replica.journal;
  for (const uint64_t journal_id : record.fallback().journal_ids()) {
    if (journal_id == journal.get_journal_id() || journal_id == journal.get_retained_journal_id()) {
      return journal_id;
    }
  }
  return 0;
}

// Step 1.
Status check_takeover_allowed(const NodeContext& node, const proto::MailboxRecord& record,
                              const TakeoverRequest& request) {
  const std::string& owner = record.current_owner();
  if (const auto key = get_pool_key(node, record); !key) return forward_error(key);
  if (Status status = check_journal_capacity(node, record); !status) return status;
  if (request.accept_data_loss) return {};
  if (const auto missing = find_missing_commit(node, record)) {
    return make_missing_commit_error(node, record, *missing);
  }
  if (record.is_disk_log_complete()) return {};
  if (is_in_sync(record)) {
    if (has_current_journal_id(node, record)) return {};
    return make_error(ErrorCode::kDataLoss,
                      "the journal of {} is not current: it was replaced, or its machine lost "
                      "power; start {}, or if that journal is lost too, run `pairstore takeover {} "
                      "--accept-data-loss`",
                      node.get_name(), node.get_partner_name(), owner);
  }
  if (owner == node.get_name() || request.from_disk_log || has_local_logs(record) ||
      node.get_settings().takeover.on_stale_mirror == StaleMirrorPolicy::kRecover) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the mirror on {} is stale; if {} is down, start it or run `pairstore takeover "
                    "{} --from-disk-log`",
                    node.get_name(), owner, owner);
}

Status check_data_reachable(const NodeContext& node, const proto::MailboxRecord& record,
                            ShelfStateGetter get_shelf_state) {
  if (record.current_owner() == node.get_name() || is_mutation_enabled("required-shelves"))
    return {};
  const std::optional<size_t> index = find_missing_shelf(node.pool, record, get_shelf_state);
  if (!index) return {};
  return make_error(ErrorCode::kUnavailable,
                    "{0} cannot reach {1}, and the other shelves lack some of the pool's data; "
                    "restore the path from {0} to {1}, or wait until {2} has rebuilt that data",
                    node.get_name(), node.shelves[*index]->get_name(), record.current_owner());
}

Status check_journal_complete(const NodeContext& node, const proto::MailboxRecord& record) {
  const JournalRing& ring = node.replica.get_ring();
  if (ring.contains(decode_position(record.committed()))) {
    return check_journal_reaches_checkpoint(node, record);
  }
  return make_error(
      ErrorCode::kDataLoss,
      "the journal has a gap: the records that {} can reach end at LSN {}, but LSN {} "
      "was committed; start {} and every shelf, or if they are lost, run `pairstore takeover {} "
      "--accept-data-loss`",
      node.get_name(), ring.get_head().lsn, record.committed().lsn(), node.get_partner_name(),
      record.current_owner());
}

namespace {

// Step 3, the fence. Returns the record that the new epoch has adopted.
Task<Result<proto::MailboxRecord>> reserve_epoch(const NodeContext& node, Ownership& ownership,
                                                 const TakeoverRequest& request) {
  record_probe("takeover.started");
  Mailbox& mailbox = ownership.get_mailbox();
  // A shelf that has received this request rejects all I/O of the former owner.
  mailbox.get_reservation().reserve_shelves();
  const Status status =
      co_await mailbox.adopt_record(request.observed_epoch, request.accept_data_loss);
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
  if (request.accept_data_loss) co_return adopted;
  // The third shelf answers a moment after the majority.
  const auto check_shelves = [&] {
    return check_data_reachable(
        node, adopted,
        std::bind_front(&ShelfReservation::get_shelf_state, &mailbox.get_reservation()));
  };
  const auto has_required_shelves = [&] { return check_shelves().has_value(); };
  co_await ownership.wait_for_shelves(has_required_shelves);
  if (const Status reachable = check_shelves(); !reachable) co_return forward_error(reachable);
  // Without a current journal, step 4 needs every log disk that is in use.
  const auto has_log_shelves = [&] {
    std::bitset<kQuorumShelfCount> shelves(adopted.excluded_log_shelf_mask());
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      if (mailbox.get_reservation().get_shelf_state(index)) shelves.set(index);
    }
    return shelves.all() || adopted.epoch() == 0 || has_current_journal_id(node, adopted);
  };
  if (!request.may_omit_absent_nodes) co_await ownership.wait_for_shelves(has_log_shelves);
  co_return adopted;
}

// Since the takeover that set the fallback, every commit has gone to the disk log. Each earlier one
// is in the disk log too, or else in the journals that the fallback names.
std::optional<JournalPosition> find_usable_fallback(const NodeContext& node,
                                                    const proto::MailboxRecord& record,
                                                    bool is_journal_intact) {
  const bool has_earlier_commits =
      record.fallback().journal_ids().empty() ||
      (is_journal_intact && find_fallback_journal_id(node, record) != 0);
  if (!record.has_fallback() || !has_earlier_commits) return std::nullopt;
  return decode_position(record.fallback().committed());
}

// Step 4. Leaves the ring with every record that can be found after the checkpoint, and fails with
// kDataLoss if a committed one may be missing.
Task<Status> recover_journal(const NodeContext& node, Mailbox& mailbox,
                             const proto::MailboxRecord& adopted, const TakeoverRequest& request) {
  Replica& replica = node.replica;
  const JournalPosition checkpoint = decode_position(adopted.checkpoint());
  const bool is_current = has_current_journal_id(node, adopted);
  replica.is_indexed = replica.is_indexed && is_current && replica.get_ring().contains(checkpoint);
  if (replica.is_indexed) co_return check_journal_complete(node, adopted);

  co_await scan_journal(node.runtime, replica.get_ring(), checkpoint);
  co_await restore_from_local_log(node, adopted);
  const Status intact = co_await repair_scanned_journal(node, adopted);
  const Status local_status = intact ? check_journal_complete(node, adopted) : intact;
  if (is_in_sync(adopted)) {
    if (!adopted.is_disk_log_complete()) {
      if (is_current || !local_status) co_return local_status;
      co_return make_error(ErrorCode::kDataLoss, "the journal of {} is not current",
                           node.get_name());
    }
  } else if (!is_mutation_enabled("mailbox-write-back")) {
    mailbox.update_record([](proto::MailboxRecord& /*record*/) {});
    co_await mailbox.wait_until_durable();
  }

  record_probe("takeover.reads_disk_log");
  const Result<JournalPosition> required =
      co_await merge_journal_copies(node, mailbox.get_reservation(), adopted,
                                    find_usable_fallback(node, adopted, intact.has_value()),
                                    is_current, request.may_omit_absent_nodes);
  if (!required) co_return forward_error(required);
  if (replica.get_ring().contains(*required)) co_return Status();
  co_return check_journal_complete(node, adopted);
}

// While status, the result of step 4, is an accepted data loss at a damaged write, discards only
// that write and repeats the step. Returns the number of discarded writes.
Task<size_t> skip_damaged_writes(const NodeContext& node, Mailbox& mailbox,
                                 const proto::MailboxRecord& adopted,
                                 const TakeoverRequest& request, Status& status) {
  size_t write_count = 0;
  while (request.accept_data_loss && !status && status.error().code == ErrorCode::kDataLoss) {
    const bool is_skipped = co_await try_skip_damaged_write(node, adopted);
    if (!is_skipped) break;
    ++write_count;
    Status repeated = co_await recover_journal(node, mailbox, adopted, request);
    if (repeated) break;  // status still reports the loss.
    status = std::move(repeated);
  }
  co_return write_count;
}

// True after a handover: the former owner is running, and its journal is identical to this one.
bool can_keep_mirror(const NodeContext& node, const proto::MailboxRecord& record) {
  const proto::PeerStatus* partner = node.partner.find_standby_status(record.epoch());
  return is_in_sync(record) && partner != nullptr && partner->can_take_pool() &&
         partner->is_journal_indexed() &&
         (partner->is_journal_committed() ||
          (!record.is_disk_log_complete() && !has_local_logs(record))) &&
         get_feature_level(record) >= kMinMirrorFeatureLevel &&
         get_feature_level(*partner) >= get_feature_level(record) &&
         decode_position(partner->journal_head()) == node.replica.get_ring().get_head();
}

NewOwner describe_new_owner(const NodeContext& node, Ownership& ownership,
                            const proto::MailboxRecord& adopted, bool has_lost_data) {
  const Replica& replica = node.replica;
  const proto::PeerStatus* partner = node.partner.find_standby_status(adopted.epoch());
  NewOwner owner{.name = node.get_name(),
                 .controller_index = node.controller_index,
                 .epoch = ownership.get_epoch(),
                 .epoch_id = node.incarnation,
                 .journal_id = replica.journal.get_journal_id(),
                 .head = replica.get_ring().get_head(),
                 .epoch_ends = list_epoch_ends(replica.get_ring()),
                 .can_keep_mirror = can_keep_mirror(node, adopted),
                 .is_sync_enabled = node.get_settings().journal.sync,
                 .uses_local_logs = node.uses_local_logs(adopted),
                 .local_log_id = node.local_log.get_id(),
                 .has_lost_data = has_lost_data,
                 .is_giveback_manual = partner != nullptr && partner->is_giveback_manual()};
  const ShelfStates shelves = ownership.get_shelf_states();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (!shelves[index]) owner.absent_shelf_mask |= 1U << index;
  }
  if (replica.is_indexed) owner.committed = replica.committed;
  owner.logged = find_logged_position(replica.get_ring(), adopted);
  // A pool gets its key before its first record.
  if (owner.head.lsn == 0 && adopted.wrapped_pool_key().empty() &&
      !node.master_keys.newest.empty() && node.pool.get_settings().encryption.enabled) {
    owner.wrapped_pool_key = generate_wrapped_pool_key(node.runtime, node.master_keys.newest);
  }
  return owner;
}

// Decides what journal.log = "auto" selects for a new pool.
void set_default_log_location(const NodeContext& node, const ShelfReservation& reservation,
                              proto::MailboxRecord& record) {
  record.set_prefers_local_logs(node.get_settings().journal.log != LogLocation::kShelves);
  size_t in_memory_count = 0;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const std::optional<proto::ShelfState>& state = reservation.get_shelf_state(index);
    if (state && state->is_in_memory()) ++in_memory_count;
  }
  record.set_has_shelves_in_memory(in_memory_count >= kShelfMajority);
}

// The end of step 4. Returns a commit that the history would lack with the recovered journal.
std::optional<CommitReceipt> find_unrecovered_commit(const NodeContext& node, Ownership& ownership,
                                                     const proto::MailboxRecord& adopted) {
  const NewOwner owner{.name = node.get_name(),
                       .controller_index = node.controller_index,
                       .epoch = ownership.get_epoch(),
                       .epoch_ends = list_epoch_ends(node.replica.get_ring())};
  return find_missing_commit(node, make_ownership_record(adopted, owner),
                             ownership.list_current_receipts());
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

// Replaces steps 5 to 7 in a resize of the journal. Returns the cause of the epoch's end.
Task<Status> write_sealed_record(const NodeContext& node, Mailbox& mailbox,
                                 proto::MailboxRecord record) {
  record_probe("resize.seal_started");
  // Whichever record prevails, the index does not match its checkpoint.
  node.replica.is_indexed = false;
  seal_record(node.journal_resize.capacity_bytes, record);
  mailbox.replace_record(record);
  co_await mailbox.wait_until_durable();
  record_probe("resize.sealed");
  co_return check_journal_capacity(node, record);
}

// Builds the index, the catalog and the duplicate table, unless mirroring has kept them
// current.
Task<Status> replay_journal(const NodeContext& node, Store& store, JournalPosition checkpoint) {
  Replica& replica = node.replica;
  if (replica.is_indexed) {
    PAIRSTORE_CHECK(replica.state.release_checkpoint(checkpoint));
    co_return Status();
  }
  record_probe("takeover.replays_journal");
  Result<Bytes> metadata = co_await store.read_metadata();
  if (!metadata) co_return forward_error(metadata);
  const Task<Status> load = replica.state.load_checkpoint(
      SharedBytes(std::move(*metadata)), [&node] { return yield_to_event_loop(node.runtime); });
  if (Status status = co_await load; !status) co_return status;
  RecordReplayer replayer(replica.state);
  const JournalRing& ring = replica.get_ring();
  for (Lsn lsn = checkpoint.lsn + 1; lsn <= ring.get_head().lsn; ++lsn) {
    const std::optional<JournalRecord> record = ring.read_record(lsn);
    if (!record) {
      co_return make_error(ErrorCode::kUnavailable, "journal record {} was damaged after the scan",
                           lsn);
    }
    if (Status status = replayer.replay_record(*record); !status) co_return status;
    if (lsn % kReplayedRecordsPerYield == 0) co_await yield_to_event_loop(node.runtime);
  }
  co_return Status();
}

// Step 6.
Task<Status> load_pool(const NodeContext& node, Ownership& ownership, JournalPosition checkpoint,
                       TakeoverTrace& trace) {
  Status status = co_await ownership.open_store();
  if (!status) co_return status;
  trace.finish_phase("open");
  co_return co_await replay_journal(node, ownership.get_store(), checkpoint);
}

// Undoes step 5, under which nothing has been journaled, so that the former owner can return.
Task<> restore_adopted_record(Mailbox& mailbox, const proto::MailboxRecord& adopted) {
  if (adopted.epoch() == 0 || is_mutation_enabled("ownership-restore")) co_return;
  record_probe("takeover.restores_record");
  mailbox.replace_record(adopted);
  co_await mailbox.wait_until_durable();
}

// Step 7.
void serve_hosts(const NodeContext& node, Ownership& ownership, HostFrontEnd& hosts,
                 bool has_loaded_pool) {
  ownership.start_serving(hosts, has_loaded_pool);
  proto::OwnerAnnouncement announcement;
  announcement.set_is_owner(true);
  announcement.set_epoch(ownership.get_epoch());
  announcement.set_last_lsn(node.replica.get_ring().get_head().lsn);
  announcement.set_data_generation(ownership.get_mailbox().get_record().data_generation());
  announcement.set_pool_uuid(ownership.get_mailbox().get_record().pool_uuid());
  announcement.set_target_uuid(ownership.get_mailbox().get_record().target_uuid());
  hosts.set_pool_state(&node.replica.state);
  hosts.start_serving(ownership.get_server(), announcement);
}

}  // namespace

Task<Error> confirm_sealed_record(const NodeContext& node, Mailbox& mailbox, Epoch observed_epoch) {
  mailbox.get_reservation().reserve_shelves();
  const Status status = co_await mailbox.adopt_record(observed_epoch, /*accept_data_loss=*/false);
  if (!status) co_return status.error();
  const Status capacity = check_journal_capacity(node, mailbox.get_record());
  if (capacity) {
    co_return Error{.code = ErrorCode::kUnavailable,
                    .message = "the reserved shelves lack the record with the new journal_size"};
  }
  mailbox.update_record([](proto::MailboxRecord& /*record*/) {});
  co_await mailbox.wait_until_durable();
  record_probe("resize.seal_confirmed");
  co_return capacity.error();
}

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
  const Result<proto::MailboxRecord> reserved = co_await reserve_epoch(node, ownership, request);
  if (!reserved) co_return forward_error(reserved);
  const proto::MailboxRecord& adopted = *reserved;
  trace.finish_phase("fence");

  // Step 4: find the end of the journal, and make sure that nothing before it is missing.
  status = co_await recover_journal(node, mailbox, adopted, request);
  const size_t lost_write_count =
      co_await skip_damaged_writes(node, mailbox, adopted, request, status);
  if (!status && status.error().code != ErrorCode::kDataLoss) co_return forward_error(status);
  JournalPosition committed = decode_position(adopted.committed());
  if (const auto missing = find_unrecovered_commit(node, ownership, adopted); missing && status) {
    status = make_missing_commit_error(node, adopted, *missing);
    committed = {.epoch = missing->epoch, .lsn = missing->lsn};
  }
  const bool has_lost_data = !status || request.has_omitted_partner;
  if (has_lost_data) {
    record_probe("takeover.gap");
    if (!request.accept_data_loss) co_return forward_error(status);
  }
  JournalRing& ring = node.replica.get_ring();
  const bool is_rolled_back = has_lost_data || ring.get_head().epoch < adopted.data_loss_epoch();
  if (is_rolled_back && has_abandoned_records(ring, adopted)) {
    node.replica.is_indexed = false;
    status = discard_abandoned_records(ring, adopted);
    if (!status) co_return forward_error(status);
  }
  if (has_lost_data && may_have_discarded_records(ring, adopted)) {
    node.replica.is_indexed = false;
    ring.truncate_suffix(ring.get_tail());
  }
  TakeoverResult result;
  if (has_lost_data) {
    result.data_loss =
        describe_data_loss(node.pool.get_pool().name, ring, committed, lost_write_count);
  }
  trace.finish_phase("recover");

  // Step 5: become the owner.
  proto::MailboxRecord record =
      make_ownership_record(adopted, describe_new_owner(node, ownership, adopted, has_lost_data));
  if (adopted.epoch() == 0) set_default_log_location(node, mailbox.get_reservation(), record);
  if (request.resize_step == TakeoverRequest::ResizeStep::kSeal && has_only_empty_records(ring)) {
    status = co_await write_sealed_record(node, mailbox, record);
    co_return forward_error(status);
  }
  co_await write_ownership_record(mailbox, adopted, record);
  record_probe("takeover.record_written");
  trace.finish_phase("record");

  // Step 6: open the checkpoint, and apply the journal to it in memory.
  const bool has_loaded_pool = !node.replica.is_indexed;
  Task<Status> load = load_pool(node, ownership, decode_position(adopted.checkpoint()), trace);
  status = co_await ownership.limit_wait_for_disks(std::move(load), standby.get_store_timeout());
  if (status) status = update_missing_commit(node, record, ownership.list_current_receipts());
  if (!status) {
    co_await restore_adopted_record(mailbox, adopted);
    co_return forward_error(status);
  }
  if (has_lost_data) node.logger.log_error("{}", result.data_loss);
  node.replica.committed = get_first_committed_position(record, node.get_settings().journal.sync,
                                                        node.local_log.get_id());
  node.replica.is_indexed = true;
  trace.finish_phase("replay");

  // Step 7: serve, and announce the epoch to the hosts.
  serve_hosts(node, ownership, hosts, has_loaded_pool);
  trace.finish_phase("resume");
  trace.log_event(ownership.get_epoch(), request.reason);
  record_probe("takeover.serving");
  co_return result;
}

}  // namespace pairstore
