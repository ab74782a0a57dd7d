package chronicle

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/internal/operate/status"
)

const (
	// aftermath is how long after its own trouble a gateway still takes healthy stages for failed.
	aftermath = 3 * time.Second
	// leaseLag is how long after a failover the end of its stage's lease is taken for the same incident,
	// unless the stage has served in between.
	leaseLag = time.Minute
)

// Incident is the events, of all gateways, that had one cause.
type Incident struct {
	Kind    Kind  `json:"kind"`
	Planned bool  `json:"planned"`
	Began   int64 `json:"began"`
	Ended   int64 `json:"ended"`
	// At is the time to file it under: its beginning or, since rebalancing trickles on, that one's latest move.
	At    int64  `json:"at"`
	Title string `json:"title"`
	// Names are all the processes that it is about, which the title may only count.
	Names []string `json:"names"`
	// Why has the reasons that gateways gave.
	Why  string `json:"why"`
	Cost Cost   `json:"cost"`
	// Timeline is nil if no stream is known to have moved, and in incidents that an earlier release saved.
	Timeline *Timeline `json:"timeline,omitempty"`
}

// Incidents returns all incidents, newest first.
func (c *Chronicle) Incidents() []Incident {
	events := c.allEvents()
	slices.SortFunc(events, func(a, b Event) int {
		return cmp.Or(cmp.Compare(a.Began, b.Began), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Gateway, b.Gateway))
	})
	for i := range events {
		events[i].Subjects = slices.SortedFunc(slices.Values(events[i].Subjects), byName)
	}
	incidents := []Incident{}
	for _, g := range groupEvents(events) {
		incidents = append(incidents, g.incident())
	}
	slices.SortStableFunc(incidents, func(a, b Incident) int { return cmp.Compare(b.At, a.At) })
	return incidents
}

func byName(a, b Subject) int { return strings.Compare(a.Name, b.Name) }

// group is the events of one incident. The first is the cause.
type group []Event

func groupEvents(events []Event) (groups []group) {
	for _, event := range events {
		home := -1
		for i := len(groups) - 1; i >= 0; i-- {
			same := slices.ContainsFunc(groups[i], func(earlier Event) bool { return earlier.sameAs(event) })
			switch {
			case home < 0 && (same || slices.ContainsFunc(groups[i], func(earlier Event) bool { return earlier.causes(event, events) })):
				home = i
			case same && len(groups[i][0].Subjects) > 0 && len(groups[home][0].Subjects) > 0:
				// The event is about processes of both, and none may be told of twice.
				groups[i] = append(groups[i], groups[home]...)
				groups, home = slices.Delete(groups, home, home+1), i
			}
		}
		if home < 0 {
			groups, home = append(groups, nil), len(groups)
		}
		groups[home] = append(groups[home], event)
	}
	return groups
}

func (e Event) within(lag time.Duration, later Event) bool {
	return later.Began >= e.Began && later.Began <= e.Ended+lag.Milliseconds()
}

func (e Event) about(name string) bool {
	return slices.ContainsFunc(e.Subjects, func(s Subject) bool { return s.Name == name })
}

// sameAs reports whether a later event is another view of this one. Its subjects must be sorted.
func (e Event) sameAs(later Event) bool {
	ofStages := func(k Kind) bool { return k == Failover || k == StageLost }
	if e.Kind != later.Kind && (!ofStages(e.Kind) || !ofStages(later.Kind)) || later.Began < e.Began {
		return false
	}
	if len(e.Subjects) == 0 {
		return e.within(eventGap, later)
	}
	return e.lostWith(later) || slices.ContainsFunc(e.Subjects, func(s Subject) bool {
		i, named := slices.BinarySearchFunc(later.Subjects, s, byName)
		if !named || !s.mayBe(later.Subjects[i]) {
			return false
		}
		return e.sameTrouble(s, later, s.Term != 0 && later.Subjects[i].Term != 0)
	})
}

// lostWith reports whether two gateways lost stages in the same way at once. They may be of different cells.
func (e Event) lostWith(later Event) bool {
	if e.Kind != StageLost || later.Kind != StageLost || e.Gateway == later.Gateway {
		return false
	}
	return e.Reason == later.Reason && later.Began-e.Began <= gapOf(e.Reason).Milliseconds()
}

// sameTrouble reports whether two events tell of one failure of a subject. sure says that they
// are about one epoch. Otherwise the name may have had a new holder in between.
func (e Event) sameTrouble(s Subject, later Event, sure bool) bool {
	stayedAway := s.away() || s.BackAt > later.Began
	switch {
	case e.Kind == Failover && later.Kind == StageLost:
		return stayedAway && e.within(leaseLag, later)
	case !sure || e.Kind == Drain:
		return e.within(eventGap, later)
	case e.Kind == Failover:
		return e.within(eventGap, later) || stayedAway && e.within(leaseLag, later)
	}
	return true // an epoch is lost only once, however late a gateway learns of it
}

// causes reports whether this is a gateway's own trouble, and a later event only a symptom of it.
func (e Event) causes(later Event, all []Event) bool {
	if !e.clouds(later) {
		return false
	}
	switch later.Kind {
	case GatewayLost:
		return len(later.Subjects) == 1 && later.about(e.Gateway)
	case Failover:
		return later.Gateway == e.Gateway && !later.confirmed(all)
	case NoLease, NoDirectory, Outage, Unexplained:
		return later.Gateway == e.Gateway
	}
	return false
}

