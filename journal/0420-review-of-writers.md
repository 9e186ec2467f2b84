# Review of writers and fences

## Clients of release 0.1.0 that state no machine

With the cluster file, a 0.1.0 library program or `bench` could no longer write beside a gateway of its
own machine, and two machines with such programs were one writer.

| Option | Result |
|---|---|
| Admit them beside any machine | Two machines write one unshared volume. |
| Name them by their IP address | A gateway has another name, and a host with two networks gets two names after a takeover. |
| Keep the name, and compare peer addresses when a session joins | Chosen. A session that has joined is never compared again, so a takeover cannot refuse it. |

An unknown address matches any, because refusing would break programs that ran before the upgrade.
Clients that state their machine are never compared by address.

## Errors that a database would have seen

- The count of writer changes rose when a writer that had stayed attached took the claim after
  `volume unshare` or an upgrade. Its own VM was then refused at the next gateway restart. The other
  writers need no increment there: theirs comes when they take the claim back.
- A gateway has no socket between its claim and its start, so a second gateway could fence it as
  abandoned. The fence now ends at the second one's session, which it opens before it looks.
- Release 0.1.0 recorded no writers of shared volumes, so an idle gateway did not count after the upgrade,
  and its device could not resume. The upgrade now takes them from the sessions' instance names. A
  gateway that exited within `session.expiry` counts too, which costs one `--force`.
- A client that disconnected just before a gateway's exit could stay in `SOCKET.clients`.

## Fences

A lifted fence must outlive the sessions that it covers, because a client keeps its first ID after an
expiry. Each killed gateway on a new socket left one. They are now merged into one above 32, when no
client that the merged fence would hit is attached. A move omits lifted fences, which name client IDs of
the source.
