#!/usr/bin/env bash
# Installs missing packages, builds, and runs the given stages, or all. See docs/testing.md.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

# The sequences run concurrently. Only the first runs clusters in real time, and it has priority.
SEQUENCES=("system threads" "sanitizers lint" "unit simulator threads-build model")
read -ra ALL_STAGES <<<"${SEQUENCES[*]}"
LOG_DIRECTORY=build/logs

# Runs a command or a function on the processor time that everything else leaves.
run_when_idle() (
  chrt --idle --pid 0 "$BASHPID"
  "$@"
)

# Runs a command or a function while no other stage builds the tree $1.
run_with_tree_lock() (
  exec {lock_descriptor}>"$LOG_DIRECTORY/$1.lock"
  flock "$lock_descriptor"
  "${@:2}"
)

run_unit_tests() {
  ctest --test-dir "$1" -j "$JOB_COUNT" --timeout 1500 --output-on-failure --no-tests=error |
    sed -E '/^ +Start +[0-9]+: |\.   Passed +[0-9.]+ sec$/d'
}

# Runs pytest with $1 workers, each of which runs a cluster of at least seven processes.
run_pytest() {
  /usr/bin/python3 -m pytest -q -r fEX --durations 10 -n "$@"
}

# Runs $2 seeds, starting with $1. Further arguments go to the simulator.
run_simulator() {
  echo "Seeds $1:$(($1 + $2))"
  run_when_idle build/simulator/pairstore_simulator --seeds "$1:$(($1 + $2))" --jobs "$JOB_COUNT" "${@:3}"
}

# Runs the fixed seeds, which must reach the rare branches.
run_fixed_seeds() {
  local output_path=build/simulator/fixed-seeds.log
  # The second range has local logs, and the third compressed volumes.
  { run_simulator 0 2000 --probes && run_simulator 2000000 500 --probes &&
    run_simulator 4000000 200 --probes; } | tee "$output_path" |
    sed -E '/^ +[0-9]+ [a-z0-9_.]+$/d' || return
  if grep -vxFf <(awk 'NF == 2 { print $2 }' "$output_path") tests/simulation/required_probes.txt; then
    echo "FAILED: no seed reached the probes above" >&2
    return 1
  fi
}

# Runs seeds that change with the committed sources, and with nothing else.
run_source_seeds() {
  run_simulator $((16#$(git rev-parse HEAD:{include,src,tests/simulation} | sha256sum | cut -c 1-12))) 1000
}

# Compiles each source file alone, as scripts/build.sh does, and so finds missing includes.
# Runs once, because CTest fails if it starts while CMake configures the tree.
build_release_tree() {
  [[ ! -f $LOG_DIRECTORY/release.built ]] || return 0
  configure_tree build -DPAIRSTORE_BUILD_TESTS=ON
  build_tree build
  touch "$LOG_DIRECTORY/release.built"
}

build_system_programs() {
  local release process_id process_ids=()
  # These have too few translation units to use many cores, or only download.
  for release in 6cec25df 0.2.0; do
    scripts/build_release.sh "$release" &
    process_ids+=($!)
  done
  PYTHONPATH=tests /usr/bin/python3 -m harness.guest_downloads &
  process_ids+=($!)
  if command -v micromamba >/dev/null; then
    scripts/build_portable.sh &
    process_ids+=($!)
  fi
  run_with_tree_lock release build_release_tree
  run_with_tree_lock release build_tree build package
  for process_id in "${process_ids[@]}"; do wait "$process_id"; done
}

build_thread_sanitizer_tree() {
  configure_clang_tree build/tsan -DPAIRSTORE_SANITIZERS=thread
  build_tree build/tsan pairstore append_records check_history library_test linux_test
}

run_stage() {
  local exit_status=0
  case $1 in
    threads-build) run_with_tree_lock tsan run_when_idle build_thread_sanitizer_tree ;;
    unit)
      run_with_tree_lock release build_release_tree
      run_unit_tests build
      ;;
    system)
      build_system_programs
      echo "Built in $((SECONDS - start_seconds)) s"
      # The tests wait most of the time.
      run_pytest $(((3 * JOB_COUNT + 3) / 4)) --write-durations="$LOG_DIRECTORY/durations.txt"
      ;;
    simulator)
      configure_unity_tree build/simulator -DPAIRSTORE_TEST_HOOKS=ON
      run_when_idle build_tree build/simulator pairstore_simulator
      echo "Built in $((SECONDS - start_seconds)) s"
      run_fixed_seeds || exit_status=1
      run_simulator 1000040 300 || exit_status=1 # These have 4 to 12 shelves.
      run_source_seeds || exit_status=1
      ;;
    sanitizers)
      configure_sanitizer_tree
      run_when_idle build_tree build/asan test_programs
      echo "Built in $((SECONDS - start_seconds)) s"
      run_unit_tests build/asan || exit_status=1
      tests/fuzz/run.sh build/asan || exit_status=1
      ;;
    threads)
      run_with_tree_lock tsan build_thread_sanitizer_tree
      local -x TSAN_OPTIONS="suppressions='$PWD/tests/tsan.supp'"
      build/tsan/linux_test --gtest_brief=1 --gtest_filter='*PortableStream*:TlsStreamTest.*' || exit_status=1
      local selection='test_crash_takeover or test_watchdog_restarts or test_link_failure'
      selection+=' or test_two_failed_disks or test_library or test_reader_threads or test_front_end_threads'
      PAIRSTORE_BUILD_DIR=build/tsan run_pytest $(((JOB_COUNT + 6) / 4)) -k "$selection" || exit_status=1
      ;;
    model) run_when_idle spec/check.sh ;;
    lint) run_when_idle scripts/lint.sh ;;
  esac
  return "$exit_status"
}

