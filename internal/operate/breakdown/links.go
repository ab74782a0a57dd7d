package breakdown

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/operate/timesheet"
)

// This file finds slow links, and the smallest thing that they have in common.

const (
	// mostPaths is how many are listed, and mostLinkFindings how many get a finding.
	mostPaths, mostLinkFindings = 6, 3
	// A round trip is worth naming once it takes one part in linkPart of a typical token's time.
	linkPart = 10
)

// Path is the links between two machines, or two processes.
type Path struct {
	Ends [2]string `json:"ends"`
	// Slow means that a finding is about some of them. RoundTrip is typical of those, or else of all, in seconds.
	Slow           bool    `json:"slow,omitempty"`
	RoundTrip      float64 `json:"round_trip"`
	BytesPerSecond float64 `json:"bytes_per_second"`
}

// link is as one of its ends has measured it.
type link struct {
	ends           [2]*status.Process
	roundTrip      time.Duration
	bytesPerSecond float64
	lossy          bool
	blamed         bool // a finding is about it
}

// links leaves out those of a starved process, which answers late however quick the network is.
func (f *fleet) links(report status.Report) (links []link) {
	byName := map[string]*status.Process{}
	for _, p := range report.Nodes() {
		byName[p.Name] = &p
	}
	for _, m := range f.members {
		if m.isHeldBack(timesheet.Core) {
			delete(byName, m.Name)
		}
	}
	for _, m := range f.members {
		for _, l := range m.sheet.Links {
			if peer := byName[l.Peer]; peer != nil && byName[m.Name] != nil {
				links = append(links, link{
					ends: [2]*status.Process{byName[m.Name], peer}, roundTrip: l.RoundTrip, bytesPerSecond: float64(l.Bytes) / m.sheet.Span.Seconds(), lossy: l.Lossy,
				})
			}
		}
	}
	return links
}

// level names the place that a process is in.
type level func(*status.Process) string

func processOf(p *status.Process) string { return p.Name }
func hostOf(p *status.Process) string    { return p.Host }
func zoneOf(p *status.Process) string    { return p.Zone }

func (l link) between(placeOf level) [2]string {
	a, b := placeOf(l.ends[0]), placeOf(l.ends[1])
	return [2]string{min(a, b), max(a, b)}
}

func typicalOf(links []link) time.Duration {
	trips := make([]time.Duration, len(links))
	for i, l := range links {
		trips[i] = l.roundTrip
	}
	return median(trips)
}

func slowestPaths(links []link) []Path {
	placeOf, paths := processOf, []Path{}
	if slices.ContainsFunc(links, func(l link) bool { return l.ends[0].Host != l.ends[1].Host }) {
		placeOf = hostOf
	}
	for ends, alike := range groupBy(links, func(l link) [2]string { return l.between(placeOf) }) {
		path := Path{Ends: ends, RoundTrip: rounded(typicalOf(alike).Seconds(), 1e4)}
		if blamed := slices.DeleteFunc(slices.Clone(alike), func(l link) bool { return !l.blamed }); len(blamed) > 0 {
			path.Slow, path.RoundTrip = true, rounded(typicalOf(blamed).Seconds(), 1e4)
		}
		for _, l := range alike {
			path.BytesPerSecond += rounded(l.bytesPerSecond, 1)
		}
		paths = append(paths, path)
	}
	slices.SortFunc(paths, func(a, b Path) int {
		return cmp.Or(cmp.Compare(b.RoundTrip, a.RoundTrip), slices.Compare(a.Ends[:], b.Ends[:]))
	})
	return paths[:min(len(paths), mostPaths)]
}

// scope is a kind of part of the network. Of two parts that explain as much, the earlier kind is named.
type scope int

const (
	twoHosts scope = iota
	oneHost
	twoProcesses
	twoZones
	oneProcess
	allZones
	allHosts
)

// suspect is a part of the network that could make some links slow.
type suspect struct {
	scope scope
	names [2]string
}

func (s suspect) String() string {
	switch s.scope {
	case oneHost, oneProcess:
		return "The network of " + s.names[0]
	case twoZones:
		return fmt.Sprintf("The network between zones %s and %s", s.names[0], s.names[1])
	case allZones:
		return "The network between zones"
	case allHosts:
		return "The network between machines"
	default:
		return fmt.Sprintf("The network link between %s and %s", s.names[0], s.names[1])
	}
}

