# Known issue: shows in some runs.
"""A write does not apply after its retry on a gateway with another /dev/shm, as in a container.
This is the option --private-shm of the script that it runs.
"""

import runpy
import sys

sys.argv.append("--private-shm")
runpy.run_module("retry_with_other_range_lands_late", run_name="__main__")
