# Two windows without redundancy

Three seeds of the store's random test hung, and one of the simulator never finished a rebuild. Both were faults of the system, and neither test changed.

## A metadata segment without parity

Simulator seed 240164206462534. A checkpoint began with five usable disks, and lost a shelf before its first write. It had only metadata to write.
A data segment of 4+2 on three disks fails its attempt. But metadata has one more parity column, so its 3+3 passed the same check with no parity at all. The next lost disk took map pages with it, and their rebuild waited for it forever.

An attempt now fails if one of its segments was created without a write quorum. The known issue had blamed the later disk errors and the full pool, which were irrelevant.

## Empty disks that nothing needs

Seeds 69, 88 and 720018 of `WideStripesMatchTheModelUnderShelfFaults`. After a takeover, the owner accepts empty disks only after 500 ms, in which it probes the disks that would rebuild them.
Checkpoints replaced every segment that used them in that time, so `degraded_bytes` was 0, and the test emptied another shelf. Two shelves of empty disks wait for an operator, so no checkpoint could follow. All data stayed readable.

| Option | Verdict |
|---|---|
| The test also waits until no disk is `missing` | It would hide that a pool without degraded data can stop at one further fault. |
| **Accept the disks as soon as no data is degraded** | Chosen. They hold no row then, so no probe can change the decision. |
