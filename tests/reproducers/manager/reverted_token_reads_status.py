"""A token whose revocation has succeeded is never accepted again.

After `token revoke`, both controllers stop, and the token's keys in etcd get their earlier values,
as after the revert of a machine with the manager and etcd. The status route accepts the token.

--control does not revert the keys.
"""

from harness.reproducer import run_script
from reverted_token_reads_while_no_pool_answers import run_case

run_script(lambda: run_case(route="/v1/status"))
