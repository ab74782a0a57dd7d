package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"

	"fernhollow.example/baton/internal/roster"
)

const (
	// tableRows is the most stages that are listed in full. More become a grid.
	tableRows = 24
	// exceptionRows is the most stages that are listed under a grid for not serving.
	exceptionRows = 12
	warningRows   = 8
)

// Layout says how to show a report as text.
type Layout struct {
	// Width is the terminal's, in columns.
	Width int
	// All lists every stage in full, however many there are.
	All bool
}

// Text returns the report for a person to read.
func (r Report) Text(layout Layout) string {
	var b strings.Builder
	r.summarise(&b)
	table(&b, "DIRECTORY\tSTATE\tROLE\tPID\tADDRESS", r.Directories, func(p Process) []any {
		role := "-"
		if p.Leader {
			role = "leader"
		} else if p.State == Serving {
			role = "follower"
		}
		return []any{p.Name, p.State, role, orDash(p.PID), orDash(p.Address)}
	})
	table(&b, "GATEWAY\tSTATE\tLIVE\tPID\tHOST\tURL\tMODEL\tVERSION\tZONE\tBATON", r.Gateways, func(p Process) []any {
		return []any{p.Name, p.State, r.live(p), orDash(p.PID), orDash(p.Host), orDash(p.URL), orDash(p.ModelName), orDash(p.Model), orDash(p.Zone), orDash(p.Release)}
	})
	r.needsTable(&b)
	if layout.All || len(r.Endpoints) <= tableRows {
		r.stageTable(&b, r.Endpoints)
		return b.String()
	}
	r.sumByPlace(&b)
	r.grids(&b, r.Endpoints, layout.Width)
	exceptions := slices.DeleteFunc(slices.Clone(r.Endpoints), Process.serves)
	r.stageTable(&b, exceptions[:min(len(exceptions), exceptionRows)])
	if more := len(exceptions) - exceptionRows; more > 0 {
		fmt.Fprintf(&b, "and %d more that are not serving; --all lists every stage\n", more)
	}
	return b.String()
}

func (p Process) serves() bool { return p.State == Serving }

// summarise writes the totals, and a warning for each thing that needs an operator.
func (r Report) summarise(b *strings.Builder) {
	members := servingOf(r.Directories)
	if r.NoDirectory != nil && len(r.Directories) == 0 {
		members = "0/?" // no member was there to name the others
	}
	fmt.Fprintf(b, "%s live; %s stages, %s gateways, %s directory members\n",
		r.live(r.Gateways...), servingOf(r.Endpoints), servingOf(r.Gateways), members)
	for _, place := range r.Controls.Cordons[:min(len(r.Controls.Cordons), warningRows)] {
		fmt.Fprintf(b, "cordoned: %s\n", Printable(place.String()))
	}
	if more := len(r.Controls.Cordons) - warningRows; more > 0 {
		fmt.Fprintf(b, "and %d more cordons; --json has all\n", more)
	}
	for _, version := range slices.Sorted(maps.Keys(r.Controls.Shares)) {
		fmt.Fprintf(b, "share: %s=%g%%\n", Printable(version), r.Controls.Shares[version])
	}

	warnings := r.Warnings()
	for _, warning := range warnings[:min(len(warnings), warningRows)] {
		fmt.Fprintf(b, "warning: %s\n", Printable(warning))
	}
	if more := len(warnings) - warningRows; more > 0 {
		fmt.Fprintf(b, "and %d more warnings; --json has all\n", more)
	}
}

func (r Report) stageTable(b *strings.Builder, stages []Process) {
	table(b, "STAGE\tSTATE\tLIVE\tEPOCH\tPID\tHOST\tVERSION\tZONE\tBATON", stages, func(p Process) []any {
		return []any{p.Name, p.State, r.live(p), orDash(p.Epoch), orDash(p.PID), orDash(p.Host), orDash(p.Model), orDash(p.Zone), orDash(p.Release)}
	})
}

func table[Row any](b *strings.Builder, heading string, rows []Row, cells func(Row) []any) {
	if len(rows) == 0 {
		return
	}
	columns := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprintf(columns, "\n%s\n", heading)
	for _, row := range rows {
		var line []string
		for _, cell := range cells(row) {
			line = append(line, Printable(fmt.Sprint(cell)))
		}
		fmt.Fprintln(columns, strings.Join(line, "\t"))
	}
	_ = columns.Flush() // a strings.Builder cannot fail
}

func orDash[T comparable](value T) any {
	var zero T
	if value == zero {
		return "-"
	}
	return value
}

// Printable keeps what another process wrote in the directory from steering the terminal.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, text)
}

// grids writes a grid for each model.
func (r Report) grids(b *strings.Builder, stages []Process, width int) {
	byModel := map[string][]Process{}
	for _, p := range stages {
		model, _, _, _ := roster.ParseStageName(roster.PublicName(p.Name)) // any that are misnamed share one grid
		byModel[model] = append(byModel[model], p)
	}
	for _, model := range slices.Sorted(maps.Keys(byModel)) {
		fmt.Fprintf(b, "\n%s: live generations by replica and stage, or a state's first letter\n", Printable(model))
		r.grid(b, byModel[model], width)
	}
}

// grid writes one cell for each name, and as many replicas to a line as fit.
func (r Report) grid(b *strings.Builder, stages []Process, width int) {
	cells := map[int]map[int]string{}
	depth, cellWidth := 0, 1
	for _, p := range slices.Backward(stages) { // so that a name's first row wins
		cell := r.live(p)
		if !p.serves() {
			cell = strings.ToUpper(string(p.State[:1]))
		}
		if cells[p.Replica] == nil {
			cells[p.Replica] = map[int]string{}
		}
		cells[p.Replica][p.Stage] = cell
		depth, cellWidth = max(depth, p.Stage+1), max(cellWidth, len(cell))
	}
	const gap = " | "
	replicas := slices.Sorted(maps.Keys(cells))
	labelWidth := len(fmt.Sprintf("r%d:", replicas[len(replicas)-1]))
	perLine := max((width+len(gap))/(labelWidth+depth*(cellWidth+1)+len(gap)), 1)
	for line := range slices.Chunk(replicas, perLine) {
		for i, replica := range line {
			if i > 0 {
				b.WriteString(gap)
			}
			fmt.Fprintf(b, "%-*s", labelWidth, fmt.Sprintf("r%d:", replica))
			for stage := range depth {
				fmt.Fprintf(b, " %*s", cellWidth, cmp.Or(cells[replica][stage], "-"))
			}
		}
		b.WriteByte('\n')
	}
}
