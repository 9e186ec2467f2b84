# Open: a client that reconnects through a new program reaches another volume

A model that had not written the code found it. A client started a relay for each connection to the default export. After the gateway had been replaced
by one for another volume, the client's write landed in that volume.

**Cause.** The gateway [identifies a client](1308-default-export-of-another-volume.md) by its process or a listening parent. A new relay has neither, and NBD sends no identity.

**Not fixed.** The relay equals a new client of the new volume in all that the gateway receives.

**Test.** `tests/reproducers/clients/relayed_default_export_reaches_another_volume.py`, which is expected to fail. It does not cover another user.
