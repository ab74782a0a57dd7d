package breakdown

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/operate/timesheet"
)

// This file names what slows a fleet. Its thresholds decide only what is said: nothing acts on a finding.

const (
	// Something stands out if it takes standOut times as long as its like, and at least leastDelay more.
	standOut   = 2.5
	leastDelay = 5 * time.Millisecond
	// leastSamples keeps one hiccup from becoming a finding.
	leastSamples = 5
	// A process is held back by a wait that takes heldBack of its time, and is full once it works for full of it.
	heldBack = 0.25
	full     = 0.75
)

// Finding is one thing that slows the fleet.
type Finding struct {
	// Kind is cpu, gateway, disk, engine, stage or network.
	Kind string `json:"kind"`
	// What says what is wrong and where, Evidence how that is known, and Advice what to do.
	What     string `json:"what"`
	Evidence string `json:"evidence"`
	Advice   string `json:"advice"`
	// Names are those of the processes that it is about.
	Names []string `json:"names"`

	// cost is about what it adds to a token that meets it.
	cost time.Duration
}

func (f *fleet) tokens() uint64 {
	return f.gateways.phases[timesheet.Whole].Count() + f.gateways.phases[timesheet.FirstWhole].Count()
}

func (f *fleet) findings(links []link) []Finding {
	if f.tokens() < leastSamples { // with no work, nothing is held up
		return []Finding{}
	}
	findings := slices.Concat(
		f.heldBack(timesheet.Core, Finding{Kind: "cpu", What: "starved of CPU", Advice: "Look for other work on those cores, a CPU quota, or a host that withholds CPU"}, "waiting for a core"),
		f.heldBack(timesheet.Disk, Finding{Kind: "disk", What: "held up by the disk", Advice: "Put --store on a faster disk, or give more --memory"}, "waiting for stored state"),
		f.fullGateways(),
	)
	// A starved process also computes slowly and reads late. Only the cause is named.
	explained := map[string]bool{}
	explain := func() {
		for _, finding := range findings {
			for _, name := range finding.Names {
				explained[name] = true
			}
		}
	}
	explain()
	findings = slices.Concat(findings, f.slowLinks(links), f.slowEngines(explained))
	explain()
	findings = append(findings, f.slowStages(explained)...)
	slices.SortStableFunc(findings, func(a, b Finding) int { return cmp.Compare(b.cost, a.cost) })
	return append([]Finding{}, findings...)
}

// about completes a finding whose What is a predicate.
func (f Finding) about(members []member, plural string) Finding {
	var processes []status.Process
	for _, m := range members {
		processes = append(processes, m.Process)
	}
	f.What, f.Names = status.Sentence(processes, plural, f.What), namesOf(members)
	return f
}

func namesOf(members []member) (names []string) {
	for _, m := range members {
		names = append(names, m.Name)
	}
	return names
}

// teamOf returns the members that pass a test.
func teamOf(members []member, test func(member) bool) *team {
	t := &team{}
	for _, m := range members {
		if test(m) {
			t.add(m)
		}
	}
	return t
}

// stay is the mean time that a token spends in the team's processes.
func (t *team) stay() time.Duration {
	p := &t.phases
	return p[timesheet.Unread].Mean() + p[timesheet.Queue].Mean() + p[timesheet.Compute].Mean() + p[timesheet.Sending].Mean()
}

// working is the share of time in which the team had work to do.
func (t *team) working() float64 {
	return t.spent.Share(timesheet.Model) + t.spent.Share(timesheet.Baton) + t.spent.Share(timesheet.Core)
}

func (m member) isHeldBack(use timesheet.Use) bool {
	return m.sheet.Spent.Share(use) >= heldBack && m.sheet.Span > time.Second
}

// heldBack finds the processes that spend much of their time in one kind of wait.
func (f *fleet) heldBack(use timesheet.Use, finding Finding, doing string) (findings []Finding) {
	for _, plural := range []string{"gateways", "stages"} {
		alike := slices.DeleteFunc(slices.Clone(f.members), func(m member) bool { return m.gateway != (plural == "gateways") })
		held := teamOf(alike, func(m member) bool { return m.isHeldBack(use) })
		if len(held.members) == 0 {
			continue
		}
		finding.cost, finding.Evidence = held.stay(), fmt.Sprintf("%s of the time goes to %s", percent(held.spent.Share(use)), doing)
		if others := teamOf(alike, func(m member) bool { return !m.isHeldBack(use) }); len(others.members) > 0 {
			finding.Evidence += fmt.Sprintf(", against %s for the other %s", percent(others.spent.Share(use)), plural)
		}
		findings = append(findings, finding.about(held.members, plural))
	}
	return findings
}

