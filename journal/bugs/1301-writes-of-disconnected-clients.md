# A disconnected client's write undid its later write

Found by a model that had not written the code. A client left a write unanswered on one gateway, disconnected, and wrote the block through a second
gateway. The old write landed seconds later.

## Cause

The second gateway's attach suspends the first, but the first resumed its session and reissued everything that was not cancelled.
It cancelled nothing after `NBD_CMD_DISC` or SIGTERM, nothing while the volume had another client, and no write that waited to follow a move.

## Fix

Writes are cancelled by connection, wherever they wait. A close without `NBD_CMD_DISC` cancels them at once. Whenever a gateway's writes
continue after a suspension, an expiry or a move, it first cancels those of every client that has sent `NBD_CMD_DISC` or closed its socket. The check
follows the pool's reply, so a client that leaves later is covered by its next gateway's attach.

Tests: `late_write_after_disconnect_request.py` and `late_write_after_move_and_disconnect.py` in `tests/reproducers/clients`,
`write_left_on_old_gateway_lands_late.py` and `abandoned_write_follows_a_move_and_lands_late.py` in `tests/reproducers/history`,
`TransmissionTest` and `PoolClientTest.WritesThatTheResumptionHandlerCancelsAreNotReissued`.

Cost: the gateway cannot tell whether a suspension preceded a write. A write that is followed by `NBD_CMD_DISC` before its reply can therefore fail although no other gateway
wrote after it.
