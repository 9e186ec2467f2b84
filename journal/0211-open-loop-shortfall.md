# The open loop's shortfall on VMs

## Problem

Forty pairs completed only 1.15 of an offered 1.2 million writes/s (0005). The suspects were Reno, which
`src/uring/socket.cc` selects, and the load machines' links.

## Diagnosis

One pair with two load machines reproduced it. Each had to send 61 MB/s. One did, while the other fell to
40 MB/s after 25 s, with pauses of 2 s. The server logged nothing, and the hottest connection had its whole 1 MB
of requests in the sender's socket.

iperf3 alone shows the same. From the two load machines, in MB/s:

| Flows | Fresh VMs, 3 s | Minutes later, 15 s, both to one VM |
|---|---|---|
| 1, Reno | 130, 117 | 47, 31 |
| 1, Cubic | 156, 111 | |
| 1, BBR | 129, 124 | |
| 30, Reno | 237, 178 | 30, 66; then 61, 47 |
| 30, Cubic | 226, 166 | |
| 30, BBR | 184, 225 | 36, 50 |

One of them then sent 41 to 101 MB/s to an idle VM, while two other VMs sent 223 to 422 MB/s.

## Choice

**Wrong guess:** Reno. No algorithm was consistently faster, and with 30 flows BBR retransmitted two to three
times as often, so Reno stays. The product was not changed.

The benchmark now uses five load machines per pair, at 25 MB/s each. Forty pairs then completed 99.8% or more of
1.2 million writes/s during faults, and 1.39 of an offered 1.4 million. This also reduces the skew, which each load machine
draws among its own hosts: the hottest host issues about 2,300 to 2,800 writes/s instead of 4,900. A few machines still fall behind
in every run. Their links were not measured at that moment.

`docs/cluster.md` has the figures, which are from the code of commit `ca2876e`, less a few unrelated commits.

## Not isolated

- The `separate` layout reaches about 60% of the iperf3 bound. Uneven links, the single load machine per pair
  and the checkpoint's limit on unacknowledged bytes may each contribute. One pair with four load machines
  completed 30,000 to 58,000 writes/s at commit `f411b5a`, with journals less than half full.
- The longest pause of a volume move, 219 ms in 27 moves, is not its cutover, which took at most 28 ms. In the
  three moves at 20,000 requests/s that had a timeline, the longest pause was in the middle of the copy.
