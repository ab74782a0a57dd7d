package dashboard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/operate/status"
)

// harmSeconds is how long a failed request or a broken promise keeps the cluster degraded.
const harmSeconds = 10

// verdict is the line at the top of the page.
type verdict struct {
	// Level is down if no request can be served, and degraded if anything needs an operator.
	// Otherwise it is slowed if something holds tokens up, or else healthy.
	Level string `json:"level"`
	// Reasons has the worst first.
	Reasons []string `json:"reasons"`
}

func judge(s state, conditions map[string]*condition) verdict {
	s.Cluster.Directories = withoutAdvice(s.Cluster.Directories)
	var outages []string
	if s.Stale {
		outages = append(outages, cmp.Or(s.Cluster.NoDirectory, &status.NoDirectory{Gateway: s.Gateway}).String())
	}
	outages = append(outages, s.Cluster.Outages()...)
	down := !accepting(conditions) || !s.Stale && len(outages) > 0 && len(s.Cluster.ServedGroups()) <= 1

	reasons := outages
	if !down || len(outages) == 0 { // otherwise gateways only repeat the outage
		reasons = append(reasons, refusalsOf(conditions)...)
	}
	reasons = slices.Concat(reasons, missing(s.Cluster.Gateways, "gateways"), missing(s.Cluster.Endpoints, "stages"),
		s.Cluster.Faults(), recentHarm(s))
	if !down {
		reasons = append(reasons, lastHolders(s.Cluster.Endpoints)...)
	}
	switch {
	case down && len(reasons) == 0:
		return verdict{"down", []string{"every gateway is draining"}}
	case down:
		return verdict{"down", reasons}
	case len(reasons) > 0:
		return verdict{"degraded", reasons}
	case s.Time != nil && len(s.Time.Findings) > 0:
		return verdict{"slowed", []string{"requests are accepted and nothing is missing, but tokens are held up"}}
	}
	return verdict{"healthy", append([]string{"requests are accepted, and nothing is missing"}, earlierHarm(s)...)}
}

// earlierHarm explains a wait that the page's figures still show, and that no longer counts against the cluster.
func earlierHarm(s state) []string {
	var worst second
	for _, sample := range s.Seconds {
		if sample.Longest > worst.Longest {
			worst = sample
		}
	}
	if worst.Longest <= chronicle.PromisedWait.Seconds() {
		return nil
	}
	return []string{fmt.Sprintf("a wait of %.0f s for a token ended %d s ago", worst.Longest, (s.Now-worst.At)/1000)}
}

// withoutAdvice leaves it to the members' cards to name a reset. One that starts before its peers names it too.
func withoutAdvice(members []status.Process) []status.Process {
	members = slices.Clone(members)
	for i := range members {
		members[i].Reason, _, _ = strings.Cut(members[i].Reason, "; start the missing members")
	}
	return members
}

// accepting reports whether some gateway serves. One that is full still does.
func accepting(conditions map[string]*condition) bool {
	for _, c := range conditions {
		if c != nil && !c.Unknown && !c.Draining && (c.Trouble == "" || c.Trouble == chronicle.Overload) {
			return true
		}
	}
	return false
}

func refusalsOf(conditions map[string]*condition) (sentences []string) {
	predicates := map[chronicle.Kind]string{
		chronicle.NoLease:  "cut off from the directory",
		chronicle.Outage:   "refusing every request",
		chronicle.Overload: "refusing requests for lack of room",
	}
	gateways := map[string][]status.Process{}
	for _, name := range slices.Sorted(maps.Keys(conditions)) {
		if c := conditions[name]; c != nil && predicates[c.Trouble] != "" {
			predicate := status.Explained(predicates[c.Trouble], c.Reason)
			gateways[predicate] = append(gateways[predicate], status.Process{Name: name})
		}
	}
	for _, predicate := range slices.Sorted(maps.Keys(gateways)) {
		sentences = append(sentences, status.Sentence(gateways[predicate], "gateways", predicate))
	}
	return sentences
}

// missing leaves those with a reason to the report's own faults.
func missing(rows []status.Process, plural string) []string {
	gone := slices.DeleteFunc(slices.Clone(rows), func(p status.Process) bool { return p.State != status.Gone || p.Reason != "" })
	if len(gone) == 0 {
		return nil
	}
	return []string{status.Sentence(gone, plural, "missing")}
}

// lastHolders names the stages that the loss of one process would take down.
func lastHolders(rows []status.Process) []string {
	type place struct {
		group status.Group
		stage int
	}
	holders := map[place]int{}
	serving := slices.DeleteFunc(slices.Clone(rows), func(p status.Process) bool { return p.State != status.Serving && p.State != status.Joining })
	serving = slices.CompactFunc(serving, func(a, b status.Process) bool { return a.Name == b.Name }) // a name that is changing hands
	for _, p := range serving {
		holders[place{p.Group(), p.Stage}]++
	}
	last := slices.DeleteFunc(serving, func(p status.Process) bool { return holders[place{p.Group(), p.Stage}] > 1 })
	switch len(last) {
	case 0:
		return nil
	case 1:
		return []string{status.Sentence(last, "stages", fmt.Sprint("the only holder of stage ", last[0].Stage))}
	}
	return []string{status.Sentence(last, "processes", "the only holders of their stages")}
}

func recentHarm(s state) (sentences []string) {
	var recent second
	for _, sample := range s.Seconds {
		if s.Now-sample.At <= harmSeconds*1000 {
			recent = recent.plus(sample)
		}
	}
	for _, incident := range s.Incidents {
		if incident.Cost.Cut > 0 && s.Now-incident.Ended <= harmSeconds*1000 {
			sentences = append(sentences, "a gateway's loss has just cut streams")
			break
		}
	}
	if recent.Longest > chronicle.PromisedWait.Seconds() {
		sentences = append(sentences, fmt.Sprintf("a stream has waited %.0f s for a token", recent.Longest))
	}
	switch {
	case recent.Failed == 1:
		sentences = append(sentences, "a request has just failed")
	case recent.Failed > 1:
		sentences = append(sentences, fmt.Sprintf("%d requests have just failed", recent.Failed))
	}
	return sentences
}
