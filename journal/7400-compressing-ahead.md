# Compressing ahead

## Problem

Pure writes of compressible data ran at 67 to 74% of the uncompressed rate (6400). The target is 80%.

## Profile

`perf` and thread CPU times of the owner, under writes of 8 KiB to one volume, on a busy machine:

| µs per write | `--compression off` | Data that compresses 2.7 times |
|---|---|---|
| Encoder threads | 14.6; 15.5 | 17.8; 17.7 |
| Worker | 4.3; 4.5 | 4.2; 4.5 |

Compression costs almost what it saves in parity, TLS and sends. LZ4 is 28% of the encoders' time, and expanding each fragment for verification 7%. At 82,000 writes/s, three encoders are half idle.
So the loss was a wait: the worker cannot write the map before the fragments have addresses, and the encoders have little to do while it writes the map and syncs.

## Options

| Option | Verdict |
|---|---|
| Omit the verification | A few percent, and a damaged block could be stored with a valid cell checksum |
| More encoder threads | They would shorten only one phase, and poll during the others. |
| Collect garbage during the compression | A pool of compressible data has little garbage to collect. |
| Compress all of N + 1 before its checkpoint starts | A checkpoint without a backlog would wait longer than before. |
| **Compress N + 1 for as long as N is being written** | Chosen. The checkpoint compresses the rest as before, so it waits for at most two groups per thread. |

A fragment's header has its location key, which is known only in its own checkpoint. The header is not encrypted, and the ciphers use only the block's index, so the key is set just before the fragment is packed.
The samples of incompressible volumes move ahead too, and are not repeated.

## Result

Thousand writes/s of `bench/compression.py --trials 1 --duration 3`, before and after alternately, on a VM that ran nothing else. Its host was busy during the first two rounds: the vCPUs waited for 34 to 193 s in a run, against 1 s in the third.

| Round | Before: off, compressible | Share | After: off, compressible | Share |
|---|---|---|---|---|
| 1 | 87, 62 | 70% | 85, 105 | 123% |
| 2 | 99, 90 | 91% | 80, 101 | 127% |
| 3 | 118, 92 | 78% | 127, 106 | 83% |

Only the third round's share means much. The compressible rate rose in all three, by 13 to 70%.
