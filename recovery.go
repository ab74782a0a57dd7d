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
	k.noteRecoveryWait(wait)
	k.recovering--
	if k.recovering == 0 {
		k.endRecovery(false)
	}
}

func (k *sink) noteRecoveryWait(wait span) {
	if k.midStream() && k.tier > Batch {
		k.recovery.Wait = max(k.recovery.Wait, wait.length())
	}
}

func (k *sink) endRecovery(failed bool) {
	recovery, hook := k.recovery, k.gateway.config.OnRecovery
	recovery.Failed = failed
	k.recovery, k.recovering = Recovery{}, 0
	k.gateway.hooks.add(func() { hook(recovery) })
}
