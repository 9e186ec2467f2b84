# Open: a removed pair stops the repeated lookup

A model that had not written the code found it. A host file listed only a removed pair, and the volume was in an added one. During a takeover of 3 s,
`attach` and `open_volume` waited 15 s for the removed pools and failed. b565d36 has it too.

**Cause.** After a failed lookup, `search_cluster()` waits for the file's pools for all of `control_timeout`, so no time is left for another lookup.

**Not fixed, and not tried.** The client could repeat the lookup while that search is pending.

**Test.** `tests/reproducers/clients/removed_pair_stops_repeated_lookup.py`, which is expected to fail.
