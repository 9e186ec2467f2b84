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
base_snapshot=${snapshot%@*}@$base
base_file=$base_snapshot.qcow2
output_file=$directory/$snapshot.qcow2
if [[ -n $base && ! -f $directory/$base_file ]]; then
  echo "$directory/$base_file does not exist; omit BASE for a full backup" >&2
  exit 1
fi

socket_directory=$(mktemp -d)
socket=$socket_directory/nbd.sock
partial_file=$output_file.${socket_directory##*.}.part
exports=("$snapshot")
[[ -z $base || $base_snapshot == "$snapshot" ]] || exports+=("$base_snapshot")
"${PAIRSTORE:-pairstore}" attach "${exports[@]}" ${base:+--since "$base"} --socket "$socket" &
gateway_id=$!
trap 'kill "$gateway_id" 2>/dev/null || true; wait; rm -rf "$socket_directory" "$partial_file"' EXIT
until [[ -S $socket ]]; do
  kill -0 "$gateway_id" 2>/dev/null || exit 1
  sleep 0.02
done

get_uri() {
  echo "nbd+unix:///$1?socket=$socket"
}

# An image stores the UUID of its snapshot in the name of an empty bitmap. Prints that of snapshot $1.
get_bitmap_name() {
  awk -v name="$1" '$1 == "export" && $2 == name { print "snapshot-" $3 }' "$socket.exports"
}

# Succeeds if the image of snapshot $1 has all its backing files, and its UUID, or else its contents.
has_matching_image() {
  local image_file=$directory/$1.qcow2 description
  qemu-img info -U -f qcow2 --backing-chain "$image_file" >/dev/null || return
  description=$(qemu-img info -U -f qcow2 --output=json "$image_file") || return
  [[ $description == *"\"$(get_bitmap_name "$1")\""* ]] ||
    qemu-img compare -q -U -f qcow2 -F raw "$image_file" "$(get_uri "$1")"
}

if [[ -e $output_file ]]; then
  if ! has_matching_image "$snapshot"; then
    echo "$output_file exists, and is no copy of this $snapshot; use another DIRECTORY" >&2
    exit 1
  fi
  sync -- "$directory"
  echo "$output_file already is a copy of $snapshot" >&2
  exit 0
fi
if [[ -n $base ]] && ! has_matching_image "$base_snapshot"; then
  echo "$directory/$base_file is no copy of this $base_snapshot; omit BASE for a full backup" >&2
  exit 1
fi

uri=$(get_uri "$snapshot")
# With clusters of N bytes, the tables of qcow2 address N * N * 2^19 bytes, including themselves.
size_bytes=$(nbdinfo --size "$uri")
for ((cluster_size = 8192; size_bytes > cluster_size * cluster_size << 18; cluster_size *= 2)); do :; done

if [[ -z $base ]]; then
  qemu-img convert -f raw -O qcow2 -o "cluster_size=$cluster_size" "$uri" "$partial_file"
else
  # Reading a range with -C copies it from the backing file, which is the snapshot for now.
  qemu-img create -q -f qcow2 -o "cluster_size=$cluster_size" -F raw -b "$uri" "$partial_file"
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
    qemu-io -C -f qcow2 "$partial_file" | sed 's/qemu-io> //g')
  # A failed aio_read prints a message, but does not change the exit status.
  if [[ -n $messages ]]; then
    echo "cannot copy $snapshot: ${messages%%$'\n'*}" >&2
    exit 1
  fi
  qemu-img rebase -u -F qcow2 -b "$base_file" "$partial_file"
fi
qemu-img bitmap --add -g 1G --disable -f qcow2 "$partial_file" "$(get_bitmap_name "$snapshot")"
# Only a complete copy gets its name.
sync -- "$partial_file"
mv --no-clobber -- "$partial_file" "$output_file"
if [[ -e $partial_file ]]; then
  echo "another program has created $output_file during this backup" >&2
  exit 1
fi
sync -- "$directory"
