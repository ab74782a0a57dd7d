package baton

import (
	"errors"
	"io"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/prefetch"
	"fernhollow.example/baton/internal/gateway/cursor"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// Stream is the output of one generation. The generation never waits for its reader: tokens are
// kept until they are taken. Close and Complete may be called from any goroutine at any time, the
// rest from one at a time.
type Stream struct {
	// What every token touches comes first, to share cache lines.
	gateway *Gateway
	ready   chan struct{}
	notify  func()     // set under the node's lock
	lastAt  clock.Time // guarded by the node's lock
	longest span       // between two tokens; guarded by the node's lock
	taken   int
	// recovering counts down the tokens that end a recovery. It is guarded by the node's lock.
	recovering int
	tier       Tier

	mu        sync.Mutex
	tokens    []Token
	signalled bool // since the last Take
	err       error
	endOfText bool
	cached    int // of the prompt, when the completion was first accepted
	computed  int // see ComputedTokens
	reused    int // positions that this generation found stored
	where     owner.Whereabouts
	route     []link.Identity
	notes     []string // of the tokens, up to the last that has one

	// The reader's.
	seen     int // output tokens from before a resume
	replayed int // see ReplayedTokens
	cursor   cursor.Place

	// Guarded by the node's lock.
	generation *owner.Generation
	relaying
	queueing
	family
	unwatch    func() bool
	mayHandOff bool
	hasCursor  bool // even before the first token
	resumable  bool
	resumed    bool
	inherited  bool // it took over the work of an earlier stream
	replay     bool // fixed once it is accepted
	story      story
	recovery   Recovery
}

func newStream(g *Gateway, request *Request, place cursor.Place, brought cursor.Receipt) *Stream {
	return &Stream{
		gateway: g, ready: make(chan struct{}, 1), seen: place.Tokens, cursor: place, cached: brought.Cached, resumed: request.Cursor != "",
		where:      owner.Whereabouts{Build: brought.Where.Build, Makers: brought.Where.AllMakers()}, // for a cursor from before it has a route
		replayed:   brought.Replayed,
		resumable:  request.Resumable,
		tier:       tierOf(request, brought),
		mayHandOff: request.Resumable && !request.Stays,
		hasCursor:  request.KeepsStartCursor || request.Cursor != "",
		tokens:     make([]Token, 0, min(request.MaxTokens, 256)),
		story: story{
			id: place.ID, requestID: request.RequestID, clientName: request.ClientName, caller: request.Caller,
			promptTokens: len(request.Prompt), seenTokens: len(request.Seen),
			resumedFrom: brought.Where.Series(),
		},
	}
}

// ID returns the completion's id, which is the same after a resume.
func (s *Stream) ID() string { return s.cursor.ID.String() }

// Created returns when the completion was first accepted, to the second.
func (s *Stream) Created() time.Time { return s.cursor.ID.Created() }

// Tokens yields each token as soon as it exists, and then the error if the generation fails.
// Leaving the loop early cancels the generation.
func (s *Stream) Tokens() iter.Seq2[Token, error] {
	return func(yield func(Token, error) bool) {
		for ; ; <-s.ready { // the caller may have had the signal for what is there now
			tokens, err := s.Take()
			for _, token := range tokens {
				if !yield(token, nil) {
					s.Close()
					return
				}
			}
			if err != nil {
				if err != io.EOF { //nolint:errorlint // Take returns it bare
					yield(0, err)
				}
				return
			}
		}
	}
}

// Ready gets a value when Take has news.
func (s *Stream) Ready() <-chan struct{} { return s.ready }

// Take returns the tokens that are new since the last call, which the caller must not change.
// With the last of them comes io.EOF, or the failure. It never blocks.
func (s *Stream) Take() (tokens []Token, err error) {
	tokens, _, err = s.TakeUpTo(math.MaxInt)
	return tokens, err
}

// TakeUpTo is Take for a reader that can use only so many tokens now. If more are left, it must
// come back for them unasked.
func (s *Stream) TakeUpTo(most int) (tokens []Token, more bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	tokens = s.tokens[s.taken:]
	if more = len(tokens) > most; more {
		tokens = tokens[:max(most, 0)]
	} else {
		err = s.err
	}
	s.signalled, s.taken = more, s.taken+len(tokens)
	return slices.Clip(tokens), more, err
}

// Note returns what the model gave with an output token, by [model.Step.SetNote]. The index counts
// from the completion's start, and a token that was seen before a resume has no note.
func (s *Stream) Note(index int) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if index < s.seen || index-s.seen >= len(s.notes) {
		return ""
	}
	return s.notes[index-s.seen]
}

