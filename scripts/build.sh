#!/usr/bin/env bash
# Installs missing packages and makes the release build, build/pairstore.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

install_packages build
print_heading "Building build/pairstore with $JOB_COUNT jobs"
[[ -f build/build.ninja ]] || configure_tree build -DPAIRSTORE_BUILD_TESTS=OFF
build_tree build pairstore
