#!/bin/bash
side=$(basename $PWD); cd ../candidate
n=$(cat /tmp/n$side 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n$side
sum() { sed -n '/^Summary/,$p' | tail -n +2 | sed 's/requests.s//; s/ CPU per request (us)//g; s/us.request (busiest %)://; s/ (ms)//g; s/target-//' | tr -s ' \n' ' '; }
run() { rows=$1; shift; env "$@" bench/deployed.py $rows --set detection.compare_speed=false --target-rate 260000 --kills 2 --trials 1 --duration 3 --capacity 1G > /tmp/out 2>&1; echo "[$*] $(sum < /tmp/out) $(grep -i 'with rejoins' /tmp/out | tr -s ' ')"; }
R="target-survivor target-capacity"
if [[ $side == start ]]; then
  a() { run "$R target-kill" A=1; }; b() { run "$R target-kill" MIMALLOC_LARGE_OS_PAGES=1; }
  if ((n % 2)); then a; b; else b; a; fi
else
  run "$R" MIMALLOC_LARGE_OS_PAGES=1 X_BATCH=encoder,worker,shelf-data,frontend,log,mirror
  timeout 60 bench/full_pool.py 2>&1 | tail -1
  timeout 50 bench/rebuild.py auto --stored-gib 2 2>&1 | tail -5
fi
