# Admission to the read cache, and read-ahead

One pass in 64 KiB reads evicted all of another volume's cached data, filling the cache cost 12% of the read rate, and sequential readers were no faster than random ones.

## Admission

| Option | Verdict |
|---|---|
| Insert at the second miss, remembered in a direct-mapped table of fingerprints | Chosen. A block that is read once costs one store of 4 bytes. The price is one more miss for each hot block. |
| A probation queue, as in S3-FIFO or 2Q | Resists scans, but still copies every block and faults its page in, which was the cost. |
| Admit everything until the cache is full | Would keep the page faults in the first seconds after a takeover. |
| Skip the lookup if the table lacks the block | A scan overwrites the table, and would hide the cached blocks. |

## Read-ahead

Each thread recognizes its own streams, because a connection stays on one thread. Prefetched blocks are kept by address, so no write has to invalidate them, and they need no pin: a block of
a reused segment fails its checksum, and nobody asks for it.

| Option | Verdict |
|---|---|
| Prefetch into the read cache | The scan would evict again. |
| Detect streams on the loop | It is the pool's serial stage. |
| Read ahead on the worker too | It repairs and reports what fails to read, so it would need pins. Machines without front-end threads therefore get none. |
| A direct-mapped table of streams | Lost a stream in the test with two interleaved ones, and every random read evicts an entry. It has two ways now, and the shorter stream loses. |

The scheduler does not charge prefetches. They are bounded by 512 KiB for a stream, and by what the stream has already read.

## Figures

On the machine of entry 4100, one host that read 8 KiB at a time got 19,500, 19,200 and 20,200 reads/s sequentially, and 8,400, 9,100 and 8,200 at random. It has not been measured on a real disk.

A survivor's capacity was the same with and without the read cache, within the noise of 10% (entry 4100). On tmpfs the cache neither gains nor costs.
