# Directed simulator tests with adaptive timeouts

The directed tests fix the peer and hang timeouts, while the default is `auto`. At 0d480ec9, a model ran the 279 tests of `simulator_test` with
`auto` in `make_cluster_config`. 274 passed. The other five reported no violated invariant, but did not reach the state that they test:

| Test | Reason |
|---|---|
| `ExplicitTimeoutsApply` | It tests the fixed timeout. |
| `ThePartnerReplacesAnIdleOwnerThatCanSendButNotReceive` | The partner took over, without the probe `mirror.timeout`. |
| `AbandonedRecordsOfTheFormerOwnerAreNoGap`, `OnlyTheFormerMirrorShowsThatRecordsWereUnacknowledged`, `UnacknowledgedRecordsAreAGapWithoutTheRetainedJournalId` | Their set-up needs a link outage of 500 to 900 ms to stay below the peer timeout. |

The tests in `tests/simulation/{admission,slow_disks,slow_network}` were not run that way.
