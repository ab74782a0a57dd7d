// Package draft guesses a reply's next tokens from the tokens before them, with no model.
//
// It finds the longest end of the history that has occurred before, and guesses what followed it then. That is often right
// where a reply quotes or edits its prompt. Every guess is scored against the real token, whether or not it was computed.
// So backing off costs nothing: a reply that repeats nothing gets no drafts, and gets them again once it does.
package draft

import (
	"math/bits"
	"time"

	"fernhollow.example/baton/model"
)

const (
	// reach is how far back a search goes, and longestMatch is where it stops comparing.
	reach, longestMatch = 32 << 10, 16
	// memory is about how many guesses a score stands for, and priorWeight how many its prior does.
	memory, priorWeight = 24, 3
	// lessons is the most tokens that one Extend scores. Each may cost a search.
	lessons = 64
)

// priors is the share of right guesses to expect after a match of 1 token, of 2, of up to 4, 8 and 16, and of more.
var priors = [...]float64{0.1, 0.25, 0.45, 0.65, 0.8, 0.9}

// Drafter follows one generation. The zero Drafter has no tokens.
type Drafter struct {
	tokens []model.Token
	// The last matched tokens also stand just before tokens[next], unless matched is 0.
	next, matched int
	scores        [len(priors)]score
}

type score struct{ right, guesses float64 }

func classOf(matched int) int { return min(bits.Len(uint(matched-1)), len(priors)-1) }

// chance is how likely the guess after a match of some length is to be right.
func (d *Drafter) chance(matched int) float64 {
	class := classOf(matched)
	s := d.scores[class]
	return (s.right + priorWeight*priors[class]) / (s.guesses + priorWeight)
}

// Extend brings the history up to a length, of which the first tokens are a prompt.
func (d *Drafter) Extend(length, prompt int, tokenAt func(place int) model.Token) {
	if unscored := min(max(prompt, length-lessons), length); len(d.tokens) < unscored {
		for len(d.tokens) < unscored {
			d.tokens = append(d.tokens, tokenAt(len(d.tokens)))
		}
		d.search()
	}
	for len(d.tokens) < length {
		d.add(tokenAt(len(d.tokens)))
	}
}

func (d *Drafter) add(token model.Token) {
	d.tokens = append(d.tokens, token)
	if d.matched > 0 {
		s := &d.scores[classOf(d.matched)]
		s.right, s.guesses = s.right*(1-1.0/memory), s.guesses*(1-1.0/memory)+1
		if d.tokens[d.next] == token { // the longest match is then still this one
			s.right++
			d.next, d.matched = d.next+1, d.matched+1
			return
		}
	}
	d.search()
}

// search finds the latest of the longest matches.
func (d *Drafter) search() {
	tokens, last := d.tokens, len(d.tokens)-1
	d.matched = 0
	for end := last - 1; end >= max(last-reach, 0) && d.matched < longestMatch; end-- {
		length := 0
		for length < longestMatch && length <= end && tokens[end-length] == tokens[last-length] {
			length++
		}
		if length > d.matched {
			d.next, d.matched = end+1, length
		}
	}
}

// Costs say what drafts do to a stream's pace.
type Costs struct {
	// Pass is how long a pass of all stages takes with no drafts, and Draft is what each adds to that.
	Pass, Draft time.Duration
}

// Append appends up to most drafts, for as long as each raises the expected tokens a second.
func (d *Drafter) Append(drafts []model.Token, most int, costs Costs) []model.Token {
	if d.matched == 0 {
		return drafts
	}
	gained, took, allRight := 1.0, float64(costs.Pass), 1.0
	period := len(d.tokens) - d.next // a match may run on into its own drafts
	for i := range most {
		if allRight *= d.chance(d.matched + i); allRight*took <= gained*float64(costs.Draft) {
			break
		}
		gained, took = gained+allRight, took+float64(costs.Draft)
		drafts = append(drafts, d.tokens[d.next+i%period])
	}
	return drafts
}
