// Reservations and the mailbox: src/shelf/server, src/ha/mailbox/mailbox.cc and src/ha/mailbox/mailbox_quorum.cc.

#define holds_reservation (shelf.epoch == self.epoch && shelf.holder == c)
#ifdef SKIP_SHELF_EPOCH_CHECK
#define is_admitted (session.vote == VOTING)
#else
#define is_admitted (session.vote == VOTING && holds_reservation)
#endif

// A shelf that comes back empty forgets its reservation, so two replies prove a majority only if
// both reservations held at the same time.
#ifdef SKIP_RESERVATION_CONFIRMATION
#define is_majority_confirmed has_majority(vote == VOTING)
#else
#define confirms_reservation(s) \
  (shelves[s].sessions[c].vote == VOTING && shelves[s].holder == c)
#define is_majority_confirmed \
  (confirms_reservation(0) + confirms_reservation(1) + confirms_reservation(2) >= 2)
#endif

// A mailbox read without a reservation, answered by the two shelves other than s.
#define first_reply shelves[(s + 1) % 3].record
#define second_reply shelves[(s + 2) % 3].record
#define can_read_mailbox (first_reply.version != 0 && second_reply.version != 0)
#define newest_reply \
  shelves[(s + (get_order(first_reply) > get_order(second_reply) -> 1 : 2)) % 3].record

inline clear_found_positions() {
  for (k : 0 .. POSITION_BIT_COUNT - 1) { self.found_positions[k] = 0 }
}

inline end_epoch() {
  self.role = STANDBY;
  copy_record(self.record, empty_record);
  self.is_record_durable = false;
  self.from_disk_log = false;
  self.is_logging = false;
  self.is_mirror_required = false;
#ifdef HAS_LOCAL_LOGS
  self.are_local_logs_required = false;
  self.partner_local_lsn = 0;
#endif
  self.has_stale_read = false;
#ifdef HAS_REPLACEMENTS
  self.has_replaced_mirror = false;
#endif
  self.observed_epoch = 0;
  self.connection = CLOSED;
  self.mirrored_lsn = 0;
  self.mirror_phase = UNMIRRORED;
  self.adopted_order = 0;
  self.partner_head = 0;
  clear_found_positions();
  self.commit_state = UNBLOCKED;
  if
  :: !self.is_indexed -> self.tail = 0; self.head = 0; self.committed = 0
  :: else
  fi;
  for (k : 0 .. 2) {
    shelves[k].holder = (shelves[k].holder == c -> NO_HOLDER : shelves[k].holder);
    shelves[k].sessions[c].vote = UNRESERVED;
    shelves[k].sessions[c].has_latest_record = false;
    shelves[k].sessions[c].has_returned_log = false;
    shelves[k].sessions[c].has_confirmed_read = false;
    shelves[k].sessions[c].logged_lsn = 0
  }
}

// In the model, a backoff that has doubled once outlasts a takeover.
inline handle_conflict() {
#ifdef SKIP_BACKOFF_DOUBLING
  self.has_short_backoff = true;
#elif defined(CHECK_SERVICE)
  self.has_short_backoff = (self.role == SERVING);
#endif
  self.epoch = shelf.epoch;
  end_epoch()
}

// The prepare phase. Also runs when a shelf has come back empty.
inline reserve_shelf() {
  shelf.epoch = self.epoch;
  shelf.holder = c;
  session.vote = (shelf.record.version != 0 -> VOTING : AWAITING_CHECKPOINT);
  session.logged_lsn = 0;
  if
  :: self.role == RESERVING && get_order(shelf.record) > get_order(self.record) ->
     copy_record(self.record, shelf.record)
  :: self.adopted_order != 0 && get_order(shelf.record) > self.adopted_order -> end_epoch()
  :: else
  fi
}

// Starts the accept phase for self.record.
inline update_record() {
  self.record.version = (self.record.epoch == self.epoch -> self.record.version + 1 : 1);
  self.record.epoch = self.epoch;
  if
  :: self.role == SERVING && get_lsn(self.committed) >= get_lsn(self.record.committed) ->
     self.record.committed = self.committed;
     clear_fallback()
  :: else
  fi;
  self.is_record_durable = false;
  for (k : 0 .. 2) { shelves[k].sessions[c].has_latest_record = false }
}

inline advance_repairs(old_vote, new_vote) {
  for (k : 0 .. 2) {
    if
    :: shelves[k].sessions[c].vote == old_vote -> shelves[k].sessions[c].vote = new_vote
    :: else
    fi
  }
}

inline write_mailbox() {
  check_shelf_write();
  copy_record(shelf.record, self.record);
  session.has_latest_record = true;
  if
  :: has_majority(has_latest_record) ->
     self.is_record_durable = true;
     self.adopted_order = 0;
     advance_repairs(AWAITING_MAJORITY, VOTING)
  :: else
  fi;
  check_log_copies()
}
