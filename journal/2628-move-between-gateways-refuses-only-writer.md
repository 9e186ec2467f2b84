# The only writer is refused when it returns from another gateway (open)

A model that had not written the code found it. A process closes its connection with over four unread write replies, continues on a second
gateway of the machine, and returns. Every write on the first gateway then gets `EPERM`. 656b057d caused it, and stays, because it prevents a lost write.

**Cause.** The first gateway learns that another gateway has written, but not that the same process sent those writes.

**Fix.** None yet, and no code was tried. The guard could ignore a gateway whose client file shows that only this process has written through it.

**Test.** `tests/reproducers/admitted/move_between_gateways_refuses_only_writer.py`, which is expected to fail.
