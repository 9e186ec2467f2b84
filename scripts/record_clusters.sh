#!/usr/bin/env bash
# Records the missing archives of tests/compatibility/clusters with the programs of their releases,
# and runs their tests. Arguments select tests, as for pytest. An archive is never recorded again,
# unless its recipe has changed: delete it first.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

for release in 0.1.0 f8caeae b565d36; do scripts/build_release.sh "$release"; done
(($# > 0)) || mapfile -t test_files < <(git grep -l load_cluster -- 'tests/*/test_*.py')
PAIRSTORE_RECORD_CLUSTERS=1 /usr/bin/python3 -m pytest -q -n 4 "$@" "${test_files[@]}"
