#pragma once

#include <array>

#include "base/test_hooks.h"

namespace pairstore::simulation {

// The arguments of is_mutation_enabled() in src/. docs/simulator.md describes each.
inline constexpr auto kMutations = std::to_array<Mutation>({
    "abandoned-records",
    "backlog-limit",
    "checkpoint-pins",
    "data-disk-generation",
    "data-thread-fence",
    "disk-log-wait",
    "disk-pool-check",
    "duplicate-table",
    "hang-backoff",
    "host-fence",
    "journal-acknowledged-position",
    "journal-scrub",
    "journal-verification",
    "local-log-comparison",
    "local-log-sync",
    "local-log-wait",
    "log-branch-search",
    "log-disk-generation",
    "log-group-resend",
    "log-record-merge",
    "log-tail-check",
    "log-write-back",
    "mailbox-write-back",
    "map-page-detachment",
    "memory-budget",
    "memory-eviction",
    "mirror-wait",
    "partial-block-base",
    "move-destination-checkpoint",
    "move-doubt",
    "move-end-checkpoint",
    "move-import-abort",
    "move-prepare-checkpoint",
    "move-source-retention",
    "newer-record-wait",
    "original-disk-wait",
    "ownership-restore",
    "persistent-reservation-checkpoint",
    "persistent-reservation-write-check",
    "read-ownership-check",
    "required-shelves",
    "retained-journal-id",
    "reverted-owner-check",
    "reverted-replica-check",
    "shared-writers",
    "shelf-epoch-check",
    "shelf-index-check",
    "shelf-log-search",
    "shelf-pool-check",
    "stale-mailbox-write",
    "takeover-deferral",
    "writer-origin",
    "unreadable-block-retention",
});

}  // namespace pairstore::simulation
