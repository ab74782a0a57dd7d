package main

// rule is one part of the design, which a run can leave out.
type rule uint8

const (
	noRule rule = iota
	newKey
	bothOld
	bothNew
	noRenewalMeanwhile
	replaceWhileRunning
	majority
	voucherFromAsking
	voucherForItsAsk
	voucherMargin
	noAskAfterPause
	withinRide
	rideMargin
	markAfterLease
	markIsFinal
	ackAfterVouchers
	ackIsFinal
	enoughAcks
	successorAcks
	successorWaits
	seatKeepsAcks
	seatKeepsReport
	exitIsProven
	quietTime
	claimWhileRunning
	claimInEra
	claimSparesNewer
	jurorsDropReplaced
	lapsedHolderWaits
	closure
	reportAfterVouchers
	reportIsFinal
	allReport
	// These two are limits of the design. Leaving one out asks for more than it promises.
	unlessMissed
	unlessGrantUndone
)

// config is the size of a run.
type config struct {
	juries      []set // by token
	ride        uint8 // in ticks; 0 is no limit
	restarts    set   // the jurors that may exit and get a successor
	forgettings uint8 // wipes and restores
	without     rule
}

func (c *config) has(r rule) bool { return c.without != r }

// term is how long a write of the heartbeat counts for anything.
func (c *config) term() uint8 { return max(c.ride, leaseTicks) }

// leaseIn is what is left of the lease when so much is left of the term.
func (c *config) leaseIn(term uint8) uint8 { return term - min(term, c.term()-leaseTicks) }

// lasts returns the real lengths of a promise as the holder counts it. The holder takes one tick
// off, and its clock may lose one tick against the giver's.
func (c *config) lasts(ticks uint8, margin rule) [2]uint8 {
	if c.has(margin) {
		ticks--
	}
	return [2]uint8{ticks, ticks + 1}
}

const (
	abc   set = 0b0111
	ab    set = 0b0011
	bcd   set = 0b1110
	justD set = 0b1000
)

var (
	steady   = config{juries: []set{abc}, restarts: 1}
	changing = config{juries: []set{abc, bcd}}
	riding   = config{juries: []set{abc}, ride: 4}
	wiped    = config{juries: []set{ab, justD}, forgettings: 1}
)

// removals say what the system does without each rule, and which promise must then break.
var removals = []struct {
	rule    rule
	instead string
	in      config
	breaks  promise
}{
	{majority, "2: half of the jury, rounded down, is enough", steady, noOldEpoch},
	{voucherFromAsking, "2: vouchers count from their arrival", steady, noOldEpoch},
	{voucherForItsAsk, "2: a voucher counts for a later ask", steady, noOldEpoch},
	{voucherMargin, "2: vouchers allow for no drift", steady, noOldEpoch},
	{noAskAfterPause, "2: vouchers revive a lease that lapsed in a pause", steady, pauseIsFenced},
	{withinRide, "2: vouchers count after the ride-out time", riding, noOldEpoch},
	{rideMargin, "2: the ride-out time allows for no drift", riding, noOldEpoch},
	{lapsedHolderWaits, "2: a holder that has lost its jury starts anew", steady, outageKeepsState},
	{markAfterLease, "3: marks are made early", steady, jurorsAreReady},
	{markIsFinal, "3: a renewal clears a mark, and jurors then vouch again", steady, noOldEpoch},
	{ackAfterVouchers, "3: a juror acknowledges while its voucher runs", steady, noOldEpoch},
	{ackIsFinal, "3: a juror vouches after it has acknowledged", steady, noOldEpoch},
	{enoughAcks, "3: one acknowledgement fewer frees the name", steady, noOldEpoch},
	{newKey, "4: the jury is changed by an ordinary renewal", changing, noOldEpoch},
	{bothOld, "4: in a change, only the new jury counts", changing, noOldEpoch},
	{bothNew, "4: in a change, only the old jury counts", changing, noOldEpoch},
	{noRenewalMeanwhile, "4: in a change, the old heartbeat is still renewed", wiped, noOldEpoch},
	{replaceWhileRunning, "4: a lapsed holder may replace its mark", changing, pauseIsFenced},
	{successorAcks, "5: nobody answers for a juror that has exited", config{juries: []set{abc}, restarts: ab}, freeInALease},
	{successorWaits, "5: a juror that has exited counts at once", steady, noOldEpoch},
	{seatKeepsAcks, "5: a successor forgets what its seat has acknowledged", steady, noOldEpoch},
	{seatKeepsReport, "5: a successor forgets what its seat has reported", config{juries: []set{1, justD}, restarts: 1, forgettings: 1}, noOldEpoch},
	{exitIsProven, "5: a juror that is only silent counts as gone", steady, noOldEpoch},
	{quietTime, "7: a wiped directory has no quiet time", config{juries: []set{0}, forgettings: 1}, noOldEpoch},
	{claimWhileRunning, "7: a lapsed holder may claim in the quiet time", wiped, noOldEpoch},
	{claimInEra, "7: such a claim works in any era", wiped, noOldEpoch},
	{claimSparesNewer, "7: such a claim replaces any record", wiped, noOldEpoch},
	{jurorsDropReplaced, "7: jurors vouch for a holder that they know to be replaced", wiped, overlapEnds},
	{closure, "8: a directory that knows of its loss opens after the quiet time", wiped, noOldEpoch},
	{reportAfterVouchers, "8: a juror reports while its voucher runs", wiped, noOldEpoch},
	{reportIsFinal, "8: a juror vouches for the old incarnation after its report", wiped, noOldEpoch},
	{allReport, "8: the first report opens the directory", wiped, noOldEpoch},
	{unlessMissed, "limit: all members start empty beside a holder that is cut off", wiped, noOldEpoch},
	{unlessGrantUndone, "limit, as today: a restore undoes a grant", config{juries: []set{0}, forgettings: 1}, noOldEpoch},
}
