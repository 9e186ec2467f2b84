# Abandoned handshakes used up a gateway's connections

A model that had not written the code found it. After 2,048 attempts to reach an offline pool, the gateway refused every client.

**Cause.** A handshake kept waiting for the pool after its client had closed.

**Fix.** It ends at the close.

**Test.** `tests/reproducers/clients/abandoned_handshakes_exhaust_connections.py`.

**Cost.** None. The query itself stays queued until the pool answers.
