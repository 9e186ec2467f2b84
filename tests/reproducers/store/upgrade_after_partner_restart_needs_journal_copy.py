# Known issue: shows in every run.
"""A controller of release 0.1.0 is upgraded without loss of redundancy.

As upgrade_needs_space_for_journal_copy.py, but the partner writes and restarts while the controller
is stopped. Its mailbox record then names no position that identifies the controller's journal.

--control gives the file system room for the copy.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--restart-partner")
runpy.run_path(str(Path(__file__).with_name("upgrade_needs_space_for_journal_copy.py")))
