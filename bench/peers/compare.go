package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	denseStreams  = 1000
	denseReplicas = 2
	smallBytes    = 64
	largeBytes    = 8192
)

// libraries are the peers that baton is held against. Raw TCP is the floor, and no library.
var libraries = []string{"grpc", "nats", "protoactor"}

// comparison runs all peers side by side.
type comparison struct {
	window  time.Duration
	repeats int
	procs   []int
}

// A row is a run at one GOMAXPROCS, or the default if procs is 0, with what each repeat measured.
type row struct {
	run
	procs   int
	repeats []figures
}

func parseProcs(list string) ([]int, error) {
	var procs []int
	for field := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
		n, err := strconv.Atoi(field)
		if err != nil || n < 1 {
			return nil, fmt.Errorf("-procs: %q is not a positive number", field)
		}
		procs = append(procs, n)
	}
	return procs, nil
}

// compare prints a table and a line of ratios for dense traffic, for paced traffic, or for both if none is named.
func (c comparison) compare(w io.Writer, flags run, traffic string) {
	if traffic != "paced" {
		rows := c.measure(c.denseRows(flags.dense()))
		printTable(w, rows, denseRatios(rows, flags.dense().Streams))
	}
	if traffic != "dense" {
		rows := c.measure(pacedRows(flags.paced()))
		printTable(w, rows, pacedRatio(rows))
	}
}

func newRow(shape run, peer string, size, procs int) row {
	shape.Peer, shape.Bytes = peer, size
	return row{run: shape, procs: procs}
}

func (c comparison) denseRows(shape run) []row {
	var rows []row
	for _, size := range []int{smallBytes, largeBytes} {
		rows = append(rows, newRow(shape, "baton", size, 0), newRow(shape, "tcp", size, 0))
		for _, library := range libraries {
			for _, procs := range append([]int{0}, c.procs...) {
				rows = append(rows, newRow(shape, library, size, procs))
			}
		}
	}
	shape.Streams = 1
	return append(rows, newRow(shape, "baton", smallBytes, 0), newRow(shape, "tcp", smallBytes, 0))
}

func pacedRows(shape run) []row {
	var rows []row
	for _, peer := range append([]string{"baton", "tcp"}, libraries...) {
		rows = append(rows, newRow(shape, peer, smallBytes, 0))
	}
	return rows
}

// measure goes through all rows once per repeat, so that a noisy minute hurts every peer alike.
func (c comparison) measure(rows []row) []row {
	for repeat := range c.repeats {
		for i := range rows {
			r := &rows[i]
			cmd := self("-json", "-peer", r.Peer, "-streams", strconv.Itoa(r.Streams),
				"-bytes", strconv.Itoa(r.Bytes), "-window", c.window.String(), "-replicas", strconv.Itoa(r.Replicas))
			if r.Delay > 0 {
				cmd.Args = append(cmd.Args, "-traffic", "paced", "-delay", r.Delay.String())
			}
			if r.procs > 0 {
				cmd.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(r.procs))
			}
			var f figures
			check(json.Unmarshal(must(cmd.Output()), &f))
			r.repeats = append(r.repeats, f)
			log.Printf("[%d/%d] GOMAXPROCS=%s %v", repeat*len(rows)+i+1, c.repeats*len(rows), r.procsName(), f)
		}
	}
	return rows
}

// printTable writes a table of medians and ranges, and then one line of ratios.
func printTable(w io.Writer, rows []row, ratios string) {
	must(fmt.Fprintln(w, "| Peer | Generations | Bytes | GOMAXPROCS | 1,000 steps/s | CPU µs/step | p50 µs/token |"))
	must(fmt.Fprintln(w, "| --- | --: | --: | --: | --: | --: | --: |"))
	for _, r := range rows {
		must(fmt.Fprintf(w, "| %s | %d | %d | %s | %s | %s | %s |\n", r.Peer, r.Streams, r.Bytes, r.procsName(),
			r.spread(kiloSteps, 0), r.spread(cpuPerStep, 2), r.spread(tokenTime, 0)))
	}
	must(fmt.Fprintln(w, "\n"+ratios+"\n"))
}

// ratio holds baton's median against the best that any rival reached at any GOMAXPROCS.
func ratio(rows []row, streams, size int, of metric, rivals []string, best func([]float64) float64) float64 {
	var (
		own    float64
		theirs []float64
	)
	for _, r := range rows {
		switch {
		case r.Streams != streams || r.Bytes != size:
		case r.Peer == "baton":
			own = r.median(of)
		case slices.Contains(rivals, r.Peer):
			theirs = append(theirs, r.median(of))
		}
	}
	return own / best(theirs)
}

func denseRatios(rows []row, streams int) string {
	return fmt.Sprintf("baton / best library: 64 B steps/s %.2fx; 64 B CPU/step %.2fx; "+
		"8 KiB steps/s %.2fx, CPU/step %.2fx; lone token / raw TCP %.2fx",
		ratio(rows, streams, smallBytes, kiloSteps, libraries, slices.Max),
		ratio(rows, streams, smallBytes, cpuPerStep, libraries, slices.Min),
		ratio(rows, streams, largeBytes, kiloSteps, libraries, slices.Max),
		ratio(rows, streams, largeBytes, cpuPerStep, libraries, slices.Min),
		ratio(rows, 1, smallBytes, tokenTime, []string{"tcp"}, slices.Min))
}

// pacedRatio gives steps a second too, because a peer that falls behind gets larger batches for it.
func pacedRatio(rows []row) string {
	streams := rows[0].Streams
	return fmt.Sprintf("paced, baton / best library: CPU/step %.2fx; steps/s %.2fx; CPU/step / raw TCP %.2fx",
		ratio(rows, streams, smallBytes, cpuPerStep, libraries, slices.Min),
		ratio(rows, streams, smallBytes, kiloSteps, libraries, slices.Max),
		ratio(rows, streams, smallBytes, cpuPerStep, []string{"tcp"}, slices.Min))
}

type metric func(figures) float64

func kiloSteps(f figures) float64  { return f.Steps / 1000 }
func cpuPerStep(f figures) float64 { return f.CPU }
func tokenTime(f figures) float64  { return f.P50 }

func (r row) sorted(of metric) []float64 {
	values := make([]float64, len(r.repeats))
	for i, f := range r.repeats {
		values[i] = of(f)
	}
	slices.Sort(values)
	return values
}

func (r row) median(of metric) float64 {
	values := r.sorted(of)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

func (r row) spread(of metric, decimals int) string {
	values := r.sorted(of)
	return fmt.Sprintf("%.*f (%.*f–%.*f)", decimals, r.median(of), decimals, values[0], decimals, values[len(values)-1])
}

func (r row) procsName() string {
	if r.procs == 0 {
		return "default"
	}
	return strconv.Itoa(r.procs)
}