# Runs the selected stages among its arguments. Prints each log once its stage has ended.
run_sequence() {
  local stage start_seconds exit_status result
  for stage in "$@"; do
    [[ " ${SELECTED_STAGES[*]} " == *" $stage "* ]] || continue
    start_seconds=$SECONDS
    echo "Stage $stage has started; its output is in $LOG_DIRECTORY/$stage.log"
    set +e # A condition or || would also turn -e off within the stage.
    (set -e; run_stage "$stage") >"$LOG_DIRECTORY/$stage.log" 2>&1
    exit_status=$?
    set -e
    ((exit_status == 0)) && result=passed || result=FAILED
    printf '%-13s %s in %4d s, from %4d s\n' "$stage" "$result" $((SECONDS - start_seconds)) \
      "$start_seconds" >"$LOG_DIRECTORY/$stage.result"
    (flock 9; print_heading "Stage $stage"; cat "$LOG_DIRECTORY/$stage".{log,result}) 9<"$LOG_DIRECTORY"
  done
}

print_summary() {
  local stage exit_status=0
  print_heading "Summary after $SECONDS s"
  for stage in "${SELECTED_STAGES[@]}"; do
    cat "$LOG_DIRECTORY/$stage.result" || echo "$stage did not end"
    if ! grep -qs ' passed ' "$LOG_DIRECTORY/$stage.result"; then
      exit_status=1
      grep -aE '^(FAILED|ERROR|\[  FAILED  \])|^\s+[0-9]+ - .* \(.*\)$|: error: |^seed [0-9]+: ' \
        "$LOG_DIRECTORY/$stage.log" | awk '!seen[$0]++ && ++count <= 40 { print "    " substr($0, 1, 200) }' || true
    fi
  done
  return "$exit_status"
}

SELECTED_STAGES=("$@")
(($# > 0)) || SELECTED_STAGES=("${ALL_STAGES[@]}")
for stage in "${SELECTED_STAGES[@]}"; do
  if [[ " ${ALL_STAGES[*]} " != *" $stage "* ]]; then
    echo "unknown stage '$stage'; use any of: ${ALL_STAGES[*]}" >&2
    exit 2
  fi
done

install_packages '.*'
mkdir -p "$LOG_DIRECTORY"
rm -f "$LOG_DIRECTORY/release.built"
for stage in "${SELECTED_STAGES[@]}"; do rm -f "$LOG_DIRECTORY/$stage".{log,result}; done
set -m # Without job control, background jobs would ignore SIGINT, which tests send.
trap 'for process_id in $(jobs -p); do kill -INT -- "-$process_id"; done; wait; exit 130' INT TERM
for sequence in "${SEQUENCES[@]}"; do
  read -ra stages <<<"$sequence"
  (
    [[ $sequence == "${SEQUENCES[0]}" ]] || renice -n 10 -p "$BASHPID" >/dev/null
    run_sequence "${stages[@]}"
  ) </dev/null &
done
wait
print_summary
