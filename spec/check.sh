#!/usr/bin/env bash
# Verifies the model at small bounds, and checks that each mutation violates a property.
# With bounds as arguments, verifies one model at those instead. See README.md.
set -euo pipefail

SPEC_DIRECTORY=$(realpath "$(dirname "$0")")

# Columns: the property that must be violated, a preprocessor symbol, and the bounds on epochs,
# faults, writes, checkpoints, resyncs, shelf losses and the epoch of a handover.
RUNS="\
none            CHECK_SAFETY                   3 3 1 0 0 0 0
none            CHECK_SAFETY                   3 2 1 1 0 1 0
none            CHECK_SAFETY                   2 2 1 1 1 0 1
none            CHECK_SAFETY                   3 2 1 0 1 0 0
none            CHECK_SAFETY                   3 2 1 0 0 0 2
none            CHECK_SAFETY                   2 2 2 0 0 0 1
none            CHECK_SYNC                     3 2 1 0 0 0 1
none            CHECK_SYNC                     2 2 1 1 1 0 1
none            CHECK_SYNC                     2 2 2 0 0 0 0
none            CHECK_SYNC                     2 2 1 1 0 1 0
none            CHECK_SYNC_CHANGE              3 2 1 0 0 0 0
none            CHECK_REPLACEMENTS             2 2 1 0 0 0 0
none            CHECK_LOCAL_LOGS               2 2 1 0 0 0 1
none            CHECK_LOCAL_LOGS               2 1 1 1 1 0 0
none            CHECK_SERVICE                  5 1 1 1 1 1 1
none            CHECK_SERVICE                  7 1 1 0 0 0 0
no_lost_write   SKIP_MAILBOX_WRITE_BACK        3 3 1 0 0 0 0
no_lost_write   SKIP_RESERVATION_CONFIRMATION  3 2 1 1 0 1 0
no_lost_write   SKIP_MIRROR_WAIT               2 2 2 0 0 0 1
no_lost_write   SKIP_STALE_MAILBOX_WRITE       2 2 2 0 0 0 1
one_writer      SKIP_SHELF_EPOCH_CHECK         2 2 2 0 0 0 1
no_stale_read   SKIP_READ_OWNERSHIP_CHECK      2 2 2 0 0 0 1
no_stale_read   SKIP_SHELF_READ_CHECK          2 2 1 0 0 0 0
no_false_gap    SKIP_FALLBACK                  3 2 1 0 0 0 2
no_lost_write   SKIP_FALLBACK_JOURNAL_CHECK    3 3 1 0 0 0 0
no_false_gap    SKIP_RETAINED_JOURNAL_ID       3 2 1 0 1 0 0
log_reachable   SKIP_DISK_LOG_WAIT             2 2 1 0 0 0 0
log_reachable   SKIP_GROUP_RESEND              2 2 2 0 0 0 0
log_reachable   SKIP_LOG_WRITE_BACK            2 2 1 0 0 0 0
no_false_gap    SKIP_EARLIER_LOG_PARTS         3 2 1 0 0 0 1
log_reachable   SKIP_LOCAL_LOG_WAIT            2 2 1 0 0 0 0
no_false_gap    SKIP_LOCAL_LOG_CATCH_UP        2 2 1 0 1 0 0
service_returns SKIP_ANSWERS_BEFORE_STALE      5 1 1 1 1 1 1
no_livelock     SKIP_BACKOFF_DOUBLING          7 1 1 0 0 0 0"

# For late_writes.pml. The bounds are on associations, attempts, handovers, moves, I/O queues and
# faults.
LATE_WRITE_RUNS="\
none            CHECK_SAFETY                   1 3 2 0 2 3
none            CHECK_SAFETY                   2 2 2 0 2 1
none            CHECK_SAFETY                   2 2 0 0 2 2
none            CHECK_SAFETY                   2 2 0 0 3 1
none            CHECK_SAFETY                   2 2 0 2 2 1
no_late_write   SKIP_QUEUE_CANCELLATION        1 3 2 0 2 3
no_late_write   SKIP_QUEUE_REPLACEMENT         1 3 2 0 2 3
no_late_write   SKIP_RESET_QUEUE_CLOSE         1 3 2 0 2 3
no_late_write   SKIP_SINGLE_ACTIVE             2 2 0 0 2 1
no_late_write   SKIP_ACTIVATION_PROOF          2 2 0 0 2 1
no_late_write   SKIP_SESSION_FENCE             2 2 0 0 2 1
no_late_write   SKIP_EPOCH_PROOF               2 2 2 0 2 1
no_late_write   SKIP_FURTHER_EVENT             2 2 3 0 2 1
no_late_write   SKIP_PROOF_WITH_OLD_QUEUE      2 2 2 0 3 1
no_late_write   SKIP_NEW_NAMESPACE_ID          2 2 0 2 2 1"

