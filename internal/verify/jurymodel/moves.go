package main

import "slices"

const nobody = 0xff

// move names a step for a trace.
type move struct {
	what         string
	juror, token uint8
}

// stepper lists the successors of one state.
type stepper struct {
	*config
	from *state
	next state
	emit func(move, *state)
}

// try emits what a change makes of the state, unless it is refused or changes nothing.
func (t *stepper) try(what string, juror, token uint8, change func(s *state) bool) {
	t.next = *t.from
	if change(&t.next) {
		if t.settle(&t.next); t.next != *t.from {
			t.emit(move{what, juror, token}, &t.next)
		}
	}
}

func (t *stepper) moves(from *state, emit func(move, *state)) {
	t.from, t.emit = from, emit
	t.try("a tick passes", nobody, nobody, func(s *state) bool { s.tick(); return true })
	t.renewals()
	t.replacements()
	t.vouchers()
	t.verdicts()
	t.successors()
	t.forgetting()
	t.finding()
}

// renewals are as today. Any that was ever sent may land at any time, and often.
func (t *stepper) renewals() {
	h := &t.from.holder
	for _, gives := range [2]uint8{t.term() - 1, t.term()} {
		t.try("the holder sends a renewal", nobody, h.token, func(s *state) bool {
			s.holder.renewal, s.holder.renewed = gives, false
			return h.sent == h.token || !t.has(noRenewalMeanwhile)
		})
	}
	t.try("the renewal lands", nobody, h.token, func(s *state) bool {
		s.holder.renewed = true
		return h.renewal > 0 && s.directory.epoch == h.epoch && t.renew(s, h.token)
	})
	for token := range h.token + 1 {
		t.try("a late renewal lands", nobody, token, func(s *state) bool { return t.renew(s, token) })
	}
	t.try("the holder learns that it was renewed", nobody, nobody, func(s *state) bool {
		s.holder.lease = max(h.lease, t.leaseIn(h.renewal))
		if t.ride > 0 {
			s.holder.ride = max(h.ride, t.lasts(h.renewal, rideMargin)[1])
		}
		s.holder.renewal = 0
		return h.renewed
	})
}

func (c *config) renew(s *state, token uint8) bool {
	d := &s.directory
	if d.owner != theHolder || d.token != token && c.has(newKey) || d.marked && c.has(markIsFinal) {
		return false
	}
	c.write(s, token)
	return true
}

// write puts a new heartbeat of the holder in place of whatever was there.
func (c *config) write(s *state, token uint8) {
	d := &s.directory
	d.owner, d.token, d.marked, d.acks, d.silence = theHolder, token, false, 0, c.term()
	s.history.written = max(s.history.written, token)
}

// replacements are rule 4. The holder needs no reason for one.
func (t *stepper) replacements() {
	h, d := &t.from.holder, &t.from.directory
	t.try("the holder sends a replacement", nobody, h.token+1, func(s *state) bool {
		s.holder.sent++
		return h.sent == h.token && int(h.sent)+1 < len(t.juries) && (h.lease > 0 || !t.has(replaceWhileRunning))
	})
	for token := uint8(1); token <= h.sent; token++ {
		t.try("the replacement lands", nobody, token, func(s *state) bool {
			t.write(s, token)
			return d.owner == theHolder && d.token == token-1
		})
	}
	t.try("the directory answers the replacement", nobody, h.sent, func(s *state) bool {
		s.holder.answer, s.holder.answered = d.epoch, d.incarnation
		return h.sent > h.token && d.owner == theHolder && d.token == h.sent
	})
	t.try("the holder learns that the replacement landed", nobody, h.sent, func(s *state) bool {
		p := &s.holder
		p.token, p.epoch, p.answer, p.votes = h.sent, h.answer, 0, [2]set{h.votes[1]}
		p.incarnation, p.answered = h.answered, 0
		return h.answer != 0
	})
}

// vouchers are rule 2.
func (t *stepper) vouchers() {
	h := &t.from.holder
	for _, gives := range t.lasts(leaseTicks, voucherMargin) {
		t.try("the holder asks its jurors", nobody, nobody, func(s *state) bool {
			if s.holder.ask = gives; t.has(voucherForItsAsk) {
				s.holder.votes = [2]set{}
			}
			return h.mayAsk() || !t.has(noAskAfterPause)
		})
	}
	for token := h.token; token <= h.sent && h.ask > 0; token++ {
		for j := range uint8(maxJurors) {
			if !t.juries[token].has(j) || t.refuses(j, token) {
				continue
			}
			t.try("vouches", j, token, func(s *state) bool {
				s.jurors[j].voucher[token] = leaseTicks
				if t.from.directory.closed && h.incarnation < t.from.history.forgettings {
					s.jurors[j].outdated = leaseTicks
				}
				s.holder.votes[token-h.token] |= only(j)
				return true
			})
		}
	}
	t.try("the holder extends its lease by the vouchers", nobody, nobody, t.extend)
}

