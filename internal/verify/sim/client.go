package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/relay"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

const (
	maxRefusals  = 8
	refusalPause = 400 * time.Millisecond
)

// client makes one request, and resumes it at another gateway if it loses its stream.
type client struct {
	world       *world
	number      int
	request     owner.Request
	want        []model.Token // nil if the model is not deterministic
	stream      *stream
	leaving     *stream // whose gateway drains
	relaying    int     // streams that are on their way to another cell
	refusals    int
	tries       int // with no cursor
	connectedAt time.Duration
	// refusedBy is the gateway that last refused it. As the proxy does, it tries another first.
	refusedBy *process
	via       *process // if set, the only gateway that it uses
	unsigned  bool     // its cursors earn a resume no privilege
	refusal   error    // the latest
	// follows is the conversation's last turn, if there was one.
	follows *client
	// twin is another client whose prompt begins in the same way, and who may be running at the same time.
	twin      *client
	turnsLeft int
	// generations are all that the request has had, and reused is how many positions the last was spared.
	generations []uint64
	reused      int
	found       int // of those, in a store
	// holders are the names that have been in its routes.
	holders []string
	moves   []owner.Move
	// resumedFrom is how many tokens the client sent when it last resumed.
	resumedFrom int
	// diverged: a rebuild has failed to match, so only the state that was lost could have gone on.
	diverged    bool
	sentAway    bool // by a gateway that took itself for cut off
	cutOff      bool // likewise, though it may have left that stream before
	preemptions int
	// tokenAt is when the last token came, and longestWait the most time between two.
	tokenAt, longestWait time.Duration
	done                 bool
	endedAt              time.Duration
	// err is nil after completion. refused means that it is a refusal, and not a failure.
	err     error
	refused bool
}

// stream is one attempt of a client, and the [owner.Sink] of one generation.
type stream struct {
	client *client
	ticket
	route []link.Identity
	where owner.Whereabouts // the client learns it with the next token
	ended bool
	// contested means that its client began another within a round trip before it. No holder can tell which is the later.
	contested bool
}

// newClient makes a request after a delay.
func (w *world) newClient(delay time.Duration, prompt, tokens int) *client {
	request := owner.Request{MaxTokens: tokens, Sampling: model.Sampling{Seed: uint64(w.random.Uint32())}, Resumable: true}
	for range prompt {
		request.Prompt = append(request.Prompt, w.random.Uint32N(vocabulary))
	}
	return w.send(delay, request)
}

func (w *world) send(delay time.Duration, request owner.Request) *client {
	c := &client{world: w, number: len(w.clients), request: request}
	c.request.Tag = wire.Tag{uint64(c.number) + 1, uint64(w.now)} // a long run numbers its clients twice
	if w.tiered {
		c.request.Tier = oneOf(w.random, wire.Batch, wire.Batch, wire.Standard, wire.Priority)
	}
	if w.notes && c.seed()%4 > 0 {
		c.request.Sampling.Fields = model.Fields(fmt.Sprintf(`{"n":%d}`, c.seed()%4))
	}
	// A twin may have fields that its own seed would not have given it.
	c.request.NoteBytes = max(request.NoteBytes, len(w.noteOf(c.request.Sampling.Fields, len(request.Prompt)+request.MaxTokens, vocabulary-1)))
	if w.whimsy == 0 {
		c.want = w.reference(request.Prompt, request.MaxTokens, c.seed())
	}
	w.clients, w.requested[c.seed()] = append(w.clients, c), true
	w.after(delay, c.connect)
	return c
}

func (c *client) seed() uint32 { return uint32(c.request.Sampling.Seed) }

// followUp makes the conversation's next turn, whose prompt repeats this one's and its answer.
// Now and then it comes under another key, which has stored nothing.
func (c *client) followUp() {
	w, last := c.world, &c.request
	request := owner.Request{
		Prompt:    slices.Concat(last.Prompt, last.Seen, randomPrompt(w.random, 1+w.random.IntN(70))),
		MaxTokens: 1 + w.random.IntN(24), Sampling: last.Sampling, Resumable: last.Resumable, Client: last.Client,
	}
	if whole := len(last.Prompt) / 64 * 64; whole > 0 && w.chance(0.15) { // an edit that ends where a chunk does
		request.Prompt = request.Prompt[:whole]
	}
	if w.chance(0.1) {
		request.Client = fmt.Sprint("key ", len(w.clients))
	}
	if w.stateIgnoresSampling {
		request.Sampling = model.Sampling{Seed: uint64(w.random.Uint32())}
	}
	next := w.send(between(w.random, time.Millisecond, 2*time.Second), request)
	next.turnsLeft, next.follows = c.turnsLeft-1, c
}

