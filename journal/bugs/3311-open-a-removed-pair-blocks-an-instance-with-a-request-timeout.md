# Open: a removed pair blocks an instance with a request timeout

A model that had not written the code found it. [A removed pair blocks a named instance](3022-open-a-removed-pair-blocks-a-named-instance.md) also if its
`request_timeout` is under 5 s. Such a process was not affected while [its timed-out query counted as an answer](3251-a-request-timeout-passed-the-session-check.md).

**Cause.** The process cannot tell a removed pool from one in which a successor has fenced it.

**Not fixed, and not tried.** The same fix would cover both cases. A restart of the process ends the failures.

**Test.** `tests/reproducers/clients/removed_pair_blocks_instance_with_request_timeout.py`, which is expected to fail.
