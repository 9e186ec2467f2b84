#!/usr/bin/env bash
# Installs missing packages, builds, and runs the given stages, or all. See docs/testing.md.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

ALL_STAGES=(unit system reproducers simulator sanitizers threads model lint)

run_unit_tests() {
  ctest --test-dir "$1" -j "$JOB_COUNT" --timeout 1500 --output-on-failure --no-tests=error |
    sed -E '/^ +Start +[0-9]+: |\.   Passed +[0-9.]+ sec$/d'
}

# Each test runs a cluster of at least seven processes.
run_pytest() {
  /usr/bin/python3 -m pytest -q -n $(((JOB_COUNT + 6) / 4)) "$@"
}

# Runs $2 seeds, starting with $1.
run_simulator() {
  echo "Seeds $1:$(($1 + $2))"
  build/simulator/pairstore_simulator --seeds "$1:$(($1 + $2))" --jobs "$JOB_COUNT"
}

build_release_tree() {
  configure_tree build -DPAIRSTORE_BUILD_TESTS=ON
  build_tree build
}

run_stage() {
  case $1 in
    unit)
      build_release_tree
      run_unit_tests build
      ;;
    system)
      build_release_tree
      build_tree build package
      for release in 0.1.0 f8caeae b565d36; do scripts/build_release.sh "$release"; done
      if command -v micromamba >/dev/null; then scripts/build_portable.sh; fi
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
      run_simulator 0 2000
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
      configure_unity_tree build/tsan -DCMAKE_CXX_COMPILER=clang++-19 -DPAIRSTORE_SANITIZERS=thread
      build_tree build/tsan pairstore append_records check_history library_test linux_test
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

(($# > 0)) || set -- "${ALL_STAGES[@]}"
for stage in "$@"; do
  if [[ " ${ALL_STAGES[*]} " != *" $stage "* ]]; then
    echo "unknown stage '$stage'; use any of: ${ALL_STAGES[*]}" >&2
    exit 2
  fi
done

install_packages '.*'
for stage in "$@"; do
  print_heading "Stage $stage"
  start_seconds=$SECONDS
  run_stage "$stage"
  echo "Stage $stage passed in $((SECONDS - start_seconds)) s"
done
print_heading "Passed in $SECONDS s: $*"
