# A move did not carry all of a volume

**Found** by a model that had not written the code.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| 100 reservation keys, with labels and schedules | The move was cancelled | The keys had to fit in the image's first command | They are paged like mappings |
| A deleted volume with 400 mappings | `pair drain` failed | Its mappings are in its catalog entry, which was not paged | From feature level 6, an extension also appends to that entry |
| A labelled volume, and a destination below level 5 | The labels were lost without a warning | The check for what such a move would lose omitted labels and host groups | The move is cancelled with that reason |

**Cost.** None.

**Tests.** `DeletedVolumeMovesWithMoreMappingsThanFitInOneCommand`, `RoundThatWouldLoseLabelsIsRefused`, and in `moves/` the scripts `registrations_and_labels_prevent_move.py`,
`deleted_volume_with_many_mappings_blocks_drain.py` and `move_to_older_pair_drops_labels.py`.
