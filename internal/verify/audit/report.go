package audit

import (
	"fmt"
	"strings"
	"time"
)

// Options tells the checker what it cannot see in the record.
type Options struct {
	// Tolerance is how far the wall clocks of two machines may be apart. It is not applied between
	// records of one machine, which share a clock.
	Tolerance time.Duration
	// Faults are the faults that were injected.
	Faults []Fault
	// AllFaults means that there were no others. A step may then start again only if one of them explains it.
	AllFaults bool
	// Accounts is for when there may have been others. A loss must then be explained by its holder's own record, or by a fault.
	Accounts bool
	// AllRecords means that every stage has kept a record, so none may be missing.
	AllRecords bool
	// Permit is the shortest pause or cut of a holder that may cost it its work.
	Permit time.Duration
	// Waived are rules that a scripted simulation is spared. No record of real processes is spared any.
	Waived Rules
}

// Rules is a set of the checker's rules.
type Rules uint8

// FreshStarts is the rule that a request which is sent again with no cursor repeats no step either.
const FreshStarts Rules = 1

func (c *Checker) applies(rule Rules) bool { return c.options.Waived&rule == 0 }

// Fault is one injected fault. Drains, moves and joins are not faults.
type Fault struct {
	// PID picks the process that was hit. If it is 0, Name picks the process that held that name.
	// With neither, the fault hit everything, as a loss of the directory's quorum does.
	PID  int    `json:"pid,omitempty"`
	Name string `json:"name,omitempty"`
	// At is read just before the fault, and Until just after it is undone. A kill has no Until.
	At    time.Time `json:"at"`
	Until time.Time `json:"until,omitzero"`
	// Cut says that the fault was in the network, so the process itself went on running.
	Cut bool `json:"cut,omitempty"`
	// Beside narrows a cut to links between stages, so it excuses waits, and no step that runs again.
	Beside bool `json:"-"`
	// Lingers says that a cut breaks or stalls connections, so that it can outlast a permit however short it is.
	Lingers bool `json:"-"`
	// NoCarrier says that other stages could not carry the link either. Its gateway then gives a holder up though it works for
	// another, which is the known issue stage-of-other-gateway-redoes-step.
	NoCarrier bool `json:"-"`
	// Fenced narrows a cut to the lapse of a lease. That follows from other faults, and so excuses no wait.
	Fenced bool `json:"-"`
	// Covered says that the 5 s promise applies: a stage was lost, and a healthy peer was left.
	Covered bool `json:"covered,omitempty"`
}

// Promise is one of the guarantees.
type Promise string

// The promises.
const (
	StepOnce     Promise = "no step runs twice"
	NoOldEpoch   Promise = "no reply from an older epoch"
	SameTokens   Promise = "same tokens as a failure-free run"
	TokensStay   Promise = "a seen token never changes"
	NothingHangs Promise = "nothing hangs"
	NextToken    Promise = "next token within 5 s"
)

// Violation is one broken promise.
type Violation struct {
	Promise    Promise `json:"promise"`
	Generation uint64  `json:"generation"`
	// What says in one sentence what went wrong.
	What string `json:"what"`
	// Story is what happened to the generation, a line for each event or run of events.
	Story []string `json:"story"`
}

func (v Violation) String() string {
	return fmt.Sprintf("broken: %s\ngeneration %x: %s\n  %s", v.Promise, v.Generation, v.What, strings.Join(v.Story, "\n  "))
}

