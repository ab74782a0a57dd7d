package holder

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/stage/selfcheck"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/stage/trust"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file records what checks have shown of the engine, so that all owners agree. It also
// follows whose engines the holder's state has passed through, and drops what a convicted one made.

// ErrMiscomputes is why a holder that disagrees with the book of answers gets no work.
var ErrMiscomputes = errors.New("the engine computes other results than its peers, or than it did before")

// maxInstances is how many of its instances a process answers for, if it is convicted.
const maxInstances = wire.MaxConvictions / 4

type judgement struct {
	standing  wire.Standing
	sheet     *selfcheck.Sheet // nil if the engine gets no made-up input
	instances wire.Makers      // that this process has been
	convicted wire.Makers
	departed  wire.Makers
	parted    wire.Makers // see wire.Passed
	partBy    clock.Time  // when the holder leaves without its parting check
	ledger    trust.Ledger
}

// startJudgement is for each new instance.
func (h *Holder) startJudgement(instance uint64) {
	j := &h.judgement
	j.instances = j.instances.With(maxInstances, uint32(instance))
	j.ledger.Start(uint32(instance))
	if sample := h.config.Sample; sample != nil && j.sheet == nil {
		j.sheet = selfcheck.New(sample.Answer, int(headStart/max(sample.Took, time.Microsecond)), rand.New(rand.NewPCG(instance, 0)))
	}
}

// Miscomputes returns ErrMiscomputes if the holder is shut out.
func (h *Holder) Miscomputes() error {
	if standing := h.judgement.standing; standing == wire.KeptOut || standing == wire.Convicted {
		return ErrMiscomputes
	}
	return nil
}

// tellStanding is for a new owner.
func (h *Holder) tellStanding(o *owner) {
	j := &h.judgement
	if len(j.convicted) > 0 {
		h.coder.Send(o.link, &wire.Convictions{Makers: j.convicted})
	}
	if j.sheet != nil {
		h.coder.Send(o.link, j.sheet.Answers(j.sheet.Book().Pages))
		h.coder.Send(o.link, &wire.Judged{Standing: j.standing, First: true, Book: j.sheet.Book().Sum()})
	}
}

// takeCheckOrder takes an owner's messages about the book. None is for an engine that gets no made-up input.
func (h *Holder) takeCheckOrder(s *link.Session, message wire.Message, now clock.Time) error {
	sheet := h.judgement.sheet
	if sheet == nil {
		return codec.ErrMalformed
	}
	news := true
	switch m := message.(type) {
	case *wire.Ruling:
		if m.Standing > wire.Admitted {
			return codec.ErrMalformed
		}
		news = m.Standing > h.judgement.standing
		h.setStanding(m.Standing, now)
	case *wire.Pages:
		if !m.Book.Valid() {
			return codec.ErrMalformed
		}
		news = h.takePages(s, m)
	case *wire.Draft:
		news = sheet.Draft()
	case *wire.Check:
		h.takeCheck(s, m, now)
	}
	if news {
		h.actOnSheet(now)
	}
	return nil
}

func (h *Holder) takePages(s *link.Session, m *wire.Pages) (news bool) {
	sheet := h.judgement.sheet
	news = sheet.Learn(m)
	// The owner has had no answer to a page that was final, and needs one if that has caught a process since.
	urgent := slices.DeleteFunc(slices.Clone(m.Book.Pages), func(p book.Page) bool { return !p.Urgent() })
	if len(urgent) > 0 {
		h.coder.Send(s, sheet.Answers(urgent))
	}
	if m.Whole {
		lacking, _ := sheet.Book().Since(m.Book)
		h.coder.Send(s, &wire.Pages{Book: lacking, Whole: true})
	}
	return news
}

// actOnSheet tells owners the engine's new answers. It needs no owner to stop an engine that is beyond doubt wrong.
func (h *Holder) actOnSheet(now clock.Time) {
	j := &h.judgement
	if j.standing == wire.Convicted {
		return
	}
	if news := j.sheet.TakeNews(); news != nil {
		h.tellOwners(news, nil)
		if news.Failed != 0 {
			h.takeConvictions(&wire.Convictions{Makers: j.instances}, now)
		}
	}
	h.planProbe()
}

