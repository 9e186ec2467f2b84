# Known issue: shows in some runs.
"""A write does not apply after its retry on a gateway of another user.
This is the option --other-user of the script that it runs.
"""

import runpy
import sys

sys.argv.append("--other-user")
runpy.run_module("retry_with_other_range_lands_late", run_name="__main__")