// addTwin asks another question about the start of the client's prompt, some time after it. Now and
// then that is under another key, or with another seed, on which the state depends for some models.
func (c *client) addTwin(delay time.Duration) {
	w := c.world
	request := owner.Request{
		Prompt:    slices.Concat(c.request.Prompt[:len(c.request.Prompt)-w.random.IntN(30)], randomPrompt(w.random, w.random.IntN(70))),
		MaxTokens: 1 + w.random.IntN(24), Sampling: c.request.Sampling, Resumable: true,
	}
	if w.chance(0.15) {
		request.Client = fmt.Sprint("key ", len(w.clients))
	}
	if w.stateIgnoresSampling || w.chance(0.15) {
		request.Sampling.Seed = uint64(w.random.Uint32())
	}
	c.twin = w.send(delay, request)
	c.twin.twin = c
}

func (c *client) connect() {
	w := c.world
	answers := func(p *process) bool { return p.owner != nil && !p.paused && (c.via == nil || p == c.via) }
	gateway := w.pick(func(p *process) bool { return answers(p) && p != c.refusedBy })
	if gateway == nil {
		gateway = w.pick(answers)
	}
	if c.done {
		return
	}
	if gateway == nil {
		c.refuse(errors.New("no gateway answers"))
		return
	}
	s := &stream{client: c, ticket: ticket{gateway: gateway}, contested: w.now-c.connectedAt < 2*w.latency || c.relaying > 0}
	c.stream, c.connectedAt = s, w.now
	if w.ticketed {
		c.markTry(gateway)
	}
	if c.request.Earlier.Generation == 0 && !c.request.Retried { // with no cursor or ticket, it begins another completion
		c.request.Tag[0] += 1 << 32
	}
	request := c.request
	request.Seen, request.Resumed = slices.Clone(request.Seen), request.Resumed || request.Earlier.Generation != 0 && !c.unsigned
	owner.NameRequest(&request, w.spec, true)
	gateway.turn(func(now clock.Time) {
		if s.offer(&request, s, now); s.asked {
			c.relaying++
		}
	})
}

// markTry has a request that brings no cursor say whether it is a retry and, as the proxy does, name its cell while it can.
func (c *client) markTry(gateway *process) {
	r, cell := &c.request, gateway.owner.CellName()
	if r.Earlier.Generation != 0 || len(r.Seen) > 0 || !r.Resumable {
		r.Retried, r.Cell = false, ""
		return
	}
	c.tries++
	_, redirected := errors.AsType[*relay.OtherCellError](c.refusal)
	switch r.Retried = c.tries > 1; {
	case !r.Retried && c.number%3 != 1:
		r.Cell = cell
	case redirected || cell != r.Cell:
		r.Cell = ""
	}
}

func (s *stream) Answered(err error) {
	c := s.client
	if s.asked {
		c.relaying, c.connectedAt = c.relaying-1, c.world.now
	}
	if s.waitsOn(err, s) {
		s.asked = false
		return
	}
	if err != nil && c.stream == s {
		c.stream, c.refusedBy = nil, s.gateway
		c.refuse(err)
	}
}

func (c *client) refuse(err error) {
	c.world.say("client %d is refused: %v", c.number, err)
	c.refusal = err
	if c.refusals++; c.refusals < maxRefusals {
		c.world.after(refusalPause, c.connect)
	} else {
		c.done, c.err, c.refused = true, err, true
	}
}

// hangUp leaves the present stream. Its gateway hears of that after a delay.
func (c *client) hangUp(delay time.Duration) {
	s := c.stream
	if c.stream = nil; s != nil {
		c.world.after(delay, func() {
			s.gateway.turn(func(now clock.Time) { s.cancel(now) })
		})
	}
}

