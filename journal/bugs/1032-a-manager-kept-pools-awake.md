# A manager kept idle pools sending heartbeats

## Problem

Idle servers used 35% more CPU time than those of f8caeae, in spite of [0922](../0922-idle-wake-ups.md). Each pool's heartbeat thread still woke 50 times a second,
although datagrams should stop 10 s after the last request. They did stop when the manager was killed: it lists each pool's moves every 2 s,
and the ownership check of that query counted as activity. The simulator's test had no such query.

## Options

| Option | Verdict |
|---|---|
| Query less often | Any other monitoring would have the same effect. |
| Exempt the listing of volumes | My first attempt. It missed the listing of moves, which has its own opcode. |
| Count only reads and new journal records | Chosen. |

## Result

Percent of one core, in three alternating runs on two VMs.

| | f8caeae | This version |
|---|---|---|
| Before | 7.2; 7.2; 8.2 | 9.6; 10.1; 10.5 |
| After | 7.6; 7.6; 7.4 | 7.7; 6.6; 7.3 |
