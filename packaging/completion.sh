# shellcheck shell=bash
complete_pairstore_arguments() {
  local candidates
  candidates=$("$1" complete -- "${COMP_WORDS[@]:1:COMP_CWORD}")
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$2")
}
complete -o default -F complete_pairstore_arguments pairstore
