# A paused gateway fails a new write (open)

A model that had not written the code found it. A client zeroed and then wrote a block on one gateway while the volume's other gateway was
paused. It then zeroed the block on the paused one, and got `EIO`. A random load with three values had 6 such errors in 6,000 writes.

**Cause.** The [retry filter](1310-write-retried-on-second-gateway.md) refuses a write that may have been sent 500 ms before an equal one on
another gateway. A paused gateway knows only that its input arrived during the pause.

**Why it is open.** No code was tried. These histories leave the same bytes in the socket and the same reports, and a Unix stream socket has no timestamps:

| Order of the client's requests | The paused gateway must |
|---|---|
| A on the paused gateway, its retry on the other, then B there | Drop A, or it undoes B |
| A on the other gateway, B there, then a new A on the paused one | Apply A, or it loses an acknowledged write |

Waiting does not tell them apart, so the error is the only safe answer.

**Test.** `tests/reproducers/clients/paused_gateway_fails_new_write.py`, expected to fail.
