# The deployed figures

## Problem

The published figures described light load on nearly empty pools, mostly without `journal.sync`, and without TLS. They
overstated what a deployed pair carries ([0570](0570-measuring-aged-pools.md)). These runs replace them.

## Method

f8caeae and 24db8e16 ran alternately on a fresh 32-vCPU EPYC VM that ran nothing else, in the order of the columns below.
Both used the script and the load generator of 24db8e16. Journals and shelves were on tmpfs, and event loops polled. No run was discarded,
and none had a failed request, a wrong read or a pool under 70% full.

    bench/deployed.py peak survivor capacity kill depth-1 idle plain-peak plain-survivor \
        --trials 1 --duration 10 --kills 4 --capacity 4G --binary BINARY

Loads of 10 s and four kills let each run cover eight rows. A pair that falls behind has a p99 that grows with the
duration, so the p99 values of several seconds mean only that. The rows for four pools, the map cache, imaging, the disk, NBD,
NVMe/TCP and PostgreSQL were not run, nor `through-kill`.

## Every run

Cores are those of `pair0-a` + `pair0-b` + the shelves + the load generator. Latencies are in ms unless stated.

| | f8caeae 1 | 24db8e16 1 | f8caeae 2 | 24db8e16 2 | f8caeae 3 | 24db8e16 3 |
|---|---|---|---|---|---|---|
| Wall time, s | 217 | 185 | 227 | 225 | 231 | 197 |
| CPU time of the VM, s | 1,888 | 2,882 | 1,592 | 2,736 | 1,864 | 2,922 |
| Time that the VM waited for its host's CPUs, s | 30 | 293 | 222 | 1,195 | 12 | 386 |
| `peak`: writes/s | 39,290 | 60,127 | 37,321 | 42,311 | 28,210 | 57,152 |
| Write p99 | 7,650 | 105.4 | 7,449 | 7,147 | 8,355 | 1,829 |
| Read p99 | 7,583 | 99.6 | 7,281 | 7,114 | 8,120 | 1,820 |
| Send delay p99 | 1.02 | 1.79 | 0.78 | 5.01 | 1.00 | 3.38 |
| Cores | 2.1+2.1+4.1+2.7 | 6.0+6.0+6.1+5.0 | 2.0+2.1+2.3+2.6 | 4.5+4.5+4.4+3.1 | 2.0+1.9+2.1+2.2 | 5.4+5.5+5.7+4.0 |
| `survivor`: writes/s | 35,295 | 59,536 | 42,189 | 39,988 | 33,623 | 58,763 |
| Write p99 | 7,751 | 302.0 | 6,946 | 6,543 | 7,181 | 775.9 |
| Read p99 | 7,785 | 295.7 | 6,946 | 6,342 | 7,147 | 687.9 |
| Send delay p99 | 3.41 | 2.41 | 2.28 | 6.36 | 3.87 | 2.83 |
| Cores | 0+3.5+2.1+2.3 | 0+9.6+6.4+4.9 | 0+3.7+2.4+2.5 | 0+7.3+4.6+3.2 | 0+3.6+2.2+2.4 | 0+9.4+6.2+4.6 |
| `capacity`: writes/s | 46,323 | 64,899 | 45,157 | 42,647 | 39,785 | 63,821 |
| Cores | 0+3.9+2.8+1.6 | 0+10.0+6.5+3.2 | 0+3.8+2.6+1.5 | 0+7.2+4.7+2.4 | 0+3.9+2.8+1.7 | 0+9.9+6.4+3.2 |
| `kill`: worst pause | 598.7 | 181.5 | 1,167 | 347.6 | 529.1 | 221.5 |
| Median pause | 454.3 | 79.7 | 961.0 | 270.1 | 397.5 | 117.7 |
| `depth-1`: write p50, µs | 327.7 | 212.0 | 610.3 | 452.6 | 421.9 | 380.9 |
| Read p50, µs | 368.6 | 197.6 | 655.4 | 477.2 | 512.0 | 372.7 |
| Cores | 1.2+0.2+0.7+0.2 | 1.6+0.5+0.7+0.5 | 0.6+0.2+0.4+0.1 | 1.0+0.2+0.3+0.2 | 0.9+0.2+0.6+0.2 | 1.2+0.2+0.4+0.2 |
| `idle`: % of one core | 9.3 | 7.4 | 9.7 | 11.0 | 7.8 | 9.1 |
| `plain-peak`: writes/s | 60,176 | 60,310 | 58,773 | 60,216 | 60,317 | 60,170 |
| Write p99 | 40.1 | 77.1 | 750.8 | 122.2 | 75.5 | 19.7 |
| Read p99 | 45.9 | 71.3 | 750.8 | 116.4 | 76.5 | 12.4 |
| Send delay p99 | 0.25 | 1.61 | 1.67 | 2.36 | 0.34 | 0.92 |
| Cores | 2.8+2.8+5.2+7.7 | 5.3+5.2+3.2+6.4 | 2.1+2.1+1.7+4.2 | 4.4+4.4+2.4+5.1 | 2.6+2.6+4.0+7.4 | 5.2+5.1+3.0+6.7 |
| `plain-survivor`: writes/s | 60,162 | 60,022 | 47,795 | 60,024 | 60,403 | 60,214 |
| Write p99 | 144.7 | 167.8 | 5,503 | 637.5 | 132.6 | 69.2 |
| Read p99 | 147.8 | 160.4 | 5,536 | 629.1 | 135.3 | 62.4 |
| Send delay p99 | 0.47 | 2.46 | 2.23 | 3.19 | 0.47 | 1.29 |
| Cores | 0+4.0+5.3+6.9 | 0+7.5+4.4+4.2 | 0+3.5+2.1+2.4 | 0+7.1+4.5+4.0 | 0+4.0+5.6+7.0 | 0+8.2+5.5+5.5 |

On a second VM of the same type, which waited 0.01 s for its host's CPUs in each run:

    bench/deployed.py capacity-4-cpus --trials 1 --duration 10 --capacity 512M --journal-size 128M --binary BINARY

| | f8caeae 1 | 24db8e16 1 | f8caeae 2 | 24db8e16 2 | f8caeae 3 | 24db8e16 3 |
|---|---|---|---|---|---|---|
| Writes/s | 22,991 | 24,311 | 20,631 | 24,509 | 21,892 | 22,894 |
| Cores | 1.1+1.1+1.1+0.6 | 1.1+1.1+1.1+0.6 | 1.0+1.0+1.1+0.5 | 1.0+1.0+1.0+0.6 | 1.0+1.0+1.1+0.5 | 1.0+1.0+1.0+0.6 |

## Conclusions

- The ranges of the two versions do not overlap for the rate at peak and for the worst pause at a kill. A survivor's rate
  and capacity improved in two runs, and were 5 to 6% below the preceding run of f8caeae in the most contended one.
- Without sync and TLS, the median p99 did not improve, and the controllers use about twice the cores.
- Every run of 24db8e16 waited longer for the host than any run of f8caeae, so the waiting is not independent of the version.
  More busy vCPUs and more wake-ups may cause it; that was not isolated. The deployed rates fall as the waiting rises.
- A survivor's best capacity here, 64,899 writes/s, is below the 83,900 of [0590](0590-io-threads.md), which was one run without polling
  and with little contention. These runs do not separate the two causes.
- The load generator's own send delay reached 3 ms in several runs, so this setup could hardly confirm a p99 of 3 ms.
