# A test hid the multipath configuration

`test_service_restores_sessions_and_follows_a_silent_controller` failed once with `EIO` in the guest, during a giveback.

**Cause.** The test moves `pairstore.conf` away for a moment, to check an error message. `multipathd` was still starting in the background, and so
ran without it. The guest's console showed a map without `queue_if_no_path`. The product needs that file.

**Fix.** The test waits until `multipathd` reports the configuration. Its assertions are unchanged.
