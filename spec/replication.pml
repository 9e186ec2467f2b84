// Commits, checkpoints and mirror states: src/ha/mirror/replicator.cc, src/ha/mirror/mirror_receiver.cc and
// src/ha/mirror/disk_log_writer.cc.

#define get_log_start(record) get_max(record.disk_log_start, record.checkpoint)
#define must_complete_log \
  (self.has_sync && !self.record.is_log_complete && !names_local_log(self.record))
#define get_logged_lsn(s) shelves[s].sessions[c].logged_lsn
#define get_pair_lsn(a, b) \
  (get_logged_lsn(a) < get_logged_lsn(b) -> get_logged_lsn(a) : get_logged_lsn(b))
// A shelf that is behind skips what the other two have made durable, and so starts a new part.
#ifdef SKIP_GROUP_RESEND
#define skipped_lsn get_max(get_logged_lsn((s + 1) % 3), get_logged_lsn((s + 2) % 3))
#else
#define skipped_lsn get_pair_lsn((s + 1) % 3, (s + 2) % 3)
#endif
#define next_log_slot get_max(get_max(session.logged_lsn, skipped_lsn), get_lsn(self.committed))

inline write_log_record() {
  check_shelf_write();
  erase_records(shelf.log, get_lsn(self.tail));
  session.logged_lsn = next_log_slot + 1;
  shelf.log.slots[session.logged_lsn - 1] = self.journal.slots[session.logged_lsn - 1];
  check_log_copies()
}

#define next_commit_lsn (get_lsn(self.committed) + 1)
#ifdef SKIP_MIRROR_WAIT
#define is_mirror_satisfied true
#else
#define is_mirror_satisfied (!self.is_mirror_required || self.mirrored_lsn >= next_commit_lsn)
#endif
#ifdef SKIP_DISK_LOG_WAIT
#define is_log_required (self.is_logging && self.mirror_phase != MIRRORED)
#else
#define is_log_required self.is_logging
#endif
#define is_log_satisfied (self.commit_state == UNBLOCKED && \
  (!is_log_required || has_majority(logged_lsn >= next_commit_lsn)))

#define has_logged_inherited_records \
  (get_lsn(self.committed) >= get_lsn(self.record.committed) || \
   has_majority(logged_lsn >= get_lsn(self.record.committed)))
#define may_write_in_sync \
  (!self.has_sync || (self.commit_state == UNBLOCKED && has_logged_inherited_records && \
                      self.record.is_log_complete))

inline record_logged_inheritance() {
  self.commit_state = AWAITING_RECORD;
  clear_fallback();
  if
  :: must_complete_log -> self.record.is_log_complete = true; clear_local_logs()
  :: else
  fi;
  update_record()
}

inline commit_record() {
  self.committed = self.journal.slots[next_commit_lsn - 1];
  check_commit()
}

#ifdef HAS_REPLACEMENTS
#define is_mirror_answering (self.connection == ACCEPTED || self.has_replaced_mirror)
#else
#define is_mirror_answering (self.connection == ACCEPTED)
#endif
#ifdef SKIP_SHELF_READ_CHECK
#define can_mirror_confirm_ownership true
#else
#define can_mirror_confirm_ownership (self.mirror_phase == MIRRORED && !self.is_logging)
#endif
#ifdef SKIP_READ_OWNERSHIP_CHECK
#define is_ownership_confirmed true
#else
#define is_ownership_confirmed \
  ((can_mirror_confirm_ownership && is_mirror_answering) || has_majority(has_confirmed_read))
#endif

inline write_checkpoint() {
  self.record.checkpoint = self.committed;
  update_record();
  if
  :: self.committed == self.head -> advance_repairs(AWAITING_CHECKPOINT, AWAITING_MAJORITY)
  :: else
  fi
}

inline free_journal() {
  self.tail = self.record.checkpoint;
  erase_records(self.journal, get_lsn(self.tail))
}

#ifdef SKIP_ANSWERS_BEFORE_STALE
#define may_write_stale true
#else
#define may_write_stale (!self.is_input_lost)
#endif

inline write_stale() {
  self.connection = CLOSED;
  self.mirror_phase = WRITING_STALE;
  end_local_logs();
  if
  :: !self.is_logging ->
     self.is_logging = true;
     self.record.disk_log_start = self.committed
  :: else
  fi;
#ifndef SKIP_STALE_MAILBOX_WRITE
  self.record.mirror_state = STALE;
  update_record()
#endif
}

inline drop_mirror() {
  self.mirror_phase = UNMIRRORED;
  self.is_mirror_required = false;
  forget_local_logs();
  self.mirrored_lsn = 0
}

inline write_resyncing() {
  self.mirror_phase = WRITING_RESYNCING;
  self.record.mirror_state = RESYNCING;
  last_journal_id++;
  self.record.partner_journal_id = last_journal_id;
  update_record()
}

inline connect_mirror(phase, start) {
  self.mirror_phase = phase;
  self.connection = OFFERED;
  self.mirrored_lsn = get_lsn(start)
}

// Runs on the controller that receives the mirror connection.
inline accept_or_refuse_mirror() {
  if
  :: newest_reply.epoch != partner.epoch ||
     newest_reply.partner_journal_id != partner.record.partner_journal_id ->
     partner.connection = CLOSED
  :: else ->
     if
     :: partner.mirror_phase == CATCHING_UP && newest_reply.mirror_state == RESYNCING ->
        partner.connection = ACCEPTED;
#ifndef SKIP_RETAINED_JOURNAL_ID
        self.retained_journal_id =
          (names_journal(newest_reply, self.journal_id) -> self.journal_id
           : (names_journal(newest_reply, self.retained_journal_id) -> self.retained_journal_id
                                                                    : NO_JOURNAL));
#endif
        self.journal_id = partner.record.partner_journal_id;
        self.is_indexed = true;
        self.tail = partner.tail;
        self.head = partner.tail;
        self.committed = partner.tail;
        start_local_logs()
     :: partner.mirror_phase == MIRRORED && newest_reply.mirror_state == IN_SYNC &&
        self.is_indexed && self.journal_id == partner.record.partner_journal_id &&
        self.head == partner.record.disk_log_start ->
        partner.connection = ACCEPTED;
        start_local_logs()
     :: else -> partner.connection = CLOSED
     fi
  fi
}

inline mirror_record() {
  partner.tail = get_max(partner.tail, self.tail);
  erase_records(partner.journal, get_lsn(partner.tail));
  partner.head = self.journal.slots[self.mirrored_lsn];
  partner.journal.slots[self.mirrored_lsn] = partner.head;
  chain = (is_prefix(self.committed, partner.head) -> self.committed : partner.tail);
  partner.committed = get_max(partner.committed, chain);
  self.mirrored_lsn++
}

inline write_in_sync() {
  self.mirror_phase = WRITING_IN_SYNC;
  self.record.mirror_state = IN_SYNC;
  clear_fallback();
  update_record()
}

inline finish_resync() {
  self.mirror_phase = MIRRORED;
  self.commit_state = UNBLOCKED;
  if
  :: !self.has_sync -> stop_disk_log()
  :: else
  fi
}

inline stop_disk_log() {
  self.is_logging = false;
  for (k : 0 .. 2) { shelves[k].sessions[c].logged_lsn = 0 }
}
