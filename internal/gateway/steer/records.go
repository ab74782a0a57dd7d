package steer

import (
	"cmp"
	"fmt"

	"fernhollow.example/baton/internal/gateway/blame"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file ties generations to their records of failures, and shares those with other gateways.

// relays is how many holders pass a warning on.
const relays = 3

// records is what is held against a generation.
type records struct {
	request   wire.Key
	seed, tag uint64 // as in wire.Subject and wire.Failure
	// record has the failures in computing, and transfers those in exports and imports. Most are nil.
	record, transfers *blame.Record
	// relapses bounds an engine that ends only some tokens after a bad position. Tokens clear none of them.
	relapses  *blame.Record
	failedAt  int        // its length when it last met a failure, or took a record over
	noExport  bool       // as in model.Spec
	failed    bool       // it has met one itself
	doubtedAt clock.Time // see doubtInputs
}

// pinned reports whether the generation's state must stay in its engines, so that it moves only by rebuilds.
func (p *records) pinned() bool { return p.noExport || p.transfers.Pins() }

func (p *records) subject(transfers bool) wire.Subject {
	return wire.Subject{Request: p.request, Seed: p.seed, Sampled: true, Transfers: transfers}
}

// findRecords returns what is known of a request, and an error if it may not run.
func (s *Gateway) findRecords(r *owner.Request, now clock.Time) (records, error) {
	p := records{request: r.Names.Request, seed: r.Sampling.Seed, tag: r.Tag[0], failedAt: len(r.Prompt) + len(r.Seen), noExport: s.config.Spec.NoExport}
	accepted := r.Resumed || r.Earlier.Generation != 0 || len(r.Seen) > 0
	p.record, p.transfers = s.ledger.Find(p.subject(false), now), s.ledger.Find(p.subject(true), now)
	if len(r.Seen) <= 1 {
		p.record = cmp.Or(s.ledger.Find(wire.Subject{Request: p.request}, now), p.record)
	}
	if s.ledger.Barred(p.subject(false), accepted, now) || s.barIfConvicted(&p, now) {
		return p, fmt.Errorf("%w, as it did a short while ago", owner.ErrPoisonous)
	}
	if left := p.record.Pause(p.tag, now); left > 0 {
		return p, s.refuse("engines have just failed under this request", left)
	}
	if accepted {
		return p, nil
	}
	return p, s.refuseSuspect(p.record)
}

// joinPromptsRecord has a copy answer for the failures under its prompt, though it has met none itself.
func (s *Gateway) joinPromptsRecord(g *owner.Generation, now clock.Time) {
	if p := planOf(g); p.record == nil && inPrompt(g) {
		p.record = s.ledger.Find(wire.Subject{Request: p.request}, now)
	}
}

// openRecord returns the record that a generation's next failure belongs in.
func (s *Gateway) openRecord(g *owner.Generation, transfer bool, now clock.Time) *blame.Record {
	p := planOf(g)
	subject := p.subject(transfer)
	if transfer {
		p.transfers = s.ledger.Open(subject, now)
		return p.transfers
	}
	s.passFailures(g)
	if p.record != nil {
		subject = p.record.Subject
	} else if inPrompt(g) {
		subject = wire.Subject{Request: p.request}
	} else if shared := s.ledger.FindCopy(p.request, g.Length(), g.TailSum(), now); shared != nil {
		subject = shared.Subject
	}
	p.record, p.failedAt, p.failed = s.ledger.Open(subject, now), g.Length(), true
	return p.record
}

// passFailures clears the failures that a generation has got past.
func (s *Gateway) passFailures(g *owner.Generation) {
	if p := planOf(g); p.record != nil && g.Length() > p.failedAt+1 {
		s.pass(p, g.Length())
	}
}

func (s *Gateway) pass(p *plan, length int) {
	p.record.Pass(length)
	if !p.record.Clean() {
		return
	}
	if p.record.Shared {
		s.share(p.record)
	}
	p.record, p.doubtedAt = nil, 0
}

// Unrouted leaves the failures that a generation has not got past for its resume or its retry.
func (s policy) Unrouted(g *owner.Generation, completed bool, now clock.Time) {
	p := planOf(g)
	s.endSearch(g)
	s.passFailures(g)
	if !g.Preempting() {
		s.noteVacancies(g)
	}
	switch {
	case p.record.Clean():
	case completed && !s.outranFailure(g):
		s.pass(p, s.config.Spec.MaxPositions+1)
	default:
		if completed {
			p.record.PassOthers(p.tag)
			s.warn(&wire.Warning{Subject: p.record.Subject}) // any other warning only adds to a record
		}
		s.noteLastCalls(g, now)
		p.record.Leave(p.tag)
		s.share(p.record)
	}
}

// outranFailure reports whether the latest token had passed some stage before that failed, and so says nothing of the failure.
func (s *Gateway) outranFailure(g *owner.Generation) bool {
	for stage := range s.config.Spec.Stages {
		if b := g.Current(stage); planOf(g).record.Count(stage) > 0 && (b.Lost() || b.Unproven()) {
			return true
		}
	}
	return false
}

// noteLastCalls counts the holders of a suspect that is leaving as lost, until they are heard working.
func (s *Gateway) noteLastCalls(g *owner.Generation, now clock.Time) {
	for stage := range s.config.Spec.Stages {
		if b := g.Current(stage); !b.Lost() && planOf(g).record.Count(stage) > 0 && !s.hangs(b) {
			s.noteFailure(b, wire.Failure{Suspects: b.Call().Steps}, false, now)
		}
	}
}

func (s *Gateway) share(record *blame.Record) {
	record.Shared = !record.Clean()
	s.warn(record.Warning())
}

func (s *Gateway) warn(m *wire.Warning) {
	s.warnings = append(s.warnings[max(len(s.warnings)+1-maxRemembered, 0):], m)
}

// sendWarnings gives the news to a few holders. If none answers, it keeps it for later.
func (s *Gateway) sendWarnings(now clock.Time) {
	listed := s.view.listed
	if len(s.warnings) == 0 || len(listed) == 0 {
		return
	}
	start, sent := s.config.Random.IntN(len(listed)), 0
	for i := 0; i < len(listed) && sent < relays; i++ {
		if l := listed[(start+i)%len(listed)]; l.Verdict <= health.Broken {
			sent++
			for _, m := range s.warnings {
				s.Advise(&l.peer, m, now)
			}
		}
	}
	if sent > 0 {
		s.warnings = nil
	}
}

func (s *Gateway) takeWarning(m *wire.Warning, now clock.Time) {
	if m.Barred {
		if !s.Convicted().HasAny(m.Makers...) {
			s.ledger.Bar(m.Subject, m.Makers, now)
		}
		return
	}
	record := s.ledger.Open(m.Subject, now)
	if record.Shared = len(m.Failures) > 0; !record.Shared {
		record.Pass(s.config.Spec.MaxPositions + 1)
	}
	for _, f := range m.Failures {
		if !s.Convicted().HasAny(f.Makers...) {
			record.Add(f, s.health.Instance(f.Instance), now)
		}
	}
}