// clouds reports whether this is a gateway's own trouble, and a later event came during or just after it.
func (e Event) clouds(later Event) bool {
	return (e.Kind == Pause || e.Kind == NoLease) && e.within(aftermath, later)
}

// confirmed reports whether the directory, or a gateway with no trouble of its own, also saw a failover's stage fail.
func (e Event) confirmed(all []Event) bool {
	return slices.ContainsFunc(all, func(other Event) bool {
		if !e.sameAs(other) && !other.sameAs(e) {
			return false
		}
		clouded := func(trouble Event) bool { return trouble.Gateway == other.Gateway && trouble.clouds(other) }
		return other.Kind == StageLost || !slices.ContainsFunc(all, clouded)
	})
}

func (g group) incident() Incident {
	cause := g[0]
	incident := Incident{Kind: cause.Kind, Planned: cause.Kind.planned(), Began: cause.Began, Cost: g.cost(), Timeline: g.timeline()}
	var gateways []string
	var subjects []Subject
	for _, event := range g {
		if event.Kind == StageLost {
			incident.Kind = StageLost
		}
		if event.Kind == cause.Kind {
			incident.Ended, gateways = max(incident.Ended, event.Ended), append(gateways, event.Gateway)
		}
		subjects = append(subjects, event.Subjects...)
	}
	incident.At = incident.Began
	if incident.Kind == Rebalancing {
		incident.At = incident.Ended
	}
	incident.Why = strings.Join(distinct(g.reasons()), "; ")
	incident.Names = distinct(gateways)
	if len(cause.Subjects) > 0 {
		incident.Names = namesOf(subjects)
	}
	incident.Title = title(incident, status.Listed(distinct(gateways)), subjects)
	if incident.Why == cordoned { // the title has said so
		incident.Why = ""
	}
	return incident
}

// reasons returns the first that was given for each process. Later ones are of the aftermath: once
// its lease has ended, even a frozen stage "exited".
func (g group) reasons() (reasons []string) {
	if kind := g[0].Kind; kind == Pause || kind == NoLease {
		return nil
	}
	explained := map[string]bool{}
	for _, event := range g {
		if event.Reason == "" {
			continue
		}
		news := len(event.Subjects) == 0
		for _, subject := range event.Subjects {
			news, explained[subject.Name] = news || !explained[subject.Name], true
		}
		if news {
			reasons = append(reasons, event.Reason)
		}
	}
	if len(reasons) == 0 && g[0].Kind == StageLost {
		return []string{"its lease ended"}
	}
	return reasons
}

func namesOf(subjects []Subject) (names []string) {
	for _, subject := range subjects {
		names = append(names, subject.Name)
	}
	return distinct(names)
}

func distinct(words []string) []string { return slices.Compact(slices.Sorted(slices.Values(words))) }

// cost counts a failure or a refusal once, though several events of its gateway were charged with it.
func (g group) cost() (total Cost) {
	byGateway := map[string]Cost{}
	for _, event := range g {
		total.Moves += event.Cost.Moves
		total.LongestWait = max(total.LongestWait, event.Cost.LongestWait)
		if g[0].Kind == GatewayLost { // one that only paused has kept its streams
			total.Cut, total.Held = max(total.Cut, event.Cost.Cut), max(total.Held, event.Cost.Held)
		}
		if event.Kind.moves() { // a moved stream's failure is charged to one event alone
			total.Failed, event.Cost.Failed = total.Failed+event.Cost.Failed, 0
		}
		most := byGateway[event.Gateway]
		byGateway[event.Gateway] = Cost{Failed: max(most.Failed, event.Cost.Failed), Refused: max(most.Refused, event.Cost.Refused)}
	}
	total.Held = max(total.Held-total.Cut, 0) // its pulse may have shown since that they were cut
	for _, cost := range byGateway {
		total.Failed += cost.Failed
		total.Refused += cost.Refused
	}
	return total
}

func title(incident Incident, gateways string, subjects []Subject) string {
	switch incident.Kind {
	case Failover:
		return "Failover from " + describe(subjects, "stages")
	case Drain:
		if incident.Why == cordoned {
			return "Cordon of " + describe(subjects, "stages")
		}
		return "Drain of " + describe(subjects, "stages")
	case Rebalancing:
		return "Rebalancing"
	case StageLost:
		return "Lost " + describe(subjects, "stages")
	case GatewayLost:
		return "Lost " + describe(subjects, "gateways")
	case MemberDown:
		return "The directory ran without " + describe(subjects, "members")
	case NoDirectory:
		return "The directory did not answer " + gateways
	case Pause:
		return fmt.Sprintf("%s froze for %.1f s", gateways, float64(incident.Ended-incident.Began)/1000)
	case NoLease:
		return gateways + " could not reach the directory"
	case Outage:
		return gateways + " refused every request"
	case Overload:
		return gateways + " had no room for some requests"
	}
	return "Requests failed or stalled at " + gateways
}

func describe(subjects []Subject, plural string) string {
	slices.SortFunc(subjects, func(a, b Subject) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Host, a.Host)) })
	var processes []status.Process
	for _, subject := range slices.CompactFunc(subjects, func(a, b Subject) bool { return a.Name == b.Name }) {
		processes = append(processes, status.Process{Name: subject.Name, Host: subject.Host})
	}
	return status.Describe(processes, plural)
}
