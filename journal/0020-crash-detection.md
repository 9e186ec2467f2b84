# Crash and hang detection

## Problem

After a crash, the takeover itself takes a few milliseconds, so detection would dominate the pause.
A controller maps a large journal, and the kernel unmaps it before it reports the process's exit.

## Noticing a kill

A child process with four threads mapped and dirtied a tmpfs file, then called
`StatusPage::publish`. The parent blocked one thread in `StatusPage::wait_for_exit`, sent SIGKILL,
and polled a pidfd in another. Each row is 21 kills, as median (maximum). The machine was a 32-vCPU
AMD EPYC VM shared with parallel builds, at a load average above 50.

| Mapped | Robust mutex | pidfd |
|---|---|---|
| 1 MiB | 0.67 ms (2.5 ms) | 1.3 ms (4.3 ms) |
| 512 MiB | 0.17 ms (1.2 ms) | 47 ms (111 ms) |
| 2 GiB | 0.19 ms (0.53 ms) | 210 ms (455 ms) |

The pidfd costs about 100 ms per GiB. The mutex does not grow with the mapping; its first row is
probably scheduling noise. The watchdog uses the mutex, and a pidfd only to send a reset's signal.

## Where the shared page lives

These were compared by reasoning, not measured.

| Option | Drawback |
|---|---|
| A file in the node's directory | Writeback write-protects the page, so a counter store can wait for the disk. After a reboot the mutex looks held by a thread that no longer exists. |
| A file in `/dev/shm` | A predictable name in a directory that every user can write, and one leaked file per deleted cluster. |
| A memfd passed over a Unix socket | A frozen controller cannot pass it to a watchdog that starts later. Socket paths are limited to 107 bytes. |
| **A memfd behind a symbolic link into `/proc`** | Needs the same user and PID namespace, which a reset needs anyway. |

An old link can point into an unrelated process. The watchdog therefore opens it with `O_PATH`, and
maps it only if the memfd's name holds the node directory's device and inode numbers.

## Startup, shutdown and a frozen watchdog

The first sketch gave each counter a "not running" value for startup and shutdown. Publishing the
page only while the loops run needs no such state, and it also alerts the partner before the journal
sync at SIGTERM.

Comparing the time of the last progress with the clock would reset a healthy controller after a
10 s pause of the whole VM. Restarting the measurement after each late poll would never detect a
hang on an overloaded machine. The watchdog instead accumulates stall time, at most two poll
intervals per poll.
