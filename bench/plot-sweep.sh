#!/usr/bin/env bash
# plot-sweep.sh NAME SWEEP.tsv OTHER_NAME OTHER.tsv >overload.svg
# Plots goodput and waits against offered load for two builds, from the output of sweep.sh. It needs gnuplot.
set -euo pipefail
if (($# != 4)); then
	echo "usage: plot-sweep.sh NAME SWEEP.tsv OTHER_NAME OTHER.tsv" >&2
	exit 2
fi

gnuplot -c /dev/stdin "$@" <<'PLOT'
set terminal svg size 960,340 font "sans-serif,13" background "white" noenhanced
set datafile separator tab
set multiplot layout 1,3
set logscale x; set xrange [0.45:11]; set xtics (0.5, 1, 2, 5, 10)
set xlabel "Offered load (times capacity)"
set grid; set key below horizontal
set style data linespoints

array columns = ["goodput_tokens_per_s", "first_token_ms_p99", "between_tokens_ms_p99"]
array titles = ["Goodput (tokens a second)", "First token, p99 (s)", "Between tokens, p99 (ms)"]
array units = [1, 1000, 1]
do for [i = 1:3] {
	set title titles[i]
	set yrange [0:*]
	set offsets 0, 0, graph 0.05, 0
	plot ARG2 using "load":(column(columns[i]) / units[i]) lw 2.5 pt 7 ps 0.6 lc "#1f6fb5" title ARG1, \
	     ARG4 using "load":(column(columns[i]) / units[i]) lw 1.5 pt 6 ps 0.6 dt 2 lc "#c8551b" title ARG3
}
PLOT