func (f *fleet) fullGateways() []Finding {
	busy := teamOf(f.gateways.members, func(m member) bool { return m.sheet.Spent.Share(timesheet.Baton) >= full && m.sheet.Span > time.Second })
	if len(busy.members) == 0 {
		return nil
	}
	return []Finding{Finding{
		Kind: "gateway", What: "nearly full", Advice: "Add gateways", cost: busy.stay(),
		Evidence: fmt.Sprintf("The threads work for %s of the time, and a token waits %s there", percent(busy.spent.Share(timesheet.Baton)), spoken(busy.stay())),
	}.about(busy.members, "gateways")}
}

func standsOut(d, usual time.Duration) bool {
	return float64(d) >= standOut*float64(usual) && d >= usual+leastDelay
}

// speed is a process's time in the model: for a token's call, and for a position.
type speed struct{ call, position time.Duration }

func (m member) speed() (s speed, known bool) {
	calls := &m.sheet.Phases[timesheet.Compute]
	return speed{calls.Quantile(0.5), m.sheet.Spent[timesheet.Model] / time.Duration(max(m.sheet.Positions, 1))}, calls.Count() >= leastSamples
}

// slowEngines compares each process with its peers. One that only has more work takes longer for a call, but not for a position.
func (f *fleet) slowEngines(explained map[string]bool) (findings []Finding) {
	for stage := range f.stages {
		members := f.stages[stage].members
		var calls, positions []time.Duration
		for _, m := range members {
			if s, known := m.speed(); known {
				calls, positions = append(calls, s.call), append(positions, s.position)
			}
		}
		usual := speed{median(calls), median(positions)}
		slow := teamOf(members, func(m member) bool {
			s, known := m.speed()
			return known && !explained[m.Name] && standsOut(s.call, usual.call) && s.position > usual.position
		})
		if call := slow.phases[timesheet.Compute].Quantile(0.5); call > 0 {
			findings = append(findings, Finding{
				Kind: "engine", What: fmt.Sprint("slower than the rest of stage ", stage), cost: slow.stay(),
				Evidence: fmt.Sprintf("A token spends %s in the model there, and %s at a typical peer", spoken(call), spoken(usual.call)),
				Advice:   "Check the engine and its machine, or drain it",
			}.about(slow.members, "processes"))
		}
	}
	return findings
}

// slowStages compares each stage with the others, without the processes that have a finding of their own.
func (f *fleet) slowStages(explained map[string]bool) (findings []Finding) {
	var teams []*team
	var stays []time.Duration
	for stage := range f.stages {
		t := teamOf(f.stages[stage].members, func(m member) bool { return !explained[m.Name] })
		if len(t.members) == 0 {
			t = &f.stages[stage]
		}
		if teams = append(teams, t); t.phases[timesheet.Compute].Count() >= leastSamples {
			stays = append(stays, t.turn())
		}
	}
	for stage, t := range teams {
		if t.phases[timesheet.Compute].Count() < leastSamples || !standsOut(t.turn(), median(stays)) {
			continue
		}
		if explained[t.members[0].Name] && 2*len(explained) <= len(f.members) { // but a trouble that most have must not hide one stage's
			continue
		}
		// An engine that batches is always busy, and a token then waits for half a call. More processes would save only that.
		advice := "Check why its engines are slower. More processes would save only the waiting"
		if f.short[stage] || t.phases[timesheet.Queue].Mean() > t.phases[timesheet.Compute].Mean() {
			advice = fmt.Sprintf("Add processes for stage %d", stage)
		}
		findings = append(findings, Finding{
			Kind: "stage", What: fmt.Sprintf("Stage %d is the bottleneck", stage), Advice: advice, Names: namesOf(t.members), cost: t.stay(),
			Evidence: fmt.Sprintf("A token spends %s in its model and %s waiting for it, against %s in all at a typical stage. Its engines are busy %s of the time",
				spoken(t.phases[timesheet.Compute].Mean()), spoken(t.phases[timesheet.Queue].Mean()), spoken(median(stays)), percent(t.working())),
		})
	}
	return findings
}

// turn is a token's mean time in the model, with its wait for it.
func (t *team) turn() time.Duration {
	return t.phases[timesheet.Queue].Mean() + t.phases[timesheet.Compute].Mean()
}

// summary is for a fleet in which nothing stands out.
func (f *fleet) summary() string {
	if f.tokens() == 0 {
		return "No token was generated in the last seconds"
	}
	name, busiest := "the gateways' part", f.gateways.working()
	for stage := range f.stages {
		if working := f.stages[stage].working(); working >= busiest {
			name, busiest = fmt.Sprint("stage ", stage), working
		}
	}
	return fmt.Sprintf("No stage, machine, link or gateway stands out. The busiest is %s, at %s of its time", name, percent(busiest))
}
