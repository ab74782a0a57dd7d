package chaos

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/verify/load"
)

// Report is the outcome of a run.
type Report struct {
	Seed    uint64      `json:"seed"`
	Clients load.Report `json:"clients"`
	// Faults are in the order that they came.
	Faults []*Fault `json:"faults"`
	// WorstExtra lists each fault's worst extra wait by kind, in rising order. The kind "none" is
	// the time between the ramp and the first fault.
	WorstExtra map[string][]float64 `json:"worst_extra_ms"`
	Audit      audit.Report         `json:"audit"`
	// RebuiltPerLost is the number of positions recomputed for each position lost.
	RebuiltPerLost float64 `json:"rebuilt_per_lost"`
	Trends         []Trend `json:"trends"`
	// Problems is empty if every promise was kept.
	Problems []string `json:"problems"`
}

const noFault = "none"

// Err is nil if every promise was kept.
func (r Report) Err() error {
	if len(r.Problems) == 0 {
		return nil
	}
	return errors.New("promises BROKEN: " + strings.Join(r.Problems, "; "))
}

func (r *Report) problem(err error) {
	if err != nil {
		r.Problems = append(r.Problems, err.Error())
	}
}

// judge adds what the figures show to the problems met on the way.
func (r *Report) judge() {
	r.problem(r.Clients.Err())
	for _, promise := range slices.Sorted(maps.Keys(r.Audit.Broken)) {
		r.problem(fmt.Errorf("the checker found %d violations of %q", r.Audit.Broken[promise], promise))
	}
	// An empty record breaks no rule, so it must not pass for a good one.
	if int64(r.Audit.Tokens) < r.Clients.Tokens {
		r.problem(fmt.Errorf("the record has %d tokens, but clients got %d", r.Audit.Tokens, r.Clients.Tokens))
	}
	for _, trend := range r.Trends {
		if trend.Verdict == grew {
			r.problem(fmt.Errorf("%s %s grew from %.0f to %.0f", trend.Role, trend.Resource, trend.Early, trend.Late))
		}
	}
}

func worstByKind(faults []*Fault, quiet float64) map[string][]float64 {
	byKind := map[string][]float64{noFault: {quiet}}
	for _, f := range faults {
		byKind[f.Kind] = append(byKind[f.Kind], f.WorstExtra)
	}
	for _, waits := range byKind {
		slices.Sort(waits)
	}
	return byKind
}

func (r Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "What the clients saw\n%v\n\nWorst extra wait of any stream after a fault, in ms\n", r.Clients)
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "fault\tcount\tleast\tmedian\tmost")
	for _, kind := range slices.Concat([]string{noFault}, Kinds(), []string{leave}) {
		if waits := r.WorstExtra[kind]; len(waits) > 0 {
			fmt.Fprintf(table, "%s\t%d\t%.0f\t%.0f\t%.0f\n", kind, len(waits), waits[0], median(waits), waits[len(waits)-1])
		}
	}
	fmt.Fprintln(table, "\nResources per process, in the second and the last quarter of the run")
	for _, t := range r.Trends {
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%.0f\t%s\n", t.Role, t.Resource, t.Early, t.Late, t.Verdict)
	}
	_ = table.Flush() // a builder cannot fail
	fmt.Fprintf(&b, "\nWhat the checker found\n%v", r.Audit)
	return b.String()
}

func median(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
