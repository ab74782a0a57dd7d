// Package breakdown says where a fleet's time goes: by stage, machine and process, and by the phases of a token.
// It names what slows the fleet, and says how much room is left. The live page draws it, and `baton status` prints it.
package breakdown

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/histogram"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/operate/timesheet"
)

// Breakdown is of the last 5 to 10 seconds. The live page's types.d.ts mirrors it.
type Breakdown struct {
	Model string `json:"model"`
	// Heard of the Running processes have given their figures.
	Heard   int `json:"heard"`
	Running int `json:"running"`
	// Findings are what slows the fleet, the worst first. If there are none, Summary says so.
	Findings []Finding `json:"findings"`
	Summary  string    `json:"summary"`
	Room     Room      `json:"room"`
	// Token and FirstToken are the whole waits, as gateways saw them.
	Token      Spread `json:"token"`
	FirstToken Spread `json:"first_token"`
	// Stages has a row for each stage, and then one for the gateways. Machines has the busiest first.
	Stages    []Row `json:"stages"`
	Machines  []Row `json:"machines"`
	Processes []Row `json:"processes"`
	// Links are the slowest paths between machines, or between processes if there is one machine.
	Links []Path `json:"links"`
}

// Spread is a typical duration and the least of the slowest 1%, in seconds. Both are 0 if there was none.
type Spread struct {
	Typical float64 `json:"typical"`
	Slowest float64 `json:"slowest"`
}

func spreadOf(h *histogram.Durations) Spread {
	return Spread{rounded(h.Quantile(0.5).Seconds(), 1e6), rounded(h.Quantile(0.99).Seconds(), 1e6)}
}

func rounded(value, steps float64) float64 { return math.Round(value*steps) / steps }

// Row is some processes together.
type Row struct {
	Name      string `json:"name"`
	Processes int    `json:"processes,omitempty"`
	// Shares are parts of their time, by the names of [timesheet.Use].
	Shares map[string]float64 `json:"shares"`
	// Phases are by the names of [timesheet.Phase]. Only a stage's row has them, and the gateways'.
	Phases map[string]Spread `json:"phases,omitempty"`
	// EngineCores and EngineBytes are used by engines that have processes of their own.
	EngineCores float64 `json:"engine_cores,omitempty"`
	EngineBytes int64   `json:"engine_bytes,omitempty"`
}

// member is a process with its sheet.
type member struct {
	status.Process
	sheet   *timesheet.Sheet
	gateway bool
}

// team is the sum of some members' sheets.
type team struct {
	members []member
	spent   timesheet.Spent
	phases  timesheet.Phases
}

func (t *team) add(m member) {
	t.members = append(t.members, m)
	t.spent.Add(m.sheet.Spent)
	t.phases.Merge(&m.sheet.Phases)
}

// fleet is the processes of one model that have given their sheets.
type fleet struct {
	members  []member
	stages   []team
	gateways team
	short    map[int]bool // the stages that have fewer processes than they need
}

func of(report status.Report, model string, sheetOf func(status.Process) *timesheet.Sheet) Breakdown {
	b, f := Breakdown{Model: model, Stages: []Row{}, Processes: []Row{}}, &fleet{short: map[int]bool{}}
	for _, need := range report.Needs {
		if need.ModelName == model && need.Needed > float64(report.Serving(need)) {
			f.short[need.Stage] = true
		}
	}
	for i, p := range report.Nodes() {
		if p.ModelName != model || p.State == status.Gone || p.Stage < 0 || p.Stage >= max(p.Stages, 1) {
			continue
		}
		b.Running++
		f.stages = append(f.stages, make([]team, max(p.Stages-len(f.stages), 0))...)
		if sheet := sheetOf(p); sheet != nil && p.Stages > 0 {
			m := member{p, sheet, i < len(report.Gateways)}
			f.members, b.Processes = append(f.members, m), append(b.Processes, rowOf(p.Name, m))
			if m.gateway {
				f.gateways.add(m)
			} else {
				f.stages[p.Stage].add(m)
			}
		}
	}
	b.Heard = len(f.members)
	for stage := range f.stages {
		b.Stages = append(b.Stages, f.stages[stage].row(fmt.Sprint("stage ", stage)))
	}
	b.Stages, b.Machines = append(b.Stages, f.gateways.row("gateways")), f.machines()
	b.Token, b.FirstToken = spreadOf(&f.gateways.phases[timesheet.Whole]), spreadOf(&f.gateways.phases[timesheet.FirstWhole])
	links := f.links(report)
	b.Findings, b.Summary = f.findings(links), f.summary()
	b.Links = slowestPaths(links)
	b.Room = roomOf(report, model, f.gateways.spent.Share(timesheet.Baton))
	return b
}

func rowOf(name string, members ...member) Row {
	row, spent := Row{Name: name, Shares: map[string]float64{}}, timesheet.Spent{}
	for _, m := range members {
		spent.Add(m.sheet.Spent)
		row.EngineCores += rounded(m.sheet.EngineCPU.Seconds()/m.sheet.Span.Seconds(), 100)
		row.EngineBytes += m.sheet.Life.EngineMemory
	}
	for use := range timesheet.Use(len(spent)) {
		if share := rounded(spent.Share(use), 1000); share > 0 {
			row.Shares[use.String()] = share
		}
	}
	return row
}

func (t *team) row(name string) Row {
	row := rowOf(name, t.members...)
	row.Processes, row.Phases = len(t.members), map[string]Spread{}
	for phase := range timesheet.Whole {
		if t.phases[phase].Count() > 0 {
			row.Phases[phase.String()] = spreadOf(&t.phases[phase])
		}
	}
	return row
}

func (f *fleet) machines() []Row {
	rows, byHost := []Row{}, groupBy(f.members, func(m member) string { return m.Host })
	for _, host := range slices.Sorted(maps.Keys(byHost)) {
		row := rowOf(host, byHost[host]...)
		row.Processes = len(byHost[host])
		rows = append(rows, row)
	}
	idle := timesheet.Idle.String()
	slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Compare(rounded(a.Shares[idle], 5), rounded(b.Shares[idle], 5)) }) // coarsely, so that rows stay put
	return rows
}

func groupBy[T any, K comparable](items []T, key func(T) K) map[K][]T {
	groups := map[K][]T{}
	for _, item := range items {
		groups[key(item)] = append(groups[key(item)], item)
	}
	return groups
}

// median is the lower one of an even number, and 0 of none.
func median(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

// spoken writes a duration as the live page does.
func spoken(d time.Duration) string {
	switch {
	case d >= time.Second:
		return fmt.Sprintf("%.1f s", d.Seconds())
	case d >= 10*time.Millisecond:
		return fmt.Sprintf("%.0f ms", d.Seconds()*1000)
	}
	return fmt.Sprintf("%.1f ms", d.Seconds()*1000)
}

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }
