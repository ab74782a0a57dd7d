package holder

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/stage/draft"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
	"fernhollow.example/baton/model"
)

// This file lets a stream gain several tokens in one pass. See model.Drafting.
//
// Say that position 100 is a stream's next step, and the first stage guesses the tokens at 101 to 104. Each stage computes all
// five in one call. It logs the output of 100, and holds the others aside, where no checksum, copy or resume sees them.
// The last stage finds that 101 and 102 were guessed right, so the owner gets three tokens, and the next pass brings
// the inputs of 101 to 103. A stage finds that the first two are the very bytes that it has computed on, and moves their
// outputs to its log. It truncates its state to 103, and steps on from there.
//
// So nothing enters a log on a guess, and drafts may be lost at any time.

// maxDraftBytes bounds the activations of one step's drafts, which go beyond their reader's window.
const maxDraftBytes = DefaultWindow / 2

// maxDraftTime is the most that all streams' drafts together add to a pass of all stages. A fault can cost a stream three
// times that: the pass that is lost, the rebuild of its last drafts, and the next pass.
const maxDraftTime = 250 * time.Millisecond

// drafts is what a binding has beyond its log. Most bindings have none.
type drafts struct {
	drafter draft.Drafter // at the first stage
	arrived guesses       // they wait for the step before them, and have no outputs
	held    guesses       // they have been computed
	// stateEnd is the length of the state in the engine, if that has had drafts since it was last truncated.
	stateEnd int
}

// guesses are the drafts of consecutive positions.
type guesses struct {
	// binding is the id under which they came. A resume's stages have compared no drafts, so it passes none on.
	binding uint64
	from    int
	tokens  []model.Token
	in, out []byte
}

// truncation takes wrong drafts out of a state.
type truncation struct {
	state  model.State
	length int
}

func (t truncation) run(engine model.Engine) {
	if drafting, ok := engine.(model.Drafting); ok && t.state != nil {
		drafting.Truncate(t.state, t.length)
	}
}

func (b *binding) ownDrafts() *drafts {
	if b.drafts == nil {
		b.drafts = new(drafts)
	}
	return b.drafts
}

func (h *Holder) takeDrafted(s *link.Session, m *wire.Drafted, payload []byte, now clock.Time) error {
	inputs, drafted, err := m.Cut(payload, h.inBytes)
	if err != nil {
		return err
	}
	if b := h.byID.Get(m.Reader); b != nil && h.config.Drafts > 0 && s == b.in.Link && m.Source == b.in.Source {
		a := &b.ownDrafts().arrived
		a.binding, a.from, a.tokens, a.in = b.id, m.From+m.Count, m.Tokens, append(a.in[:0], drafted...)
	}
	return h.takeData(s, &m.Data, inputs, now)
}

// addDrafts adds up to some drafts to the job's last step, which is a binding's next token, and returns how many.
func (h *Holder) addDrafts(b *binding, most int) int {
	job := &h.job
	step := &job.steps[len(job.steps)-1]
	from := step.Position + step.Count
	most = min(most, h.config.Drafts, maxDraftBytes/h.config.Spec.ActivationBytes, b.positions-1-from)
	if suspect := b.isolation.Positions; b.isolation.Level != wire.Trusted && from < suspect.To {
		most = min(most, suspect.From-from)
	}
	// Notes would have to go round with drafts, and batch work has no pace to gain.
	if most < 1 || step.Count > 1 || from != b.received() || b.noteBytes > 0 || b.isBatch() || b.service.paused {
		return 0
	}
	if h.config.Stage == 0 {
		inTime := int(maxDraftTime / time.Duration(h.config.Spec.Stages) / h.draftTime())
		h.guess(b, from, min(most, min(h.costs.BulkSlice, inTime)/max(h.stats.Live, 1)))
	}
	if b.drafts == nil || b.drafts.arrived.binding != b.id || b.drafts.arrived.from != from {
		return 0
	}
	arrived := &b.drafts.arrived
	count := h.roomForDrafts(b, from, min(most, len(arrived.tokens)))
	if count < 1 {
		return 0
	}
	held := &b.drafts.held
	held.binding, held.from, held.tokens = b.id, from, append(held.tokens[:0], arrived.tokens[:count]...)
	in := job.space((1 + count) * h.inBytes)
	copy(in[copy(in, step.In):], arrived.in)
	step.In, step.Out, step.Count, step.Drafts = in, job.space((1+count)*h.outBytes), 1+count, count
	job.gathered[len(job.steps)-1] = true
	job.positions += count
	return count
}

// guess has the first stage make up to some drafts, as if they had arrived.
func (h *Holder) guess(b *binding, from, most int) {
	d := b.ownDrafts()
	d.drafter.Extend(from, b.prompt, func(place int) model.Token { return flow.Appended(b.inSums.at[place], b.inSums.at[place+1]) })
	a := &d.arrived
	a.binding, a.from, a.tokens, a.in = b.id, from, d.drafter.Append(a.tokens[:0], most, h.draftCosts()), a.in[:0]
	// No step follows the end of a text, and a grammar would have no token to give there.
	if end := slices.IndexFunc(a.tokens, func(t model.Token) bool { return slices.Contains(h.config.Spec.EndOfText, t) }); end >= 0 {
		a.tokens = a.tokens[:end]
	}
	for _, token := range a.tokens {
		a.in = binary.LittleEndian.AppendUint32(a.in, token)
	}
}

