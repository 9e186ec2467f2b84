# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

JOB_COUNT=${PAIRSTORE_JOBS:-$(nproc)}
# For downloads and earlier releases, which all checkouts share. Also in tests/harness/cluster.py.
export PAIRSTORE_CACHE_DIRECTORY=${XDG_CACHE_HOME:-$HOME/.cache}/pairstore
# Lets clones in different directories share the compiler cache.
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1

print_heading() {
  printf '\n== %s\n' "$*"
}

# Installs the missing packages of scripts/packages.txt whose group matches the pattern $1.
# $2 names another package list.
install_packages() {
  local package missing_packages=() as_root=()
  while read -r package; do
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
      missing_packages+=("$package")
    fi
  done < <(awk -v group="$1" -v architecture="$(dpkg --print-architecture)" \
    '/^[a-z]/ && $2 ~ group && (NF < 3 || $3 == architecture) { print $1 }' "${2:-scripts/packages.txt}")
  ((${#missing_packages[@]} > 0)) || return 0
  ((EUID == 0)) || as_root=(sudo)
  print_heading "Installing ${missing_packages[*]}"
  "${as_root[@]}" apt-get update -qq
  # The package would create and start a system-wide server, but the tests run their own.
  if [[ " ${missing_packages[*]} " == *" postgresql-15 "* ]]; then
    "${as_root[@]}" install -D -m 644 /dev/stdin \
      /etc/postgresql-common/createcluster.d/pairstore-tests.conf <<<'create_main_cluster = false'
  fi
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq --no-install-recommends "${missing_packages[@]}"
  # The package starts a system-wide etcd, but `pairstore dev up` runs its own.
  if [[ " ${missing_packages[*]} " == *" etcd-server "* && -d /run/systemd/system ]]; then
    "${as_root[@]}" systemctl disable --now etcd.service
  fi
}

# Configures the build directory $1. Further arguments go to CMake.
configure_tree() {
  cmake -S . -DPAIRSTORE_BUILD_TESTS=ON -B "$@" -G Ninja -DCMAKE_CXX_COMPILER_LAUNCHER=ccache --log-level=WARNING
}

# The same for a tree that compiles each target as one translation unit, and so each header once.
configure_unity_tree() {
  configure_tree "$@" -DCMAKE_UNITY_BUILD=ON
}

configure_clang_tree() {
  configure_unity_tree "$@" -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_{EXE,SHARED}_LINKER_FLAGS=-fuse-ld=lld-19
}

configure_sanitizer_tree() {
  configure_clang_tree build/asan -DPAIRSTORE_TEST_HOOKS=ON \
    -DPAIRSTORE_SANITIZERS=address,undefined,fuzzer-no-link
}

# Builds the directory $1, and reports every error. Further arguments are targets. Shows progress only
# on a terminal.
build_tree() {
  local options=(-j "$JOB_COUNT" -k 0)
  [[ -t 1 ]] || options+=(--quiet)
  ninja "${options[@]}" -C "$@"
}
