package main

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
)

// A result is what one trial found: a speed or a tally, as its scene has it.
type result struct {
	Scene, Setup int
	Speed        speed
	Tally        tally
}

func (r result) detail() string {
	if scenes[r.Scene].ramps() {
		return fmt.Sprintf("%+v", r.Speed)
	}
	return fmt.Sprintf("%+v", r.Tally)
}

type column struct {
	title, format string
	of            func(result) float64
}

var faultColumns = []column{
	{"lost", "%.0f", func(r result) float64 { return float64(r.Tally.Lost) }},
	{"wrong", "%.0f", func(r result) float64 { return float64(r.Tally.Wrong) }},
	{"unserved", "%.0f", func(r result) float64 { return float64(r.Tally.Unserved) }},
	{"worst wait (s)", "%.2f", func(r result) float64 { return r.Tally.WorstWait.Seconds() }},
	{"first token (s)", "%.2f", func(r result) float64 { return r.Tally.FirstWait.Seconds() }},
}

var speedColumns = []column{
	{"streams", "%.0f", func(r result) float64 { return float64(r.Speed.Streams) }},
	{"tokens/s", "%.0f", func(r result) float64 { return r.Speed.Tokens }},
	{"front end busy", "%.2f", func(r result) float64 { return r.Speed.Busy }},
	{"tokens/core-second", "%.0f", func(r result) float64 { return r.Speed.Tokens / r.Speed.Busy }},
}

// span spells the least and the greatest of the runs' figures.
func (c column) span(runs []result) string {
	var figures []float64
	for _, r := range runs {
		figures = append(figures, c.of(r))
	}
	ends := []string{fmt.Sprintf(c.format, slices.Min(figures)), fmt.Sprintf(c.format, slices.Max(figures))}
	return strings.Join(slices.Compact(ends), "-")
}

// table has a block for each scene that was run, with a row for each setup.
func table(results []result) string {
	var text strings.Builder
	out := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for sceneIndex, scene := range scenes {
		ofScene := slices.DeleteFunc(slices.Clone(results), func(r result) bool { return r.Scene != sceneIndex })
		if len(ofScene) == 0 {
			continue
		}
		columns := faultColumns
		if scene.ramps() {
			columns = speedColumns
		}
		fmt.Fprint(out, "\n", scene.name, "\truns")
		for _, c := range columns {
			fmt.Fprint(out, "\t", c.title)
		}
		for setupIndex, setup := range setups {
			runs := slices.DeleteFunc(slices.Clone(ofScene), func(r result) bool { return r.Setup != setupIndex })
			if len(runs) == 0 {
				continue
			}
			fmt.Fprint(out, "\n", setup.name, "\t", len(runs))
			for _, c := range columns {
				fmt.Fprint(out, "\t", c.span(runs))
			}
		}
		fmt.Fprintln(out)
	}
	_ = out.Flush() // a strings.Builder takes every write
	return text.String()
}
