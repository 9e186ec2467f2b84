# Open: a move and a move back fence a host's only machine

Found by a model that had not written the code. An iSCSI or NVMe machine reaches each pair from another address. It writes after a move, and gets Reservation Conflict once the volume has moved back.

Cause: the destination fences the source's address as an earlier boot (journal/1315), and the move back carries that fence.

Not fixed: the pools see the same as when a clone has replaced the original in the destination, and dropping the fence would let that original overwrite the clone's data.
`volume unfence` lifts the fence.

Script: `tests/reproducers/clients/move_back_fences_rightful_initiator.py`, also with `--nvme`.
