#!/usr/bin/env bash
# Plots each second of a `skerry bench` report, with its window named "fault" shaded. Needs jq and gnuplot.
#
#   plot-latency.sh REPORT.json >latency.png
set -euo pipefail

report=${1:?usage: plot-latency.sh REPORT.json >latency.png}
gnuplot <<END
\$seconds <<DATA
$(jq -r '.seconds[] | [.start_seconds, .all.p50_ms, .all.p99_ms, .worst_p99_ms] | @tsv' "$report")
DATA
$(jq -r '.windows[] | select(.name == "fault") |
  "set object rectangle from \(.start_seconds), graph 0 to \(.end_seconds), graph 1 behind fc rgb \"#fdeee0\" fs solid noborder",
  "set label \"fault\" at \(.start_seconds + 1), graph 0.95"' "$report")
set terminal pngcairo size 1000,400 font "sans,11"
set xlabel "Time (s)"
set ylabel "Latency (ms)"
set yrange [0:*]
set grid ytics
set key top left
plot \$seconds using 1:4 with lines linewidth 2 title "Worst operation's p99", \
  \$seconds using 1:3 with lines linewidth 2 title "Overall p99", \
  \$seconds using 1:2 with lines linewidth 2 title "Median"
END