func (h *Holder) setStanding(standing wire.Standing, now clock.Time) {
	j, p := &h.judgement, &h.probes
	if standing <= j.standing {
		return
	}
	switch j.standing = standing; standing {
	case wire.Admitted: // the probes so far took no time from requests
		p.took, p.paidAt, p.endedAt, p.calledAt = h.config.Sample.Took, now, now, now
		p.notePace(p.took, now)
		j.sheet.Admit()
	case wire.KeptOut:
		h.config.Logger.Error("this stage gets no work", "reason", ErrMiscomputes, "if_that_is_on_purpose", "see `baton book clear --help`")
	default:
		p.need = selfcheck.None
		h.config.Logger.Error("this stage gets no work", "reason", ErrMiscomputes)
	}
	h.tellOwners(&wire.Judged{Standing: standing}, nil)
}

// takeConvictions tells the owners first, so that they end the streams whose bindings it then drops.
func (h *Holder) takeConvictions(m *wire.Convictions, now clock.Time) {
	j, named := &h.judgement, m.Makers
	self := named.HasAny(j.instances...)
	if self {
		named = named.With(wire.MaxConvictions, j.instances...)
	}
	news := slices.DeleteFunc(slices.Clone(named), func(maker uint32) bool { return j.convicted.HasAny(maker) })
	if len(news) == 0 {
		return
	}
	j.convicted = j.convicted.With(wire.MaxConvictions, news...)
	h.tellOwners(&wire.Convictions{Makers: news}, nil)
	if self {
		h.setStanding(wire.Convicted, now)
	}
	h.dropTainted(now)
}

// tainted reports whether some state here, which has also been at other holders, may be wrong.
func (h *Holder) tainted(makers wire.Makers) bool {
	return h.judgement.standing == wire.Convicted || h.judgement.convicted.HasAny(makers...)
}

func (h *Holder) dropTainted(now clock.Time) {
	h.takeRemnants(func(r remnant) bool { return h.tainted(r.makers) }, func(b *binding) { h.drop(b, now) })
	for _, b := range slices.Clone(h.bindings) {
		if h.tainted(b.makers) {
			h.giveUp(b, wire.Tainted, now)
		}
	}
	h.forgetUncacheable()
}

func (h *Holder) takeDeparted(m *wire.Departed) {
	h.judgement.departed = h.judgement.departed.With(wire.MaxDeparted, h.withoutParted(m.Makers)...)
	h.forgetUncacheable()
}

// uncacheable reports whether some state may be wrong, or could be with no check to show it.
func (h *Holder) uncacheable(makers wire.Makers) bool {
	return h.tainted(makers) || h.judgement.departed.HasAny(makers...) || makers.HasAny(wire.Forgotten)
}

func (h *Holder) forgetUncacheable() {
	var chunks []*store.Chunk
	h.store.Each(func(c *store.Chunk) {
		if !h.mayKeep(c) {
			chunks = append(chunks, c)
		}
	})
	slices.SortFunc(chunks, func(a, b *store.Chunk) int { return slices.Compare(new(a.Key())[:], new(b.Key())[:]) }) // so that a simulation repeats
	for _, c := range chunks {
		h.store.Forget(c)
	}
}

// addMakers notes that a binding has taken state from elsewhere.
func (b *binding) addMakers(makers ...uint32) { b.makers = b.makers.Through(makers...) }

// withSender returns the makers of state that has come from a peer.
func withSender(makers wire.Makers, s *link.Session) wire.Makers {
	return makers.Through(uint32(s.Peer().Instance))
}

// stamp gives a chunk that has just been named its makers. It may have been on its way when one was convicted.
func (h *Holder) stamp(c *store.Chunk, makers wire.Makers, doubts trust.Doubts) {
	c.Doubts = doubts
	if c.Makers = makers; !h.mayKeep(c) {
		h.store.Forget(c)
	}
}

// forgetOtherInput drops a stored chunk that follows from other inputs than the same tokens have now
// given. An earlier stage computed one of them wrongly, and each request that found it would start again.
func (h *Holder) forgetOtherInput(key wire.Key, inSum uint32) {
	if c := h.store.Named(key); c != nil && c.InSum != inSum {
		h.store.Forget(c)
	}
}
