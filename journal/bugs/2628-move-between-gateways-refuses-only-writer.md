# The only writer is refused when it returns from another gateway

A model that had not written the code found it. A process closes its connection with over four unread write replies, continues on a second
gateway of the machine, and returns. Every write on the first gateway then gets `EPERM`. 656b057d caused it, to prevent a lost write.

**Cause.** The first gateway learns that another gateway has written, but not that the same process sent those writes.

**Fix.** The [writer rules](../4400-one-writer-by-construction.md) removed the guard.

**Test.** `tests/reproducers/clients/move_between_gateways_refuses_only_writer.py`.
