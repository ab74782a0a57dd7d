package breakdown

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/operate/timesheet"
)

// machineRows is the most machines that are listed, unless all are asked for.
const machineRows = 8

// Text returns the breakdown for a person to read. All lists every machine and process.
func (b Breakdown) Text(all bool) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\n%s: the last 10 s", status.Printable(b.Model))
	if b.Heard < b.Running {
		fmt.Fprintf(&text, ", from %d of %d processes", b.Heard, b.Running)
	}
	if b.Heard == 0 {
		return text.String() + "; check --tls, --key and firewalls\n"
	}
	lines := []string{""}
	for _, f := range b.Findings {
		lines = append(lines, fmt.Sprintf("slowed: %s. %s. %s.", f.What, f.Evidence, f.Advice))
	}
	if len(b.Findings) == 0 {
		lines = append(lines, b.Summary+".")
	}
	for _, sentence := range []string{b.Room.Load, b.Room.Loss} {
		if sentence != "" {
			lines = append(lines, sentence+".")
		}
	}
	for _, line := range lines {
		fmt.Fprintln(&text, status.Printable(line))
	}
	if b.Token.Typical+b.FirstToken.Typical == 0 && len(b.Findings) == 0 {
		return text.String()
	}
	machines := b.Machines
	if !all {
		machines = machines[:min(len(machines), machineRows)]
	}
	writeShares(&text, "TIME", b.Stages)
	writeShares(&text, "BUSIEST HOSTS", machines)
	if all {
		writeShares(&text, "PROCESS", b.Processes)
	}
	b.writePhases(&text, "TOKEN", b.Token, timesheet.Queue, timesheet.Compute)
	b.writePhases(&text, "FIRST TOKEN", b.FirstToken, timesheet.FirstQueue, timesheet.FirstCompute)
	return text.String()
}

func writeTable(text *strings.Builder, heading string, rows []Row, cells func(Row) []string) {
	columns := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(columns, "\n%s\n", heading)
	for _, row := range rows {
		fmt.Fprintf(columns, "%s\t%s\n", status.Printable(row.Name), strings.Join(cells(row), "\t"))
	}
	_ = columns.Flush() // a strings.Builder cannot fail
}

func writeShares(text *strings.Builder, title string, rows []Row) {
	writeTable(text, title+"\tMODEL\tBATON\tNO CORE\tNETWORK\tDISK\tIDLE", rows, func(row Row) (cells []string) {
		for use := range timesheet.Idle + 1 {
			cells = append(cells, percent(row.Shares[use.String()]))
		}
		return cells
	})
}

func (s Spread) String() string {
	if s == (Spread{}) {
		return "-"
	}
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	return spoken(seconds(s.Typical)) + " / " + spoken(seconds(s.Slowest))
}

func (b Breakdown) writePhases(text *strings.Builder, title string, whole Spread, queue, compute timesheet.Phase) {
	if whole.Typical == 0 {
		return
	}
	writeTable(text, title+"\tNETWORK\tUNREAD\tQUEUE\tMODEL\tSENDING", b.Stages, func(row Row) (cells []string) {
		for _, phase := range []timesheet.Phase{timesheet.Hop, timesheet.Unread, queue, compute, timesheet.Sending} {
			cells = append(cells, row.Phases[phase.String()].String())
		}
		return cells
	})
	fmt.Fprintf(text, "in all: %v (typical / slowest 1%%)\n", whole)
}
