#!/usr/bin/env bash
# Verifies the model at small bounds, and checks that each mutation violates a property.
# With seven bounds as arguments, verifies the model at those instead. See README.md.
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
none            CHECK_SERVICE                  5 1 1 1 1 1 1
none            CHECK_SERVICE                  7 1 1 0 0 0 0
no_lost_write   SKIP_MAILBOX_WRITE_BACK        3 3 1 0 0 0 0
no_lost_write   SKIP_RESERVATION_CONFIRMATION  3 2 1 1 0 1 0
no_lost_write   SKIP_MIRROR_WAIT               2 2 2 0 0 0 1
no_lost_write   SKIP_STALE_MAILBOX_WRITE       2 2 2 0 0 0 1
one_writer      SKIP_SHELF_EPOCH_CHECK         2 2 2 0 0 0 1
no_stale_read   SKIP_READ_OWNERSHIP_CHECK      2 2 2 0 0 0 1
no_false_gap    SKIP_FALLBACK                  3 2 1 0 0 0 2
no_lost_write   SKIP_FALLBACK_JOURNAL_CHECK    3 3 1 0 0 0 0
no_false_gap    SKIP_RETAINED_JOURNAL_ID       3 2 1 0 1 0 0
log_reachable   SKIP_DISK_LOG_WAIT             2 2 1 0 0 0 0
log_reachable   SKIP_GROUP_RESEND              2 2 2 0 0 0 0
log_reachable   SKIP_LOG_WRITE_BACK            2 2 1 0 0 0 0
no_false_gap    SKIP_EARLIER_LOG_PARTS         3 2 1 0 0 0 1
service_returns SKIP_ANSWERS_BEFORE_STALE      5 1 1 1 1 1 1
no_livelock     SKIP_BACKOFF_DOUBLING          7 1 1 0 0 0 0"

has_expected_result() {
  if [[ $1 == none ]]; then
    grep -q 'errors: 0' output &&
      ! grep -qE 'Search not completed|max search depth too small' output
  else
    grep -q "assertion violated $1 " output
  fi
}

verify_model() {
  local expected_violation=$1 symbol=$2 directory
  shift 2
  directory=$(mktemp -d)
  cd "$directory"
  cp "$SPEC_DIRECTORY"/*.pml .
  spin -a "-D$symbol" "-DMAX_EPOCH=$1" "-DMAX_FAULTS=$2" "-DMAX_WRITES=$3" "-DMAX_CHECKPOINTS=$4" \
    "-DMAX_RESYNCS=$5" "-DMAX_SHELF_LOSSES=$6" "-DMAX_HANDOVER_EPOCH=$7" pairstore.pml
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

if (($# == 7)); then
  STATE_STORAGE=HC4 HASH_TABLE_BITS=28 verify_model none "${SYMBOL:-CHECK_SAFETY}" "$@"
elif (($# == 0)); then
  export -f verify_model has_expected_result
  export SPEC_DIRECTORY STATE_STORAGE=NOCOMP HASH_TABLE_BITS=24
  xargs -L 1 -P "${PAIRSTORE_JOBS:-$(nproc)}" bash -ec 'verify_model "$@"' verify_model <<<"$RUNS"
else
  echo "usage: $0 [EPOCHS FAULTS WRITES CHECKPOINTS RESYNCS SHELF_LOSSES HANDOVER_EPOCH]" >&2
  exit 2
fi
