# `loss discard` gave up blocks that were no obstacle

**Found by** a model that had not written the code. A shelf restarted during a slow checkpoint, `status` said that checkpoints fail, and `loss discard`
was accepted. The blocks of a damaged row, which had blocked nothing, stayed unreadable after the row was restored.

**Cause.** Any failure of a checkpoint permitted the command. It applied to every damaged segment and to the partial blocks, and to the segments for ever.

**Fix.** The store records which unreadable data made the last attempt fail. The command is refused if none did, and applies only to that kind.
Segments are discarded from the emptiest on, until the reserve of the space plan is restored, and only until the checkpoint succeeds.

**Tests.** `DiscardTest`, `tests/reproducers/manager/loss_discard_destroys_blocks_while_checkpoints_succeed.py`.

**Cost.** A pool with much damage can need the command again for a later checkpoint.
