# Known issue: shows in every run.
# Extended: it observes a stall for 45 s.
"""A host that reaches one controller must not pause for over 15 s.

One NVMe host reaches only the owner, and another only the partner, which forwards no I/O. The
second host's write is never executed. --control cuts no path.
"""

import runpy
import sys

sys.argv.append("--two-hosts")
runpy.run_module("nvme_host_cut_from_owner_waits")