func (l link) suspects() []suspect {
	one := func(s scope, name string) suspect { return suspect{s, [2]string{name}} }
	names, hosts, zones := l.between(processOf), l.between(hostOf), l.between(zoneOf)
	suspects := append(make([]suspect, 0, 9), suspect{twoProcesses, names}, one(oneProcess, names[0]), one(oneProcess, names[1]))
	if hosts[0] != hosts[1] {
		suspects = append(suspects, suspect{twoHosts, hosts}, one(oneHost, hosts[0]), one(oneHost, hosts[1]), suspect{scope: allHosts})
	}
	if zones[0] != zones[1] && zones[0] != "" {
		suspects = append(suspects, suspect{twoZones, zones}, suspect{scope: allZones})
	}
	return suspects
}

// slowLinks takes, again and again, the suspect that has the most slow links and the fewest quick ones. It marks those as blamed.
func (f *fleet) slowLinks(links []link) (findings []Finding) {
	least := max(2*leastDelay, f.gateways.phases[timesheet.Whole].Quantile(0.5)/linkPart)
	isSlow := func(l link) bool { return l.roundTrip >= least }
	quick := slices.DeleteFunc(slices.Clone(links), isSlow)
	for len(findings) < mostLinkFindings {
		left := slices.DeleteFunc(slices.Clone(links), func(l link) bool { return l.blamed })
		if len(left) == len(quick) {
			break
		}
		culprit, found := likeliest(left, isSlow)
		if host := troubledHost(left, isSlow); host != "" {
			cable := suspect{oneHost, [2]string{host}}
			isMissed := func(l link) bool {
				return isSlow(l) && slices.Contains(l.suspects(), cable) && !slices.Contains(l.suspects(), culprit)
			}
			if !found || culprit.scope == twoHosts || culprit.scope == twoProcesses || culprit.scope == oneProcess && slices.ContainsFunc(left, isMissed) {
				culprit, found = cable, true
			}
		}
		if !found {
			break
		}
		var its []link
		for i, l := range links {
			if !l.blamed && isSlow(l) && slices.Contains(l.suspects(), culprit) {
				links[i].blamed, its = true, append(its, l)
			}
		}
		findings = append(findings, linkFinding(culprit, its, quick))
	}
	return findings
}

// troubledHost returns a machine that has slow links, and slow or lossy ones to most other machines, or "".
// A cable that is narrow or loses packets spares most of its links most of the time, so those do not count for it.
func troubledHost(links []link, isSlow func(link) bool) (worst string) {
	type tally struct{ paths, troubled, slow int }
	hosts := map[string]tally{}
	for ends, alike := range groupBy(links, func(l link) [2]string { return l.between(hostOf) }) {
		if ends[0] == ends[1] {
			continue
		}
		slow := len(alike) - len(slices.DeleteFunc(slices.Clone(alike), isSlow))
		for _, host := range ends {
			t := hosts[host]
			if t.paths, t.slow = t.paths+1, t.slow+slow; slow > 0 || slices.ContainsFunc(alike, func(l link) bool { return l.lossy }) {
				t.troubled++
			}
			hosts[host] = t
		}
	}
	most := 1
	for _, host := range slices.Sorted(maps.Keys(hosts)) {
		switch t := hosts[host]; {
		case t.slow < 2 || 2*t.troubled <= t.paths:
		case t.troubled > most:
			worst, most = host, t.troubled
		case t.troubled == most: // the trouble is not one machine's
			worst = ""
		}
	}
	return worst
}

// likeliest needs two slow measurements. Each link is measured at both ends, so one alone is a hiccup.
func likeliest(links []link, isSlow func(link) bool) (best suspect, found bool) {
	scores := map[suspect]int{}
	for _, l := range links {
		score := -1
		if isSlow(l) {
			score = 1
		}
		for _, s := range l.suspects() {
			scores[s] += score
		}
	}
	best = slices.MaxFunc(slices.Collect(maps.Keys(scores)), func(a, b suspect) int {
		return cmp.Or(scores[a]-scores[b], int(b.scope-a.scope), slices.Compare(b.names[:], a.names[:]))
	})
	return best, scores[best] >= 2
}

func linkFinding(culprit suspect, slow, quick []link) Finding {
	finding := Finding{
		Kind: "network", What: culprit.String() + " is slow", Names: []string{}, cost: typicalOf(slow),
		Evidence: "A round trip takes " + spoken(typicalOf(slow)) + " there",
		Advice:   "Check that path for distance, full queues and lost packets",
	}
	if len(quick) > 0 {
		finding.Evidence += ", and " + spoken(typicalOf(quick)) + " on other links"
	}
	if slices.ContainsFunc(slow, func(l link) bool { return l.lossy }) {
		finding.Evidence += ". Packets are lost there"
	}
	return finding
}
