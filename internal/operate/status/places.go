package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// hostRows is the most hosts that are listed.
const hostRows = 24

// site is the processes of one zone or host.
type site struct {
	name             string
	gateways, stages []Process
}

func (s site) all() []Process { return slices.Concat(s.gateways, s.stages) }

// sites groups the processes, with the sites that have the most out of service first.
func (r Report) sites(nameOf func(Process) string) []site {
	byName := map[string]site{}
	for i, p := range r.Nodes() {
		s := byName[nameOf(p)]
		if s.name = nameOf(p); i < len(r.Gateways) {
			s.gateways = append(s.gateways, p)
		} else {
			s.stages = append(s.stages, p)
		}
		byName[s.name] = s
	}
	out := func(s site) int { return len(s.all()) - countServing(s.all()) }
	return slices.SortedFunc(maps.Values(byName), func(a, b site) int {
		return cmp.Or(out(b)-out(a), len(a.name)-len(b.name), cmp.Compare(a.name, b.name))
	})
}

// sumByPlace writes a row for each zone and each host, where there are several.
func (r Report) sumByPlace(b *strings.Builder) {
	cells := func(s site) []any {
		return []any{orDash(s.name), servingOf(s.stages), r.live(s.stages...), servingOf(s.gateways), distinct(s.all(), releaseOf)}
	}
	if zones := r.sites(zoneOf); len(zones) > 1 {
		table(b, "ZONE\tSTAGES\tLIVE\tGATEWAYS\tBATON", zones, cells)
	}
	hosts := r.sites(func(p Process) string { return p.Host })
	if len(hosts) > 1 {
		table(b, "HOST\tSTAGES\tLIVE\tGATEWAYS\tBATON\tZONE", hosts[:min(len(hosts), hostRows)], func(s site) []any {
			return append(cells(s), distinct(s.all(), zoneOf))
		})
	}
	if more := len(hosts) - hostRows; more > 0 {
		fmt.Fprintf(b, "and %d more hosts; --all lists every stage\n", more)
	}
}

func zoneOf(p Process) string    { return p.Zone }
func releaseOf(p Process) string { return p.Release }

func distinct(rows []Process, field func(Process) string) string {
	values := convert(rows, func(p Process) string { return cmp.Or(field(p), "-") })
	slices.Sort(values)
	return strings.Join(slices.Compact(values), ",")
}

func countServing(rows []Process) (count int) {
	for _, p := range rows {
		if p.serves() {
			count++
		}
	}
	return count
}

func servingOf(rows []Process) string { return fmt.Sprintf("%d/%d", countServing(rows), len(rows)) }

// live counts the generations of some processes, which only the directory knows.
func (r Report) live(rows ...Process) string {
	if r.NoDirectory != nil {
		return "?"
	}
	live := 0
	for _, p := range rows {
		live += p.Live
	}
	return strconv.Itoa(live)
}
