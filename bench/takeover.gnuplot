# Usage: gnuplot -c takeover.gnuplot CSV_FILE > takeover.svg
set terminal svg size 800,320 font "sans-serif,13" background "white"
set datafile separator comma
set key off autotitle columnheader
set title "Slowest request answered in each 5 ms, at 60,000 writes/s and 20,000 reads/s"
set xlabel "Time since the command that kills a controller (ms)"
set ylabel "Host latency (ms)"
set autoscale xfix
set yrange [0:*]
set grid ytics
set style fill solid noborder
set boxwidth 0.8 relative
plot ARG1 using 1:2 with boxes linecolor "#2b6cb0"
