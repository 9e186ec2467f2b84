#!/usr/bin/env bash
# Copies a snapshot to DIRECTORY/VOLUME@SNAPSHOT.qcow2. With BASE, an earlier snapshot whose copy is
# in DIRECTORY, it copies only the changes. See docs/backup.md.
set -euo pipefail

if (($# < 2 || $# > 3)); then
  echo "usage: $0 VOLUME@SNAPSHOT DIRECTORY [BASE]" >&2
  exit 2
fi
snapshot=$1
directory=$(realpath -- "$2")
base=${3:-}
base_file=${snapshot%@*}@$base.qcow2
output_file=$directory/$snapshot.qcow2
if [[ -n $base && ! -f $directory/$base_file ]]; then
  echo "$directory/$base_file does not exist; omit BASE for a full backup" >&2
  exit 1
fi

socket_directory=$(mktemp -d)
socket=$socket_directory/nbd.sock
"${PAIRSTORE:-pairstore}" attach "$snapshot" ${base:+--since "$base"} --socket "$socket" &
gateway_id=$!
trap 'kill "$gateway_id" 2>/dev/null || true; wait; rm -rf "$socket_directory" "$output_file.part"' EXIT
until [[ -S $socket ]]; do
  kill -0 "$gateway_id" 2>/dev/null || exit 1
  sleep 0.02
done
uri="nbd+unix:///$snapshot?socket=$socket"

if [[ -z $base ]]; then
  qemu-img convert -f raw -O qcow2 -o cluster_size=8k "$uri" "$output_file.part"
else
  # Reading a range with -C copies it from the backing file, which is the snapshot for now.
  qemu-img create -q -f qcow2 -o cluster_size=8k -F raw -b "$uri" "$output_file.part"
  # Up to 256 ranges or 64 MiB are in flight.
  messages=$(nbdinfo --map="qemu:dirty-bitmap:$base" "$uri" |
    awk -v step=2097152 '$3 == 1 {
      for (offset = $1; offset < $1 + $2; offset += step) {
        size = $1 + $2 - offset < step ? $1 + $2 - offset : step
        printf "aio_read -q %.0f %.0f\n", offset, size
        if (++count < 256 && (bytes += size) < 32 * step) continue
        print "aio_flush"
        count = bytes = 0
      }
    } END { print "aio_flush"; print "flush" }' |
    qemu-io -C -f qcow2 "$output_file.part" | sed 's/qemu-io> //g')
  # A failed aio_read prints a message, but does not change the exit status.
  if [[ -n $messages ]]; then
    echo "cannot copy $snapshot: ${messages%%$'\n'*}" >&2
    exit 1
  fi
  qemu-img rebase -u -F qcow2 -b "$base_file" "$output_file.part"
fi
# Only a complete copy gets its name.
sync -- "$output_file.part"
mv -- "$output_file.part" "$output_file"
