package schedule

import (
	"time"

	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps short work from waiting behind the large transfers that follow a loss.

// promptsPerCopy is the engine's time that waiting prompts get, for each unit that background transfers take.
const promptsPerCopy = 2

// importOrder gives an import twice its own time. A new turn's also makes way for those of streams that have begun.
func (s *scheduler) importOrder(v *holder.View) clock.Time {
	due := v.WorkSince + 2*time.Duration(v.LoadTo*s.copyBytes)*holder.ByteTime
	if isPrompt(v) {
		due += maxPassedOver
	}
	return due
}

// catchUpIsNext reports whether the first rebuild takes only a moment, as a standby's last positions do.
func (s *scheduler) catchUpIsNext() bool {
	return s.rebuilds.Len() > 0 && s.rebuilds.FirstAt() <= maxSliceTime // see rebuildOrder
}

// backgroundGoesNext reports whether a transfer that no stream waits for is due, and prompts have had their turn.
func (s *scheduler) backgroundGoesNext(now clock.Time) bool {
	if s.owedToPrompts > 0 && s.prompts.Len() > 0 {
		return false
	}
	return s.backgroundAt() <= now && (s.suspects.Len() == 0 || !s.promptsAreDue(now)) // a copy is due again after each suspect
}

func (s *scheduler) settleWithPrompts(done *job, took time.Duration) {
	switch {
	case s.prompts.Len() == 0:
		s.owedToPrompts = 0
	case done.background:
		s.owedToPrompts = promptsPerCopy * min(took, pieceTime)
	case done.promptPositions > 0:
		s.owedToPrompts -= took
	}
}
