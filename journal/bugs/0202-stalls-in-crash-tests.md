# Stalls in crash tests

`test_both_controllers_down` and the two-volume snapshot test each failed once at a load average above
100. Even starvation did not reproduce that: 18 runs passed with three clusters and eight busy loops on
one CPU. Stopping a controller or two shelves at random, for 0.3 to 1.5 s at a time, did.

| Failures | Cause |
|---|---|
| 20 of 32 runs of the first test | A stall before the kill was a hang, so the partner had taken the pool. The test expected the home owner. |
| 1 of those 32 | Two shelves did not answer within the 1 s timeout of `status`. |
| 2 of 16 runs of the second | The partner's stall made the mirror stale, so the pool stayed offline after the kill. |

In each case the pair did what it promises, and the test had met a second fault. Both tests now run with
detection timeouts of 5 s, and the first gives `status` 30 s. Their assertions are unchanged, and all 48 runs
passed under the same stalls. Which cause the first test's original failure had is not known.
