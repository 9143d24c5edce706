# Draws soak.png from the files that bench/soak leaves in the current folder.
set terminal pngcairo size 820,560 font "sans,9"
set output "soak.png"
set datafile separator ","
set datafile columnheaders
set multiplot layout 3,1
set lmargin 9
set rmargin 28
set key outside right top Left reverse samplen 2
set grid ytics lc "#dddddd"
set border 3
set tics nomirror
stats "seconds.csv" using "second" nooutput
set xrange [0:STATS_max / 60]
minute(second) = second / 60.0

set yrange [0:*]
set ylabel "Disk, node 0 (MB)"
plot "samples.csv" using (minute($1)):"disk_mb" with lines title "all files", \
    "" using (minute($1)):"facts_mb" with lines title "facts", \
    "" using (minute($1)):"edges_mb" with lines title "edges"

set ylabel "Memory, node 0 (MB)"
plot "samples.csv" using (minute($1)):"resident_mb" with lines title "resident", \
    "" using (minute($1)):"old_heap_mb" with lines title "old heap"

set logscale y
set yrange [1:10000]
set ylabel "Latency (ms)"
set xlabel "Minutes"
plot "seconds.csv" using (minute(column("second"))):"p99_ms" with lines lw 0.5 title "p99 of each second", \
    "" using (minute(column("second"))):"p50_ms" with lines lw 0.5 title "p50", \
    "faults.csv" using (minute($1)):(1.4) with points pt 9 ps 0.5 lc "red" title "fault, backup or audit"
unset multiplot
