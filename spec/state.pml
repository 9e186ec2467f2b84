// The state of one pool, and the operations on journal positions, rings and mailbox records.

// A position is the set of records in the chain that ends there, one bit per record. Bits ascend by
// (epoch, LSN), so the greater position is the newer chain and a subset is a prefix.
// Bit 0 is a record that the initial checkpoint covers.
#define POSITION_BIT_COUNT (1 + MAX_EPOCH * MAX_WRITES)
#define MAX_LSN (1 + MAX_WRITES)
#if POSITION_BIT_COUNT <= 8
#define Position byte
#elif POSITION_BIT_COUNT <= 12
#define Position short
#else
#error "MAX_EPOCH * MAX_WRITES must not exceed 11"
#endif
#define count_low_bits(p) (((p) & 1) + ((p) >> 1 & 1) + ((p) >> 2 & 1) + ((p) >> 3 & 1))
#define get_lsn(p) (count_low_bits(p) + count_low_bits((p) >> 4) + count_low_bits((p) >> 8))
#define get_epoch_shift(epoch) (1 + ((epoch) - 1) * MAX_WRITES)
#define is_prefix(prefix, chain) (((prefix) & (chain)) == (prefix))
#define is_of_epoch(p, epoch) ((p) >> get_epoch_shift(epoch) != 0)
#define get_max(a, b) ((a) > (b) -> (a) : (b))

// slots[i] is the position of the record with LSN i + 1, or 0. As in the real rings, records of an
// abandoned chain stay until they are overwritten.
typedef Ring { Position slots[MAX_LSN] }

#define STALE 0
#define RESYNCING 1
#define IN_SYNC 2

typedef Record {
  unsigned epoch : 3;
  unsigned version : 5;  // 0 on an empty shelf.
  bit owner;
  unsigned mirror_state : 2;
  unsigned owner_journal_id : 4;
  unsigned partner_journal_id : 4;
  unsigned fallback_journal_id : 4;
  unsigned second_fallback_journal_id : 4;
  bit blocks_commits;
  bit is_log_complete;
  unsigned takeover_epoch : 3;
  Position disk_log_start;
  Position committed;
  Position checkpoint;
#ifdef HAS_LOCAL_LOGS
  unsigned first_local_log_id : 2;  // Of controller 0. Both are 0 unless the record relies on them.
  unsigned second_local_log_id : 2;
  Position local_log_end;
#endif
  Position fallback_committed  // 0 if the record has no fallback.
}
#define NO_JOURNAL 14
#define ANY_JOURNAL 15
#define get_order(record) (record.epoch * 32 + record.version)

#define UNRESERVED 0
#define AWAITING_CHECKPOINT 1  // The shelf was empty when it was reserved.
#define AWAITING_MAJORITY 2    // The checkpoint that repairs it is being written.
#define VOTING 3

// What one controller knows about one shelf. Stored in the Shelf, so that sorting moves both.
typedef Session {
  unsigned vote : 2;
  bit has_latest_record;
  bit has_returned_log;
  bit has_confirmed_read;
  unsigned logged_lsn : 3
}

#define NO_HOLDER 2

typedef Shelf {
  unsigned epoch : 3;
  unsigned holder : 2;  // NO_HOLDER once the holder has left the epoch.
  Record record;
  Ring log;
  Session sessions[2]
}

mtype:Role = { DOWN, STANDBY, RESERVING, READING_LOG, CLAIMING, SERVING }
mtype:MirrorPhase = { UNMIRRORED, WRITING_RESYNCING, CATCHING_UP, WRITING_IN_SYNC, MIRRORED,
                      WRITING_STALE }

#define UNBLOCKED 0
#define AWAITING_LOG 1
#define AWAITING_RECORD 2

#define CLOSED 0
#define OFFERED 1
#define ACCEPTED 2

