# An empty partner rules out nothing

Simulator seed 2000458, and then the real programs, lost an acknowledged write without a command or a message. With local logs, one controller was restored from a copy
that was 45 ms old, and the other came back with an empty directory. The copy reached the mailbox's committed position, which lags by a heartbeat interval. A restarted controller waited for its partner's heartbeat, but took any partner as an answer.

| Option | Result |
|---|---|
| Document it, like two restored controllers, and keep the simulator out of that window | My first plan. But the loss is silent, and can be avoided. |
| Wait for `--from-disk-log` unless the partner's journal is current | Chosen. No node can tell this case from a power loss that destroys one controller, so that double failure now costs one command. |

The simulated operator runs that command after one destroyed device, with every check. If the waiting controller's files were replaced too, it accepts the loss instead.

## Open

- `--accept-data-loss` raises the data generation only if it finds a gap. After such a restore it finds none, so a host learns of the loss only if it had seen a later LSN. [6001](6001-accepted-losses-and-overtaken-groups.md) closes that.
- Seed 548 waited, as documented, after flipped bits in an uncommitted record beside a stale mirror and a rolled-back log disk. The simulated operator now runs `--from-disk-log` there too.
