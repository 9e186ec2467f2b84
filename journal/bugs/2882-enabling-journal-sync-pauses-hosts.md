# Enabling journal.sync pauses hosts

## Problem

Found by a model that had not written the code.
`rolling-restart` turned `journal.sync` on, with 13 MiB of journal and shelf links of 1.1 MB/s. A database with one write in flight waited over 17 s.

## Cause

The first owner with the setting copies its whole journal to the log disks before its first commit.

## Status

Open, and no fix was attempted in code. A veto of that handover alone would never end under load: the owner must also learn the
partner's setting and pace the hosts, and `BacklogLimiter` takes its rate from a running disk log. Committing before the copy
would acknowledge writes that a power loss leaves behind a gap.

## Test

`tests/reproducers/journal/enabling_journal_sync_pauses_hosts.py`, which is expected to fail.
