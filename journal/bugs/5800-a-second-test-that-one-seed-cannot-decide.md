# A second test that one seed cannot decide

`LargeWritesLeaveLittleInTheUncommittedLog` failed at 1b02e5bd with a p90 of 20.3 ms, against a limit of 20. With seeds 1 to 20 that p90 was 13.6 to 20.3 ms, with a median of 16,
and only the test's own seed exceeded the limit. [Before the log threads](../4304-forwarding-the-log.md), 1 or 2 of 20 seeds exceeded it too. So the system had not become worse,
and any change to the random sequence could fail the test.

It now runs the same episode with seeds 1 to 15, the failing one included, and fails if three exceed the same limit, or one exceeds it by a quarter.

| Share of the episodes that exceed the limit, and so of the old test's failures | The new test's failures |
|---|---|
| 5% | 4% |
| 10% | 18% |
| 20% | 60% |
| 40% | 97% |

The system is unchanged. Each episode's slowest write takes 72 to 83 ms, probably behind a checkpoint's writes in the devices' queues.
