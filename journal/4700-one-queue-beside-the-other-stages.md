# One queue of real-time tests, beside the other stages

## Problem

CI took 35 to 43 minutes on 32 cores: 12 for builds, sanitizers and the simulator, 15 for system tests on 9 workers, and 7 for
reproducers. It stopped at the first failed stage, and repeated a reproducer whose set-up failed.

## Measurements

Each was taken once, on a machine with other builds and tests. They show proportions, and no total.

| Work | Load average | Result |
|---|---|---|
| 331 reproducers of fixed bugs, 24 workers | 50 | 347 s for about 5,700 s of tests. No set-up lost a race. |
| 863 system tests without `compatibility` and `packaging`, 13 workers | 80 | 925 s for 11,300 s of tests, 142 CPU minutes, 304 GB written. One failed, for a program that had not been built. |
| Tests with guests among those | 80 | Over 4,000 s. The longest took 386 s. |
| The first version of the script, without its priorities and with guests on all 24 workers | 150 to 200 | 1,323 tests in 21 minutes. 17 failed, 9 of them guests that exceeded a timeout or a bound on a pause. |
| Release build with tests | | 53 CPU minutes by file, and 22 as a unity build |
| `scripts/lint.sh src/config`, and again with the cache | 70 | 189 and 29 CPU seconds |

A real-time test uses less than one core on average, so 9 workers left most of the machine idle, while the other stages need only processor time.

## Options

| Option | Verdict |
|---|---|
| One queue with 24 workers | Taken. xdist 3.1 gives each worker a quarter of its share at once, which defeats any order, so `harness/scheduling.py` assigns single tests. |
| Strictly longest first | Wrong at first: the longest tests are the guests, each of which uses a core or two. Only half of the workers now take them. |
| Other stages at `SCHED_IDLE` | Taken for builds, the simulator, the model and the linters. Unit tests and fuzzers have timeouts and time budgets, so they only get nice 10. Any other load on the machine starves the idle class. |
| A unity release build, and a separate check of includes | Rejected. Parsing is 60% of a compilation ([0221](0221-ci-cost.md)), so the check costs about what the unity build saves, and CI would not test what `scripts/build.sh` makes. The price: a missing include blocks the system tests. |
| Precompiled headers | Not tried again, for the figures of 0221 |
| lld for the clang trees | Taken, and not timed. The release tree keeps the users' linker. |
| A larger compiler cache | Not needed: 1,000 compilations took 0.34 GB of the default 5 |
| Caching clang-tidy by the digest of a unit's included files | Taken |
| The portable toolchain, guests and the previous release in `~/.cache/pairstore` | Taken. Each fresh clone used to download or build them. |
| Repeating a failed set-up | Removed. The only repetition in 331 scripts hid a download in a namespace without a route. |

Two stages configured the release tree one after the other, while the first was already running CTest. CMake's GoogleTest module
briefly writes a file that includes itself, and CTest failed on it. The tree is now configured once.

## Open

- The whole run has not been timed on a quiet machine. The figures above suggest 15 to 17 minutes. `threads` takes 44 s.
- `tests/durations.txt` is from the loaded machine. Replace it with `build/logs/durations.txt` of a quiet run.
- No sleep has been replaced by a failpoint. Those of 5 s or more add up to about 600 s, and most wait for a timer of the product.
  The races that many scripts share come first: `write_and_pause_nodes` in `log_damage.py` sleeps for a checkpoint and then races the next,
  `isolate_processes` and `wait_for_partner_path` in `volume_writers.py` sleep because no command reports their state,
  and so do `wait_for_next_checkpoint` and `replace_shelf` in `pool_disks.py`.
- The harness still has three FUSE file systems, and `deployed_pair.Pair` and `generated_site.Site` start nodes without `dev`.
- Most `extended` reproducers have not run since their support code moved.
- The tests of stored moves in `test_move_upgrade.py` take 45 to 53 s, for a reason that is not known.

## The first complete run

At c360958e, on an otherwise almost idle 32-vCPU VM and with its build trees kept from a run of nearly the same sources, `scripts/test.sh` passed in 1,016 s. The system stage took 788 s, and
the sanitizers 983 s. After changes to widely included headers the sanitizers' build alone took 660 to 700 s, and one such run took 1,509 s.
