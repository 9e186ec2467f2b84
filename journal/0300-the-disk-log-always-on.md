# The disk log, always on

## Problem

A journal is a mapped file. When both controllers lost power, the last 0.3 s of acknowledged writes were
lost, and even an idle pool needed `--accept-data-loss`. A stale mirror already survived that through the
disk log, so `journal.sync` keeps the log running while `in_sync`.

## What recovery may trust

The setting can differ between the controllers, and can be turned on after the power loss. Recovery
therefore reads only `is_disk_log_complete` in the mailbox. An owner sets it after it has copied its whole
journal to the log, and commits nothing before that record has a majority.

The first design set the flag in step 5 and moved `disk_log_start` back to the checkpoint. That is wrong
for a stale record. A crash during the copy leaves short chains at the checkpoint, which hide the commits
after the old start, and the fallback then accepts a chain without them.

## Keeping the log across a takeover

Each epoch writes to two of the three log disks, and not to the same two. Until then, each disk held a
prefix of the log.

| Option | Result |
|---|---|
| The new owner writes the log again from the checkpoint | The pause grows with the journal, up to the whole ring. Not built. |
| Write all three disks | A slow or absent shelf still leaves holes, and it costs half as much again. Not built. |
| Merge single records from any disk | An abandoned record can have a higher epoch than the committed one at its LSN, so the merge needs backtracking. Not built. |
| List the start of each epoch's part in the record | Chosen. Each part ends at a committed position, so any chain that reaches it is right. |

A checkpoint removes the earlier parts. After 16 takeovers without one, the last part is written again.
A handover keeps `in_sync` only if the former owner reports that its whole journal is committed.

## A stale mirror

With a complete log the partner's journal adds nothing, so the partner takes over without an operator
in every mirror state. It cannot roll back: the chain must still reach `committed`. The price is that
writes wait while two log disks fail, even when `in_sync`.

A restarted controller now reads a complete log even if its journal looks current, starting at `committed`.
That also closes the rollback of a journal without a reboot, which only the partner could expose before.

## Directories

A shelf synced a new disk file and its directory, but not the directories that it had just created
above it. The key file's rename was not synced at all. Each now syncs every ancestor that the process could have created.

## Checks

The model passes 17 million states with three epochs and three faults. Without the wait for the log it
loses a write, and without the earlier parts it reports a gap.

The pause was measured only on an overloaded VM (load average 60 to 90 on 32 CPUs), with an unoptimized build,
all files in `/dev/shm`, polling, and 60,000 writes/s. These are ranges of three trials. Noise dominates
them.

| `journal.sync` | Kill (ms) | Planned takeover (ms) |
|---|---|---|
| `false` | 88 to 152 | 40 to 56 |
| `true` | 54 to 67 | 54 to 157 |
