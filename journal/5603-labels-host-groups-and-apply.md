# Labels, host groups, renames and `apply`

## Problem

With 20,000 volumes, an administrator had one list of everything, a command for each mapping, and no way to correct a name. The options below were compared by reading the code.

## Labels

| Option | Result |
|---|---|
| Keys in etcd, replicated to the pools | Every pool would store every label, in a table of 16,384 records. A deletion and a recreation would have to clear them. |
| In the volume's catalog entry and in the host's record | Chosen. Moves, undeletions and a restore of etcd carry them already. A filter costs a listing, because the manager applies it. |

## Host groups

| Option | Result |
|---|---|
| The pool resolves groups in each access check | Atomic, but LUNs, fences, moves and the views of three protocols are all keyed by a host's mapping. |
| Only the command line expands a group | A host that joins later would get nothing. |
| The volume records the group, and the manager derives each host's mapping | Chosen. No request path changed. A change is several steps, which a repetition completes. |

A host that changes its group keeps a volume that both have, because an unmapping would fence it.

That request changes both a host's record and mappings. The first version never committed the record, because each intent had written the key that the record's transaction expects to be absent.
The record's effect now has its own key, `requests/ID/group`.

## Renames

The name is also the key of moves, of replication and of a gateway's lookup, so a rename refuses while one of those uses it. It is one record, bounded to 4,096 snapshots.
The pool refuses a token's rename of a locked snapshot: the thief could otherwise create another volume under the old name, with a locked snapshot of the same name and other contents.

## `apply`

It runs in the client, on the ordinary routes, so roles and the audit log apply to each change. A file can be partial, so removal is by kind. It plans everything before the first change, and refuses
an incomplete listing, in which an offline pool's volumes would look absent.

## Not done

1. A clone in another pool, its origin, and a refresh from a newer snapshot.
2. `apply` sends its changes one at a time, and has not run with 20,000 volumes.
3. Renaming a volume that NVMe or iSCSI hosts are writing. They find it by its UUID, so the refusal could spare them.
4. A rename has no simulator scenario, and the console shows no labels.
5. A host group's changes are tested with repeated and delayed requests, but not with a manager that is frozen between two of their steps.
