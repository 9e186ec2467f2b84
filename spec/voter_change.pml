// Moving a quorum shelf to another machine, while the previous machine keeps running and each
// controller's cluster file names either one. Counterparts: Mailbox::revoke_earlier_voters() and
// the repairs in src/ha/mailbox/mailbox.cc, and find_mailbox_quorum(). See README.md.

#define ORDER(epoch, version) (((epoch) - 1) * MAX_VERSIONS + (version))

typedef Record {
  byte order;           // Of (epoch, version). 0 if the machine has no record.
  int history;          // Bit i is set if the record descends from that of order i.
  byte known_order[3]   // MailboxRecord.shelf_versions
}

typedef Machine {
  byte epoch;
  Record record
}

mtype = { UNRESERVED, RESERVED, VOTING };

typedef Session {
  byte machine_index;
  mtype state = UNRESERVED;
  byte held_order;  // Until the adoption.
  byte acknowledged_version;
  byte repair_version
}

typedef Controller {
  byte epoch;
  byte version;
  bool has_adopted;
  byte known_order[3];  // In its journal, which a restart may lose.
  Record record;
  Session sessions[3]
}

// Machines s and s + 3 serve shelf index s. The latter starts empty.
Machine machines[3 + MAX_MOVED_SHELVES];
Controller controllers[2];
byte last_epoch = 1;
int chosen_history = 1 << 1;
bool one_history = true;
hidden byte k;

#define self controllers[c]
#define session self.sessions[s]
#define machine machines[session.machine_index]
#define can_vote(i, held) (held != 0 && held >= self.known_order[i])
#define is_elector(i) (self.sessions[i].state == RESERVED && can_vote(i, self.sessions[i].held_order))
#define has_acknowledged(i, version) (self.sessions[i].acknowledged_version >= version)
#define has_majority(version) \
  (has_acknowledged(0, version) + has_acknowledged(1, version) + has_acknowledged(2, version) >= 2)

inline copy_record(target, source) {
  target.order = source.order;
  target.history = source.history;
  for (k : 0 .. 2) { target.known_order[k] = source.known_order[k] }
}

inline raise_known_order(i, bound) {
  self.known_order[i] = (bound > self.known_order[i] -> bound : self.known_order[i])
}

// Bit i of moved_mask is set if the cluster file names the second machine of shelf i.
inline start_epoch(moved_mask) {
  last_epoch++;
  self.epoch = last_epoch;
  self.version = 0;
  self.has_adopted = false;
  self.record.order = 0;
  self.record.history = 0;
  for (k : 0 .. 2) {
    self.known_order[k] = 0;
    self.record.known_order[k] = 0;
    self.sessions[k].machine_index = k + 3 * ((moved_mask >> k) & 1);
    self.sessions[k].state = UNRESERVED;
    self.sessions[k].held_order = 0;
    self.sessions[k].acknowledged_version = 0;
    self.sessions[k].repair_version = 0
  }
}

inline reserve_shelf() {
  machine.epoch = self.epoch;
  session.state = RESERVED;
  if
  :: self.has_adopted && can_vote(s, machine.record.order) -> session.state = VOTING
  :: !self.has_adopted ->
     session.held_order = machine.record.order;
     for (k : 0 .. 2) { raise_known_order(k, machine.record.known_order[k]) }
     raise_known_order(s, machine.record.order);
     if
     :: machine.record.order > self.record.order -> copy_record(self.record, machine.record)
     :: else
     fi
  :: else
  fi
}

inline adopt_record() {
  self.has_adopted = true;
  for (k : 0 .. 2) {
    self.sessions[k].state = (is_elector(k) -> VOTING : self.sessions[k].state);
    self.sessions[k].held_order = 0
  }
}

inline update_record() {
  self.version++;
  self.record.order = ORDER(self.epoch, self.version);
  self.record.history = self.record.history | (1 << self.record.order);
  for (k : 0 .. 2) {
    if
    :: self.sessions[k].state == RESERVED && self.sessions[k].repair_version == 0 ->
       self.sessions[k].repair_version = self.version;
#ifndef SKIP_VOTER_REVOCATION
       raise_known_order(k, self.record.order);
#endif
#ifdef SKIP_REPAIR_MAJORITY
       self.sessions[k].state = VOTING
#endif
    :: else
    fi;
    self.record.known_order[k] = self.known_order[k]
  }
}

inline write_mailbox() {
  copy_record(machine.record, self.record);
  session.acknowledged_version = self.version;
  raise_known_order(s, self.record.order);
  if
  :: has_majority(self.version) ->
     one_history = ((chosen_history & self.record.history) == chosen_history ||
                    (chosen_history & self.record.history) == self.record.history);
     assert(one_history);
     chosen_history = chosen_history | self.record.history
  :: else
  fi;
  for (k : 0 .. 2) {
    if
    :: self.sessions[k].repair_version != 0 && has_majority(self.sessions[k].repair_version) ->
       self.sessions[k].state = VOTING;
       self.sessions[k].repair_version = 0
    :: else
    fi
  }
}

proctype Connection(byte c; byte s) {
end:
  do
  :: d_step { session.state == UNRESERVED && machine.epoch < self.epoch -> reserve_shelf() }
  :: d_step {
       session.state == VOTING && machine.epoch == self.epoch &&
       session.acknowledged_version < self.version -> write_mailbox(); skip
     }
  od
}

#define can_start(moved_mask) (last_epoch < MAX_EPOCH && moved_mask < (1 << MAX_MOVED_SHELVES))

proctype Proposer(byte c) {
end:
  do
  :: d_step { can_start(0) -> start_epoch(0); skip }
  :: d_step { can_start(1) -> start_epoch(1); skip }
  :: d_step { can_start(2) -> start_epoch(2); skip }
  :: d_step { can_start(3) -> start_epoch(3); skip }
  :: d_step {
       !self.has_adopted && is_elector(0) + is_elector(1) + is_elector(2) >= 2 -> adopt_record(); skip
     }
  :: d_step { self.has_adopted && self.version < MAX_VERSIONS -> update_record(); skip }
  od
}

// All three first machines hold the record of epoch 1, whose owner has stopped.
init {
  byte index;
  atomic {
    for (index : 0 .. 2) {
      machines[index].epoch = 1;
      machines[index].record.order = 1;
      machines[index].record.history = chosen_history;
      run Connection(0, index);
      run Connection(1, index)
    }
    run Proposer(0);
    run Proposer(1)
  }
}
