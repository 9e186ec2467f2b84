# Open: a takeover refuses a replacement machine with two networks

Found by a model that had not written the code. An iSCSI or NVMe host returns with new addresses on both networks and takes the claim. After a later takeover, its writes get Reservation Conflict.

Cause: its second path matches the fenced boot as well as the holder (journal/1311).

Not fixed: admitting the path would admit the fenced machine too. Telling them apart needs a journaled record of the addresses that were logged in together.
Run `volume unfence` once the replaced machine is off, before a takeover.

Script: `tests/reproducers/clients/takeover_refuses_replacement_with_two_networks.py`, also with `--nvme`.