func (c *client) cancel() {
	if !c.done {
		c.world.say("client %d hangs up", c.number)
		c.hangUp(0)
		c.done, c.err = true, owner.ErrCancelled
	}
}

// resume goes on at any gateway, while the old generation may still be running. The last few
// tokens may not have reached the client.
func (c *client) resume() {
	if w := c.world; c.stream != nil && !c.done {
		w.say("client %d resumes", c.number)
		c.hangUp(between(w.random, time.Millisecond, time.Second))
		seen := c.request.Seen
		c.request.Seen = seen[:min(max(len(seen)-w.random.IntN(2), c.resumedFrom), c.request.MaxTokens-1)]
		c.resumedFrom = len(c.request.Seen)
		w.after(between(w.random, time.Millisecond, 300*time.Millisecond), c.connect)
	}
}

// handOff is what a draining gateway does to a stream.
func (c *client) handOff() {
	s := c.stream
	if s != nil && s.relayed != nil && c.request.Resumable {
		s.gateway.turn(s.handOffRelayed)
	}
	if s == nil || s.generation == nil || s.gateway.paused || !c.request.Resumable || c.request.Earlier.Generation != s.generation.ID() || !s.generation.Findable() {
		return
	}
	if s.generation.Earlier().Generation != 0 && s.generation.Fresh() {
		return // a real gateway keeps a resume until its first token
	}
	c.world.say("client %d is handed off", c.number)
	c.world.reach(handedOff)
	s.gateway.turn(func(now clock.Time) { s.gateway.owner.Cancel(s.generation, owner.ErrHandedOff, now) })
}

func (c *client) gatewayDied(p *process) {
	if c.stream != nil && c.stream.gateway == p {
		c.resume()
	}
}

func (s *stream) Routed(where owner.Whereabouts, route []link.Identity) {
	s.where, s.route = where, route
	for _, holder := range route {
		if c := s.client; !slices.Contains(c.holders, holder.Name) {
			c.holders = append(c.holders, holder.Name)
		}
	}
	if c := s.client; !slices.Contains(c.generations, where.Generation) {
		c.generations = append(c.generations, where.Generation)
	}
	if c := s.client; c.stream == s && c.number%2 == 1 { // fresher than any real cursor, as a restarted owner's is
		c.request.Earlier = where
	}
}

func (s *stream) Preempted(owner.Preemption) { s.client.preemptions++ }

func (s *stream) Moved(move owner.Move) {
	c := s.client
	c.world.say("client %d: %+v", c.number, move)
	c.moves = append(c.moves, move)
	c.diverged = c.diverged || c.want == nil && strings.Contains(move.Reason, "diverged")
}

func (*stream) Prefetch() {}

// couldLend reports whether c has had the state of another client's first positions, under the same key.
func (c *client) couldLend(to *client, positions int) bool {
	had, wanted := slices.Concat(c.request.Prompt, c.request.Seen), slices.Concat(to.request.Prompt, to.request.Seen)
	return c != to && c.request.Client == to.request.Client && (c.world.stateIgnoresSampling || c.request.Sampling == to.request.Sampling) &&
		positions <= min(len(had), len(wanted)) && slices.Equal(had[:positions], wanted[:positions])
}

func (s *stream) Reused(positions, found int) {
	c := s.client
	if c.reused, c.found = positions, found; positions >= len(c.request.Prompt)+c.resumedFrom { // it has followed a transcript
		positions = found
	}
	switch {
	case positions == 0 || len(c.generations) > 1: // it may have found its own state
	case !slices.ContainsFunc(c.world.clients, func(other *client) bool { return other.couldLend(c, positions) }):
		c.world.problem("client %d reused %d positions, and its key had stored none that begin so", c.number, positions)
	case c.twin != nil && c.twin.request.Client == c.request.Client:
		if !c.twin.done {
			c.world.reach(runningPrefix)
		}
	case c.follows == nil || c.follows.request.Client != c.request.Client:
		c.world.problem("client %d reused %d positions, and its key had stored none", c.number, positions)
	default:
		c.world.reach(storedPrefix)
	}
}

