// A model of one pool on two controllers and three shelves. This file says when each step can run.
// README.md describes the bounds (MAX_*) and the mutations (SKIP_*), which check.sh defines.

#if defined(SKIP_ANSWERS_BEFORE_STALE) || defined(SKIP_BACKOFF_DOUBLING) || \
    defined(CHECK_LOCAL_SERVICE)
#define CHECK_SERVICE
#endif

#if defined(CHECK_LOCAL_LOGS) || defined(CHECK_LOCAL_SERVICE) || defined(SKIP_LOCAL_LOG_WAIT) || \
    defined(SKIP_LOCAL_LOG_CATCH_UP)
#define HAS_LOCAL_LOGS
#endif

#if defined(CHECK_REPLACEMENTS) || defined(SKIP_SHELF_READ_CHECK)
#define HAS_REPLACEMENTS
#define CHECK_SYNC
#endif

#if defined(HAS_LOCAL_LOGS) || defined(SKIP_DISK_LOG_WAIT) || defined(SKIP_EARLIER_LOG_PARTS) || \
    defined(SKIP_GROUP_RESEND) || defined(SKIP_LOG_WRITE_BACK) || defined(CHECK_SYNC)
#define INITIAL_SYNC true
#else
#define INITIAL_SYNC false
#endif

#include "state.pml"
#include "properties.pml"
#include "mailbox.pml"
#include "local_logs.pml"
#include "replication.pml"
#include "takeover.pml"

unsigned fault_count : 3;
unsigned write_count : 2;
unsigned checkpoint_count : 2;
unsigned resync_count : 2;
unsigned shelf_loss_count : 2;
bool is_environment_stopped;

// Shelves are interchangeable, so sorting them after each step merges up to six equivalent states.
c_code {
  static int compare_shelves(const void* a, const void* b) {
    return memcmp(a, b, sizeof(struct Shelf));
  }
}

// One atomic step of controller c, possibly with shelf s.
#define STEP(guard, action) d_step { \
  guard -> printf("controller %d: ", c); printf(#action); printf("\n"); action; \
  c_code { qsort(now.shelves, 3, sizeof(struct Shelf), compare_shelves); } }
#define OPTIONAL_STEP(guard, action) STEP(!is_environment_stopped && (guard), action)
#define FAULT(guard, action) \
  OPTIONAL_STEP(fault_count < MAX_FAULTS && (guard), fault_count++; action)

#define has_epoch(controller) (controller.role != DOWN && controller.role != STANDBY)
#ifdef CHECK_SERVICE
// Fairness: all three shelves answer mailbox reads and reservations in time.
#define is_read_fair (get_order(shelf.record) <= get_order(newest_reply))
#define is_adoption_fair (count_sessions(vote != UNRESERVED) == 3)
#else
#define is_read_fair true
#define is_adoption_fair true
#endif
#ifdef CHECK_LOCAL_SERVICE
// A controller that has lost its local log reads its partner's journal, or else fails once and
// leaves the pool to its partner. The model has only the outcome of the latter.
#define is_attempt_fair (!has_local_logs(newest_reply) || names_local_log(newest_reply))
#else
#define is_attempt_fair true
#endif
#define can_start_takeover(is_from_disk_log) \
  (self.role == STANDBY && can_read_mailbox && is_read_fair && is_attempt_fair && \
   next_epoch <= MAX_EPOCH && is_takeover_allowed(newest_reply, is_from_disk_log))
#define can_start_from_disk_log (can_start_takeover(true) && newest_reply.owner != c)
#define expects_mirror (self.mirror_phase == CATCHING_UP || \
  self.mirror_phase == WRITING_IN_SYNC || self.mirror_phase == MIRRORED)

inline crash_controller() {
  self.is_indexed = false;
  end_epoch();
  self.role = DOWN;
  self.epoch = 0;
#ifdef HAS_LOCAL_LOGS
  self.local_lsn = 0;
#endif
  partner.connection = CLOSED
}

// The journal loses the records from first_lost_lsn on, and gets a new ID at the next start.
inline lose_power(first_lost_lsn) {
  for (k : first_lost_lsn .. MAX_LSN) { self.journal.slots[k - 1] = 0 }
  last_journal_id++;
  self.journal_id = last_journal_id;
  self.retained_journal_id = NO_JOURNAL;
#ifndef HAS_LOCAL_LOGS
  has_lost_journal[c] = true;
#endif
  crash_controller()
}

#ifdef HAS_LOCAL_LOGS
inline destroy_journal_device() {
  erase_records(self.local_log, MAX_LSN);
  self.local_log_id++;
  has_lost_journal[c] = true;
  lose_power(1)
}
#endif

inline cut_link() {
  self.connection = CLOSED;
  self.partner_head = 0
}

inline erase_shelf() {
  shelf_loss_count++;
  shelf.epoch = 0;
  shelf.holder = NO_HOLDER;
  copy_record(shelf.record, empty_record);
  erase_records(shelf.log, MAX_LSN)
}

