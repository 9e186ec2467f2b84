# The healthy pair's tail was the speed probe

## Problem

At the target load, a healthy pair's p99 was 21 to 144 ms, and a survivor's 21 to 36, although the survivor has twice the work.

## How it was found

Ten loads of 3.3 s ran on one deployed pair, each with another polling policy, and then the same on a second pair (Zen 3, 32 vCPUs, 259,000 requests/s).
In both, loads 2, 4, 7 and 9 had a latency of 235 to 477 ms, in the same second. The others had at most 32 ms after their first second, and no survivor had such a stall.

My first guess was the policies of those loads, and my second a cycle of the local log or of garbage collection. The controllers' logs of a third pair showed a [comparison of speeds](5302-slow-controllers-by-default.md) about every 11 s.
A round makes both controllers move five times their traffic for 600 ms, which takes the hosts' CPU time.

## Cause

One trigger of a round was a journal that is over a fifth full, which stood for pacing. But the journal of a busy pool is 30 to 50% full while no write waits, because it [absorbs bursts](5201-checkpoints-beside-bursts.md).

| Trigger | Result |
|---|---|
| The journal is half full | Misses a slow controller with large writes beside a lighter volume, which pacing holds at a quarter. |
| **A pacer has delayed a write in the last 50 ms**, or the journal is three quarters full | Chosen. |

A saturated pair still probes, and its hosts then wait longer.