func (s *stream) Token(token model.Token, note []byte, _ clock.Time) {
	c := s.client
	if s.ended {
		c.world.problem("client %d got a token after the end", c.number)
	}
	if c.stream != s {
		return
	}
	if i := len(c.request.Seen); c.want != nil && (i >= len(c.want) || c.want[i] != token) && !c.world.mayBeWrong() {
		c.world.problem("token %d of client %d is not that of a run with no faults", i, c.number)
	}
	if c.world.inexact && !c.world.mayFollow(slices.Concat(c.request.Prompt, c.request.Seen), c.seed(), token) {
		c.world.problem("token %d of client %d follows from another history", len(c.request.Seen), c.number)
	}
	position := len(c.request.Prompt) + len(c.request.Seen) - 1
	if want := c.world.noteOf(c.request.Sampling.Fields, position, token); string(note) != want {
		c.world.problem("token %d of client %d has the wrong note: %q, and not %q", len(c.request.Seen), c.number, note, want)
	}
	if len(c.request.Seen) > 0 {
		c.longestWait = max(c.longestWait, c.world.now-c.tokenAt)
	}
	c.request.Seen, c.request.Earlier, c.tokenAt = append(c.request.Seen, token), s.where, c.world.now
}

func (s *stream) End(err error, endOfText bool) {
	c := s.client
	if s.ended {
		c.world.problem("a stream of client %d ended twice", c.number)
	}
	c.cutOff = c.cutOff || errors.Is(err, owner.ErrCutOff) && !errors.Is(err, owner.ErrSuperseded)
	if s.ended = true; c.stream != s {
		return
	}
	if errors.Is(err, owner.ErrHandedOff) {
		c.stream, c.resumedFrom = nil, len(c.request.Seen)
		c.world.after(between(c.world.random, 100*time.Microsecond, 300*time.Millisecond), c.connect)
		return
	}
	if errors.Is(err, owner.ErrCutOff) && c.request.Resumable || errors.Is(err, owner.ErrSuperseded) {
		c.sentAway = c.sentAway || !s.contested || !errors.Is(err, owner.ErrSuperseded)
		c.resume()
		return
	}
	c.world.say("client %d is done: %v", c.number, err)
	c.stream, c.done, c.err, c.endedAt = nil, true, err, c.world.now
	want := c.request.MaxTokens
	if i := slices.IndexFunc(c.want, func(t model.Token) bool { return slices.Contains(c.world.endOfText, t) }); i >= 0 {
		want = i
	}
	if got := len(c.request.Seen); err == nil && got != want && (c.want != nil || !endOfText) {
		c.world.problem("client %d completed with %d of %d tokens", c.number, got, want)
	}
	if err == nil {
		c.judgeAnswer()
	}
	if err == nil && c.turnsLeft > 0 {
		c.followUp()
	}
}

// attempt is one connection of a [caller], and the [owner.Sink] of one generation.
type attempt struct {
	caller   *caller
	front    *front
	where    *owner.Whereabouts
	openedAt clock.Time
	ticket
	err error // its ending
}

func (a *attempt) generate(now clock.Time) {
	c := a.caller
	if c.attempt != a {
		return
	}
	request := c.request
	request.Seen = slices.Clone(request.Seen)
	owner.NameRequest(&request, c.replay.spec, false)
	a.gateway = a.front.process
	a.offer(&request, a, now)
}

func (a *attempt) Answered(refusal error) {
	if a.caller.attempt == a {
		a.caller.answered(refusal)
	}
}

func (a *attempt) Routed(where owner.Whereabouts, _ []link.Identity) { a.where = &where }

func (a *attempt) Preempted(owner.Preemption) { a.caller.replay.noteMove("it was preempted") }

func (a *attempt) Moved(move owner.Move) { a.caller.noteMove(move) }

func (*attempt) Prefetch()       {}
func (*attempt) Reused(_, _ int) {}

func (a *attempt) Token(token model.Token, _ []byte, _ clock.Time) {
	a.front.post(news{attempt: a, token: token, where: a.where})
}

func (a *attempt) End(err error, _ bool) {
	a.err, a.generation = err, nil
	a.front.post(news{attempt: a})
}
