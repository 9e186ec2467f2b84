# A takeover refused a replacement machine with two networks

A model that had not written the code found it. An iSCSI or NVMe host returned with new addresses on both networks and took the claim. After a later takeover, its writes got Reservation Conflict.

**Cause.** The old boot's fence covered every address on the other controller, because the pool did not know which one that boot had used.

**Fix.** From feature level 4 the owner journals the boot ID with which the partner sees a connected initiator. A fence covers only that path.

**Test.** `clients/takeover_refuses_replacement_with_two_networks.py`, also with `--nvme`, and `BootFenceCoversOnlyAnUnambiguousPartnerPath`.

**Cost.** One command for each session. If the partner saw the old boot with no address or with several, its fence still covers them all until `volume unfence`.
