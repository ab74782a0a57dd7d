package resume

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/base/ticket"
	"fernhollow.example/baton/model"
)

const (
	// CursorHeader carries a cursor to a gateway.
	CursorHeader = "Last-Event-ID"
	// StartHeader carries from a gateway the cursor that serves until its first token. In a
	// request it says that we keep that cursor, so a drain need not wait for the token, or that
	// a drain should not cut the stream at all.
	StartHeader = "Baton-Cursor"

	// codeGatewayStopped is the one failure that says nothing about the other gateways.
	codeGatewayStopped = "gateway_stopped"
	codeNoTokenizer    = "no_tokenizer"
	// maxHeld bounds the events between two tokens. A gateway sends at most three.
	maxHeld  = 16
	maxPause = 500 * time.Millisecond
)

// Generation asks for a stream.
type Generation struct {
	Path string
	Route
	// Header has a CursorHeader if the caller is itself resuming, after the tokens in Seen.
	Header http.Header
	Seen   []model.Token
	// Body is a JSON object with at least one member. It must not have stream, resumable,
	// return_token_ids or seen_token_ids, which the stream sets.
	Body []byte
	// CallerResumes says that the caller gets the cursors too.
	CallerResumes bool
}

// Stream is one accepted generation, over as many connections as it takes. It is for one goroutine.
//
// A chunk with no token, such as the opening or the ending, comes again after a resume. So it is
// held until a token or the end follows it, and the caller sees each chunk once.
type Stream struct {
	// BeforeWait, if set, is called whenever Next is about to wait.
	BeforeWait func()
	// OnRenewal, if set, gets each cursor that a gateway signs anew, after the tokens that it covers.
	OnRenewal func(cursor []byte)
	// Shortcut, if set, is used on shared connections.
	Shortcut Shortcut

	pool       *Pool
	watch      *watch
	ctx        context.Context
	generation Generation
	header     http.Header
	ticket     string // see baton.Request
	ownTicket  bool
	tried      tried // these two are for a caller's ticket
	cancel     context.CancelCauseFunc
	cursor     []byte
	prompt     packedPrompt

	conn   *connection // nil once the stream has ended
	events *eventReader
	url    string
	counts *Counts // of the gateway at url
	held   []Event
	due    []Event
	err    error

	shedFrom *gateway  // until it has had a token elsewhere
	dueAt    time.Time // when a move that cost nothing would bring a token, until one does
	resumes  int
	strays   int // earlier tries of its own, each of which could still take its place once
	// mayBeBilled means that one of them may have reached a gateway.
	mayBeBilled bool
	inDoubt     bool // see begin
	// started means that it has no stray, and has had a token from its present gateway. A retry reads it.
	started atomic.Bool
	// Since the last token:
	lostFor time.Duration
	pause   time.Duration // before the next search
	cuts    int

	connectedAt time.Duration // by the watch's clock
}

// Open returns once a gateway has accepted. The error is a [*Reply], [ErrUnreachable], a [*LostError] or that of
// ctx. Ending ctx cancels the generation.
func (p *Pool) Open(ctx context.Context, generation Generation) (*Stream, error) {
	s := &Stream{pool: p, watch: p.acquire(), ctx: ctx, generation: generation}
	s.watch.awaitFirstPulses(ctx)
	s.chooseTicket()
	s.cursor = []byte(generation.Header.Get(CursorHeader))
	if !s.ownTicket {
		s.endEarlierTry()
	}
	if err := s.begin(); err != nil {
		err = s.orSuperseded(err)
		s.keepTicket()
		s.release()
		return nil, err
	}
	s.header = s.conn.reply.Header
	s.watch.count(&s.counts.Accepted)
	return s, nil
}

// Next returns an event that is valid until the next call. The error is [io.EOF] after a
// completion, and otherwise a [*FailedError], a [*LostError], [ErrMalformed], [ErrSuperseded] or that of the context.
func (s *Stream) Next() (Event, error) {
	for len(s.due) == 0 && s.conn != nil {
		switch event := s.read(); {
		case !event.HasToken:
		case len(s.held) == 0:
			return event, nil
		default:
			s.held = append(s.held, event)
			s.due, s.held = s.held, nil
		}
	}
	if len(s.due) == 0 {
		return Event{}, s.err
	}
	event := s.due[0]
	s.due = s.due[1:]
	return event, nil
}

// Header returns the headers with which the stream was first accepted.
func (s *Stream) Header() http.Header { return s.header }

// Seen returns every token so far. The slice is read-only.
func (s *Stream) Seen() []model.Token { return s.generation.Seen }

// Size returns the bytes that the stream keeps for a resume.
func (s *Stream) Size() int {
	return cap(s.generation.Body) + cap(s.prompt.text) + cap(s.generation.Seen)*model.TokenBytes
}

// Resumes counts the times that the stream has gone on over a new connection.
func (s *Stream) Resumes() int { return s.resumes }

