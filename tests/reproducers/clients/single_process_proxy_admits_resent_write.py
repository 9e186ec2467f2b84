# Known issue: shows in some runs.
"""A write that QEMU resends through a proxy with one process does not undo another host's write.
--control uses a forking proxy.
"""

from reproducers.variant_support import run_variant

run_variant("drained_proxy_admits_resent_write", "--single-process", "--no-restart")
