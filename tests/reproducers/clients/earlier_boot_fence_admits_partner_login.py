# Known issue: shows in some runs.
# Extended: it takes over 30 s.
"""A boot that b565d36 has fenced cannot write from its second address, also if it connects to the
partner while its replacement writes. --control connects the replacement there instead.
"""

from harness.reproducer import run_variant

run_variant("earlier_boot_fence_admits_second_address", "--partner-login")
