#!/usr/bin/env bash
# Installs missing packages, builds, and runs the given stages, or all. See docs/testing.md.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

ALL_STAGES=(build unit system reproducers simulator sanitizers threads model lint)

run_unit_tests() {
  ctest --test-dir "$1" -j "$JOB_COUNT" --timeout 1500 --output-on-failure --no-tests=error |
    sed -E '/^ +Start +[0-9]+: |\.   Passed +[0-9.]+ sec$/d'
}

# Each test runs a cluster of at least seven processes.
run_pytest() {
  /usr/bin/python3 -m pytest -q -n $(((JOB_COUNT + 6) / 4)) "$@"
}

# Runs $2 seeds, starting with $1. Further arguments go to the simulator.
run_simulator() {
  echo "Seeds $1:$(($1 + $2))"
  build/simulator/pairstore_simulator --seeds "$1:$(($1 + $2))" --jobs "$JOB_COUNT" "${@:3}"
}

# Runs the fixed seeds, which must reach the rare branches.
run_fixed_seeds() {
  local output_path=build/simulator/fixed-seeds.log
  run_simulator 0 2000 --probes | tee "$output_path" | sed -E '/^ +[0-9]+ [a-z0-9_.]+$/d'
  if grep -vxFf <(awk 'NF == 2 { print $2 }' "$output_path") tests/simulation/required_probes.txt; then
    echo "no seed reached the probes above" >&2
    return 1
  fi
}

build_release_tree() {
  configure_tree build -DPAIRSTORE_BUILD_TESTS=ON
  build_tree build
}

build_system_programs() {
  local release process_id process_ids=()
  build_release_tree
  build_tree build package
  # Each has too few translation units to use many cores.
  for release in 0.1.0 f8caeae b565d36; do
    PAIRSTORE_JOBS=$(((JOB_COUNT + 2) / 3)) scripts/build_release.sh "$release" &
    process_ids+=($!)
  done
  for process_id in "${process_ids[@]}"; do wait "$process_id"; done
  if command -v micromamba >/dev/null; then scripts/build_portable.sh; fi
}

build_thread_sanitizer_tree() {
  configure_unity_tree build/tsan -DCMAKE_CXX_COMPILER=clang++-19 -DPAIRSTORE_SANITIZERS=thread
  build_tree build/tsan pairstore append_records check_history library_test linux_test
}

run_stage() {
  case $1 in
    build)
      build_system_programs
      build_thread_sanitizer_tree
      ;;
    unit)
      build_release_tree
      run_unit_tests build
      ;;
    system)
      build_system_programs
      run_pytest
      ;;
    reproducers)
      build_release_tree
      scripts/build_release.sh b565d36
      # The scripts wait most of the time.
      /usr/bin/python3 -m pytest -q -r fEX -n $(((JOB_COUNT + 1) / 2)) tests/reproducers
      ;;
    simulator)
      configure_unity_tree build/simulator -DPAIRSTORE_TEST_HOOKS=ON
      build_tree build/simulator pairstore_simulator
      run_fixed_seeds
      # Each commit also tries seeds of its own.
      run_simulator $((16#$(git rev-parse HEAD | cut -c 1-12))) 1000
      ;;
    sanitizers)
      configure_sanitizer_tree
      build_tree build/asan test_programs
      run_unit_tests build/asan
      tests/fuzz/run.sh build/asan
      ;;
    threads)
      build_thread_sanitizer_tree
      local -x TSAN_OPTIONS="suppressions='$PWD/tests/tsan.supp'"
      build/tsan/linux_test --gtest_brief=1 --gtest_filter='*MovableStream*:TlsStreamTest.*'
      local selection='test_crash_takeover or test_watchdog_restarts or test_link_failure'
      selection+=' or test_two_failed_disks or test_library or test_reader_threads'
      PAIRSTORE_BUILD_DIR=build/tsan run_pytest -k "$selection or test_io_threads"
      ;;
    model) spec/check.sh ;;
    lint) scripts/lint.sh ;;
  esac
}

run_stages() {
  local stage start_seconds
  for stage in "$@"; do
    print_heading "Stage $stage"
    start_seconds=$SECONDS
    run_stage "$stage"
    echo "Stage $stage passed in $((SECONDS - start_seconds)) s"
  done
}

# Each of these stages ends with a few long jobs, so two sequences share the cores. None of them
# runs a cluster in real time.
run_concurrent_stages() (
  JOB_COUNT=$(((3 * JOB_COUNT + 1) / 4))
  export PAIRSTORE_JOBS=$JOB_COUNT
  exit_status=0
  mkdir -p build
  run_stages sanitizers lint >build/concurrent-stages.log 2>&1 &
  logged_process_id=$!
  { renice -n 10 -p "$BASHPID" >/dev/null; run_stages build simulator model; } &
  wait $! || exit_status=1
  wait "$logged_process_id" || exit_status=1
  cat build/concurrent-stages.log
  exit "$exit_status"
)

for stage in "$@"; do
  if [[ " ${ALL_STAGES[*]} " != *" $stage "* ]]; then
    echo "unknown stage '$stage'; use any of: ${ALL_STAGES[*]}" >&2
    exit 2
  fi
done

install_packages '.*'
if (($# > 0)); then
  run_stages "$@"
else
  run_concurrent_stages
  run_stages unit threads system reproducers
fi
print_heading "Passed in $SECONDS s: ${*:-${ALL_STAGES[*]}}"
