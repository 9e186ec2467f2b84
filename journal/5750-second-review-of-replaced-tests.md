# Second review of replaced tests

A model that had not written the changes read the replaced tests between f6cb2ce2 and 7f9f5e27. It ran only the twelve cases named below, so other figures are the authors'.
Of the reproducers that now select `journal.log = "shelves"`, it read only one. It did not compare the cases of `speed_rules_test.cc` with their predecessors.

## Justified, but weaker

| Test | What is lost |
|---|---|
| `LargeWritesLeaveLittleInTheUncommittedLog` | One seed decided it, before the changes too. In 7f9f5e27, two of its 15 episodes may exceed the limit by any amount. |
| `PoolStaysBehindALongQueue` | Unchanged with the former settings. With the defaults it accepts one takeover, so only its latency limit holds. |
| `test_policer_under_heavy_load_moves_no_pool`, `test_saturation_by_another_pool_causes_no_reaction` | They turn `detection.compare_speed` off. Both were run with it: the pool moves, because the capped controller is 18 to 130 times slower. |
| `test_both_controllers_down`, `test_both_controllers_start_at_once`, `test_site_outage_destroys_one_controller` and its simulated form | With local logs, these double failures wait for the partner or a command. The data checks are unchanged. |
| The simulated operator | It runs `--from-disk-log` after flipped bits beside a damaged shelf, and after a lost local log, if the pool says that it waits. It allows a new rollback only if both controllers' devices were replaced. |
| `test_recorded_group_moves_to_an_older_pair_and_back` | A move out of a pair of 6cec25df is now refused until its upgrade. |
| `portable_stream_test.cc` | Its streams are released and resumed on one thread, whereas their predecessors changed threads. No successor checks that input precedes a timeout after a stall. |
| The simulator's retirements of shelves | They draw from all shelves, so they retire each data shelf less often. |

## Weaker at first, and corrected

Several fault tests were limited to the disk log when local logs became the default. Ten cases of six of them were run with local logs. Nine passed, and their five tests run with both since b5c5ebee.
`test_power_cut_reads_only_lost_journal_pages` needs the disk log.

## As strict

- `test_journals_from_before_the_last_checkpoint_keep_the_pool_offline`, whose set-up could meet a documented limit. It now checks both pools.
- `RingPinsTest`, and `WritesContinueAfterTheLargestGroupThatHostsCanCause`, which now asserts that the group forms.
- The refusals to retire a quorum shelf, which now assert the refusal below three data shelves.
- The tests of roles, of a token's recreation of a pool and of the console's sign-in.
- `HostsThatOutrunTheCopyAreSlowed`, whose limit follows the data's new path, and `BurstDetectorTest`, which follows a new window.
- `test_takeover_with_full_journal_keeps_the_budget` on the disk log. With local logs it starts at 85%, because the journal stays below 90%.
