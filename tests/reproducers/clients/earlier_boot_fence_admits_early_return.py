"""A boot that b565d36 has fenced cannot write from its second address, also if it returns before
the pool has recorded the networks of its replacement. --control lets the pool record them.
"""

from harness.reproducer import run_variant

run_variant("earlier_boot_fence_admits_second_address", "--early-return")
