# A resend on an open connection was admitted

A model that had not written the code found it. A client closed one of its two connections with an unread write reply. Another process overwrote the block,
and the resend on the second connection undid that write. So did one on a new connection to the default export. b565d36 has it too.

**Cause.** Only a handshake creates [expected resends](2923-a-resend-after-new-writes-was-admitted.md), and only from records with its export name.

**Fix.** `remove_connection()` creates them too if the process has another writing connection to the volume, and invalidates the result that `make_resend_check()` caches.
A handshake also takes them from the records with the other export name, once for each record, because it does not replace those.

**Left.** A record lists no single writes after more than four unconfirmed ones, or after unconfirmed writes on two connections at once. Only a new connection with the
same export name then has its writes refused. A resend that precedes the gateway's closing of the first connection is not recognized either.

**Test.** `tests/reproducers/clients/resend_on_open_connection_undoes_write.py`, also with `--other-export-name`. `many_resends_on_open_connection_undo_write.py` is expected to fail.

**Cost.** Every writing connection computes one digest and takes a mutex after each disconnection.