typedef Controller {
  // These survive a crash.
  Ring journal;
  unsigned journal_id : 4;
  unsigned retained_journal_id : 4;
  bit has_sync;  // The setting journal.sync.
#ifdef HAS_LOCAL_LOGS
  Ring local_log;  // It and its ID also survive a power loss.
  unsigned local_log_id : 2;
  unsigned local_lsn : 3;          // Durable in local_log, while that is being written.
  unsigned partner_local_lsn : 3;  // As acknowledged on the mirror connection.
  bit are_local_logs_required;
#endif

  // These survive the end of an epoch.
  unsigned epoch : 3;  // The highest that this process has seen.
  bit is_indexed;
  bit is_input_lost;      // It can send but not receive.
  bit has_short_backoff;  // Its next attempt can start before the partner's takeover ends.
  mtype:Role role;
  Position tail;
  Position head;
  Position committed;

  // These belong to one epoch.
  Record record;
  bit is_record_durable;
  bit from_disk_log;
  bit is_logging;
  bit is_mirror_required;
  bit has_stale_read;
#ifdef HAS_REPLACEMENTS
  bit has_replaced_mirror;  // The mirror's process still answers, but another machine has its role.
#endif
  unsigned commit_state : 2;
  unsigned observed_epoch : 3;
  unsigned connection : 2;  // The mirror connection from this controller.
  unsigned mirrored_lsn : 3;
  mtype:MirrorPhase mirror_phase;
  byte adopted_order;     // 0 once a record of this epoch has a majority.
  Position partner_head;  // From the heartbeat of a partner that can remain the mirror, or 0.
  // By bit: the position of each record in the journal and the log disks read so far, or 0.
  Position found_positions[POSITION_BIT_COUNT]
}

Shelf shelves[3];
Controller controllers[2];
byte last_journal_id;
// The records that state, as a group's padding does, that their predecessors were durable.
Position durability_proofs;

// Scratch variables, never live between steps.
hidden byte k, bit_index;  // Loop indexes.
hidden short chain, records, last_record;
hidden Record empty_record;

// In every step, c is the index of the acting controller and s that of the shelf.
#define self controllers[c]
#define partner controllers[1 - c]
#define shelf shelves[s]
#define session shelves[s].sessions[c]
#define count_sessions(condition) ((shelves[0].sessions[c].condition) + \
  (shelves[1].sessions[c].condition) + (shelves[2].sessions[c].condition))
#define has_majority(condition) (count_sessions(condition) >= 2)
#define journal_contains(p) (is_prefix(self.tail, p) && is_prefix(p, self.head))
#define names_journal(record, id) \
  (record.fallback_committed != 0 && \
   (record.fallback_journal_id == id || record.second_fallback_journal_id == id))
#define has_fallback_journal \
  (self.record.fallback_journal_id == ANY_JOURNAL || \
   names_journal(self.record, self.journal_id) || \
   names_journal(self.record, self.retained_journal_id))

inline copy_record(destination, source) {
  destination.epoch = source.epoch;
  destination.version = source.version;
  destination.owner = source.owner;
  destination.mirror_state = source.mirror_state;
  destination.owner_journal_id = source.owner_journal_id;
  destination.partner_journal_id = source.partner_journal_id;
  destination.disk_log_start = source.disk_log_start;
  destination.committed = source.committed;
  destination.checkpoint = source.checkpoint;
  destination.fallback_committed = source.fallback_committed;
  destination.fallback_journal_id = source.fallback_journal_id;
  destination.second_fallback_journal_id = source.second_fallback_journal_id;
  destination.blocks_commits = source.blocks_commits;
  destination.is_log_complete = source.is_log_complete;
#ifdef HAS_LOCAL_LOGS
  destination.first_local_log_id = source.first_local_log_id;
  destination.second_local_log_id = source.second_local_log_id;
  destination.local_log_end = source.local_log_end;
#endif
  destination.takeover_epoch = source.takeover_epoch
}

inline clear_fallback() {
  self.record.fallback_committed = 0;
  self.record.fallback_journal_id = 0;
  self.record.second_fallback_journal_id = 0;
  self.record.blocks_commits = false
}

// Advances position over the records of ring that chain to it.
inline follow_chain(ring, position) {
  do
  :: get_lsn(position) < MAX_LSN && is_prefix(position, ring.slots[get_lsn(position)]) ->
     position = ring.slots[get_lsn(position)]
  :: else -> break
  od
}

// Sets last_record to the bit of the record that ends at position, or to 0, and bit_index to its
// index.
inline find_last_record(position) {
  bit_index = 0;
  do
  :: (position) >> bit_index > 1 -> bit_index++
  :: else -> break
  od;
  last_record = (position) & 1 << bit_index
}

// A later lap may overwrite a freed record at any time, so the model erases it at once.
inline erase_records(ring, end_lsn) {
  for (k : 1 .. end_lsn) { ring.slots[k - 1] = 0 }
}

inline append_record() {
  chain = (self.head >> get_epoch_shift(self.epoch)) + 1;
  if
  :: self.is_logging && has_majority(logged_lsn >= get_lsn(self.head)) ->
     durability_proofs = durability_proofs | chain << get_epoch_shift(self.epoch)
  :: else
  fi;
  self.head = self.head | chain << get_epoch_shift(self.epoch);
  self.journal.slots[get_lsn(self.head) - 1] = self.head
}
