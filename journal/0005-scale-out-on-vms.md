# Forty pairs on 121 VMs

`docs/cluster.md` has the figures. They are from a build after the manager and volume moves were added,
and before TLS, access logs and metrics. On one machine TLS halves a pool's write rate, so the
closed-loop figures may be lower with it.

- **Wrong guess:** one link carried 93 MB/s, so a pair was expected to stop near 23,000 writes/s. The
  limit is per link and not per machine. With two load machines a pair took 51,000 to 63,000.
- **Open loop is harder than saturation.** The cluster that completes 2.5 million writes/s in a closed
  loop delivered only 96% of an offered 1.2 million. In the open loop a few hosts issue 40% of the
  writes, each over one connection. Whether Reno's reaction to the tunnel's packet loss is the cause was
  not tested; the link test showed 853 retransmissions in 3 s. Comparing it with Cubic or BBR on such a
  network is the next experiment.
- **The first 40-pair attempt measured nothing.** The load step lists the volumes before it waits for
  its start time, and it had been started before `prepare` finished.
- **Not run:** the `separate` layout with 10 and 40 pairs, and repeats of any run.
