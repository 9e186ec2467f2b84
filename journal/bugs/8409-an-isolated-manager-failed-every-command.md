# An isolated manager failed every command

**Found by** a model that had not written the code.

**How it showed.** The first of three managers reached the workstation, but no node. Every command failed although the others were healthy.

**Cause.** A client used the first manager that answered `/v1/health`, and took its status 503 as final.

**Fix.** Each of several managers probes etcd and one pair every second, and `/v1/health` names what has not answered for 4 s. A client prefers the manager that reaches most. After a retryable error it tries another only if that one reaches more, so an offline pool is not awaited once for each manager.

**Cost.** Two probes per second for each manager. A command in the first 4 s of the fault can still fail.

**Tests.** `test_commands_avoid_a_manager_that_cannot_reach_etcd`; `tests/reproducers/manager/isolated_first_manager_blocks_all_commands.py`.