func (t *stepper) refuses(j, token uint8) bool {
	switch p := &t.from.jurors[j]; {
	case t.from.history.told.has(j) && t.has(jurorsDropReplaced):
	case t.from.holder.incarnation < p.floor && t.has(reportIsFinal):
	default:
		return p.refuses.has(token)
	}
	return true
}

func (c *config) extend(s *state) bool {
	h := &s.holder
	before, after := h.votes[0].mostOf(c.juries[h.token]), h.votes[1].mostOf(c.juries[h.sent])
	if !c.has(majority) {
		before = h.votes[0].size() >= c.juries[h.token].size()/2
	}
	enough := before
	if h.sent > h.token {
		enough = (before || !c.has(bothOld)) && (after || !c.has(bothNew))
	}
	if !enough {
		return false
	}
	gives := h.ask
	if !c.has(voucherFromAsking) {
		gives = leaseTicks
	}
	if c.ride > 0 && c.has(withinRide) {
		gives = min(gives, h.ride)
	}
	h.lease, h.ask, h.votes = max(h.lease, gives), 0, [2]set{}
	return true
}

// verdicts are rule 3, and the grants that follow.
func (t *stepper) verdicts() {
	d := &t.from.directory
	t.try("the reaper marks the heartbeat", nobody, d.token, t.mark)
	for j := range uint8(maxJurors) {
		if d.marked {
			t.try("acknowledges the mark", j, d.token, func(s *state) bool { return t.acknowledge(s, j) })
			t.try("has its acknowledgement stored", j, d.token, func(s *state) bool { return storeAck(s, j) })
		} else if !t.has(markIsFinal) {
			t.try("sees that the mark is gone", j, nobody, func(s *state) bool { s.jurors[j].refuses = 0; return true })
		}
	}
	t.try("the name is freed", nobody, nobody, t.free)
	t.try("a newcomer gets the name", nobody, nobody, func(s *state) bool {
		epoch := s.nextEpoch()
		s.directory = directory{owner: newcomer, epoch: epoch, silence: leaseTicks}
		s.history.newcomerEpoch, s.history.newcomerLease = epoch, leaseTicks
		s.history.told, s.history.grace = 0, 0
		return d.owner == free && !d.quiet && !d.closed && epoch <= maxEpoch && (t.forgettings > 0 || epoch == 2)
	})
}

func (s *state) nextEpoch() uint8 { return max(s.history.holderEpoch, s.history.newcomerEpoch) + 1 }

func (c *config) mark(s *state) bool {
	d := &s.directory
	left := c.leaseIn(d.silence)
	d.marked = d.marked || d.owner == theHolder && (left == 0 || left == 1 && !c.has(markAfterLease))
	return d.marked
}

func (c *config) acknowledge(s *state, j uint8) bool {
	p, token := &s.jurors[j], s.directory.token
	if !c.juries[token].has(j) || p.voucher[token] > 0 && c.has(ackAfterVouchers) || p.succeeded && !c.has(successorAcks) {
		return false
	}
	if p.acks |= only(token); c.has(ackIsFinal) {
		p.refuses |= only(token)
	}
	return true
}

func storeAck(s *state, j uint8) bool {
	sent := s.jurors[j].acks.has(s.directory.token)
	if sent {
		s.directory.acks |= only(j)
	}
	return sent
}

func (c *config) free(s *state) bool {
	d := &s.directory
	due := d.owner != free && d.silence == 0
	if d.owner == theHolder {
		jury := c.juries[d.token]
		left := jury &^ d.acks
		if !c.has(enoughAcks) {
			left &= left - 1
		}
		due = d.marked && c.leaseIn(d.silence) == 0 && (!left.mostOf(jury) || c.ride > 0 && d.silence == 0)
	}
	if due {
		*d = directory{quiet: d.quiet, wait: d.wait, knows: d.knows, closed: d.closed, closure: d.closure}
	}
	return due
}

// successors are rule 5. A successor's wait is kept in its predecessor's timers.
func (t *stepper) successors() {
	for j := range uint8(maxJurors) {
		if !t.restarts.has(j) || t.from.jurors[j].succeeded {
			continue
		}
		t.try("exits, and another gateway locks its file", j, nobody, func(s *state) bool {
			p := &s.jurors[j]
			p.succeeded, p.voucher = true, [maxTokens]uint8{}
			if !t.has(seatKeepsAcks) {
				p.refuses = 0
			}
			if !t.has(seatKeepsReport) {
				p.floor = 0
			}
			for token, jury := range t.juries {
				if jury.has(j) && t.has(successorWaits) {
					p.voucher[token] = leaseTicks
				}
			}
			return true
		})
		if token := t.from.directory.token; !t.has(exitIsProven) {
			t.try("is silent, and is answered for", j, token, func(s *state) bool {
				s.jurors[j].acks |= only(token)
				return s.jurors[j].voucher[token] == 0
			})
		}
	}
}

