#!/usr/bin/env bash
# Runs the formatter and the linters. Arguments restrict clang-tidy to the libraries and tests that
# contain those files or directories, or are below them.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

# Prints the source files whose name matches the regular expression $1.
list_files() {
  find .ci bench examples include packaging scripts spec src tests -type f -regextype posix-extended -regex ".*/$1"
}

install_packages '.*'
exit_status=0
list_files '.*\.(cc|h)' | xargs clang-format-19 --dry-run --Werror || exit_status=1
list_files '(.*\.sh|run|postinst|prerm)' | xargs shellcheck || exit_status=1
/usr/bin/python3 -m flake8 bench scripts tests || exit_status=1
/usr/bin/python3 -m mypy bench scripts tests/harness || exit_status=1
NODE_PATH=/usr/share/nodejs /usr/bin/eslint --format unix src/manager/console/assets || exit_status=1
/usr/bin/tsc --project src/manager/console || exit_status=1

directories=()
for path in "$@"; do
  [[ -d $path ]] || path=$(dirname "$path")
  # A subdirectory's files are in the translation unit of the closest target above them.
  while [[ -z $(find "$path" -name CMakeLists.txt -print -quit) ]]; do path=$(dirname "$path"); done
  directories+=("/${path%/}/")
done
configure_sanitizer_tree # The only tree that contains every source file.
build_tree build/asan pairstore_protocol # Generates the protobuf headers.
scripts/run_clang_tidy.py build/asan "$PAIRSTORE_CACHE_DIRECTORY/clang-tidy" "$JOB_COUNT" \
  "${directories[@]}" || exit_status=1
exit "$exit_status"
