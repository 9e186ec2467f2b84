// Taking a pool: src/ha/takeover.cc and src/ha/journal_recovery.cc. The step numbers are those of
// docs/takeover.md.

#define has_current_journal_id(controller_index, record) \
  (record.owner == controller_index \
     -> controllers[controller_index].journal_id == record.owner_journal_id \
     : record.mirror_state == IN_SYNC && \
       controllers[controller_index].journal_id == record.partner_journal_id)

#define is_takeover_allowed(record, is_from_disk_log) \
  (record.mirror_state == IN_SYNC -> has_current_journal_id(c, record) \
                                  : record.owner == c || is_from_disk_log)

// A chain without the committed position belongs to an abandoned epoch, however high that is.
#define get_rank(p) (is_prefix(self.record.committed, p) << 12 | (p))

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
     has_current_journal_id(1 - c, newest_reply) -> self.partner_head = partner.head
  :: else
  fi
}

// Requires the mirror state and the committed position of the adopted record.
inline update_fallback() {
  if
  :: self.committed == self.head -> clear_fallback()
  :: self.committed != self.head &&
     (self.record.mirror_state == IN_SYNC || self.record.fallback_committed == 0) ->
     self.record.fallback_committed = self.record.committed;
     self.record.fallback_journal_id =
       (self.record.mirror_state == IN_SYNC -> self.record.partner_journal_id : ANY_JOURNAL)
  :: else
  fi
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
     if
     :: self.record.owner != c -> self.record.partner_journal_id = self.record.owner_journal_id
     :: else
     fi;
     self.record.owner = c;
     self.record.owner_journal_id = self.journal_id;
     update_fallback();
     self.record.mirror_state =
       (self.record.mirror_state == IN_SYNC && self.partner_head == self.head -> IN_SYNC : STALE);
     self.record.disk_log_start = self.committed;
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
  :: self.is_indexed || self.record.mirror_state == IN_SYNC -> claim_pool_unless_gap()
  :: else ->
     self.role = READING_LOG;
     self.newest_chain = self.head;
#ifdef SKIP_MAILBOX_WRITE_BACK
     self.is_record_durable = true
#else
     update_record()
#endif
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
  chain = get_log_start(self.record);
  follow_chain(shelf.log, chain);
  self.read_records = self.read_records | chain;
  if
  :: journal_contains(get_log_start(self.record)) &&
     get_rank(chain) > get_rank(self.newest_chain) ->
     self.newest_chain = chain
  :: else
  fi
}

// The end of step 4.
inline merge_disk_log() {
  self.head = self.newest_chain;
  self.newest_chain = 0;
  if
  :: (self.head | self.read_records) == self.head && can_use_fallback &&
     !journal_contains(self.record.committed) ->
     self.record.committed = self.record.fallback_committed
  :: else
  fi;
  self.read_records = 0;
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

// Step 6.
inline start_serving() {
  self.role = SERVING;
  self.is_indexed = true;
  free_journal();
  if
  :: self.record.mirror_state == IN_SYNC ->
     self.is_mirror_required = true;
     connect_mirror(MIRRORED, self.head)
  :: else -> self.is_logging = true
  fi;
  preemption_count = 0;
  check_adopted_chain();
  check_commit()
}
