#!/usr/bin/env bash
# Builds the program and the example of the earlier release $1 from this repository's history, unless
# the cache has them, and prints their directory.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

declare -A RELEASE_COMMITS=([0.1.0]=b028a92 [f8caeae]=f8caeae [b565d36]=b565d36 [6cec25df]=6cec25df
  [0.2.0]=6f03c94e)

if [[ -z ${1:-} || -z ${RELEASE_COMMITS[$1]:-} ]]; then
  echo "unknown release '${1:-}'; use one of: ${!RELEASE_COMMITS[*]}" >&2
  exit 2
fi

release_directory=$PAIRSTORE_CACHE_DIRECTORY/releases/$1
mkdir -p "$release_directory"
exec {lock_descriptor}<"$release_directory"
flock "$lock_descriptor" # Concurrent tests wait for one build.
if [[ ! -f $release_directory/complete ]]; then
  git archive "${RELEASE_COMMITS[$1]}" | tar -x -C "$release_directory"
  cd "$release_directory"
  export CCACHE_BASEDIR=$PWD
  install_packages build
  configure_unity_tree build -DPAIRSTORE_BUILD_TESTS=OFF
  build_tree build pairstore append_records
  find build \( -name '*.o' -o -name '*.a' \) -delete
  touch complete
fi
echo "$release_directory/build"
