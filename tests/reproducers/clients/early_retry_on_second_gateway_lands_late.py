# Known issue: shows in some runs.
"""A write does not apply after a retry that follows it within 500 ms on a second gateway.
This is the option --early of the script that it runs.
"""

import runpy
import sys

sys.argv.append("--early")
runpy.run_module("retry_with_other_range_lands_late", run_name="__main__")