proctype run_controller(bit c) {
end:
  do
  :: STEP(self.role == RESERVING && is_majority_confirmed && is_adoption_fair,
          adopt_record())
  :: STEP(self.role == READING_LOG && has_majority(has_returned_log), merge_disk_log())
  :: STEP(self.role == CLAIMING && self.is_record_durable, start_serving())

  :: STEP(self.connection == ACCEPTED && self.mirrored_lsn < get_lsn(self.head), mirror_record())
  :: STEP(self.role == SERVING && self.committed != self.head && is_mirror_satisfied &&
          is_log_satisfied && are_local_logs_satisfied, commit_record())
  :: STEP(self.commit_state == AWAITING_LOG && has_logged_inherited_records,
          record_logged_inheritance())
  :: STEP(self.commit_state == AWAITING_RECORD && self.is_record_durable,
          self.commit_state = UNBLOCKED)
  :: STEP(self.has_stale_read && is_ownership_confirmed, check_read_reply())
  :: STEP(self.role == SERVING && self.is_record_durable && self.tail != self.record.checkpoint &&
          (self.connection == CLOSED || self.mirrored_lsn >= get_lsn(self.record.checkpoint)),
          free_journal())

  :: STEP(expects_mirror && (self.connection == CLOSED || partner.role == DOWN) && may_write_stale,
          write_stale())
  :: STEP(self.mirror_phase == WRITING_STALE && self.is_record_durable, drop_mirror())
  :: STEP(self.mirror_phase == WRITING_RESYNCING && self.is_record_durable,
          connect_mirror(CATCHING_UP, self.tail))
  :: STEP(self.connection == ACCEPTED && !self.is_mirror_required &&
          self.mirrored_lsn >= get_lsn(self.committed), self.is_mirror_required = true)
  :: STEP(self.mirror_phase == CATCHING_UP && self.is_mirror_required && may_write_in_sync &&
          self.mirrored_lsn >= get_lsn(self.record.committed), write_in_sync())
  :: STEP(self.mirror_phase == WRITING_IN_SYNC && self.is_record_durable, finish_resync())

#ifdef HAS_LOCAL_LOGS
  :: STEP(is_writing_local_log && next_local_slot < get_lsn(self.head), write_local_record())
  :: OPTIONAL_STEP(self.mirror_phase == MIRRORED && self.connection == ACCEPTED &&
                   !self.are_local_logs_required, self.are_local_logs_required = true)
  :: STEP(self.mirror_phase == MIRRORED && self.connection == ACCEPTED &&
          self.are_local_logs_required && !has_local_logs(self.record) && have_local_logs_caught_up,
          write_local_log_ids())
  :: STEP(self.mirror_phase == MIRRORED && has_local_logs(self.record) && self.is_record_durable &&
          self.is_logging, stop_disk_log())
  :: STEP(self.role == SERVING && can_release_local_logs, release_local_logs())
  :: FAULT(self.role != DOWN && self.local_log_id < 3, destroy_journal_device())
#endif

  // Hosts. A read that arrives while the controller has every acknowledged record cannot be stale.
  :: OPTIONAL_STEP(self.role == SERVING && write_count < MAX_WRITES, write_count++; append_record())
  :: OPTIONAL_STEP(self.role == SERVING && !self.has_stale_read &&
                   !is_prefix(acknowledged, self.head), self.has_stale_read = true)

  :: OPTIONAL_STEP(self.role == SERVING && checkpoint_count < MAX_CHECKPOINTS,
                   checkpoint_count++; write_checkpoint())
  :: OPTIONAL_STEP(self.role == SERVING && self.mirror_phase == UNMIRRORED &&
                   partner.role == STANDBY && resync_count < MAX_RESYNCS,
                   resync_count++; write_resyncing())
  // Planned takeover and giveback.
  :: OPTIONAL_STEP(self.mirror_phase == MIRRORED && self.committed == self.head &&
                   self.epoch <= MAX_HANDOVER_EPOCH, end_epoch())
  :: OPTIONAL_STEP(self.role == DOWN, self.role = STANDBY)
#ifdef CHECK_SYNC_CHANGE
  :: OPTIONAL_STEP(self.role == DOWN, self.has_sync = !self.has_sync)
#endif

  :: FAULT(self.role != DOWN, crash_controller())
  :: FAULT(self.role != DOWN, lose_power(1))
#ifdef HAS_REPLACEMENTS
  :: FAULT(partner.connection == ACCEPTED, partner.has_replaced_mirror = true; lose_power(1))
#endif
  :: FAULT(self.head != self.tail, lose_power(get_lsn(self.head)))
  :: FAULT(self.connection != CLOSED || self.partner_head != 0, cut_link())
#ifdef CHECK_SERVICE
  // A one-way partition, which for the safety properties is only a delay. The mirror times out
  // first. Once the shelf connections have timed out too, the controller is equivalent to a dead one.
  :: FAULT(self.mirror_phase == MIRRORED, self.is_input_lost = true; cut_link())
  :: STEP(self.is_input_lost, self.is_input_lost = false; crash_controller())
#endif
  od
}

