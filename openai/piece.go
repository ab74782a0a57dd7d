package openai

import (
	"errors"
	"fmt"

	"fernhollow.example/baton/model"
)

// piece is what a token, or the ending, adds to an answer. Several add up to a whole answer. It knows
// nothing of JSON, and is valid until the next is made.
type piece struct {
	text []byte
	// more is nil for a plain request, whose tokens then touch nothing else.
	more *details
}

type details struct {
	reasoning []byte
	calls     []callPiece
	scores    []score
}

// callPiece adds to a tool call. Only the first of a call has its name.
type callPiece struct {
	index     int
	name      string
	arguments []byte
}

// score is a token's log-probability, and those of the likeliest in its place.
type score struct {
	model.Logprob
	top []model.Logprob
	// offset is how many characters the completion's earlier tokens spell.
	offset int
}

// add appends a copy of the next piece.
func (p *piece) add(next piece) {
	p.text = append(p.text, next.text...)
	if next.more == nil {
		return
	}
	if p.more == nil {
		p.more = new(details)
	}
	p.more.reasoning = append(p.more.reasoning, next.more.reasoning...)
	p.more.scores = append(p.more.scores, next.more.scores...)
	for _, call := range next.more.calls {
		p.more.addCall(call)
	}
}

func (d *details) addCall(next callPiece) {
	if len(d.calls) == 0 || d.calls[len(d.calls)-1].index != next.index {
		d.calls = append(d.calls, callPiece{index: next.index, name: next.name})
	}
	call := &d.calls[len(d.calls)-1]
	call.arguments = append(call.arguments, next.arguments...)
}

// sorter puts a parser's deltas into pieces. As with a [speller], its state depends only on the deltas so far.
type sorter struct {
	text                 *speller // stop strings apply to this alone
	reasoning, arguments speller
	calls                int
	inCall               bool // the latest delta was part of a call
	ended                bool // by the model
	ignoresEnd           bool
}

func (s *sorter) stopped() bool { return s.ended || s.text.stopped }

// sort returns the piece that some deltas release.
func (s *sorter) sort(deltas []model.Delta) (piece, error) {
	p := piece{more: new(details)}
	for _, delta := range deltas {
		if s.stopped() {
			break
		}
		if err := s.take(&p, delta); err != nil {
			return p, err
		}
	}
	if s.inCall && len(p.more.calls) == 0 && len(p.text) == 0 {
		p.more.addCall(callPiece{index: s.calls - 1}) // the SDKs take a chunk without the call for its end
	}
	return p, nil
}

func (s *sorter) take(p *piece, delta model.Delta) error {
	switch delta.Kind {
	case model.DeltaText:
		p.text, s.inCall = append(p.text, s.text.add(delta.Text, false)...), false
	case model.DeltaReasoning:
		p.more.reasoning, s.inCall = append(p.more.reasoning, s.reasoning.add(delta.Text, false)...), false
	case model.DeltaCall:
		if delta.Text == "" {
			return errors.New("a tool call has no name")
		}
		s.release(p)
		p.more.addCall(callPiece{index: s.calls, name: delta.Text})
		s.calls, s.inCall = s.calls+1, true
	case model.DeltaArguments:
		if s.calls == 0 {
			return errors.New("arguments come before any tool call")
		}
		p.more.addCall(callPiece{index: s.calls - 1, arguments: s.arguments.add(delta.Text, false)})
		s.inCall = true
	case model.DeltaEnd:
		s.ended = !s.ignoresEnd
	default:
		return fmt.Errorf("a delta is of kind %d", delta.Kind)
	}
	return nil
}

// release adds to a piece all that is held back.
func (s *sorter) release(p *piece) {
	p.text = append(p.text, s.text.add("", true)...)
	p.more.reasoning = append(p.more.reasoning, s.reasoning.add("", true)...)
	if held := s.arguments.add("", true); len(held) > 0 {
		p.more.addCall(callPiece{index: s.calls - 1, arguments: held})
	}
}
