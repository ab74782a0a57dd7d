package timesheet

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/base/histogram"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/cputime"
)

// This file turns two readings of a process's counters into a sheet.

// maxLinks bounds a sheet's size.
const maxLinks = 32

// Totals are a process's counters at one moment.
type Totals struct {
	At   clock.Time
	Name string
	// IsSource reports whether tokens come here from a peer.
	IsSource func(peer string) bool
	Traffic  node.Traffic
	// Phases lacks Hop and Unread, which follow from Traffic.
	Phases Phases
	// Ran is the process's CPU time, and Starved the time for which its threads have waited for a core.
	Ran, Starved time.Duration

	// Threads is how many of a gateway's may run at once, and 0 for a stage.
	Threads int
	// Stalled is a gateway's [Stalls.Total]. A stage counts that as Starved.
	Stalled time.Duration

	// These are a stage's. Busy is the time in the engine's calls, and Gaps has the times between them.
	Busy      time.Duration
	Gaps      histogram.Durations
	Positions uint64
	// A sample of those calls took SampleTook, in which this process ran for SampleRan.
	SampleTook, SampleRan time.Duration
	// Reading is for how long the disk has had a read to answer.
	Reading time.Duration
	Engine  cputime.Usage
}

func (t *Totals) since(old *Totals) *Sheet {
	sheet := &Sheet{Name: t.Name, Span: t.At - old.At, Positions: t.Positions - old.Positions, EngineCPU: max(t.Engine.Ran-old.Engine.Ran, 0)}
	for phase := range t.Phases {
		sheet.Phases[phase] = t.Phases[phase].Since(&old.Phases[phase])
	}
	sheet.Phases[Unread] = t.Traffic.Unread.Since(&old.Traffic.Unread)
	sheet.Links = linksSince(t.Traffic.Sessions, old.Traffic.Sessions)
	for _, l := range sheet.Links {
		if t.IsSource(l.Peer) {
			sheet.Phases[Hop].Add(l.RoundTrip/2, int(l.Messages))
		}
	}
	if t.Threads > 0 {
		sheet.Spent = t.gatewaysTime(old)
	} else {
		sheet.Spent = t.stagesTime(old, sheet.Phases[Hop].Mean())
	}
	return sheet
}

// budget hands a span of time out, so that estimates cannot add up to more than has passed.
type budget struct {
	spent Spent
	left  time.Duration
}

func (b *budget) spend(use Use, d time.Duration) {
	d = min(max(d, 0), b.left)
	b.spent[use], b.left = b.spent[use]+d, b.left-d
}

func (b *budget) restIsIdle() Spent {
	b.spend(Idle, b.left)
	return b.spent
}

// part is d times a fraction of at most 1.
func part(d, numerator, denominator time.Duration) time.Duration {
	if denominator <= 0 {
		return 0
	}
	return time.Duration(float64(d) * float64(min(max(numerator, 0), denominator)) / float64(denominator))
}

func (t *Totals) gatewaysTime(old *Totals) Spent {
	b, threads := budget{left: t.At - old.At}, time.Duration(t.Threads)
	ran := (t.Ran - old.Ran) / threads
	b.spend(Baton, ran)
	// A probe is late behind its own work too, which is no wait for a core.
	b.spend(Core, max((t.Starved-old.Starved)/threads, t.Stalled-old.Stalled-ran))
	return b.restIsIdle()
}

// stagesTime takes the time that an input spends on the network.
func (t *Totals) stagesTime(old *Totals, hop time.Duration) Spent {
	span, busy := t.At-old.At, t.Busy-old.Busy
	ran, starved := t.Ran-old.Ran, t.Starved-old.Starved
	ranInCalls := min(part(busy, t.SampleRan-old.SampleRan, t.SampleTook-old.SampleTook), ran)
	// A process waits for a core where it runs. In a call, its threads and the engine's wait side by side, so that counts as a proportion.
	starvedBetween := part(starved, ran-ranInCalls, ran)
	computed, queued := ranInCalls+max(t.Engine.Ran-old.Engine.Ran, 0), starved-starvedBetween+max(t.Engine.Queued-old.Engine.Queued, 0)
	starvedInCalls := min(part(busy, queued, computed+queued), queued)

	b := budget{left: span}
	b.spend(Model, busy-starvedInCalls)
	b.spend(Baton, ran-ranInCalls)
	b.spend(Core, starvedInCalls+starvedBetween)
	b.spend(Disk, part(b.left, t.Reading-old.Reading, span))
	// An input that ends a gap was on the network for the last of it.
	var onNetwork time.Duration
	gaps := t.Gaps.Since(&old.Gaps)
	for gap, count := range gaps.All() {
		onNetwork += min(gap, hop) * time.Duration(count)
	}
	b.spend(Network, onNetwork)
	return b.restIsIdle()
}

// linksSince returns the links that have been used and timed since an earlier reading, slowest first.
func linksSince(sessions, earlier []link.Traffic) (links []Link) {
	before := make(map[uint64]link.Traffic, len(earlier))
	for _, s := range earlier {
		before[s.Session] = s
	}
	for _, s := range sessions {
		old := before[s.Session]
		if s.Trips <= old.Trips {
			continue
		}
		// A round trip's time beyond the quickest may be that of a busy reader. It is the network's if a queue
		// has stood there and the kernel has seen it too, or if packets were lost.
		trips := time.Duration(s.Trips - old.Trips)
		extra := min((s.StandingTime-old.StandingTime)/trips-s.Quickest, s.QueueWait)
		if s.Gaps > old.Gaps {
			extra = (s.TripTime-old.TripTime)/trips - s.Quickest
		}
		links = append(links, Link{
			Peer: s.Peer, RoundTrip: s.Quickest + max(extra, 0), Lossy: s.Gaps > old.Gaps, Messages: s.Messages - old.Messages, Bytes: s.Bytes - old.Bytes,
		})
	}
	slices.SortFunc(links, func(a, b Link) int { return cmp.Compare(b.RoundTrip, a.RoundTrip) })
	return links
}

// sample takes at most maxLinks at even steps, from the first on.
func sample(links []Link) []Link {
	taken := make([]Link, min(len(links), maxLinks))
	for i := range taken {
		taken[i] = links[i*len(links)/len(taken)]
	}
	return taken
}
