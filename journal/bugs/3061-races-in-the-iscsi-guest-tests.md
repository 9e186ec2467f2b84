# Races in the iSCSI guest tests

Both showed as rare failures of the full suite. The second is a fault of the product.

| Test | Cause | Fix |
|---|---|---|
| `test_holder_survives_a_power_loss_and_releases_on_its_other_path` | `wait_for_device()` looked up the WWID with `iscsi list` in each poll. That command fails while any pool is offline, as in the takeover that the test had just caused. | The harness looks up each volume's WWID once. `nvme list` and `nvme device` need no online pool, or wait for it. |
| `test_service_restores_sessions_and_follows_a_silent_controller` | The guest's kernel logged `Login/Text in progress. Cannot start new task.` and failed the login: its one login task was not yet free when `iscsid` sent the next request. `connect --once` made one attempt, and reported the missing path. | `--once` makes up to three attempts, and the test is unchanged. No test forces the kernel's race. A portal that accepts no login now costs three login timeouts. |
