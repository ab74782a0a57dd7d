package scenes

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// An effect is what the documents let a fault cost. Every excuse that a rule makes is one of these,
// and each quotes the words that grant it. test/manual checks that the page still has them.
type effect string

const (
	// guarantees.md: "After the loss of any one process, replica or machine that leaves a healthy peer", the next
	// token comes within 5 s. It excuses nothing.
	covered effect = "covered"
	// A drain, a move, a join, a reset, or a cut that other stages bridge. It excuses nothing.
	planned effect = "planned"
	// guarantees.md: "A directory member, the leader included | Nothing".
	// guarantees.md: "The whole directory is down, cut off or wiped | Nothing".
	memberLost effect = "member lost"
	// guarantees.md: "Its streams are cut, which is a definite failure."
	// http.md: "A gateway that is starting holds a request for up to 0.7 s, and then answers 503."
	gatewayDead effect = "gateway dead"
	// guarantees.md: "Only the client or its proxy can notice. If it wakes, it claims its name
	// again and goes on with the streams that still have a client."
	gatewayFrozen effect = "gateway frozen"
	// guarantees.md: "it refuses new requests with 503. If other gateways may reach the stages, it cuts its resumable
	// streams, after 0.5 to 5 s. Other streams wait for the cut to heal, and fail after 29 s"
	gatewayCutOff effect = "gateway cut off"
	// http.md: "A draining gateway cuts its resumable streams if another can take them"
	gatewayDraining effect = "gateway draining"
	// guarantees.md: "With no live replica of a stage, new requests are refused. Accepted ones wait 29 s for one"
	outage effect = "outage"
	// As memberLost, but for epochs. guides/repair-directory.md: "After a reset they start small again"
	wiped effect = "wiped"
	// guarantees.md: "After larger losses, generations go on as fast as the survivors can rebuild, or fail."
	larger effect = "larger loss"
	// guides/overload.md: "A refused request gets 429, with the cause in its message and a `Retry-After`"
	atLimit effect = "at a limit"
)

const (
	lease      = 2 * time.Second
	stallLimit = 30 * time.Second
	// Streams fail "after 29 s" without progress, and the last progress can precede a fault a little.
	shortestFatalOutage = 28 * time.Second
)

// during returns the faults with one of the effects that touched a gateway's clients between two times.
func (rec *Record) during(gateway string, from, to time.Duration, effects ...effect) []*Fault {
	var found []*Fault
	for _, f := range rec.Faults {
		elsewhere := strings.HasPrefix(string(f.Effect), "gateway") && !slices.Contains(f.Names, gateway)
		if slices.Contains(effects, f.Effect) && !elsewhere && f.At <= to && from <= f.Settled {
			found = append(found, f)
		}
	}
	return found
}

func (rec *Record) any(gateway string, from, to time.Duration, effects ...effect) bool {
	return len(rec.during(gateway, from, to, effects...)) > 0
}

// excused returns how much of a wait such faults took up. A fault excuses only its own length, except
// that no time is promised for getting over a larger loss.
func (rec *Record) excused(gateway string, from, to time.Duration, effects ...effect) (total time.Duration) {
	faults := rec.during(gateway, from, to, effects...)
	slices.SortFunc(faults, func(a, b *Fault) int { return cmp.Compare(a.At, b.At) })
	for _, f := range faults {
		until := f.Until
		if f.Effect == larger {
			until = f.Settled
		}
		if start, end := max(from, f.At), min(to, until); end > start {
			total, from = total+end-start, end
		}
	}
	return total
}

// mayFail reports whether an accepted attempt may end in this error.
func (rec *Record) mayFail(a *Attempt, code string) bool {
	if code == "gateway_stopped" {
		return rec.any(a.Gateway, a.Ended, a.Ended, gatewayDead)
	}
	from := a.Ended - stallLimit
	return code == "stalled" && (rec.any(a.Gateway, from, a.Ended, larger) ||
		rec.excused(a.Gateway, from, a.Ended, outage, gatewayCutOff) >= shortestFatalOutage)
}

// mayBreak reports whether an attempt may lose its connection, or find none, with no error event.
func (rec *Record) mayBreak(r *Request, a *Attempt) bool {
	// A connection that is still in the kernel's queue when a drained gateway exits was never accepted.
	unaccepted := a.End == unreachable || a.Status == 0 && a.Ended-a.Sent < 250*time.Millisecond
	// A reader that had paused learns of a cut that much later.
	from := a.Ended - time.Second
	for _, e := range a.Events {
		from -= e.Paused
	}
	// Only a token's cursor lets a client go on elsewhere.
	canResume := r.Resumable && a.Status == 200 && (a.Seen > 0 || a.find(tokenEvent) != nil)
	return rec.any(a.Gateway, max(from, a.Sent), a.Ended, gatewayDead) ||
		canResume && rec.any(a.Gateway, max(from, a.Sent), a.Ended, gatewayDraining) ||
		unaccepted && rec.any(a.Gateway, a.Sent, a.Ended, gatewayDraining) ||
		r.Resumable && a.Status == 200 && rec.any(a.Gateway, max(from, a.Sent), a.Ended, gatewayCutOff)
}

func (rec *Record) mayRefuse(a *Attempt) bool {
	if a.Status == 429 {
		return rec.any(a.Gateway, a.Sent, a.Ended, atLimit)
	}
	return rec.any(a.Gateway, a.Sent, a.Ended, outage, gatewayDead, gatewayFrozen, gatewayCutOff, gatewayDraining)
}

// around names the faults near a time, as evidence.
func (rec *Record) around(from, to time.Duration) string {
	var names []string
	for _, f := range rec.Faults {
		if f.At <= to && from <= f.Settled {
			names = append(names, f.String())
		}
	}
	return "faults: " + cmp.Or(strings.Join(names, "; "), "none")
}
