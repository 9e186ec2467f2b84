# Portal takeover missed hosts with a stateful firewall

A model that had not written the code found it.

**Symptom.** About half of the idle connections were not reset.

**Cause.** Every ACK had the acknowledgement number 0. Connection tracking drops it if that is ahead of the host's sequence number.

**Fix.** The rounds try both halves of the number space for both numbers.

**Tests.** `portal_takeover_misses_hosts_with_firewall.py`.

**Cost.** Such a host can need four rounds of 100 ms.
