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
                                   : record.owner == c || is_from_disk_log))

// A chain without the committed position belongs to an abandoned epoch, however high that is.
#define get_rank(p) (is_prefix(self.record.committed, p) << 13 | \
  (can_use_fallback && is_prefix(self.record.fallback_committed, p)) << 12 | (p))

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
     (partner.committed == partner.head || !newest_reply.is_log_complete) ->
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

// Has the same requirements as update_fallback().
inline update_log_parts() {
  chain = (self.record.mirror_state != IN_SYNC || self.record.is_log_complete
             -> self.record.earlier_log_starts | 1 << get_lsn(self.record.disk_log_start) : 0);
  chain = (chain | self.has_sync) & (1 << get_lsn(self.committed)) - 1;
  self.record.earlier_log_starts = (self.committed == self.record.checkpoint -> 0 : chain);
  self.record.is_log_complete =
    self.has_sync && (self.record.is_log_complete || self.head == self.record.checkpoint);
  self.record.disk_log_start = self.committed
}

// Step 5.
inline write_ownership_record() {
  if
  :: self.record.mirror_state != IN_SYNC -> self.committed = get_log_start(self.record)
  :: self.record.mirror_state == IN_SYNC && self.partner_head == self.head ->
     self.committed = self.head
  :: else ->
     self.committed = get_max(self.record.committed, self.committed)
  fi;
  self.role = CLAIMING;
  if
#ifdef SKIP_MAILBOX_WRITE_BACK
  :: self.record.owner == c && self.record.mirror_state != IN_SYNC -> self.is_record_durable = true
#endif
  :: else ->
     update_fallback();
     update_log_parts();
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

// Adds to found_lsns each part before disk_log_start of which ring has every record.
inline find_earlier_parts(ring, is_readable) {
  part_lsns = 0;
  is_part_intact = true;
  for (k : get_lsn(self.tail) .. get_lsn(self.record.disk_log_start) - 1) {
    part_lsns = part_lsns | 1 << k;
    is_part_intact = is_part_intact && (is_readable) && ring.slots[k] != 0 &&
                     is_prefix(ring.slots[k], self.record.disk_log_start);
    if
    :: k + 1 == get_lsn(self.record.disk_log_start) ||
       self.record.earlier_log_starts >> (k + 1) & 1 ->
       self.found_lsns = self.found_lsns | (is_part_intact -> part_lsns : 0);
       part_lsns = 0;
       is_part_intact = true
    :: else
    fi
  }
}

// The start of step 4.
inline recover_journal() {
  if
  :: self.is_indexed && has_current_journal_id(c, self.record) &&
     journal_contains(self.record.checkpoint)
  :: else ->
     self.is_indexed = false;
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
     chain = get_log_start(self.record);
     self.newest_chain = (journal_contains(chain) -> self.head : chain);
     self.found_lsns = (1 << get_lsn(self.tail)) - 1;
     find_earlier_parts(self.journal, journal_contains(self.journal.slots[k]));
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
#ifndef SKIP_EARLIER_LOG_PARTS
  find_earlier_parts(shelf.log, self.record.earlier_log_starts & (2 << k) - 1);
#endif
  chain = get_log_start(self.record);
  follow_chain(shelf.log, chain);
  if
  :: get_rank(chain) > get_rank(self.newest_chain) -> self.newest_chain = chain
  :: else
  fi
}

// The end of step 4.
inline merge_disk_log() {
  if
  :: self.found_lsns + 1 == 1 << get_lsn(get_log_start(self.record)) ->
     self.head = self.newest_chain;
     if
     :: can_use_fallback && !journal_contains(self.record.committed) ->
        self.record.committed = self.record.fallback_committed
     :: else
     fi
  :: else
  fi;
  self.newest_chain = 0;
  self.found_lsns = 0;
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