# For voter_change.pml. The bounds are on epochs, records per epoch and shelves with two machines.
VOTER_CHANGE_RUNS="\
none            CHECK_SAFETY                   3 2 2
none            CHECK_SAFETY                   4 1 2
one_history     SKIP_VOTER_REVOCATION          3 2 1
one_history     SKIP_REPAIR_MAJORITY           3 2 1"

has_expected_result() {
  if [[ $1 == none ]]; then
    grep -q 'errors: 0' output &&
      ! grep -qE 'Search not completed|max search depth too small' output
  else
    grep -q "assertion violated $1 " output
  fi
}

verify_model() {
  local expected_violation=$1 symbol=$2 model=pairstore.pml directory index
  local bound_names=(EPOCH FAULTS WRITES CHECKPOINTS RESYNCS SHELF_LOSSES HANDOVER_EPOCH)
  shift 2
  if (($# == 6)); then
    model=late_writes.pml
    bound_names=(ASSOCIATIONS ATTEMPTS HANDOVERS MOVES QUEUES FAULTS)
  elif (($# == 3)); then
    model=voter_change.pml
    bound_names=(EPOCH VERSIONS MOVED_SHELVES)
  fi
  local bounds=("$@") definitions=("-D$symbol")
  for index in "${!bounds[@]}"; do
    definitions+=("-DMAX_${bound_names[index]}=${bounds[index]}")
  done
  directory=$(mktemp -d)
  cd "$directory"
  cp "$SPEC_DIRECTORY"/*.pml .
  spin -a "${definitions[@]}" "$model"
  gcc -O1 -w -DSAFETY -DNOREDUCE -DMURMUR "-D$STATE_STORAGE" pan.c -o pan
  ./pan -n "-w$HASH_TABLE_BITS" >output
  if ! has_expected_result "$expected_violation"; then
    cat output
    echo "FAILED: $symbol $*: expected violation: $expected_violation" >&2
    echo "To print the steps of a counterexample: cd $directory && ./pan -r -S" >&2
    return 1
  fi
  printf '%-30s %s  violation: %-14s %10s states %4s s\n' "$symbol" "$*" "$expected_violation" \
    "$(awk '/states, stored/ {print $1}' output)" "$SECONDS"
  rm -r "$directory"
}

if (($# == 3 || $# == 6 || $# == 7)); then
  STATE_STORAGE=HC4 HASH_TABLE_BITS=28 verify_model none "${SYMBOL:-CHECK_SAFETY}" "$@"
elif (($# == 0)) || [[ $* == late-writes || $* == voter-change ]]; then
  case $* in
    late-writes) runs=$LATE_WRITE_RUNS ;;
    voter-change) runs=$VOTER_CHANGE_RUNS ;;
    *) runs=$RUNS$'\n'$LATE_WRITE_RUNS$'\n'$VOTER_CHANGE_RUNS ;;
  esac
  export -f verify_model has_expected_result
  export SPEC_DIRECTORY STATE_STORAGE=NOCOMP HASH_TABLE_BITS=24
  xargs -L 1 -P "${PAIRSTORE_JOBS:-$(nproc)}" bash -ec 'verify_model "$@"' verify_model <<<"$runs"
else
  echo "usage: $0 [EPOCHS FAULTS WRITES CHECKPOINTS RESYNCS SHELF_LOSSES HANDOVER_EPOCH]" >&2
  echo "       $0 late-writes | ASSOCIATIONS ATTEMPTS HANDOVERS MOVES QUEUES FAULTS" >&2
  echo "       $0 voter-change | EPOCHS RECORDS MOVED_SHELVES" >&2
  exit 2
fi
