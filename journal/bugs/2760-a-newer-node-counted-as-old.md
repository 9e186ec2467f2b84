# A newer node counted as old

A model that had not written the code listed it. A node with a write that a restored pool lacked was overwritten unnoticed if it
returned after 32 takeovers, or if a power loss had erased the receipt in its journal's header but not the record.

**Cause.** The mailbox listed only the newest 32 epochs, and every older receipt passed. Nothing read the records of a journal that
had lost power.

**Fix.** The mailbox has the last epoch in which each node took part, and keeps that epoch in the list. A node's receipt of any later
epoch that the list lacks is from another history. After a power loss, a controller also follows its records from the end of each
listed epoch, and reports one that the next takeover must have found.

**Test.** `ThePartnerReturnsAfterManyTakeovers`, `ThePartnerReturnsWithAForgottenEpoch` and `APowerLossHasErasedThePartnersReceipt`.
`NodesThatReturnAfterManyTakeoversStopNothing` covers the rightful nodes.

**Cost.** Up to 700 more bytes in the mailbox record.

**Limit.** Without a receipt, an owner's last records, and the last logged group, equal records that were never committed, which
ordinary takeovers abandon. Only a sync of the header before each acknowledgement could tell them apart.
`tests/reproducers/takeover/power_loss_hides_newer_write_from_restored_nodes.py` is expected to fail.
An intact header hides the write too, if the partner lost power before it had learned of the commit.
