# Known issue: shows in some runs.
"""A write that nobody has retried succeeds after its gateway's pause, also if /dev/shm is full.
This is the option --pause of the script that it runs.
"""

import runpy
import sys

sys.argv.append("--pause")
runpy.run_module("full_shm_fails_delayed_write", run_name="__main__")
