#!/usr/bin/env bash
# Builds pairstore and runs fio on a local pair through a controller crash, takeover and giveback.
# Arguments go to `pairstore dev up`, for example --base-port 9000.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

WRITES_PER_SECOND=4000 # For each volume. Filling one takes about 16 s.
VOLUME_SIZE=256M
PHASE_SECONDS=3

run_command() {
  printf '$ %s\n' "$*"
  "$@"
}

clean_up() {
  local process_id
  for process_id in $(jobs -p); do kill "$process_id" 2>/dev/null || true; done
  wait
  [[ ! -d $directory/run ]] || pairstore dev down "$directory"
  rm -rf "$directory"
}

# Writes each block of both volumes once, in random order, then reads back and verifies all of them.
start_fio() {
  fio --ioengine=nbd --thread --rw=randwrite --bs=4k --iodepth=16 --size="$VOLUME_SIZE" \
    --rate_iops=",$WRITES_PER_SECOND" --verify=crc32c --verify_fatal=1 --verify_state_save=0 \
    --eta=never --output-format=json --output="$directory/fio.json" \
    --name=pharmacy --uri="nbd+unix:///pharmacy?socket=$socket" \
    --name=records --uri="nbd+unix:///records?socket=$socket" >/dev/null &
  fio_process_id=$!
}

print_fio_report() {
  # fio writes connection messages before the JSON document.
  sed -n '/^{/,$p' "$directory/fio.json" | jq -r '.jobs[] |
    "\(.jobname): \(.write.total_ios) writes, \(.read.total_ios) verified, \(.error) errors, " +
    "longest pause \(.write.lat_ns.max / 1e5 | round / 10) ms"'
}

install_packages 'build|demo'
scripts/build.sh
PATH=$PWD/build:$PATH
directory=$(mktemp -d -t pairstore-demo.XXXXXX)
socket=$directory/nbd.sock
export PAIRSTORE_CONFIG=$directory/cluster.toml
trap clean_up EXIT

print_heading "Start two controllers, their watchdogs and three disk shelves"
run_command pairstore dev up "$directory" "$@"
run_command pairstore volume create pharmacy --size "$VOLUME_SIZE" --controller pair0-a
run_command pairstore volume create records --size "$VOLUME_SIZE" --controller pair0-b

print_heading "Run fio through the NBD gateway: $WRITES_PER_SECOND writes/s on each volume"
pairstore attach pharmacy records --socket "$socket" &
gateway_process_id=$!
until [[ -S $socket ]]; do
  kill -0 "$gateway_process_id"
  sleep 0.1
done
start_fio
sleep "$PHASE_SECONDS"
run_command pairstore status

print_heading "Kill pair0-a under load: pair0-b takes over its pool"
run_command pairstore dev kill "$directory" pair0-a
sleep "$PHASE_SECONDS"
run_command pairstore status

print_heading "Restart pair0-a and give its pool back, still under load"
run_command pairstore dev start "$directory" pair0-a
run_command pairstore giveback pair0-a
run_command pairstore status

print_heading "Wait for fio to read back and verify every acknowledged write"
wait "$fio_process_id"
print_fio_report
