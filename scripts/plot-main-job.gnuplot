# Plots each measured window of the main job for docs/performance.md. Run it in the repository's root:
#
#   gnuplot scripts/plot-main-job.gnuplot
set terminal svg size 720,360 font "sans-serif,13" background "white"
set output "docs/images/main-job.svg"
set datafile separator comma
set title "The main job at full size: each point is a window of 30 s"
set xlabel "Rebuild rate (MB/s)"
set ylabel "Worst p99 (ms)"
set xrange [0:*]
set yrange [0:*]
set border 3
set tics nomirror
set grid ytics
set key above maxrows 1 reverse Left samplen 1
set offsets 0, 3, 10, 0

array titles[3] = ["Peak load", "Twice that", "Three times that"]
array colors[3] = ["#0072b2", "#e69f00", "#cc79a7"]
plot for [load_factor = 1:3] "docs/images/main-job.csv" skip 1 using 2:($1 == load_factor ? $3 : NaN) \
  with points pointtype 3 + 2 * load_factor linecolor rgb colors[load_factor] title titles[load_factor]
