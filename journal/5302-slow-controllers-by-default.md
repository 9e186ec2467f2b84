# Slow controllers, by default

## Problem

The [comparison of speeds](4305-slow-controllers.md) was off, had run on one machine, and had four open points. As a default it must also cost a healthy pair nothing, and give no verdict on a noisy machine.

## Changes

| Weakness | Change |
|---|---|
| A round took 2.3 s, so only two fitted into the 10 s, and they met different noise | Both controllers probe at the same time, and usage is sampled all the time. Three rounds take 4 s. |
| One spinning thread measures the core that it happens to get | At least four |
| Every overload spun up to five times the used cores | Only if a loop wakes up late |
| The survivor probed every 10 s beside its hosts | Only the slow controller does. A gain of half then starts a comparison. |
| After 70 s of overload, the next round was up to 80 s away | A fall of the traffic by 40% starts one |
| A controller that returned slow got a resync and its pools | It probes first, for about a second, if its partner has load |
| No probe of inbound traffic | A keepalive's reply can be padded |
| Two verdicts, at different times or on different resources, would move the pools back and forth | The newer verdict ends the older, and a round with two losers has none |
| The probes' bytes counted as load, which excuses delays, and as a peak, after which the rate had "collapsed" | They are subtracted |
| Without `journal.sync`, a bypassed mirror takes the pool offline with its owner | No comparison then |

## Measurements

[Two pairs on separate machines](5300-two-pairs-on-separate-machines.md), saturated, with the first controller of each slowed. One run each, in thousand writes/s of both pairs:

| The controller | Before | Until the verdict | Verdict after | Then | 6cec25df |
|---|---|---|---|---|---|
| Is killed | 41 | | | 24 to 35, in four runs | 31.7 |
| Runs for 20 ms of every 100 | 47 | 12 | 4.5 s, 5.7 s | 32.4 | 13.4 |
| Has a fifth of its bandwidth, each way | 55 | 13 | 4.5 s, 4.9 s | 34 | Not run |

In 430 fault tests with real processes, on a machine with a load average of 30 to 140, every verdict was on a controller that its test had slowed.

## Wrong verdicts

Those VMs gave two in 25 minutes, each of which cost a takeover and the mirror for less than a minute:

| The slower one, MiB/s | The other | Likely cause |
|---|---|---|
| Sent 63 while it received 273 | Sent 474 and received 188 | Both directions share the tunnel's CPU time |
| Received 111 while it sent 183 | Received 411, and was idle | The same |

So both directions together must now differ by a factor of two as well, which rejects both sets of figures and accepts those of the capped links. It costs sensitivity:
a link that is slow only inbound needs to be five to eight times slower, by the traffic of its partner.

With that rule, a second cluster gave a verdict 6.2 s after a controller's CPU time was cut, and then 96% of a survivor's rate, and one 5 s after a link was capped. **It also gave one without an injected
fault, in 11 minutes.** For three rounds that VM got 1.8 to 2.3 cores against 2.9 to 3.2, and moved 150 to 190 MiB/s in both directions against 930 to 990. So it was slow, but that may have passed
within seconds, and a rule that must act in 10 s cannot know. The injected fault followed on the same machine, so this run does not show how soon the verdict would have ended.

The first of the three also lasted as long as the load. The returning controller was compared with what the other had got before it served both pools, which the busy shelves no longer gave to anyone. A stored figure now only
decides when to compare again.

In the simulator, an owner that lost a fifth of its packets found its partner slow, at 1 MiB/s against 0, during that partner's takeover, and took the pool back. An impaired controller now gives no verdict.

## Open

- A pair link on its own network is not probed. It slows both controllers alike, so the remedy is to bypass the mirror, which today needs a rate below 15 MiB/s.
- A cap of 100 Mbit/s gives no verdict at 800 writes/s, because half of the link is free.
