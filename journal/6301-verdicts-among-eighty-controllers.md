# Verdicts among eighty controllers

## Problem

Two pairs had given [one verdict without a fault](5302-slow-controllers-by-default.md#wrong-verdicts) in 11 minutes, so forty were expected to move pools needlessly, and the plan was a stricter rule.

## What the run showed

In the 300 s of [1.2 million offered writes/s](6300-forty-pairs.md), the 40 pairs ran 597 rounds and gave **15 verdicts without an injected fault**, or one every 20 s. **None was wrong.** In the 5 s before each,
other tenants had taken 40 to 62% of that controller's CPU time. The pair had carried 11,000 to 20,000 of its 30,000 writes/s, and carried 23,000 to 33,000 in the 4 s after the move, in the 14 cases that the run covers.
The probes cost 8% of the rate in a tenth of the half-second intervals.

The rule was too strict instead. A first round is one that no verdict or kill precedes:

| The first round's ratio of the two controllers' bandwidths | Rounds | The pair's thousand writes/s before | 5 to 15 s later |
|---|---|---|---|
| Below 2 | 360 | 29.8 | 29.4 |
| 2 to 3, without a verdict | 47 | 23.4 | 24.6 |
| 3 or more, **without a verdict** | 23 | 17.5 | 19.0 |
| 3 or more, with one | 10 | 18.1 | 30.7 |

One controller was 4 to 40 times slower in twelve rounds over 100 s, and kept its pool. There were two causes:

- A slow link had to be half used in the slow direction. A starved VM's link has long stalls, so its windows keep it below that, and both directions share its limit.
- One better moment in the second or third round ended the suspicion, for at least 10 s.

## Options

The logged figures of the 508 first rounds and the 65 confirming rounds, under other rules:

| Rule | First rounds that pass | Of those, in a pair that carried over 90% of its load | Confirmations that pass |
|---|---|---|---|
| As it was | 49 | 6 | 32 |
| Half used by both directions together | 57 | 6 | 40 |
| **That, and a factor of two in the confirming rounds** | 57 | 6 | 47 |
| The same without any condition on use | 59 | 6 | 48 |

The last would also replace a controller whose slower link is nearly idle. A factor of two in the first round too was not built: those pairs carried 24,600 writes/s, which a survivor does not reliably exceed.
CPU time keeps its factor of three in all rounds, because no verdict here depended on it.

## The check

Does the chosen rule raise the rate of such pairs, without moving the pools of others? One pair in seven had a starved controller, so eight pairs are the smallest cluster that is likely to have one.