// URL returns the gateway that serves the stream, or that served it last.
func (s *Stream) URL() string { return s.url }

// Close cancels the generation if it is still running.
func (s *Stream) Close() {
	if s.conn != nil {
		s.held, s.due = nil, nil
		s.end(context.Canceled)
	}
}

// read acts on one event, and returns it.
func (s *Stream) read() Event {
	event, err := s.events.next()
	switch {
	case errors.Is(err, ErrMalformed):
		s.end(err)
	case errors.Is(err, ErrSuperseded):
		s.giveWayOrResume()
	case err != nil:
		if errors.Is(err, errSilent) { // A gateway that hangs up has ended its try, but one that was paused may yet start it.
			s.strays++
		}
		s.resume(err)
	case event.renews:
		s.cursor = append(s.cursor[:0], event.Cursor...)
		if s.OnRenewal != nil {
			s.OnRenewal(s.cursor)
		}
	case string(event.Data) == "[DONE]":
		_, _ = io.CopyN(io.Discard, s.conn, 512) // the body's end, which frees the socket for the next request
		s.due = s.held
		s.end(io.EOF)
	default:
		event.HasToken = s.takeChunk(event)
	}
	return event
}

// giveWayOrResume leaves the completion to a try of the caller's. If both resumed, each would cut the other for ever.
func (s *Stream) giveWayOrResume() {
	callerRetries := !s.ownTicket || s.generation.CallerResumes || s.generation.Header.Get(CursorHeader) != ""
	if s.strays--; s.strays < 0 && callerRetries {
		s.end(ErrSuperseded)
	} else {
		s.resume(ErrSuperseded)
	}
}

func (s *Stream) takeChunk(event Event) (hasToken bool) {
	token, hasToken, err := decode(event.Data)
	failure, failed := errors.AsType[*FailedError](err)
	switch {
	case hasToken:
		s.noteToken(token, event.Cursor)
	case failed && failure.Code == codeGatewayStopped:
		s.resume(err)
	case failed:
		s.due = s.held
		s.end(err)
	case err != nil:
		s.end(err)
	case len(s.held) == maxHeld:
		s.end(fmt.Errorf("%w: over %d events in a row have no token", ErrMalformed, maxHeld))
	default:
		s.held = append(s.held, Event{Data: bytes.Clone(event.Data)})
	}
	return hasToken
}

func (s *Stream) noteToken(token model.Token, cursor []byte) {
	s.generation.Seen = append(s.generation.Seen, token)
	s.cursor = append(s.cursor[:0], cursor...)
	s.lostFor, s.pause, s.cuts = 0, 0, 0
	s.conn.movable.Store(true)
	s.endMove()
	if !s.dueAt.IsZero() {
		s.watch.moves.add(time.Since(s.dueAt))
		s.dueAt = time.Time{}
	}
	if s.strays <= 0 && !s.started.Load() {
		s.started.Store(true)
	}
}

// closeConnection returns how long it had been silent.
func (s *Stream) closeConnection() time.Duration {
	quiet := s.conn.close() // after which the watch sheds it no more
	if s.conn.shed {
		s.endMove()
		s.shedFrom = s.conn.gateway
	}
	return quiet
}

func (s *Stream) endMove() {
	if s.shedFrom != nil {
		s.shedFrom.moving.Add(-1)
		s.shedFrom = nil
	}
}

func (s *Stream) end(err error) {
	if s.conn != nil {
		s.closeConnection()
	}
	s.endMove()
	s.conn, s.err = nil, s.orSuperseded(err)
	s.watch.count(s.counts.ending(s.err))
	s.release()
}

func (s *Stream) release() {
	if s.cancel != nil {
		s.pool.latest.CompareAndDelete(s.tried, s)
		s.cancel(nil)
	}
	s.pool.release()
}

