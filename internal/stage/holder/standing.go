package holder

import (
	"errors"
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/stage/trust"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file records what owners have decided about the engine, so that all of them agree. It also
// follows whose engines the holder's state has passed through, and drops what a convicted one made.

// ErrMiscomputes is why a holder that has lost a vote gets no work.
var ErrMiscomputes = errors.New("the engine computes other results than its peers, or than it did before")

// maxInstances is how many of its instances a process answers for, if it is convicted.
const maxInstances = wire.MaxConvictions / 4

type judgement struct {
	standing   wire.Standing
	admittedAt clock.Time
	findings   wire.Docket
	instances  wire.Makers // that this process has been
	convicted  wire.Makers
	departed   wire.Makers
	parted     wire.Makers // see wire.Passed
	partBy     clock.Time  // when the holder leaves without its parting check
	ledger     trust.Ledger
}

// Miscomputes returns ErrMiscomputes if the holder has lost a vote.
func (h *Holder) Miscomputes() error {
	if standing := h.judgement.standing; standing == wire.KeptOut || standing == wire.Convicted {
		return ErrMiscomputes
	}
	return nil
}

// tellStanding is for a new owner.
func (h *Holder) tellStanding(o *owner, now clock.Time) {
	if convicted := h.judgement.convicted; len(convicted) > 0 {
		h.coder.Send(o.link, &wire.Convictions{Makers: convicted})
	}
	if h.probes.firstAnswer != 0 {
		h.coder.Send(o.link, h.probes.precedent())
	}
	if h.config.Sample != nil {
		h.coder.Send(o.link, &wire.Findings{Afresh: true})
		for _, part := range h.judgement.findings.Since(wire.Docket{}) {
			h.coder.Send(o.link, part)
		}
		h.coder.Send(o.link, h.judged(now))
	}
}

func (h *Holder) judged(now clock.Time) *wire.Judged {
	return &wire.Judged{Standing: h.judgement.standing, For: now - h.judgement.admittedAt, Specimen: h.probes.latest}
}

func (h *Holder) takeRuling(m *wire.Ruling, now clock.Time) error {
	if h.config.Sample == nil || m.Standing > wire.Admitted {
		return codec.ErrMalformed
	}
	h.setStanding(m.Standing, now)
	return nil
}

func (h *Holder) takeFindings(m *wire.Findings) {
	before := h.judgement.findings
	h.judgement.findings = before.With(m.Docket)
	for _, news := range h.judgement.findings.Since(before) {
		h.tellOwners(news, nil)
	}
}

func (h *Holder) setStanding(standing wire.Standing, now clock.Time) {
	j := &h.judgement
	if standing <= j.standing {
		return
	}
	if j.standing = standing; standing == wire.Admitted {
		j.admittedAt, h.probes.took = now, h.config.Sample.Took
		h.probes.notePace(h.config.Sample.Took, now)
		h.putOffCheck(now)
	} else {
		h.config.Logger.Error("this stage gets no work", "reason", ErrMiscomputes)
	}
	h.tellOwners(h.judged(now), nil)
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
