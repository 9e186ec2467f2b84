# Forty pairs with local logs

## The questions

1. How many bytes does a saturated survivor send with the [present rule](5002-when-to-use-the-log-threads.md) for forwarding? Two pairs on 15 machines answer that, and rehearse the script.
2. What do forty pairs carry, beside 6cec25df on the same machines, and where does their time go? The slowest of 280 machines decide the tail, so no smaller cluster shows it.
3. How often does a pool move without a fault, among 80 controllers of uneven speed?