// draftTime is what a draft is taken to add to a call. That is three times the scheduler's cost of a position, which errs low
// while calls are alike in size, and leaves out the last stage's sampling. See journal/several-tokens-a-pass.md.
func (h *Holder) draftTime() time.Duration { return max(3*time.Duration(h.costs.Run.Slope), 1) }

// draftCosts takes the later stages to be like this one. A lone stream waits for its position at each. Many streams
// wait for each other's, so a busy stage makes only drafts that are nearly certain.
func (h *Holder) draftCosts() draft.Costs {
	spec := &h.config.Spec
	position := h.draftTime() * time.Duration(max(h.stats.Live, spec.Stages))
	return draft.Costs{Pass: (h.costs.Run.Of(0)+spec.StepDelay)*time.Duration(spec.Stages) + position, Draft: position}
}

// roomForDrafts returns how many of some drafts have memory. It claims only what nothing else uses or waits for.
func (h *Holder) roomForDrafts(b *binding, from, count int) int {
	if end := from + count; end > b.room && len(h.memory.waiting) == 0 {
		if room := h.roomFor(b, end); h.bytesOf(b, room)-b.claimed <= h.free() {
			h.setClaim(b, room, h.bytesOf(b, room))
		}
	}
	return min(count, b.room-from, h.logLimit(b)-from)
}

// holdDrafts takes the drafts off a step that has been computed.
func (h *Holder) holdDrafts(b *binding, step *model.Step) {
	d, right := b.drafts, step.Drafts
	d.stateEnd = step.Position + step.Count
	if h.isLast() { // the engine need not have sampled after a wrong one
		for right = 0; right < step.Drafts && binary.LittleEndian.Uint32(step.Output(right)) == d.held.tokens[right]; {
			right++
		}
	}
	d.held.tokens = d.held.tokens[:right]
	d.held.in = append(d.held.in[:0], step.In[h.inBytes:][:right*h.inBytes]...)
	d.held.out = append(d.held.out[:0], step.Out[h.outBytes:][:right*h.outBytes]...)
	step.In, step.Out, step.Count, step.Drafts = step.Input(0), step.Output(0), 1, 0
}

// sendDrafted sends a reader the end of the log together with the drafts that follow it, and reports whether it could.
func (h *Holder) sendDrafted(b *binding, f *feed) bool {
	held := &b.drafts.held
	count := held.from - f.Next()
	follows := len(held.out) > 0 && held.binding == b.id && held.from == b.released && held.from == b.log.Len()
	if !follows || count < 1 || count > model.MaxDrafts+1 || held.from > f.Credit || !h.isLast() && f.Link.Room() == 0 {
		return false
	}
	h.draftedPayload = append(append(h.draftedPayload[:0], make([]byte, count*h.outBytes)...), held.out...)
	b.log.CopyTo(h.draftedPayload, f.Next(), count)
	h.coder.SendWith(f.Link, &wire.Drafted{Data: wire.Data{Pair: f.Pair(), From: f.Next(), Count: count}, Tokens: held.tokens}, h.draftedPayload)
	if f.Skip(count); !h.isLast() {
		f.Link.SentBulk()
	}
	return true
}

// keepDrafts moves the outputs of held drafts to the log, as far as a binding's next inputs are theirs.
func (h *Holder) keepDrafts(b *binding, now clock.Time) {
	held, from := &b.drafts.held, b.log.Len()
	if len(held.out) == 0 || held.from != from || b.stepping || b.role != wire.Current || h.workOf(b) <= Import {
		return
	}
	count := 0
	for ; count < len(held.tokens) && from+count < b.computable(); count++ {
		input, _ := b.inputs.next(from+count, 1)
		if !bytes.Equal(input[:h.inBytes], held.in[count*h.inBytes:][:h.inBytes]) {
			break
		}
		b.inputs.done(from + count + 1)
	}
	if count == 0 {
		return
	}
	h.appendOutputs(b, held.out[:count*h.outBytes])
	held.binding, held.from, held.tokens = 0, from+count, slices.Delete(held.tokens, 0, count)
	held.in, held.out = slices.Delete(held.in, 0, count*h.inBytes), slices.Delete(held.out, 0, count*h.outBytes)
	h.stats.Steps, h.stats.DraftsKept = h.stats.Steps+uint64(count), h.stats.DraftsKept+uint64(count)
	h.record(record.Kept, b, from, count, 0, now)
	if h.workOf(b) == Token { // they go in one message with that step's output
		h.record(record.Produced, b, from, count, b.logSums.latest, now)
		h.verify(b, now)
	} else {
		h.unflushed = true
		h.extended(b, count, false, now)
	}
}

// consumedWith is what a binding has had of its source, with its held drafts up to an end. Tokens rest on
// those, so the source's heir must reproduce them too.
func (h *Holder) consumedWith(b *binding, end int) wire.Mark {
	read := wire.Mark{Length: b.in.Cursor, Sum: b.inSums.at[b.in.Cursor]}
	if b.drafts == nil || b.role != wire.Current || end <= read.Length {
		return read
	}
	held := &b.drafts.held
	if read.Length < held.from || end > held.from+len(held.out)/h.outBytes {
		return read
	}
	return wire.Mark{Length: end, Sum: flow.Extend(read.Sum, held.in[(read.Length-held.from)*h.inBytes:(end-held.from)*h.inBytes])}
}

// dropDrafts forgets a binding's held drafts, before its state is to grow from a length. The engine must then run the result.
func (b *binding) dropDrafts(length int) (t truncation) {
	d := b.drafts
	if d.stateEnd > length {
		t = truncation{b.state, length}
	}
	d.stateEnd, d.held.out = 0, d.held.out[:0]
	return t
}
