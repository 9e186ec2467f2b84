"""A server's new worker can write a shared volume after an idle one with a TCP connection was
killed. With the bug it gets EPERM, because the server counts as a proxy.
--control gives the workers no TCP connection.
"""

from harness.reproducer import run_variant

run_variant("gateway_restart_refuses_forking_server", "--network-connection", "--kill-worker")
