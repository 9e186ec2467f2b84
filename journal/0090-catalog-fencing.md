# Fencing a frozen manager

## Problem

The first volume commands asked every pool whether a name was free, created the volume, and asked
again. With 80 pools that is 160 queries per volume, one offline pool blocks every creation, and a
crash between the steps can leave a duplicate.

An intent record in etcd fixes crashes but not freezes. A manager can write its intent and freeze.
Another resolves the intent and creates the name in a different pool. The first then wakes and sends
its command. A late deletion is worse, because it hits a newer volume of the same name.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| An etcd lease on the intent | The manager can freeze between checking the lease and sending. |
| Always completing an abandoned intent | The late command can still follow a later deletion. |
| The intent's etcd revision as a fencing token | Revisions restart when etcd is emptied. |
| The hosts' session fencing | A frozen manager can open its first session after the fence. |
| A generation counter in the pool, read before the intent is written | Chosen. |

The counter costs one query per change, which also shows that the pool is online before the name is
locked. A fence makes the pool's other unfinished changes retry, which is rare and harmless.

A request can also wait unread in a frozen manager's socket while the client repeats it elsewhere.
The fence does not cover that, so the completion records the request's ID.

## A wrong turn

The first version read the intent back to learn its revision, and only then sent the command. A test
that froze the manager at the intent's commit would have passed through that read alone, without
reaching the fence. The completion now compares the intent's value, so the command directly follows
the commit, and each change needs one etcd request fewer.

## Other choices

- The catalog holds only the pool of each name. Listing 9,000 volumes straight from 80 pools took
  0.18 s on a shared machine, so a copy of the sizes would add only a way to be wrong.
- Debian's cpp-httplib is compiled with a listen backlog of 5, and occupies a thread for each idle
  connection. The manager calls `listen` again and closes each connection after one response.
- Forty local pairs with 512M journals would allocate and map 40 GiB before the first write. Sparse
  journals would turn a full disk into SIGBUS, so `dev up` instead lowers its default journal size
  above eight pairs.
