# The pools' bandwidth probes failed each other

**Found by** a model that had not written the code. An owner of 8 pools lost 20% of its packets, and kept some pools for over 40 s.

**Cause.** Each pool of the partner probed at 30 MiB/s, which together exceeded its 1 Gbit/s interface.

**Fix.** The running probes of a controller divide 30 MiB/s among them. Dividing by the number of pools was rejected: a single probe would then pass on a capped link.

**Test.** `tests/reproducers/takeover/concurrent_probes_keep_lossy_owner.py`.

**Cost.** None.
