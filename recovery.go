package baton

import "time"

// recoveryTokens is how many tokens show what a move has cost. The first may have passed the stage already.
const recoveryTokens = 2

// Recovery is what moves cost one generation. Each move is part of one.
type Recovery struct {
	// Moves are those that came before it had recovered from the last.
	Moves []Move
	// Wait is its longest wait between tokens meanwhile, or 0 for batch work. Failed means that it ended in an error.
	Wait   time.Duration
	Failed bool
	// At is when the token came that ended that wait. It is zero if none did.
	At time.Time
}

// Resumption is a stream that has come from another gateway, and has had a token here.
type Resumption struct {
	// From is a number that is the same for all streams of one gateway's process.
	From uint32
	// It Arrived here, and had its token At.
	Arrived, At time.Time
}

// noteResumption takes a generation's first token.
func (k *sink) noteResumption() {
	if hook := k.gateway.config.OnResumption; hook != nil && k.seen > 0 && k.tier > Batch {
		resumption := Resumption{From: k.story.resumedFrom, Arrived: k.story.began, At: time.Now()}
		k.gateway.hooks.add(func() { hook(resumption) })
	}
}

func (k *sink) beginRecovery(move Move) {
	if k.gateway.config.OnRecovery == nil {
		return
	}
	if len(k.recovery.Moves) == maxMoves {
		k.endRecovery(false)
	}
	k.recovery.Moves, k.recovering = append(k.recovery.Moves, move), recoveryTokens
}

// recoverBy takes the wait for a token that has just come.
func (k *sink) recoverBy(wait span) {
	if k.noteRecoveryWait(wait) {
		k.recovery.At = time.Now()
	}
	k.recovering--
	if k.recovering == 0 {
		k.endRecovery(false)
	}
}

// noteRecoveryWait reports whether a wait is the longest so far.
func (k *sink) noteRecoveryWait(wait span) (longest bool) {
	if longest = k.midStream() && k.tier > Batch && wait.length() > k.recovery.Wait; longest {
		k.recovery.Wait, k.recovery.At = wait.length(), time.Time{}
	}
	return longest
}

func (k *sink) endRecovery(failed bool) {
	recovery, hook := k.recovery, k.gateway.config.OnRecovery
	recovery.Failed = failed
	k.recovery, k.recovering = Recovery{}, 0
	k.gateway.hooks.add(func() { hook(recovery) })
}