// forgetting is rule 7.
func (t *stepper) forgetting() {
	if t.forgettings == 0 {
		return
	}
	h, d, past := &t.from.holder, &t.from.directory, &t.from.history
	if past.forgettings < t.forgettings {
		t.forget("the directory is wiped, and knows it", directory{knows: true, closed: t.has(closure), closure: t.ride})
		t.forget("all members start empty", directory{})
		t.forget("the directory is restored to a predecessor's record", directory{owner: predecessor, silence: leaseTicks})
		if past.holderEpoch == 1 && (past.newcomerEpoch == 0 || !t.has(unlessGrantUndone)) {
			for token := range past.written + 1 {
				t.forget("the directory is restored to the holder's record", directory{owner: theHolder, epoch: 1, token: token, silence: t.term()})
			}
		}
	}
	t.try("the quiet time ends", nobody, nobody, func(s *state) bool {
		s.directory.quiet = false
		s.history.missed = past.missed || h.mayAsk() && !s.listsHolder() && !d.knows && t.has(quietTime)
		return d.quiet && d.wait == 0
	})
	t.try("the holder reads the era, and sends a claim", nobody, h.sent, func(s *state) bool {
		s.holder.claims |= only(h.sent)
		return h.sent > h.token && (h.lease > 0 || !t.has(claimWhileRunning))
	})
	for token := uint8(1); token <= h.sent; token++ {
		t.try("the claim lands", nobody, token, func(s *state) bool {
			epoch := s.nextEpoch()
			t.write(s, token)
			s.directory.epoch, s.history.holderEpoch = epoch, epoch
			s.directory.incarnation = past.forgettings
			return h.claims.has(token) && epoch <= maxEpoch && (d.owner == free || !t.has(claimSparesNewer))
		})
	}
	if !past.missed || past.told != 0 || d.owner != newcomer {
		return
	}
	for told := set(1); told < 1<<maxJurors; told++ {
		t.try("half of the jury sees the successor", nobody, nobody, func(s *state) bool {
			s.history.told, s.history.grace = told, leaseTicks
			return t.blocks(told, h) && !t.hasSpare(told, h)
		})
	}
}

func (c *config) blocks(told set, h *holder) bool {
	return !(^told).mostOf(c.juries[h.token]) && !(^told).mostOf(c.juries[h.sent])
}

func (c *config) hasSpare(told set, h *holder) bool {
	for j := range uint8(maxJurors) {
		if told.has(j) && c.blocks(told&^only(j), h) {
			return true
		}
	}
	return false
}

func (t *stepper) forget(what string, to directory) {
	token := uint8(nobody)
	if to.owner == theHolder {
		token = to.token
	}
	t.try(what, nobody, token, func(s *state) bool {
		s.directory = to
		if s.directory.quiet = true; t.has(quietTime) {
			s.directory.wait = leaseTicks
		}
		if t.has(claimInEra) {
			s.holder.claims = 0
		}
		for j := range s.jurors {
			if p := &s.jurors[j]; to.closed {
				p.outdated = slices.Max(p.voucher[:])
			}
		}
		s.history.forgettings++
		return true
	})
}

// finding is rule 8: the ways in which a closed directory opens.
func (t *stepper) finding() {
	h, d, present := &t.from.holder, &t.from.directory, t.from.history.forgettings
	if !d.closed {
		return
	}
	var awaited set
	for _, jury := range t.juries {
		awaited |= jury
	}
	roll := awaited
	for j := range uint8(maxJurors) {
		if t.from.jurors[j].floor == present {
			awaited &^= only(j)
		}
		t.try("reports that it has found the directory", j, nobody, func(s *state) bool {
			s.jurors[j].floor = present
			return roll.has(j) && (s.jurors[j].outdated == 0 || !t.has(reportAfterVouchers))
		})
	}
	open := func(why string, due bool) {
		t.try(why, nobody, nobody, func(s *state) bool { s.directory.closed, s.directory.closure = false, 0; return due })
	}
	open("the directory opens, since it has been found", awaited == 0 || awaited != roll && !t.has(allReport))
	open("the directory opens after the ride-out time", t.ride > 0 && d.closure == 0)
	open("an operator opens the directory, since the holder has stopped", !h.mayAsk() && h.renewal == 0)
}
