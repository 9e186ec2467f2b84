# A test that one seed cannot decide

The simulated test of a database beside a deep queue of large reads failed after the read path was rewritten: a p90 of 7.60 ms, against a limit of 7.5. The question was whether the
scheduler had become worse. The unchanged test, with seeds 1 to 20:

| | 6cec25df | After prepared writes, whole reads and read-ahead |
|---|---|---|
| Seeds that fail | 3, 5, 9, 13, 14, 15, 16, 18 | 1, 2, 6, 10, 15, 17, 19 |
| The database's p90, ms: lowest; mean; highest | 3.8; 6.3; 9.5 | 4.7; 6.2; 8.5 |
| Seeds with a p90 of 7.5 ms or more | 5 | 4 |
| Seeds whose neighbour recovers to at most 0.9 of its lone rate | 5 | 6 |
| The lone neighbour's reads in each of 40 consecutive seconds | 442 to 593 | 457 to 592 |

So the behaviour is the same, and any change to the random sequence failed the test with a probability of about 40%. It now runs the same episode with 15 seeds, and applies the same limits to the
median of each figure. A scheduler that misses a limit in 70% of the episodes fails it in 95% of the cases, and failed the old test in 70%.

## What failed

- I first blamed the simulated preemptions. Without them, 9 of 20 seeds fail too, 8 of them in the recovered rate. Why a lone reader's rate varies by a quarter from second to second is not known. Its 64 random reads may
  accumulate at one shelf.
- 1,000 samples in one episode gave a p90 of 4 ms, because they diluted the start of the episode, which is what the test is about.
- Eight episodes in one run, with their samples pooled, could hide one bad episode, and left the recovered rate as random as before.
