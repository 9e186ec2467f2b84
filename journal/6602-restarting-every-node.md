# Restarting every node

## Problem

`rolling-restart` covered controllers. With 40 pairs, about 200 shelves, watchdogs and managers remained to restart by hand, and nothing showed which release they ran.

## Options

They were compared by reading the code.

| Option | Result |
|---|---|
| An administration port on every daemon | New addresses in the cluster file, firewall rules and certificates for watchdogs. |
| A request on the metrics port | It has no authentication. |
| The connections that exist: a shelf opcode, a reply to the watchdog's report, and a manager route | Chosen. Tokens, roles and the audit log apply unchanged. |

Each of them only begins the restart. The process runs its new program with `--check` on a thread, and the command polls for a new start ID or a higher count of failures.
A synchronous answer would hold a shelf's request beyond its timeout, and a watchdog has no requests.

A shelf's version comes from the owner's session with it, so `status` opens no further connections to shelves. That session's start ID also shows that the owner has noticed the restart.
Without it, the command could read "fully redundant" from before, and stop a second shelf.
