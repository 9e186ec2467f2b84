# An accepted loss adopted the outvoted history

A model that had not written the code found it. The operator followed the runbook to keep the history that was served last, and one
served shelf answered late. The pool went online with the third shelf's mailbox record over the other history's data, and lost an
acknowledged write.

**Cause.** A takeover adopted the record of the first two shelves to answer. It takes three answers to outvote a record, so the higher
epoch won, and `--accept-data-loss` overrode the other shelf's receipt.

**Fix.** If the elected record lacks the commit of another shelf or of the journal, reads and takeovers wait for the third shelf. If
the only two voters hold different histories, the takeover is refused, unless this controller has served the elected one.

**Test.** `tests/reproducers/takeover/accepted_loss_adopts_outvoted_history.py` and `TwoShelvesOfDifferentHistoriesElectNoRecord`.

**Cost.** Such a takeover waits `detection.shelf_timeout` for an absent shelf, and can need that shelf.
