package main

import "math/bits"

const (
	leaseTicks = 2 // one tick stands for a second
	maxJurors  = 4
	maxTokens  = 3
	maxEpoch   = 4
)

// set is a set of jurors, or of tokens.
type set uint8

func only(i uint8) set         { return 1 << i }
func (s set) has(i uint8) bool { return s&only(i) != 0 }
func (s set) size() int        { return bits.OnesCount8(uint8(s)) }

// mostOf reports whether the set has a majority of a jury. An empty jury has none.
func (s set) mostOf(jury set) bool { return 2*(s&jury).size() > jury.size() }

// holder is the instance that has the name at first. Every timer here and below is the real time left.
// A pause or a crash needs no state, since nothing makes a process move.
type holder struct {
	epoch uint8
	token uint8 // of the last heartbeat that it knows to have been written
	sent  uint8 // token+1 while the outcome of a replacement is unknown, and else token
	// lease is also the longest that a proof lasts. So any of its frames may be accepted while it is above 0.
	lease uint8
	ride  uint8

	renewal uint8 // what the open renewal would give, which runs down from its sending
	renewed bool  // its answer is on the way
	answer  uint8 // the epoch in an answer to the replacement that is on the way, or 0
	claims  set   // the tokens for which it has sent a claim in the directory's present era

	// incarnation is that of its epoch, and answered that of the answer. Both count the losses before it.
	incarnation, answered uint8
	quit                  bool // it has dropped its state

	ask   uint8  // what the open ask would give
	votes [2]set // the vouchers on their way, for token and for token+1
}

// mayAsk holds until the holder has let its lease and its last ask run out.
func (h *holder) mayAsk() bool { return h.lease > 0 || h.ask > 0 }

type juror struct {
	voucher   [maxTokens]uint8
	refuses   set // tokens
	acks      set // the tokens for which it has sent an acknowledgement, which may land at any time, and often
	succeeded bool
	// It vouches for no incarnation below floor. outdated runs down from its last voucher for one that has ended.
	floor, outdated uint8
}

type owner uint8

const (
	free owner = iota
	theHolder
	predecessor // only a restore brings it back
	newcomer
)

// directory is one linearizable store with one name in it.
type directory struct {
	owner   owner
	epoch   uint8
	token   uint8
	marked  bool
	acks    set
	silence uint8 // runs down from the last write of the heartbeat
	quiet   bool
	wait    uint8 // until the quiet time may end
	knows   bool  // that it has forgotten
	closed  bool
	closure uint8 // until it opens by itself
	// incarnation is that in which the holder was granted the name.
	incarnation uint8
}

// history is what the promises need to know, and no process does.
type history struct {
	holderEpoch   uint8 // the last that was granted to the holder
	newcomerEpoch uint8
	newcomerLease uint8
	written       uint8 // the holder's last token that any directory has had
	forgettings   uint8
	doomed        bool // the holder was marked and had no lease, with no ask or replacement on its way
	missed        bool // a quiet time ended while a directory that knew of no loss lacked a holder that could still ask its jury, which is not back yet
	told          set  // the jurors that have seen the successor since
	grace         uint8
}

type state struct {
	holder    holder
	jurors    [maxJurors]juror
	directory directory
	history   history
}

func initial(c *config) state {
	return state{
		holder:    holder{epoch: 1, lease: leaseTicks, ride: c.ride},
		directory: directory{owner: theHolder, epoch: 1, silence: c.term()},
		history:   history{holderEpoch: 1},
	}
}

func (s *state) tick() {
	h := &s.holder
	countDown(&h.lease, &h.ride, &h.renewal, &h.ask, &s.directory.silence, &s.directory.wait, &s.directory.closure, &s.history.newcomerLease, &s.history.grace)
	for j := range s.jurors {
		countDown(&s.jurors[j].outdated)
		for token := range s.jurors[j].voucher {
			countDown(&s.jurors[j].voucher[token])
		}
	}
}

func countDown(timers ...*uint8) {
	for _, t := range timers {
		if *t > 0 {
			*t--
		}
	}
}

// listsHolder reports whether the directory has the holder's last heartbeat, or its mark.
func (s *state) listsHolder() bool {
	return s.directory.owner == theHolder && s.directory.token == s.history.written
}

// outdated reports whether a frame of the holder can be accepted although a newcomer has had a newer epoch.
func (s *state) outdated() bool {
	return s.holder.lease > 0 && s.holder.epoch < s.history.newcomerEpoch
}

// settle keeps the history, and clears what can no longer matter.
func (c *config) settle(s *state) {
	h, d := &s.holder, &s.directory
	h.quit = h.quit || h.lease == 0 && !c.has(lapsedHolderWaits)
	if h.renewal == 0 {
		h.renewed = false
	}
	if h.ask == 0 && c.has(voucherFromAsking) {
		h.votes = [2]set{}
	}
	mayUseOldEpoch := h.mayAsk() && h.epoch < s.history.newcomerEpoch
	if s.history.missed && s.listsHolder() && !mayUseOldEpoch && s.history.newcomerLease == 0 {
		s.history.missed = false // the promise holds again
	}
	if c.forgettings > 0 {
		return
	}
	if d.marked && d.token == h.token && h.sent == h.token && !h.mayAsk() && !h.renewed {
		s.history.doomed = true
	}
	if h.token > 0 && c.has(newKey) {
		for j := range s.jurors {
			p, old := &s.jurors[j], h.token-1
			p.voucher[old], p.refuses, p.acks = 0, p.refuses&^only(old), p.acks&^only(old)
		}
	}
}
