#!/usr/bin/env bash
# Reproduces the figures of docs/performance.md in build/results. Installs missing packages and
# builds what it measures. Arguments select steps; see docs/benchmarks.md.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/../scripts/common.sh"

ALL_STEPS=(deployed pauses large_map timeline speeds imaging four_pools unencrypted sustained ceph baseline)
BASELINE_COMMIT=2cdbc61 # See journal/0003-baseline.md.
RESULT_DIRECTORY=build/results
PAUSE_OPTIONS=(--trials "${PAUSE_TRIALS:-20}" --duration 1)
SPEED_TRIALS=${SPEED_TRIALS:-3}
SPEED_SECONDS=${SPEED_SECONDS:-6}
SPEED_OPTIONS=(--trials "$SPEED_TRIALS" --duration "$SPEED_SECONDS")

measure_deployed() {
  bench/deployed.py --trials "$SPEED_TRIALS" --duration $((10 * SPEED_SECONDS))
}

measure_pauses() {
  bench/run.py pauses "${PAUSE_OPTIONS[@]}"
}

measure_large_map() {
  bench/run.py kill "${PAUSE_OPTIONS[@]}" --stored-data 8G --up-options='--pool-size 16G'
}

measure_timeline() {
  bench/takeover_timeline.py >"$RESULT_DIRECTORY/takeover.csv"
  gnuplot -c bench/takeover.gnuplot "$RESULT_DIRECTORY/takeover.csv" \
    >"$RESULT_DIRECTORY/takeover.svg"
}

measure_speeds() {
  bench/run.py idle saturation depth-1 nbd nbd-one-volume sequential \
    survivor-saturation survivor-4k "${SPEED_OPTIONS[@]}"
}

measure_imaging() {
  bench/run.py database-beside-imaging --trials "$SPEED_TRIALS" --duration $((4 * SPEED_SECONDS))
}

# Each pool gets the default pool's journal size, and the total size of the volumes is unchanged.
measure_four_pools() {
  bench/run.py saturation "${SPEED_OPTIONS[@]}" --volume-size 64M \
    --up-options='--pools-per-controller 4 --journal-size 2G'
}

measure_unencrypted() {
  bench/run.py saturation depth-1 sequential "${SPEED_OPTIONS[@]}" \
    --up-options='--set encryption.enabled=false'
}

# A virtual disk can slow down as more of it is used, so fio writes as large a range as the pools.
measure_sustained() {
  bench/run.py sustained --trials "$SPEED_TRIALS" --duration $((20 * SPEED_SECONDS)) --volume-size 2G
  bench/run.py disk --trials "$SPEED_TRIALS" --duration $((5 * SPEED_SECONDS)) --volume-size 16G
}

measure_ceph() {
  local work_directory report jobs=bench/baselines/ceph_jobs
  install_packages ceph bench/packages.txt >&2
  work_directory=$(mktemp -d /var/tmp/pairstore-ceph-XXXXXX)
  bench/baselines/ceph_rbd_peer.sh "$work_directory" \
    "$jobs"/{qd32x4,qd32x4,qd32x4,qd1,fault.kill}.fio | while read -r report; do
    jq -r --arg job "$(basename "$report" .json)" '.jobs[0].write |
      "\($job): \(.iops | round) writes/s, p50 \(.lat_ns.percentile["50.000000"] / 1e3) us, " +
      "longest \(.lat_ns.max / 1e6) ms, \(.total_ios) writes"' "$report"
  done
  echo "CPU seconds of the OSDs:"
  (cd "$work_directory/results" && grep . -- *.cpu)
  rm -r "$work_directory"
}

measure_baseline() {
  if [[ ! -d build/baseline ]]; then
    git archive --prefix=baseline/ "$BASELINE_COMMIT" | tar -x -C build
  fi
  build/baseline/scripts/build.sh >&2
  bench/run.py kill saturation survivor-saturation "${SPEED_OPTIONS[@]}" \
    --binary build/baseline/build/pairstore --binary build/pairstore
}

(($# > 0)) || set -- "${ALL_STEPS[@]}"
for step in "$@"; do
  if [[ $(type -t "measure_$step") != function ]]; then
    echo "reproduce.sh: unknown step '$step'; choose from: ${ALL_STEPS[*]}" >&2
    exit 2
  fi
done

scripts/build.sh
build_tree build deployed_roofline mirror_roofline nvme_queue_load
install_packages bench bench/packages.txt
mkdir -p "$RESULT_DIRECTORY"
for step in "$@"; do
  print_heading "$step"
  "measure_$step" | tee "$RESULT_DIRECTORY/$step.txt"
done
