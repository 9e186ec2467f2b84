# A takeover lifted the boot fence of a host with two networks

Found by a model that had not written the code. An NVMe or iSCSI machine that a replacement had fenced wrote again after a takeover, from its address on the second network.

Cause: the fence named the boot as one controller saw it. Fix: from feature level 4 it also refuses what could be that boot's path to the other controller, by the rule that
already matches a holder's paths.

Test: `tests/reproducers/clients/takeover_lifts_boot_fence_of_two_network_host.py`, also with `--nvme`.

Cost: iSCSI, and NVMe clones with one Host Identifier, differ only by address. The fence spares a replacement's second path only if the pool knows the old boot's (journal/bugs/1357).
