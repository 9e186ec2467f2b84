# An upgraded standby failed reservation commands

A model that had not written the code found it. While the owner still ran b565d36, PERSISTENT RESERVE OUT through the upgraded
partner got ILLEGAL REQUEST. The owner's checks of relayed commands had introduced this.

**Cause.** The standby always added the sender's address, which that owner refuses as an unknown field.

**Fix.** It adds the address only from feature level 4.

**Test.** `tests/reproducers/iscsi/upgraded_standby_fails_reservation_commands.py`

**Cost.** Below level 4, a relayed command is checked for the whole host, as before.
