"""A gateway of this release that has attached a shared volume before the pair's upgrade restarts
without an error for its client. This is the option --new-gateway of the script that it runs.
"""

import runpy
import sys

sys.argv.append("--new-gateway")
runpy.run_module("upgrade_fails_writers_of_shared_volume", run_name="__main__")