// HitEndOfText reports whether the model ended the generation before MaxTokens.
func (s *Stream) HitEndOfText() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.endOfText
}

// Ended reports whether the generation is over, though tokens may wait to be taken.
func (s *Stream) Ended() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err != nil
}

// CachedTokens returns how much of the prompt was found stored. It is known from the first
// token on, or from an end after some of the prompt was computed. It stays the same after a resume.
func (s *Stream) CachedTokens() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cached
}

// ComputedTokens returns how much of the prompt the generation had computed by its end, and 0 until then.
// Later requests may find that cached, even if this one gave no token. In another cell, its last 200 ms are left out.
func (s *Stream) ComputedTokens() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.computed
}

// AppendCursor appends the cursor of a client that has the first n output tokens, those seen
// before a resume included. n must not fall from call to call, or exceed what has been taken.
// The request must be Resumable.
func (s *Stream) AppendCursor(dst []byte, n int) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cursor.Advance(s.tokens[s.cursor.Tokens-s.seen : n-s.seen])
	receipt := cursor.Receipt{Where: s.where, Cached: s.cached, Tier: wire.Tier(s.tier), Issued: time.Now(), Replayed: s.replayed}
	if s.replay {
		receipt.Replayed += n - s.seen
	}
	return s.cursor.Encode(dst, receipt)
}

// Route returns the names of the holders that run the generation, by stage.
func (s *Stream) Route() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	names := make([]string, len(s.route))
	for stage, holder := range s.route {
		names[stage] = holder.Name
	}
	return names
}

// Close cancels the generation, if it is still running. Its tokens then end with ErrCancelled.
func (s *Stream) Close() { s.end(ErrCancelled) }

// Complete is Close for a caller that has all that it wants, as at a stop string. Traces and
// metrics count the generation as completed, and its tokens end with no error.
func (s *Stream) Complete() { s.end(nil) }

func (s *Stream) end(err error) {
	s.mu.Lock()
	ended := s.err != nil
	s.mu.Unlock()
	if !ended {
		s.gateway.process.Node.DoBatched(func(now clock.Time) { (*sink)(s).cancel(err, now) })
	}
}

// unlockAndSignal tells the reader of the news that was written under mu. One that asked to be
// notified hears only once between Takes.
func (s *Stream) unlockAndSignal() {
	signalled := s.signalled
	s.signalled = true
	s.mu.Unlock()
	if s.notify == nil {
		s.setReady()
	} else if !signalled {
		s.notify()
	}
}

// notifyBy makes notify the way to tell the reader, and calls it for earlier news. It needs the node's lock.
func (s *Stream) notifyBy(notify func()) {
	s.mu.Lock()
	s.notify, s.signalled = notify, false
	s.unlockAndSignal()
}

func (s *Stream) setReady() {
	select {
	case s.ready <- struct{}{}:
	default:
	}
}

func (s *Stream) finish(err error, endOfText bool) {
	if err == nil {
		err = io.EOF
	}
	s.mu.Lock()
	s.err, s.endOfText = err, endOfText
	s.unlockAndSignal()
}

