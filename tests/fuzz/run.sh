#!/usr/bin/env bash
# Runs each fuzz target from its generated seeds. See README.md.
set -euo pipefail

if (($# < 1 || $# > 2)); then
  echo "usage: $0 BUILD_DIRECTORY [SECONDS_PER_TARGET]" >&2
  exit 2
fi
export BUILD_DIRECTORY=$1 SECONDS_PER_TARGET=${2:-15}

run_fuzzer() {
  local name=$1 directory=$BUILD_DIRECTORY/fuzz/$1
  mkdir -p "$directory/corpus"
  if ! PAIRSTORE_FUZZ_SEED_DIRECTORY=$directory/corpus "$BUILD_DIRECTORY/$name" -seed=1 \
    -max_len=16384 -timeout=120 "-max_total_time=$SECONDS_PER_TARGET" \
    "-artifact_prefix=$directory/" "$directory/corpus" >"$directory/log" 2>&1; then
    tail -n 60 "$directory/log"
    echo "FAILED: $name; the log and the failing input are in $directory" >&2
    return 1
  fi
  echo "$name $(grep DONE "$directory/log")"
}
export -f run_fuzzer

basename -s .cc "$(dirname "$0")"/*_fuzzer.cc |
  xargs -L 1 -P "$(nproc)" bash -ec 'run_fuzzer "$@"' run_fuzzer
