# Catching up after a restore of etcd

## Problem

The managers noticed an empty etcd, but trusted an old one until the comparison of the next minute. They
created a second volume under a name that a pool had, and `host set-nqn` gave a rotated credential a new,
winning version. Tokens and the membership were only in etcd, so no comparison could ever correct them.

## Noticing a restore

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A counter in the pool, compared with etcd's | The pool with the newer volume may be the offline one. |
| That counter in half of the pools | 40 more commands for each creation, and it still blocks a cluster of two pairs. |
| Ask every pool at each creation | One offline pool always blocks every creation. |
| The Raft term of the last comparison, in etcd | `etcdctl snapshot restore` starts the terms again, so they can match. |
| A file of the manager | It is restored together with etcd's directory, and another manager made the changes. |
| Distrust the store after anything that can hide a restore | Chosen. A restore must stop etcd, which a running manager notices. |

The price: after a restart of a manager or an interruption of etcd, that manager creates and deletes no
volume until every pool has answered once. It cannot tell that case from a restore that hides a volume of the offline pool.

The check wraps the store, so no route can omit it. A check at the start of a request would miss a restore
during the 5 s for which a transaction is sent again.

## Tokens and the membership

Deleting all tokens after a possible restore would delete them at every restart. They are therefore copied
to the pools, as hosts are. A change of a host is confirmed only by every pool, so any one pool restores it.
A revocation must succeed while a pair is offline, so these records use half of the pools to write and a
majority to read.

## Request IDs

A client may repeat a request for a day. With its ID lost, a repeated deletion would hit a newer volume of the
name. The pool keeps the IDs only of requests that destroy data, and only 256, because every checkpoint stores them.

## Also found

- An old intent kept its name out of the comparison, and its resolution then deleted the entry of a newer
  volume in another pool. Intents are now resolved first.
- Indexing ignored the error for a duplicate name, which hid the error of a pool that had not answered.
- A volume in its cutover is listed by no pool, and so got no entry.
- Of two copies of a volume, a rebuild chose the first pool by name, even one that an operator had given up.
