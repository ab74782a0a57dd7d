package holder

import (
	"errors"
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/stage/trust"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
)

const (
	maxEarly = 1 << 16
	// promptChunkTime is how much of a prompt is computed before it is passed on. Less would
	// wake the next stage more often, and more would leave it idle.
	promptChunkTime = 4 * time.Millisecond
)

var errTooManyEarly = errors.New("too many subscriptions to bindings that do not exist")

// feed is one reader of a binding's log.
type feed struct {
	flow.Feed
	consumed     wire.Mark    // what the reader had before; zero once the log has matched it
	has, changes int          // see wire.Subscribe
	secured      int          // see wire.Secured
	told         int          // the standby's length when its owner was last told
	levelAt      int          // the length at which a copying reader would catch up, at twice its source's pace
	doubts       trust.Doubts // that a copying reader has been told
	copying      bool
	compares     bool  // a copying reader is owed a checksum; see wire.Subscribe
	caughtUp     bool  // a copying reader has been told that it had everything
	catchUp      bool  // the reader is about to take over
	exporting    bool  // a transfer for it is running, or being sent
	awaitsLink   bool  // in copyWindow.waiting
	mark         uint8 // see Export.Mark
	closed       bool
}

func (h *Holder) subscribe(s *link.Session, m *wire.Subscribe, now clock.Time) error {
	if m.SourceStage() != h.config.Stage {
		return codec.ErrMalformed
	}
	b := h.byID.Get(m.Source)
	var f *feed
	if b != nil && b.firstFeed.Link == nil {
		f = &b.firstFeed
	} else {
		f = new(feed)
	}
	f.Feed, f.copying, f.catchUp, f.compares, f.has = flow.NewFeed(s, m), m.Copy, m.CatchUp, m.Compare, m.Has
	f.changes = m.Changes
	if m.Copy {
		f.secured = m.From // as after a handover. The stage before would otherwise take it that there is no standby
	} else {
		f.consumed = wire.Mark{Length: m.From, Sum: m.Sum}
	}
	if b != nil {
		h.addFeed(b, f, now)
		return nil
	}
	if len(h.early) >= maxEarly {
		return errTooManyEarly
	}
	h.early = append(h.early, f)
	return nil
}

// adoptEarly serves the readers that subscribed before a binding existed. It may have begun with
// an earlier one's log, so what they have is checked first.
func (h *Holder) adoptEarly(b *binding, now clock.Time) {
	var readers []*feed
	h.early = slices.DeleteFunc(h.early, func(f *feed) bool {
		if f.Pair().Source == b.id {
			readers = append(readers, f)
		}
		return f.Pair().Source == b.id
	})
	for _, f := range readers {
		if !b.life.dropped() {
			h.addFeed(b, f, now)
		}
	}
}

func (h *Holder) addFeed(b *binding, f *feed, now clock.Time) {
	if slices.ContainsFunc(b.feeds, func(later *feed) bool { return later.Pair() == f.Pair() && later.changes > f.changes }) {
		return
	}
	if b.undecided != nil && !f.copying && !h.copiesLog {
		h.reuseForReader(b, f.Next(), now)
	}
	if !h.matches(b, &f.consumed, now) {
		return
	}
	b.removeFeeds(func(old *feed) bool { return old.Pair() == f.Pair() })
	b.feeds, f.levelAt = append(b.feeds, f), 2*max(b.computed(), b.resume)-f.Next()
	h.wantRefill(b)
	b.countCopied()
	h.pump(b)
	if !f.copying && f.Next() > b.log.Len() {
		h.tellFoundNothing(b, now)
	}
}

func (b *binding) removeFeeds(matches func(*feed) bool) {
	b.feeds = slices.DeleteFunc(b.feeds, func(f *feed) bool {
		f.closed = matches(f)
		return f.closed
	})
	b.countCopied()
}

func (h *Holder) unsubscribe(s *link.Session, pair wire.Pair) {
	b := h.byID.Get(pair.Source)
	matches := func(f *feed) bool { return f.Pair() == pair && (f.Link == s || b != nil && b.owner.link == s) }
	if b != nil {
		b.removeFeeds(matches)
	} else {
		h.early = slices.DeleteFunc(h.early, matches)
	}
}

func (h *Holder) credit(s *link.Session, m *wire.Credit) {
	b, feeds := h.byID.Get(m.Source), h.early
	if b != nil {
		feeds = b.feeds
	}
	for _, f := range feeds {
		if f.Pair() == m.Pair && f.Link == s {
			f.Credit = max(f.Credit, m.UpTo)
			if b != nil && !f.copying {
				b.service.read = max(b.service.read, m.Accepted)
			}
			if m.CatchUp {
				f.catchUp, f.caughtUp = true, false
			}
		}
	}
	if b != nil {
		h.pump(b)
	}
}

// release lets readers have the outputs that have waited out the step delay, and whose inputs are accepted.
func (h *Holder) release(b *binding) {
	if b.repeatsPrompt() {
		h.pump(b) // for its standbys
	}
	if b.role != wire.Current || b.consumed.Length > 0 || b.owner == nil {
		return
	}
	length := b.log.Len()
	if b.delayed {
		length--
	}
	length = min(length, b.in.Cursor)
	if length <= b.released && !b.yield.begun() {
		return
	}
	unsent := length - b.released
	morePrompt := length < b.known-1 && b.log.Len() < b.computable() && !b.yield.begun()
	if morePrompt && h.costs.Run.Of(unsent) < promptChunkTime && unsent*h.outBytes < bulkWindows*h.config.Window/2 {
		return
	}
	b.released = max(b.released, length)
	h.pump(b)
}

// pump sends each reader what it may have.
func (h *Holder) pump(b *binding) {
	for _, f := range b.feeds {
		if f.copying {
			h.offerCopy(b, f)
			continue
		}
		h.repeat(b, f)
		if h.sendRefilled(b, f) || f.Next() >= b.log.First() && !h.lacksOld(b, f) && h.sendOutputs(b, f) {
			h.congested.Add(b)
		}
	}
	if !h.copiesLog {
		h.forgetLog(b, b.secured())
	}
	if !h.sourceCopiesLog && b.role == wire.Current {
		h.tellSecured(b, b.standbyLength())
	}
}
