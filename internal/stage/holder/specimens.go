package holder

import (
	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps the inputs for the checks of an engine that must get no made-up ones.

// specimenBytes bounds a specimen's inputs, unless those of one position are larger.
const specimenBytes = 128 << 10

type specimens struct {
	// candidate is the start of a request that has yet to show that it can be replayed.
	candidate   wire.Specimen
	candidateOf *binding

	latest wire.Specimen
	fresh  bool // latest has yet to be used
	// first is the first that the engine has computed twice with the same answer.
	first       wire.Specimen
	firstAnswer uint64
}

func (h *Holder) replays() bool { return h.config.Sample != nil && h.config.Sample.Replays }

// takeSpecimen keeps the start of a request from a call that has worked, if the next check needs one.
// A last stage's replay chooses tokens, so there it waits until the request's own sampling has worked too.
func (h *Holder) takeSpecimen(job *Job, now clock.Time) {
	p := &h.probes
	if p.fresh || !h.replays() {
		return
	}
	for i, b := range job.bindings {
		step := &job.steps[i]
		proven := !h.isLast() || step.Position+step.Count >= step.PromptLength
		if step.Position == 0 && (proven || p.candidateOf == nil || p.candidateOf.state == nil) {
			count := min(step.Count, warmup.MaxPositions, max(specimenBytes/h.inBytes, 1))
			p.candidateOf = b
			p.candidate = wire.Specimen{Sampling: b.sampling, PromptLength: step.PromptLength, Inputs: string(step.In[:count*h.inBytes])}
		}
		if proven && b == p.candidateOf {
			h.keepCandidate(now)
			return
		}
	}
}

func (h *Holder) keepCandidate(now clock.Time) {
	p := &h.probes
	untried := !p.latest.Exists() && !p.first.Exists() && len(p.waiting) == 0
	p.latest, p.fresh, p.candidateOf = p.candidate, true, nil
	if untried { // the holder was admitted with nothing to compare it on
		p.dueAt = now
		h.tellOwners(h.judged(now), nil)
	}
}

// takeFirstDigest is takeDigest for an engine with no first answer. It abstains until it has repeated one.
func (h *Holder) takeFirstDigest(asked *askedCheck, digest uint64) bool {
	s := &h.probes.specimens
	if asked.next == ownInput {
		asked.reply.Answer, asked.next, s.first = digest, firstInput, asked.specimen
		return digest == 0
	}
	if digest != asked.reply.Answer {
		asked.reply.Answer = 0
	}
	if s.firstAnswer = asked.reply.Answer; s.firstAnswer != 0 {
		h.tellOwners(s.precedent(), nil)
	}
	return true
}

func (s *specimens) precedent() *wire.Precedent {
	return &wire.Precedent{Specimen: s.first, Answer: s.firstAnswer}
}