// The requests of controller c to shelf s, and its mailbox reads that shelf s does not answer.
proctype run_shelf_requests(bit c; byte s) {
end:
  do
  :: STEP(has_epoch(self) && shelf.epoch < self.epoch, reserve_shelf())
  :: STEP(has_epoch(self) && shelf.epoch >= self.epoch && !holds_reservation, handle_conflict())
  :: STEP(is_admitted && self.record.epoch == self.epoch && !session.has_latest_record,
          write_mailbox())
  :: STEP(is_admitted && self.role == READING_LOG && self.is_record_durable &&
          !session.has_returned_log, read_log_disk())
  :: STEP(is_admitted && self.is_logging && next_log_slot < get_lsn(self.head), write_log_record())
  :: STEP(is_admitted && self.has_stale_read && !session.has_confirmed_read,
          session.has_confirmed_read = true)

#ifdef HAS_LOCAL_LOGS
  :: STEP(self.role == STANDBY && can_read_mailbox && !self.is_indexed &&
          newest_reply.mirror_state == IN_SYNC && names_local_log(newest_reply) &&
          !has_current_journal_id(c, newest_reply), restore_journal(newest_reply))
#endif
  :: STEP(self.role == STANDBY && partner.connection == OFFERED && can_read_mailbox,
          accept_or_refuse_mirror())
  :: STEP(!has_epoch(partner) && can_start_takeover(false), start_takeover(false))
  :: OPTIONAL_STEP(!has_epoch(partner) && can_start_from_disk_log, start_takeover(true))
#ifdef CHECK_SERVICE
  // A retry preempts the partner's takeover. For the safety properties, that is a false alarm.
  // The last two epochs are kept for the takeovers that then restore service.
  :: STEP(self.has_short_backoff && has_epoch(partner) && partner.role != SERVING &&
          next_epoch <= MAX_EPOCH - 2 && can_start_takeover(false),
          check_preemption(); start_takeover(false))
#endif

  // False alarms: the partner is running or frozen, and continues with its own epoch.
  :: FAULT(has_epoch(partner) && can_start_takeover(false), start_takeover(false))
  :: FAULT(has_epoch(partner) && can_start_from_disk_log, start_takeover(true))
  :: FAULT(c == 0 && shelf_loss_count < MAX_SHELF_LOSSES, erase_shelf())
  od
}

// Controller 0 serves epoch 1 in sync.
inline create_pool() {
  for (k : 0 .. 1) {
    controllers[k].journal_id = k;
    controllers[k].retained_journal_id = NO_JOURNAL;
    controllers[k].has_sync = INITIAL_SYNC;
    controllers[k].epoch = 1;
    controllers[k].is_indexed = true;
    controllers[k].tail = 1;
    controllers[k].head = 1;
    controllers[k].committed = 1
  }
  last_journal_id = 1;
  acknowledged = 1;
  latest_epoch = 1;
  written_epochs[0] = 1 << 1;
  controllers[1].role = STANDBY;
  controllers[1].mirror_phase = UNMIRRORED;
  controllers[0].role = SERVING;
  controllers[0].mirror_phase = MIRRORED;
  controllers[0].connection = ACCEPTED;
  controllers[0].is_mirror_required = true;
  controllers[0].mirrored_lsn = 1;
  controllers[0].is_record_durable = true;
  controllers[0].is_logging = INITIAL_SYNC;
  controllers[0].record.is_log_complete = INITIAL_SYNC;
#ifdef HAS_LOCAL_LOGS
  controllers[0].is_logging = false;
  controllers[0].record.is_log_complete = false;
  controllers[0].record.first_local_log_id = 1;
  controllers[0].record.second_local_log_id = 1;
  controllers[0].are_local_logs_required = true;
  controllers[0].partner_local_lsn = 1;
  for (k : 0 .. 1) {
    controllers[k].local_log_id = 1;
    controllers[k].local_lsn = 1
  }
#endif
  controllers[0].record.epoch = 1;
  controllers[0].record.takeover_epoch = 1;
  controllers[0].record.version = 1;
  controllers[0].record.mirror_state = IN_SYNC;
  controllers[0].record.partner_journal_id = 1;
  controllers[0].record.committed = 1;
  controllers[0].record.checkpoint = 1;
  for (k : 0 .. 2) {
    shelves[k].epoch = 1;
    copy_record(shelves[k].record, controllers[0].record);
    shelves[k].sessions[0].vote = VOTING;
    shelves[k].sessions[0].has_latest_record = true
  }
}

init {
  d_step { create_pool(); skip }
  atomic {
    run run_controller(0);
    run run_controller(1);
    run run_shelf_requests(0, 0); run run_shelf_requests(0, 1); run run_shelf_requests(0, 2);
    run run_shelf_requests(1, 0); run run_shelf_requests(1, 1); run run_shelf_requests(1, 2)
  }
#ifdef CHECK_SERVICE
  // From any state, the mandatory steps alone must end with the pool in service.
  is_environment_stopped = true;
  timeout;
  d_step { check_service() }
#endif
}
