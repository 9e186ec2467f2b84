# Group mappings derive from the current groups

A pool enforces only the mappings of single hosts, and a manager derives those from host groups in one command for each. The commands came from lists that
were read once, so [concurrent and repeated requests](bugs/8403-group-mappings-followed-outdated-lists.md) left a revoked mapping behind.

| Option | Assessment |
|---|---|
| The pool maps and unmaps when it applies a host record or an annotation | Atomic, but a host record must never be refused, while a mapping has limits and can wait for a checkpoint. It is a new replay decision, so pools at level 5 would keep the bug. |
| A condition in each command, which the pool evaluates | A new field, which a pool of 0.2.0 refuses |
| The manager derives each command from the state that the pool has just reported, and the existing catalog generation makes that a compare-and-swap | Chosen. It needs no new format, and works with pools of 0.2.0 and without managers. |

Only the last was built. A request first changes its own fact, then advances the catalog generation, and then reads the mappings. The command of a concurrent
request was either applied before that, and is among those mappings, or is refused and derived again.

Revocations also run once before the fact changes. Otherwise a host that left its group after a crashed `volume unmap --host-group` would be on neither list.

The steps have no stable request IDs any more, since each is derived again. With them, the second pass of a request skipped a host that had been mapped again after the first.
A last command with the ID `ID/complete` keeps a repetition from touching mappings that were made by name since.