// Figures counts what the record holds.
type Figures struct {
	Records int `json:"records"`
	// CutRecords end early, as that of a killed process does. What their processes did later is not checked.
	CutRecords int `json:"cut_records"`
	Events     int `json:"events"`
	// Generations are Completed, Cancelled, Failed, or Unfinished when their owner's record ends.
	Generations int `json:"generations"`
	Completed   int `json:"completed"`
	Cancelled   int `json:"cancelled"`
	Failed      int `json:"failed"`
	Unfinished  int `json:"unfinished"`
	Tokens      int `json:"tokens"`
	// Steps counts positions run as steps. RedoneSteps had been started before, by a lost holder or before a resume.
	Steps       int `json:"steps"`
	RedoneSteps int `json:"redone_steps"`
	// AbandonedSteps are those of them that a resume ran after its client had hung up, and their holder had freed the results.
	AbandonedSteps int `json:"abandoned_steps"`
	// LostPositions were held by current bindings when they were lost. RebuiltPositions were
	// computed again for their heirs, and OtherRebuiltPositions for anything else: false alarms
	// and planned hand-overs.
	LostPositions         int `json:"lost_positions"`
	RebuiltPositions      int `json:"rebuilt_positions"`
	OtherRebuiltPositions int `json:"other_rebuilt_positions"`
	CopiedPositions       int `json:"copied_positions"`
	ReusedPositions       int `json:"reused_positions"`
	FencedFrames          int `json:"fenced_frames"`
	// StaleHops were routed to a holder that never took them, and FencedHops reached a reader that
	// threw them away. MostWastedHops is the most of both for any one step.
	StaleHops      int `json:"stale_hops"`
	FencedHops     int `json:"fenced_hops"`
	MostWastedHops int `json:"most_wasted_hops"`
	// Failovers counts current bindings that were lost. HealthyFailovers are those that no
	// injected fault explains.
	Failovers        int `json:"failovers"`
	HealthyFailovers int `json:"healthy_failovers"`
	// CoveredWaits counts generations held to the 5 s promise, and WorstWait is their longest wait.
	CoveredWaits int           `json:"covered_waits"`
	WorstWait    time.Duration `json:"worst_wait_ns"`
}

// RebuiltPerLost is the number of positions recomputed for each position lost.
func (f Figures) RebuiltPerLost() float64 {
	return float64(f.RebuiltPositions) / float64(max(f.LostPositions, 1))
}

// maxViolations bounds the violations that a report tells in full.
const maxViolations = 20

// Report is the checker's verdict.
type Report struct {
	Figures
	// Broken counts the violations of each promise: at most one for each generation.
	Broken map[Promise]int `json:"broken,omitempty"`
	// Violations are the first 20.
	Violations []Violation `json:"violations,omitempty"`
}

// OK reports whether every promise was kept.
func (r Report) OK() bool { return len(r.Violations) == 0 }

// String gives the violations, the figures and, last, the verdict.
func (r Report) String() string {
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	for _, v := range r.Violations {
		line("%v\n", v)
	}
	cut := ""
	if r.CutRecords > 0 {
		cut = fmt.Sprintf(`; the records of %d may end early, as after a kill, or when "up" stops its stages`, r.CutRecords)
	}
	line("record       %d events of %d processes%s", r.Events, r.Records, cut)
	line("generations  %d: %d completed, %d cancelled, %d failed, %d unfinished; %d tokens",
		r.Generations, r.Completed, r.Cancelled, r.Failed, r.Unfinished, r.Tokens)
	line("steps        %d, of which %d redone after a loss, and %d after a hang-up", r.Steps, r.RedoneSteps-r.AbandonedSteps, r.AbandonedSteps)
	line("failovers    %d, of which %d not explained by a known fault", r.Failovers, r.HealthyFailovers)
	line("positions    %d lost, %d rebuilt for them (%.2f each), %d rebuilt otherwise, %d copied, %d reused",
		r.LostPositions, r.RebuiltPositions, r.RebuiltPerLost(), r.OtherRebuiltPositions, r.CopiedPositions, r.ReusedPositions)
	line("fenced       %d frames", r.FencedFrames)
	line("wasted hops  %d stale and %d fenced, at most %d for one step", r.StaleHops, r.FencedHops, r.MostWastedHops)
	line("5 s promise  checked on %d generations, worst wait %v", r.CoveredWaits, r.WorstWait.Round(time.Millisecond))
	if r.OK() {
		return b.String() + "promises kept"
	}
	total := 0
	for _, n := range r.Broken {
		total += n
	}
	return b.String() + fmt.Sprintf("promises BROKEN: %d violations", total)
}
