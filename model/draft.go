package model

// Drafting is an [Engine] that can take positions back, which lets a stream gain several tokens in one pass of the stages.
//
// baton guesses how a reply goes on, from its prompt and its text so far, and adds those drafts to the reply's next
// [Step]. It accepts a draft only if that is the token which the last stage gives, so drafts never change an answer.
// It drafts only as far as the measured cost of a position repays, and never for a model that is [Spec.Inexact] or
// [Spec.RealInputOnly].
type Drafting interface {
	// MostDrafts is the most that one step may have, up to [MaxDrafts]. Zero turns drafts off.
	MostDrafts() int
	// Truncate forgets a state's positions from length on, which were all drafts. The state then gives the same results
	// as if they had never run. If the engine is [Overlapping], the positions below length may be read meanwhile.
	Truncate(state State, length int)
}

// MaxDrafts is the largest [Drafting.MostDrafts].
const MaxDrafts = 32

// DraftsOf returns the most drafts that baton gives one step of an engine.
func DraftsOf(engine Engine, spec Spec) int {
	if drafting, ok := engine.(Drafting); ok && !spec.Inexact && !spec.RealInputOnly {
		return min(max(drafting.MostDrafts(), 0), MaxDrafts)
	}
	return 0
}
