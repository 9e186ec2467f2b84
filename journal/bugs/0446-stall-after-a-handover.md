# A stall seen just after a handover

`test_takeover_names_the_hosts_and_outlasts_their_reconnect_delay` failed in one of two full system
runs. The new owner's path table still listed the NVMe host whose disconnect had allowed the takeover,
so it handed the pool back at once.

An owner now follows a stalled host only after it has itself seen the stall for
`detection.peer_timeout`. The test is unchanged. It passes after the fix, as do the unit tests and 1,000
simulator seeds. It reaches the race only by timing; no deterministic test covers it.

A review found two gaps. A refresh of the table takes up to three heartbeat intervals, and the peer
timeout may be only two; and the timer ran while the partner was not ready. The threshold now adds
three intervals (1.3 s at the defaults), and counts only while the partner is ready.
