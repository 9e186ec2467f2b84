// journal.log = "controllers": src/journal/local_log.cc, src/ha/recovery/local_log_recovery.cc and
// the parts of src/ha/mirror/replicator.cc that switch between the logs.

#ifdef HAS_LOCAL_LOGS

#define has_local_logs(record) (record.first_local_log_id != 0)
#define names_local_log(record) \
  ((c == 0 -> record.first_local_log_id : record.second_local_log_id) == self.local_log_id)
#define are_local_logs_at(lsn) (self.local_lsn >= (lsn) && self.partner_local_lsn >= (lsn))
#ifdef SKIP_LOCAL_LOG_WAIT
#define are_local_logs_satisfied true
#else
#define are_local_logs_satisfied \
  (!self.are_local_logs_required || are_local_logs_at(get_lsn(self.committed) + 1))
#endif
#ifdef SKIP_LOCAL_LOG_CATCH_UP
#define have_local_logs_caught_up true
#else
#define have_local_logs_caught_up are_local_logs_at(get_lsn(self.committed))
#endif
#define is_writing_local_log (self.connection == ACCEPTED || partner.connection == ACCEPTED)
#define next_local_slot get_max(self.local_lsn, get_lsn(self.tail))

inline write_local_record() {
  erase_records(self.local_log, get_lsn(self.tail));
  self.local_lsn = next_local_slot + 1;
  self.local_log.slots[self.local_lsn - 1] = self.journal.slots[self.local_lsn - 1];
  if
  :: partner.connection == ACCEPTED -> partner.partner_local_lsn = self.local_lsn
  :: else
  fi
}

// Runs on the controller that has accepted the mirror connection.
inline start_local_logs() {
  self.local_lsn = get_lsn((has_local_logs(partner.record) && partner.mirror_phase == MIRRORED
                            -> self.head : self.tail));
  partner.local_lsn = self.local_lsn;
  partner.partner_local_lsn = self.local_lsn
}

inline forget_local_logs() {
  self.are_local_logs_required = false;
  self.partner_local_lsn = 0
}

inline clear_local_logs() {
  self.record.first_local_log_id = 0;
  self.record.second_local_log_id = 0;
  self.record.local_log_end = 0
}

inline write_local_log_ids() {
  self.record.first_local_log_id = controllers[0].local_log_id;
  self.record.second_local_log_id = controllers[1].local_log_id;
  self.record.is_log_complete = false;
  update_record()
}

// Call when the record stops being in_sync. The disk log has the commits after self.committed.
inline end_local_logs() {
  if
  :: has_local_logs(self.record) && self.record.mirror_state == IN_SYNC ->
     self.record.local_log_end = self.committed
  :: else
  fi
}

#define can_release_local_logs \
  (has_local_logs(self.record) && self.record.mirror_state != IN_SYNC && \
   self.record.fallback_committed == 0 && is_prefix(self.record.local_log_end, self.record.checkpoint))

inline release_local_logs() {
  clear_local_logs();
  self.record.is_log_complete = true;
  update_record()
}

#define get_restore_rank(record, p) \
  (is_prefix(record.committed, p) << 13 | is_prefix(record.local_log_end, p) << 12 | (p))

// Takes the better chain of the journal and the local log, and restores the journal's identity.
inline restore_journal(source) {
  if
  :: !self.is_indexed && has_local_logs(source) && names_local_log(source) ->
     records = source.checkpoint;
     follow_chain(self.journal, records);
     chain = source.checkpoint;
     follow_chain(self.local_log, chain);
     if
     :: get_restore_rank(source, chain) > get_restore_rank(source, records) ->
        for (k : get_lsn(source.checkpoint) .. get_lsn(chain) - 1) {
          self.journal.slots[k] = self.local_log.slots[k]
        }
     :: else
     fi;
     if
     :: source.mirror_state == IN_SYNC ->
        self.journal_id = (source.owner == c -> source.owner_journal_id : source.partner_journal_id)
     :: source.mirror_state != IN_SYNC && source.fallback_committed != 0 &&
        source.fallback_journal_id != ANY_JOURNAL ->
        self.retained_journal_id = source.fallback_journal_id
     :: else
     fi
  :: else
  fi
}

#else

#define has_local_logs(record) false
#define names_local_log(record) false
#define are_local_logs_satisfied true
#define start_local_logs() skip
#define forget_local_logs() skip
#define clear_local_logs() skip
#define end_local_logs() skip
#define restore_journal(record) skip

#endif
