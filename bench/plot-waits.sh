#!/usr/bin/env bash
# plot-waits.sh NOW.json BASELINE.json >waits.svg
# Plots the worst extra wait after each kill and each freeze, from two reports of `baton chaos --json`.
# It needs jq and gnuplot.
set -euo pipefail

# series FILE KIND prints each wait, with the share of faults that cost no more.
series() {
	jq -r --arg kind "$2" '.worst_extra_ms[$kind] | length as $n | to_entries[] | "\(.value) \((.key + 1) * 100 / $n)"' "$1"
	echo e
}

{
	cat <<-'PLOT'
		set terminal svg size 720,380 font "sans-serif,13" background "white"
		set xlabel "Worst extra wait of any stream after the fault (ms)"
		set ylabel "Faults at or below it (%)"
		set xrange [0:*]; set yrange [0:102]; set grid; set key bottom right
		plot "-" with steps lw 2.5 lc "#1f6fb5" title "kill", "-" with steps lw 1.5 dt 2 lc "#1f6fb5" title "kill, baseline", \
		     "-" with steps lw 2.5 lc "#c8551b" title "freeze", "-" with steps lw 1.5 dt 2 lc "#c8551b" title "freeze, baseline"
	PLOT
	for kind in kill freeze; do
		series "$1" $kind
		series "$2" $kind
	done
} | gnuplot
