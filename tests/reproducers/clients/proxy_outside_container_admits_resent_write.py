# Known issue: shows in some runs.
"""A write that QEMU resends through a proxy outside the gateway's PID namespace does not undo
another host's write. --control runs the gateway in the proxy's namespace.
"""

from reproducers.variant_support import run_variant

run_variant("drained_proxy_admits_resent_write", "--container", "--no-restart")
