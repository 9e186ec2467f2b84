# Open: a takeover hides a volume in an added pair

A model that had not written the code found it. A host's volume was in a pair that its host file lacks, and the owner froze. During the takeover,
`attach` and `open_volume` reported that the volume does not exist or is not mapped, although the manager ran. The library still did so after the
takeover. b565d36 has it too.

**Cause.** For a registered host, `locate_mapped_volume()` asks the pool, and the lookup has 300 ms. After any error but `kNotFound`,
`ClusterClient::search_cluster()` asks only the file's pools for 10 s, and returns their `kNotFound`. By the code, `attach --device` then advises
discarding the data of a device that it should resume.

**Not fixed, and not tried.** If the lookup has failed and no listed pool has the volume, the client could repeat the lookup until `open_timeout`, and
then return its error.

**Test.** `tests/reproducers/clients/takeover_hides_volume_in_added_pair.py`, which is expected to fail.
