# A minimum rate for paced writes

## Problem

[5202](5202-excluding-a-very-slow-shelf.md) left two overloads in which the disks drain all writes in flight in about 8 s, and hosts waited 15 to 20 s. Both are now tests of the simulator, which
replays them exactly in a few seconds. A trace of each second's admitted bytes showed two causes.

1. **A stream waited for both pacers in turn.** A busy database may lead the main pacer by the cost of one large write, and so always does. A stream that woke from its own pacer then waited that long again.
   It got 0.5 MiB/s where its own pacer allowed 0.8.
2. **Neither pacer knew how long hosts waited.** The reserve is spread over 45 s, which is a quarter of these disks' rate.

## Options

The longest write in seconds. The first column has three moments of the cap, and the last seven moments of the crash.

| Change | Abrupt cap: streams; database | Full journal on slow disks | The same through a crash |
|---|---|---|---|
| None | 30 to 32; 1.0 | 15.8 | 19 to 29 |
| The wait for the main pacer counts toward the streams' | 24 to 25; 1.0 | 15.8 | 19 to 29 |
| A minimum rate, of the waiting bytes in 10 s | 20; 0.3 | 10.1 | 17 to 25 |
| Both, with the minimum only after a wait of 5 s: **the choice** | 11.6 to 11.7; 1.0 | 12.4 | 14 to 25 |
| That, and at once for the requests of a new owner's first second | 11.6 to 11.7; 1.0 | 10.1 | 17 to 25 |

With real processes, in two runs each, the reproducers' longest writes were 11.4 s after the cap, and 9.8 s before and 14.7 s through the crash. Entry 5202 had 20, 15.1 and 16.1 s.

The minimum never exceeds the checkpoints' rate, and is off if they need over 15 s for the waiting bytes. Deeper queues cannot meet the promise anyway, and the space is then worth more to light hosts.
Without the wait of 5 s it also applied before the first slow checkpoint had shown that, and `StreamsKeepMostOfTheDrainRateWhileTheyFreeSpaceForADatabase` failed with 17 s.

Not built: spreading the free space over three checkpoints on slow disks. It lowers the steady fill to about 55%, which the alerts and many tests rely on.

## What remains

**A crash still pauses such hosts for up to 25 s in the simulator.** The ring of 32 MiB is 90% full after the first second, before any checkpoint has shown the disks' rate. A checkpoint of 4 MiB then takes 17 s, and the crash repeats it.
Admitting 2 MiB every 13 s for 34 s needs more space than is left. Targets of 12 and 13 s, and using the ring to its end, gave 23 s at worst. It needs checkpoints that keep their progress through a takeover,
or smaller generations before the disks are known to be slow.
