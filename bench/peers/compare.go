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
	manyStreams = 1000
	smallBytes  = 64
	largeBytes  = 8192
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

func (c comparison) rows() []row {
	var rows []row
	for _, size := range []int{smallBytes, largeBytes} {
		rows = append(rows, row{run: run{"baton", manyStreams, size}}, row{run: run{"tcp", manyStreams, size}})
		for _, library := range libraries {
			for _, procs := range append([]int{0}, c.procs...) {
				rows = append(rows, row{run: run{library, manyStreams, size}, procs: procs})
			}
		}
	}
	return append(rows, row{run: run{"baton", 1, smallBytes}}, row{run: run{"tcp", 1, smallBytes}})
}

// measure goes through all rows once per repeat, so that a noisy minute hurts every peer alike.
func (c comparison) measure() []row {
	rows := c.rows()
	for repeat := range c.repeats {
		for i := range rows {
			r := &rows[i]
			cmd := self("-json", "-peer", r.Peer, "-streams", strconv.Itoa(r.Streams),
				"-bytes", strconv.Itoa(r.Bytes), "-window", c.window.String())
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

// print writes a table of medians and ranges, and then one line of ratios.
func (comparison) print(w io.Writer, rows []row) {
	must(fmt.Fprintln(w, "| Peer | Generations | Bytes | GOMAXPROCS | 1,000 steps/s | CPU µs/step | p50 µs/token |"))
	must(fmt.Fprintln(w, "| --- | --: | --: | --: | --: | --: | --: |"))
	for _, r := range rows {
		must(fmt.Fprintf(w, "| %s | %d | %d | %s | %s | %s | %s |\n", r.Peer, r.Streams, r.Bytes, r.procsName(),
			r.spread(kiloSteps, 0), r.spread(cpuPerStep, 2), r.spread(tokenTime, 0)))
	}
	must(fmt.Fprintln(w, "\n"+ratios(rows)))
}

// ratios holds baton's medians against the best that any library reached at any GOMAXPROCS.
func ratios(rows []row) string {
	ratio := func(streams, size int, of metric, rivals []string, best func([]float64) float64) float64 {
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
	return fmt.Sprintf("baton / best library: 64 B steps/s %.2fx; 64 B CPU/step %.2fx; "+
		"8 KiB steps/s %.2fx, CPU/step %.2fx; lone token / raw TCP %.2fx",
		ratio(manyStreams, smallBytes, kiloSteps, libraries, slices.Max),
		ratio(manyStreams, smallBytes, cpuPerStep, libraries, slices.Min),
		ratio(manyStreams, largeBytes, kiloSteps, libraries, slices.Max),
		ratio(manyStreams, largeBytes, cpuPerStep, libraries, slices.Min),
		ratio(1, smallBytes, tokenTime, []string{"tcp"}, slices.Min))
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
