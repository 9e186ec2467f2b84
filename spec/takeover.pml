// Taking a pool: src/ha/takeover.cc and src/ha/journal_recovery.cc. The step numbers are those of
// docs/takeover.md.

#define has_current_journal_id(controller_index, record) \
  (record.owner == controller_index \
     -> controllers[controller_index].journal_id == record.owner_journal_id \
     : record.mirror_state == IN_SYNC && \
       controllers[controller_index].journal_id == record.partner_journal_id)

#define is_takeover_allowed(record, is_from_disk_log) \
  (record.is_log_complete || \
   (record.mirror_state == IN_SYNC -> has_current_journal_id(c, record) \
                                   : record.owner == c || is_from_disk_log || has_local_logs(record)))

// A chain without the committed position belongs to an abandoned epoch, however high that is.
#define get_rank(p) (is_prefix(self.record.committed, p) << 13 | \
  is_prefix(get_log_start(self.record) | \
            (can_use_fallback -> self.record.fallback_committed : 0), p) << 12 | (p))

#ifdef SKIP_FALLBACK
#define can_use_fallback false
#elif defined(SKIP_FALLBACK_JOURNAL_CHECK)
#define can_use_fallback (self.record.fallback_committed != 0)
#else
#define can_use_fallback (self.record.fallback_committed != 0 && has_fallback_journal)
#endif

#define next_epoch \
  (get_max(self.epoch, get_max(shelves[(s + 1) % 3].epoch, shelves[(s + 2) % 3].epoch)) + 1)

// Steps 1 and 2.
inline start_takeover(is_from_disk_log) {
  partner.connection = CLOSED;
  self.role = RESERVING;
  self.has_short_backoff = false;
  self.epoch = next_epoch;
  self.observed_epoch = newest_reply.epoch;
  self.from_disk_log = is_from_disk_log;
  if
  :: partner.role == STANDBY && partner.is_indexed && newest_reply.mirror_state == IN_SYNC &&
     has_current_journal_id(1 - c, newest_reply) &&
     (partner.committed == partner.head ||
      (!newest_reply.is_log_complete && !has_local_logs(newest_reply))) ->
     self.partner_head = partner.head
  :: else
  fi
}

// Requires the adopted record, and that self.committed is the new start of the disk log.
inline update_fallback() {
  if
  :: self.committed == self.head -> clear_fallback()
  :: self.committed != self.head && self.record.mirror_state == IN_SYNC ->
     self.record.fallback_committed = self.record.committed;
     self.record.fallback_journal_id =
       (self.record.is_log_complete -> ANY_JOURNAL : self.record.owner_journal_id);
     self.record.second_fallback_journal_id =
       (self.record.is_log_complete -> ANY_JOURNAL : self.record.partner_journal_id)
  :: else ->
     if
     :: self.record.fallback_committed == 0 ->
        self.record.fallback_committed = self.record.committed;
        self.record.fallback_journal_id = ANY_JOURNAL;
        self.record.second_fallback_journal_id = ANY_JOURNAL
     :: else
     fi;
     self.record.blocks_commits = true
  fi
}

// Sets chain to the position up to which two log disks are known to hold the adopted disk log.
inline find_logged_end() {
  find_last_record(self.head);
  chain = get_log_start(self.record);
  if
  :: is_of_epoch(self.record.committed, self.record.takeover_epoch) ->
     chain = get_max(chain, self.record.committed)
  :: else
  fi;
  if
#ifdef SKIP_LOG_WRITE_BACK
  :: true -> chain = self.head
#else
  :: is_of_epoch(self.head, self.record.takeover_epoch) && durability_proofs & last_record ->
     chain = get_max(chain, self.head & ~last_record)
  :: else
#endif
  fi
}

// Step 5.
inline write_ownership_record() {
  find_logged_end();
  if
  :: self.record.mirror_state != IN_SYNC -> self.committed = chain
  :: self.record.mirror_state == IN_SYNC && self.partner_head == self.head ->
     self.committed = self.head
  :: else ->
     self.committed = get_max(get_max(self.record.committed, self.committed),
                              (self.record.is_log_complete -> chain : 0))
  fi;
  self.role = CLAIMING;
  if
#ifdef SKIP_MAILBOX_WRITE_BACK
  :: self.record.owner == c && self.record.mirror_state != IN_SYNC -> self.is_record_durable = true
#endif
  :: else ->
     update_fallback();
     self.record.is_log_complete =
       self.has_sync && (self.record.is_log_complete || self.head == self.record.checkpoint);
     if
     :: self.record.is_log_complete -> clear_local_logs()
     :: else
     fi;
     if
     :: self.partner_head != self.head || must_complete_log -> end_local_logs()
     :: else
     fi;
     self.record.disk_log_start = self.committed;
     self.record.takeover_epoch = self.epoch;
     if
     :: self.record.owner != c -> self.record.partner_journal_id = self.record.owner_journal_id
     :: else
     fi;
     self.record.owner = c;
     self.record.owner_journal_id = self.journal_id;
     self.record.mirror_state =
       (self.record.mirror_state == IN_SYNC && self.partner_head == self.head &&
        !must_complete_log -> IN_SYNC : STALE);
     self.record.committed = self.head;
     update_record()
  fi;
  self.partner_head = 0
}

