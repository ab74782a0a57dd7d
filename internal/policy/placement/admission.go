package placement

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// Limits on one holder. They leave room to take over a failed peer's load within five seconds.
const (
	// maxRound is the model's time for one token of every generation. A failure may double it.
	maxRound = time.Second
	// maxBacklog is the model's time for waiting prompts.
	maxBacklog = 30 * time.Second
	// maxCrowd is how long those prompts may make a new one take. See wire.Report.Crowd.
	maxCrowd = 4 * time.Second
	// maxExposed is the rebuild time that the holder's death may put on each peer.
	maxExposed = 2500 * time.Millisecond
)

// Refusals.
var (
	ErrNoLiveStage = errors.New("no live replica")
	ErrOverloaded  = errors.New("overloaded")
	ErrTooLarge    = errors.New("the request needs more memory than any stage has")
)

// OverloadedError is an [ErrOverloaded] with its cause, and a guess at when there will be room.
type OverloadedError struct {
	Cause      string
	RetryAfter time.Duration
}

func (e *OverloadedError) Error() string { return ErrOverloaded.Error() + ": " + e.Cause }
func (e *OverloadedError) Unwrap() error { return ErrOverloaded }

// Route picks a home and a holder for each stage of a new generation, or refuses it.
// bytes gives the generation's reservation at a stage. Stages that the home lacks are borrowed.
func (f *Fleet) Route(route []*Holder, bytes func(stage int) int64) (*Replica, error) {
	var borrowed []*Holder // by stage, once looked for
	var refusal error
	borrow := func(stage int) *Holder {
		if borrowed == nil {
			borrowed = make([]*Holder, f.stages)
		}
		if borrowed[stage] == nil && refusal == nil {
			borrowed[stage], refusal = f.anyHolder(stage, bytes(stage))
		}
		return borrowed[stage]
	}
	holderAt := func(r *Replica, stage int) *Holder {
		if h := r.At(stage); h != nil && f.admits(h, bytes(stage)) == "" {
			return h
		}
		return borrow(stage)
	}

	var home *Replica
	least, start := math.MaxInt, f.random.IntN(max(f.arc, 1))
	for i := range f.arc {
		r, load := f.ring[(start+i)%f.arc], 0
		for stage := range f.stages {
			h := holderAt(r, stage)
			if h == nil {
				return nil, refusal
			}
			if f.Recovering { // or a holder that looks empty gets all new prompts, and is slow to read them
				load += int(h.Report.Backlog / recoveringBacklogPerGeneration)
			}
			if load += h.load(); h.Replica != r.Number {
				load += 2 // a borrowed stage costs two more links
			}
		}
		if load < least {
			home, least = r, load
		}
	}
	if home == nil {
		return nil, fmt.Errorf("%w of any stage", ErrNoLiveStage)
	}
	for stage := range route {
		route[stage] = holderAt(home, stage)
	}
	return home, nil
}

// anyHolder returns the best holder of a stage that admits a new generation. A silent one counts
// as a last resort, because it is live until the directory says otherwise.
func (f *Fleet) anyHolder(stage int, bytes int64) (*Holder, error) {
	if h := f.Peer(Need{Stage: stage, Bytes: bytes}); h != nil && f.admits(h, bytes) == "" {
		return h, nil
	}
	var best *Holder
	var full string
	f.Column(stage, func(h *Holder) {
		if h.Fitness == Draining || h.Fitness == Gone {
			return
		}
		if why := f.admits(h, bytes); why != "" {
			full = why
		} else if best == nil || h.Fitness < best.Fitness {
			best = h
		}
	})
	switch {
	case best != nil && (best.Fitness < Suspect || full == ""):
		return best, nil
	case full != "":
		return nil, fmt.Errorf("%w: every replica of stage %d %s", ErrOverloaded, stage, full)
	}
	return nil, fmt.Errorf("%w of stage %d", ErrNoLiveStage, stage)
}

// NeedsStandbys reports whether a holder has half of the uncopied state at which it would refuse work.
func (f *Fleet) NeedsStandbys(h *Holder) bool {
	return 2*h.Report.Exposed > maxExposed*time.Duration(f.Peers())
}

// admits returns why a holder can take no new generation, or "" if it can.
func (f *Fleet) admits(h *Holder, bytes int64) string {
	report := &h.Report
	switch {
	case report.Memory > 0 && report.ReservedCurrent+bytes > report.Memory/2, !h.HasRoom(bytes):
		return "lacks the memory for this request" // the other half is for standbys and orphans
	case time.Duration(h.Live())*report.Cost > maxRound || report.Lag > maxRound:
		return "runs all the generations that it can"
	case report.Backlog > maxBacklog || report.Crowd > maxCrowd:
		return "has too many prompts waiting"
	case len(f.ring) > 1 && report.Exposed > maxExposed*time.Duration(f.Peers()):
		return "holds more uncopied state than its peers could rebuild in time"
	}
	return ""
}
