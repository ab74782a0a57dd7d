package holder

import (
	"encoding/binary"

	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
)

// This file reads a stream's tokens out of a binding, for a resume of a stream that never came to rest.
//
// The last stage has them as its outputs. The first has them as its inputs, and so has every stage of an inexact
// model: the checksums of those inputs give the tokens back. A middle stage of an exact model has none.

// firstToken is the first position whose token the binding's stream could ask for. It is below known-1 if the owner has launched the stream again.
func (b *binding) firstToken() int { return b.prompt + b.seen.Length - 1 }

// sendTokens gives a generation the tokens that a binding has beyond a history of some length.
func (h *Holder) sendTokens(o *owner, generation uint64, b *binding, known int) {
	var t wire.Transcript
	switch {
	case known < b.prompt:
		return
	case h.isLast() && known-1 < b.oldEnd():
		return
	case h.isLast() && !h.config.Spec.Inexact: // an inexact model's rebuild may have given others than the history has
		t = b.outputTokens(known)
	case h.config.Stage == 0 || h.config.Spec.Inexact:
		t = b.inputTokens(known)
		h.addNotes(&t, b)
	}
	if len(t.Tokens) > 0 {
		h.sendTranscript(o, wire.Transcribed{Generation: generation, Outputs: h.isLast() && !h.config.Spec.Inexact}, &t, known)
	}
}

func (b *binding) outputTokens(from int) (t wire.Transcript) {
	if length := b.log.Len(); length >= max(from, b.firstToken()) && length-from < wire.MaxTranscribed && b.log.First() == 0 {
		t.From, t.Sum = from, b.sumOfTokens(b.seen.Sum, b.firstToken(), length)
		for position := from - 1; position < length; position++ {
			t.Tokens = append(t.Tokens, binary.LittleEndian.Uint32(b.log.At(position)))
		}
	}
	return t
}

func (b *binding) inputTokens(from int) (t wire.Transcript) {
	if length := b.received(); length > from && length-from <= wire.MaxTranscribed {
		t.From, t.Sum = from, b.inSums.at[length]
		for position := from; position < length; position++ {
			t.Tokens = append(t.Tokens, flow.Appended(b.inSums.at[position], b.inSums.at[position+1]))
		}
	}
	return t
}

// sumOfTokens extends a checksum over some of the last stage's outputs.
func (b *binding) sumOfTokens(sum uint32, from, to int) uint32 {
	for from < to {
		outputs, count := b.log.Run(from, to-from)
		sum, from = flow.Extend(sum, outputs), from+count
	}
	return sum
}

// canGive reports whether a binding has the result of every token that a Bind's client lacks. That client may be
// behind the one that the binding had: it cannot know that its proxy has resumed its stream.
func (h *Holder) canGive(b *binding, m *wire.Bind) bool {
	first := b.prompt + m.Seen.Length - 1
	switch {
	case first >= b.firstToken():
		return true
	case m.Role != wire.Current || b.log.Len() < b.firstToken():
		return false
	case !h.isLast() || first >= b.tokensFrom:
		return true
	}
	// It has kept no notes for these, and they may be from another request's cached prefix.
	return b.noteBytes == 0 && b.log.First() == 0 && b.sumOfTokens(m.Seen.Sum, first, b.firstToken()) == b.seen.Sum
}

// moveFirstToken is for a binding that a resume has taken over, whose first token was at a position.
// The checksums of the last stage's log begin at the first token.
func (h *Holder) moveFirstToken(b *binding, before int) {
	first := b.firstToken()
	if first < b.tokensFrom || b.computed() < first {
		b.tokensFrom = first
	}
	if !h.isLast() {
		return
	}
	from := min(before, first, b.log.Len())
	b.logSums.truncate(from)
	for from < b.log.Len() {
		outputs, count := b.log.Run(from, b.log.Len()-from)
		h.sumOutputs(b, outputs)
		from += count
	}
}
