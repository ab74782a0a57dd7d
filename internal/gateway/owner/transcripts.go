package owner

import (
	"encoding/binary"
	"slices"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
	"fernhollow.example/baton/model"
)

// This file takes a resume forward, past the tokens that were computed and that its client has missed.
//
// Say that the client has 100 tokens, and a holder's transcript has 130. The history gets all 130 at once, so the stages
// go on from there, and no step before that is one any more. The client gets the 30 in one of two ways:
//
//   - At once, if the transcript has their notes and says whose engines made them.
//   - Or else as they come out of the last stage, all in one pass. Until then they are unconfirmed. Each stage compares its
//     inputs with those that it had, so a token of a machine that has since been convicted never reaches the client.

// ending is where a transcript says that the answer ends, or zero.
type ending struct {
	length    int
	endOfText bool
}

// HasTokens reports whether the history has any beyond the prompt.
func (g *Generation) HasTokens() bool { return g.Length() > g.prompt }

// lastLength is the history's length when the generation is complete.
func (g *Generation) lastLength() int {
	if g.ending.length > 0 {
		return g.ending.length
	}
	return g.positions
}

// transcribe returns what the holders are to keep of a generation that is at rest.
func (g *Generation) transcribe(why wire.Ending) *wire.Transcript {
	from := max(g.prompt, g.Length()-wire.MaxTranscribed)
	t := &wire.Transcript{
		From: from, Tokens: make([]model.Token, 0, g.Length()-from), Sum: g.historySum(g.Length()), Signed: true, Ending: why,
		Found: g.found, Build: g.slots[0].current.peer.Build, Makers: g.makersBeside(nil),
	}
	for place := from; place < g.Length(); place++ {
		t.Tokens = append(t.Tokens, g.tokenAt(place))
	}
	return t
}

// takeTranscribed keeps a transcript until the search is over, since another holder may have a longer one.
func (o *Owner) takeTranscribed(m *wire.Transcribed, now clock.Time) {
	switch g := o.byID.Get(m.Generation); {
	case g == nil:
	case g.Asking():
		g.transcripts = append(g.transcripts, m)
	default:
		o.follow(g, &m.Transcript, now)
	}
}

// GoForward follows the transcripts that a search has found, which may end the generation.
// It reports whether the holders should be asked again, for more notes.
func (o *Owner) GoForward(g *Generation, now clock.Time) (more bool) {
	found, before := slices.Concat(g.transcripts, o.custody.transcripts(g.tag, now)), g.Length()
	g.transcripts = nil
	slices.SortStableFunc(found, func(a, b *wire.Transcribed) int { return b.End() - a.End() })
	for _, m := range found {
		if g.id != 0 && o.follow(g, &m.Transcript, now) {
			more = more || m.More
		}
	}
	return more && g.Asking() && g.id != 0 && g.Length() > before
}

// follow takes a generation as far as a transcript goes, and reports whether that is of the same history.
func (o *Owner) follow(g *Generation, t *wire.Transcript, now clock.Time) bool {
	if g.rest != nil || !t.Adds(g.Length()) || !g.agrees(t) {
		return false
	}
	end := o.extendHistory(g, t)
	o.record(record.Event{Kind: record.Followed, Count: end}, g, now)
	// An inexact model's first tokens stand, whatever a rebuild would give, and no machine is convicted for them.
	trusted := o.config.Spec.Inexact || t.Signed && !o.anyConvicted(t.Makers...)
	if trusted && (!t.Signed || t.Build == g.slots[0].current.peer.Build) {
		o.giveTranscribed(g, t, end, now)
	}
	if g.id != 0 {
		o.pumpReaders(g)
		o.config.Policy.Changed(g)
	}
	return true
}

// agrees reports whether a transcript continues the history, unconfirmed tokens included.
func (g *Generation) agrees(t *wire.Transcript) bool {
	sum := g.historySum(t.From)
	var bytes [model.TokenBytes]byte
	for i, token := range t.Tokens {
		if place := t.From + i; place < g.history.Len() && g.tokenAt(place) != token {
			return false
		}
		binary.LittleEndian.PutUint32(bytes[:], token)
		sum = flow.Extend(sum, bytes[:])
	}
	return sum == t.Sum
}

// extendHistory adds a transcript's tokens as unconfirmed ones, and returns the end of those that the answer can have.
func (o *Owner) extendHistory(g *Generation, t *wire.Transcript) (end int) {
	for end = min(g.history.Len(), t.End()); end < min(t.End(), g.lastLength()); end++ {
		token := t.Tokens[end-t.From]
		if int(token) >= o.config.Spec.Vocabulary || o.endsText(g, token) {
			break
		}
		g.append(token)
		g.unconfirmed, g.held = g.unconfirmed+1, 0
	}
	return end
}

// giveTranscribed sends the client the tokens up to an end whose notes the transcript has.
func (o *Owner) giveTranscribed(g *Generation, t *wire.Transcript, end int, now clock.Time) {
	repeats := t.Ending == wire.Stopped && g.stops || t.Ending == wire.EndOfText && !g.ignoreEndOfText
	if repeats && end == g.history.Len() && end == t.End() && end < g.positions {
		g.ending = ending{end, t.Ending == wire.EndOfText}
	}
	if o.addMakersAt(g, 0, g.Length(), t.Makers...) {
		o.announceRoute(g)
	}
	for first := true; g.Length() < end; first = false {
		note, ok := t.Note(g.Length())
		if g.noteBytes > 0 && !ok {
			break
		}
		if first && t.Signed {
			g.found = t.Found
			g.sink.Reused(end-1, t.Found)
		} else if first {
			g.tellReused()
		}
		o.keepGivenNote(g, note)
		if g.Fresh() { // which the route still is
			g.known++
		}
		g.progressAt, g.transcribed = now, g.transcribed+1
		o.give(g, []byte(note), now)
	}
	if g.Length() == g.lastLength() {
		o.end(g, nil, g.ending.endOfText, now)
	}
}

// confirms compares the last stage's next token with an unconfirmed one. If they differ, it forgets all of those.
func (o *Owner) confirms(g *Generation, token model.Token) bool {
	if g.unconfirmed == 0 || g.tokenAt(g.Length()) == token {
		return true
	}
	o.forgetUnconfirmed(g)
	return false
}

// forgetUnconfirmed must be followed by a new launch, since stages may have had those tokens.
func (o *Owner) forgetUnconfirmed(g *Generation) {
	if g.unconfirmed == 0 {
		return
	}
	confirmed := make([]byte, g.Length()*model.TokenBytes)
	g.history.CopyTo(confirmed, 0, g.Length())
	g.history.Free()
	g.history, g.unconfirmed, g.ending = o.historyPool.NewSharedArray(confirmed), 0, ending{}
}
