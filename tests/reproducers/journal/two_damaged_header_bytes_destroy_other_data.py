"""An accepted loss of a write changes no other range.

As damaged_last_header_destroys_other_data.py, but two bytes of the volume offset are damaged. One
checksum covers the header and the payload, so recovery takes the header for intact.

--control damages the record's payload instead.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--two-bytes")
runpy.run_path(str(Path(__file__).with_name("damaged_last_header_destroys_other_data.py")))
