# Two gaps of the restart's checks

A model that had not written the code found it. After a watchdog's reset, a controller that was started through a symbolic link
kept the old program. With `encryption.enabled = false`, a changed key file of an encrypted pool was accepted.

**Cause.** The watchdog used the resolved path, and the key was compared only if the setting was on.

**Fix.** The watchdog uses the first argument if that is absolute. The key is compared if the pair's first pool is encrypted.

**Test.** `tests/reproducers/daemon/watchdog_reset_pins_resolved_program_path.py` and
`tests/reproducers/cli/rolling_restart_accepts_other_key_of_encrypted_pool.py`

**Cost.** None.
