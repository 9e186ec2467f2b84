#!/bin/bash
# The first call runs the plan; each call prints the next part of its output.
cd ../candidate
if [[ ! -f /tmp/probe.out ]]; then timeout ${1:-240} /usr/bin/python3 -u bench/probe.py bench/plan.py > /tmp/probe.out 2>&1; echo 0 > /tmp/probe.page; fi
page=$(cat /tmp/probe.page); echo $((page + 1)) > /tmp/probe.page
tail -c +$((page * 1950 + 1)) /tmp/probe.out | head -c 1950