// sink is a stream as its owner sees it.
type sink Stream

func (k *sink) Token(token Token, note []byte, now clock.Time) {
	wait, first := span{k.lastAt, now}, len(k.tokens) == 0
	k.lastAt = now
	k.timeToken(wait.length())
	if first {
		k.story.firstAt, k.story.firstCourse = now, k.course(wait)
		k.countPrompt(-1)
		k.noteResumption()
	} else if wait.length() > k.longest.length() {
		k.longest, k.story.gapCourse = wait, k.course(wait)
	}
	if !first && k.gateway.config.TraceGaps {
		k.noteGap(wait)
	}
	if k.recovering > 0 {
		k.recoverBy(wait)
	}
	if k.gateway.config.OnToken != nil || k.gateway.config.OnTieredToken != nil {
		k.gateway.hooks.addToken(tokenWait{wait.length(), !k.midStream(), k.tier})
	}
	k.mu.Lock()
	if len(note) > 0 {
		k.notes = append(append(k.notes, make([]string, len(k.tokens)-len(k.notes))...), string(note))
	}
	k.tokens = append(k.tokens, token)
	(*Stream)(k).unlockAndSignal()
}

// midStream reports whether the client has had a token, here or before it resumed.
func (k *sink) midStream() bool { return k.seen+len(k.tokens) > 0 }

// countPrompt adds the generation to those that wait for a first token, or takes it away.
func (k *sink) countPrompt(sign int) {
	if k.tier == Batch { // it holds up no other
		return
	}
	waiting := &k.gateway.troubles.prompts
	waiting.count += sign
	waiting.tokens += sign * (k.story.promptTokens + k.story.seenTokens)
}

func (k *sink) Prefetch() {
	prefetch.End(k.tokens)
	prefetch.Value(k.notify)
}

func (k *sink) Routed(where owner.Whereabouts, route []link.Identity) {
	if k.story.route == nil {
		k.story.route = route
		if hook := k.gateway.config.OnStart; hook != nil {
			trace := k.trace()
			k.gateway.hooks.add(func() { hook(trace) })
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.where, k.route = where, route
}

func (k *sink) Reused(positions, found int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.reused, k.inherited = positions, k.inherited || positions > found
	if k.seen+len(k.tokens) == 0 { // or else a cursor has the figure
		k.cached = min(found, k.story.promptTokens)
	}
}

func (k *sink) Moved(m owner.Move) {
	move := k.story.add(m)
	if hook := k.gateway.config.OnMove; hook != nil {
		k.gateway.hooks.add(func() { hook(move) })
	}
	k.beginRecovery(move)
}

func (k *sink) End(err error, endOfText bool) {
	k.unwatch()
	k.noteEnd(err)
	k.noteComputed()
	if k.resumed {
		k.gateway.resumes.AddRun(k.story.id, k.seen, k.seen+len(k.tokens), k.inherited)
	}
	if len(k.tokens) == 0 {
		k.countPrompt(-1)
	}
	if errors.Is(err, ErrHandedOff) {
		err = handedOffError{}
	}
	if k.recovering > 0 {
		k.noteRecoveryWait(span{k.lastAt, clock.Now()})
		k.endRecovery(Trace{}.ended(err).Error != "")
	}
	if hook := k.gateway.config.OnEnd; hook != nil {
		trace := k.traceWithWaits(clock.Now()).ended(err)
		k.gateway.hooks.add(func() { hook(trace) })
	}
	(*Stream)(k).finish(err, endOfText)
}

func (k *sink) noteComputed() {
	k.mu.Lock()
	defer k.mu.Unlock()
	var part owner.Part
	if k.relayed != nil {
		part = k.relayed.Computed()
	} else if k.generation != nil {
		part = k.generation.Computed()
	}
	if k.computed = part.Count; part.Count > 0 && k.seen+len(k.tokens) == 0 {
		k.cached = part.Found
	}
}
