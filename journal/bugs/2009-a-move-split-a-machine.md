# A move separated an initiator from its machine's gateway

A model that had not written the code found it. After a move, a gateway on an initiator's machine waited 10 s and fenced that initiator.

**Cause.** Only the address links the two, and the move dropped it.

**Fix.** From feature level 4 a move carries the address of every writer that states a boot.

**Test.** `clients/move_fences_initiator_after_gateway.py`.

**Cost.** None. A machine that reaches the destination from another address is still taken for another boot.
