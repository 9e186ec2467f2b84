#!/bin/bash
n=$(cat /tmp/threads-run 2>/dev/null || echo 0); echo $((n+1)) > /tmp/threads-run
d() { bench/deployed.py "$@" --capacity 2G 2>&1 | sed -n '/^Summary/,$p;/Error/p' | cut -c1-330; }
case $n in
0) bench/many_hosts.py 20 500 2400 --duration 4 2>&1 | tail -n 8;;
1) bench/many_hosts.py 20 500 2400 --duration 4 --cpus 6 2>&1 | tail -n 8;;
2) d volume-nbd volume-nbd2 --trials 3 --duration 2; ;;
3) d depth-1 --trials 3 --duration 2;;
4) d target-capacity target-nvme --trials 1 --duration 3;;
5) BOUND=1 bench/many_hosts.py 2400 --duration 4 2>&1 | tail -n 8;;
esac
