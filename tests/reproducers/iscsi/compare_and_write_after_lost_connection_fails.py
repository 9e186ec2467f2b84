# Known issue: shows in some runs.
"""A new COMPARE AND WRITE that equals the last one of a lost connection gets MISCOMPARE.
This is the option --lost-connection of the script that it runs.
"""

import runpy
import sys

sys.argv.append("--lost-connection")
runpy.run_module("new_compare_and_write_gets_hardware_error", run_name="__main__")
