# Key files were neither synced nor checked

**Found by** a model that had not written the code.

**How it showed.** A power loss after `key rotate` lost the new key file, and with it every pool. A key file that no longer unlocked the pools raised no alert. A key of two lines stopped working with CRLF line ends.

**Cause.** A controller read the files once and kept the keys in memory. The inner line ends were part of the key.

**Fix.** A thread of each controller syncs both files at its start and before a rotation, and reads them every 2 s for the status. Unwrapping also tries both kinds of line ends. Wrapping is unchanged, so an older partner still unlocks the pool.

**Cost.** One thread for each controller, and one unwrapping for each status of an encrypted pool.

**Tests.** `power_loss_after_key_rotation_loses_new_key.py`, `key_file_that_does_not_unlock_raises_no_alert.py` and `two_line_key_file_with_crlf.py` in `tests/reproducers/cli`.
