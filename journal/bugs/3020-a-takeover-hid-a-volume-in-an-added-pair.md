# A takeover hid a volume in an added pair

A model that had not written the code found it. A host's volume was in a pair that its host file lacks, and the owner froze. During the takeover,
`attach` and `open_volume` reported that the volume does not exist or is not mapped, although the manager ran. b565d36 has it too.

**Cause.** For a registered host, the manager's lookup asks the pool, and has 300 ms. After its failure, `ClusterClient::search_cluster()` asked only
the file's pools for 10 s, and returned their `kNotFound`.

**Fix.** After a retryable error of the lookup, `kNotFound` from the file's pools is not conclusive. The client repeats both until `open_timeout`, and
then fails with `kUnavailable` and the lookup's error.

**Tests.** `tests/reproducers/clients/takeover_hides_volume_in_added_pair.py`, and `ReportsAMissingVolumeOnlyAfterAConclusiveLookup` in `client_test`.

**Cost.** While no listed manager answers, a misspelled or unmapped name fails after 15 s instead of at once.