inline claim_pool_unless_gap() {
  if
  :: journal_contains(self.record.committed) -> write_ownership_record()
  :: else -> check_gap(); end_epoch()
  fi
}

// Adds the records of ring after LSN first_lsn to found_positions.
inline collect_records(ring, first_lsn) {
  for (k : first_lsn .. MAX_LSN - 1) {
    find_last_record(ring.slots[k]);
    self.found_positions[bit_index] = ring.slots[k]
  }
}

// The start of step 4.
inline recover_journal() {
  if
  :: self.is_indexed && has_current_journal_id(c, self.record) &&
     journal_contains(self.record.checkpoint)
  :: else ->
     self.is_indexed = false;
     restore_journal(self.record);
     self.committed = 0;
     self.tail = self.record.checkpoint;
     self.head = self.record.checkpoint;
     follow_chain(self.journal, self.head)
  fi;
  if
  :: self.is_indexed || (self.record.mirror_state == IN_SYNC && !self.record.is_log_complete) ->
     claim_pool_unless_gap()
  :: else ->
     self.role = READING_LOG;
     collect_records(self.journal, get_lsn(self.tail));
     if
#ifndef SKIP_MAILBOX_WRITE_BACK
     :: self.record.mirror_state != IN_SYNC -> update_record()
#endif
     :: else -> self.is_record_durable = true
     fi
  fi
}

// The end of step 3.
inline adopt_record() {
  if
  :: self.record.epoch <= self.observed_epoch &&
     is_takeover_allowed(self.record, self.from_disk_log) ->
     self.observed_epoch = 0;
     self.from_disk_log = false;
     self.adopted_order = get_order(self.record);
     recover_journal()
  :: else -> end_epoch()
  fi
}

inline read_log_disk() {
  session.has_returned_log = true;
#ifdef SKIP_EARLIER_LOG_PARTS
  chain = get_log_start(self.record);
  collect_records(shelf.log, get_lsn(chain))
#else
  collect_records(shelf.log, get_lsn(self.tail))
#endif
}

// The end of step 4: adopts the best chain of which every record has been found.
inline merge_disk_log() {
  records = self.tail;
  self.head = self.tail;
  for (k : 1 .. POSITION_BIT_COUNT - 1) {
    chain = self.found_positions[k];
    records = records | (chain & 1 << k);
    if
    :: is_prefix(self.tail, chain) && is_prefix(chain, records) &&
       get_rank(chain) > get_rank(self.head) -> self.head = chain
    :: else
    fi
  }
  if
  :: can_use_fallback && !journal_contains(self.record.committed) ->
     self.record.committed = get_max(self.record.fallback_committed, get_log_start(self.record))
  :: else
  fi;
  clear_found_positions();
  for (k : 1 .. POSITION_BIT_COUNT) {
    chain = self.head & (1 << k) - 1;
    if
    :: chain > self.tail -> self.journal.slots[get_lsn(chain) - 1] = chain
    :: else
    fi
  }
  for (k : 0 .. 2) { shelves[k].sessions[c].has_returned_log = false }
  claim_pool_unless_gap()
}

// Steps 6 and 7.
inline start_serving() {
  self.role = SERVING;
  self.is_indexed = true;
  free_journal();
  if
  :: self.record.mirror_state == IN_SYNC ->
     self.is_mirror_required = true;
#ifdef HAS_LOCAL_LOGS
     self.are_local_logs_required = has_local_logs(self.record);
#endif
     connect_mirror(MIRRORED, self.head)
  :: else
  fi;
  self.is_logging = self.record.mirror_state != IN_SYNC || self.record.is_log_complete;
  self.committed = (must_complete_log -> self.tail : self.committed);
  self.commit_state = (must_complete_log || self.record.blocks_commits -> AWAITING_LOG : UNBLOCKED);
  preemption_count = 0;
  check_adopted_chain();
  check_commit()
}