// connect asks the gateways for what follows the seen tokens. lost is nil the first time.
func (s *Stream) connect(lost *connection) error {
	s.started.Store(false)
	if !s.prompt.whole {
		s.prompt = newPackedPrompt(s.generation.Body)
	}
	request := Request{http.MethodPost, s.generation.Path, s.generation.Header.Clone(), s.body(), s.generation.Route}
	request.Header.Set(StartHeader, "keep")
	request.Header.Set(promptHeader, "keep")
	request.Header.Set(ticket.Header, s.ticket)
	if s.ownTicket && lost == nil && !s.mayBeBilled {
		request.Header.Set(ticket.FirstHeader, "1")
	}
	if !s.watch.hasChoice(request.Model) { // a hand-off would lose the stream, unless its reader came back at once
		request.Header.Set(StartHeader, "stay")
	}
	if len(s.cursor) > 0 {
		request.Header.Set(CursorHeader, string(s.cursor))
	}
	isNew := lost == nil && len(s.cursor) == 0 && !s.inDoubt
	if isNew {
		if err := s.watch.refuseHere(&request); err != nil {
			return err
		}
	}
	if lost != nil && lost.shared != nil {
		defer s.watch.awaitTurn(s.ctx, lost.gateway)()
	}
	pass := s.watch.newSearch(&request, lost)
	conn, err := pass.send(s.ctx)
	if isNew {
		s.watch.noteVerdict(&request, err)
	}
	s.strays += pass.strays
	s.mayBeBilled = s.mayBeBilled || pass.sent
	s.inDoubt = s.inDoubt || err != nil && pass.leavesDoubt(err)
	if err != nil {
		// A gateway of an earlier release may take the text.
		s.prompt.whole = s.prompt.whole && !pass.rejected
		return err
	}
	if fresh := conn.reply.Header.Get(StartHeader); fresh != "" {
		s.cursor = []byte(fresh)
	}
	s.conn, s.url, s.events = conn, conn.gateway.base, newEventReader((*waiter)(s), &s.prompt)
	s.counts = conn.counts
	if conn.shared != nil {
		conn.shared.Intercept(s.intercept)
	}
	s.connectedAt, _ = s.watch.now()
	return nil
}

func (s *Stream) body() []byte {
	const members = `,"stream":true,"resumable":true,"return_token_ids":true`
	object, seen := s.generation.Body, s.generation.Seen
	if s.prompt.whole && len(s.cursor) > 0 {
		object = s.prompt.replaceIn(object)
	}
	body := make([]byte, 0, len(object)+128+7*len(seen))
	body = append(append(body, object[:len(object)-1]...), members...)
	if len(seen) > 0 {
		body = append(AppendTokens(append(body, `,"seen_token_ids":[`...), seen), ']')
	}
	return append(body, '}')
}

// resume replaces a lost connection, or ends the stream.
func (s *Stream) resume(cause error) {
	lost := s.conn
	wasted := s.closeConnection()
	if lost.pace.tokens > 0 {
		s.dueAt = time.Now().Add(lost.pace.usual)
	}
	// A gateway that keeps a stream alive may be computing a long prompt. If one after another then cuts it, that is no chance.
	if s.cuts++; s.cuts > leastTries {
		now, _ := s.watch.now()
		wasted = now - s.connectedAt
	}
	s.lostFor += wasted
	s.conn, s.held = nil, nil
	if s.ctx.Err() != nil {
		s.end(s.ctx.Err())
		return
	}
	if !lost.shed { // a lag counts only while it lasts
		s.watch.shun(lost.gateway)
	}
	s.beforeWait()
	switch err := s.findGateway(lost, cause); {
	case s.ctx.Err() != nil:
		s.end(s.ctx.Err())
	case err != nil:
		s.end(&LostError{err})
	default:
		s.resumes++
		s.watch.count(&s.counts.Resumed)
		s.watch.config.Logger.Debug("resumed a stream", "request", s.header.Get("X-Request-Id"),
			"from", lost.gateway.String(), "to", s.conn.gateway.String(), "tokens", len(s.generation.Seen), "cause", cause)
	}
}

// findGateway searches until a gateway accepts or patience runs out. The first search comes at
// once, unless the last resume brought no token. Later ones wait for the pool's [budget].
//
// A rejection does not end the search. The request was good enough to be accepted, so whoever rejects
// it now has another model, version or key file, and a gateway that would take it may be about to return.
func (s *Stream) findGateway(lost *connection, cause error) error {
	if errors.Is(cause, errAllSilent) {
		return errAllSilent
	}
	var answer error
	last, recovered := s.watch.now()
	for s.ctx.Err() == nil && (s.pause == 0 || s.lostFor < s.watch.config.Patience) {
		if s.pause > 0 {
			sleep(s.ctx, s.pause/2+rand.N(s.pause/2), recovered)
		}
		// Its turn may not have come in all that time, so a stream does not fail beside a ready gateway without asking.
		if answer != nil {
			turn := s.watch.awaitBudget(s.ctx, s.kin(lost), last+s.watch.config.Patience-s.lostFor)
			if last += turn.excused; !turn.granted && !s.watch.ready() {
				break
			}
		}
		_, recovered = s.watch.now()
		answer = s.connect(lost)
		now, _ := s.watch.now()
		s.lostFor, last = s.lostFor+now-last, now
		s.pause = min(2*s.pause+tick, maxPause)
		if answer == nil {
			s.watch.noteResumed(s.kin(lost))
		}
		if answer == nil || isFinal(answer) {
			return answer
		}
	}
	return cmp.Or(answer, errLostAgain)
}

func (s *Stream) beforeWait() {
	if s.BeforeWait != nil {
		s.BeforeWait()
	}
}

// waiter is a stream's connection as its event reader sees it.
type waiter Stream

func (w *waiter) Read(p []byte) (int, error) {
	(*Stream)(w).beforeWait()
	return w.conn.Read(p)
}
