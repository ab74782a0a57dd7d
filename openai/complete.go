package openai

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"strconv"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/base/ticket"
	"fernhollow.example/baton/internal/http/choices"
	"fernhollow.example/baton/internal/http/connlimit"
	"fernhollow.example/baton/internal/http/responses"
	"fernhollow.example/baton/internal/http/resume"
	"fernhollow.example/baton/model"
)

const (
	cursorHeader = "Last-Event-ID"
	// startHeader has the cursor of a stream's start. A client sends "keep" in it to say that it will use that,
	// or "stay" to say that it knows no other gateway.
	startHeader = "Baton-Cursor"
)

// completion is one request's generation, on its way to the client.
type completion struct {
	*request
	generation *baton.Stream
	reader     *reader // nil for a plain request
	speller    speller
	reply      reply
	count      int // tokens so far, the seen ones included
	delivery   delivery
	holdings

	atStopToken bool // the tokens that were read last end with one that a stop string names
	hasMore     bool // they were not all that there are
}

// Refusals by the server itself, of a key that holds its share.
var (
	errNoConnection = overloaded("the gateway has no connection to spare for this API key")
	errNoMemory     = overloaded("too many large requests of this API key are being received")
)

// complete answers a completion or chat request. It returns an error only if it has sent nothing.
func (s *Server) complete(w http.ResponseWriter, r *http.Request, account *account, chat bool) error {
	if err := requireMethod(w, r, http.MethodPost); err != nil {
		return err
	}
	if r.Header.Get(cursorHeader) != "" && s.onResume != nil {
		s.onResume()
	}
	s.countRefusedByProxy(r, account)
	switch answered, err := s.relay(w, r, account); {
	case err != nil:
		return s.turnAway(r, account, err)
	case answered:
		return nil
	case account.revoked && !s.gateway.Issued(r.Header.Get(cursorHeader), account.client):
		s.reportUnknownKey(r) // only an older release could have vouched for it
		return errUnknownKey
	}
	slot := &claim{resource: s.connections.requests, account: account}
	defer slot.release()
	c, err := s.accept(w, r, slot, chat)
	if request, ok := errors.AsType[severalError](err); ok {
		return s.serveChoices(w, r, account, request.Request)
	}
	if err != nil {
		return s.turnAway(r, account, err)
	}
	defer s.gateway.BeginReply()()
	defer s.connections.replies.add(connectionOf(r.Context()), c.generation)()
	account.accepted.Add(1)
	account.live.Add(1)
	s.startMeter(c, account)
	defer s.freeMemory(c)
	defer c.close(account)

	c.reply = newReply(c.request, s.spec.Name, s.gateway.ModelVersion(), c.generation, s.tokenizer)
	w.Header().Set(requestIDHeader, cmp.Or(c.RequestID, c.generation.ID()))
	if account.revoked {
		s.logger.Info("resumed a request whose API key has been revoked", "id", c.generation.ID(), "request_id", c.RequestID, "key", account.name)
	}
	if c.hasNames {
		s.reportNames(w)
	}
	if c.Siblings > 0 {
		choices.Admit(w, c.generation.SiblingPass(), c.wantsEvents())
	}
	var opening []byte
	if c.sendsPrompt(r) {
		opening = c.promptLines(&s.spec)
	}
	c.Prompt = nil // the generation has its own
	switch {
	case c.wantsEvents():
		if c.Resumable {
			defer connectionOf(r.Context()).closeIfStranded(s.gateway.MayBeSplit)()
		}
		sendStream(r.Context(), w, c, opening, s.writers)
		return nil
	case c.response != nil:
		return c.sendWholeResponse(r.Context(), w)
	}
	return c.sendWhole(r.Context(), w)
}

// accept reads a request and starts its generation.
func (s *Server) accept(w http.ResponseWriter, r *http.Request, slot *claim, chat bool) (*completion, error) {
	if s.connections.replies.closing.Load() {
		return nil, baton.ErrDraining
	}
	defer s.arrivals.add(r)()
	hasPlace := s.noteRegular(r, slot.account)
	issued := s.gateway.Issued(r.Header.Get(cursorHeader), slot.account.client)
	slot.resume = issued
	if issued {
		defer s.gateway.ExpectResume()()
	} else if err := s.mayRead(slot.account, hasPlace); err != nil && !s.gateway.GavePass(r.Header.Get(resume.PassHeader), slot.account.client) {
		s.skipBody(w, r)
		connectionOf(r.Context()).turns.refused.Add(1)
		return nil, err
	}
	if !slot.grow(1) {
		return nil, errNoConnection
	}
	connectionOf(r.Context()).Pin()
	c, memory := &completion{}, &claim{resource: s.bodies.memory, account: slot.account, resume: slot.resume}
	asker := model.Asker{Client: slot.account.client, Arrived: time.Now(), Accepted: issued}
	err := s.bodies.read(w, r, memory, func(f *fields) (err error) {
		tokenizer := s.tokenizerFor(r.Context(), model.Asker{Client: asker.Client, Arrived: asker.Arrived, Accepted: issued, Aside: f.aside})
		if r.URL.Path == responses.Path {
			c.request, err = readResponseRequest(f, s.spec, tokenizer)
		} else if request := choices.Of(f.members, r.Header); request != nil {
			err = severalError{request}
		} else {
			c.request, err = readRequest(f, chat, s.spec, tokenizer)
		}
		return err
	})
	if err == nil && c.wantsEvents() && !r.ProtoAtLeast(1, 1) {
		w.Header().Set("Upgrade", "HTTP/1.1")
		err = errOldHTTP
	}
	if err == nil {
		c.Client, c.Cursor = slot.account.client, r.Header.Get(cursorHeader)
		err = s.checkPackedFields(c, s.tokenizerFor(r.Context(), asker))
	}
	if err == nil {
		c.Stays = r.Header.Get(startHeader) == "stay"
		asker.Movable, asker.Stranded = c.Resumable && !c.Stays, s.peers.areDown
		err = c.openReader(&s.spec, s.tokenizerFor(r.Context(), asker))
	}
	if err != nil && slot.account.revoked && !explain(err).mayPass() {
		err = errUnknownKey // It is no request that was once accepted.
	}
	if err != nil {
		return nil, err
	}
	if err := s.start(c, r, slot.account, slot.reserved+memory.reserved > 0); err != nil {
		c.stopReading()
		return nil, err
	}
	return c, nil
}

// mayRead returns the refusal of a new request that needs no look at its body, or nil.
func (s *Server) mayRead(account *account, hasPlace bool) error {
	switch {
	case s.writers.throttle.ration.crowded.Load():
		return errNoNetwork
	case !hasPlace && !s.mayParse(account):
		return errNoCPU
	}
	return nil
}

// start starts the generation of a request that has been read, perhaps with what is reserved for resumes.
func (s *Server) start(c *completion, r *http.Request, account *account, usedReserve bool) (err error) {
	c.ClientName, c.Weight = account.name, account.weight
	c.Contested = !account.alone
	c.RequestID = requestID(r)
	c.Tier = c.tierUnder(account)
	c.Caller = baton.TraceContext{TraceParent: r.Header.Get("Traceparent"), TraceState: r.Header.Get("Tracestate")}
	c.Ticket, c.FirstTry = r.Header.Get(ticket.Header), r.Header.Get(ticket.FirstHeader) != ""
	c.Cell, c.NoQueue = r.Header.Get(ticket.CellHeader), r.Header.Get(resume.NoQueueHeader) != ""
	c.Siblings, _ = strconv.Atoi(r.Header.Get(resume.SiblingsHeader)) // nonsense counts as none
	c.Pass = r.Header.Get(resume.PassHeader)
	c.KeepsStartCursor = r.Header.Get(startHeader) == "keep"
	if c.Resumable || c.Cursor != "" {
		c.Format, c.Stops = c.format(s.spelling(), c.parses()), true
	}
	switch {
	case account.revoked && !s.gateway.Continues(c.Request):
		s.reportUnknownKey(r)
		return errUnknownKey
	case usedReserve && !s.gateway.Continues(c.Request):
		return overloaded("the gateway has room only for resumes with a recent cursor")
	case c.mayLoseDetails(r):
		return errOldProxy
	}
	// Generate checks the cursor too, which hashes the whole request. Only a parser costs more than that.
	if c.parses() {
		if err := s.gateway.CheckCursor(c.Request); err != nil {
			return err
		}
	}
	if err := c.readSeen(); err != nil {
		return cmp.Or(s.gateway.CheckCursor(c.Request), err)
	}
	if err := s.reserveMemory(c, account); err != nil {
		return err
	}
	if c.generation, err = s.generate(r, c.Request); err != nil {
		s.freeMemory(c)
		return err
	}
	s.chargeRelay(c)
	return nil
}

// skipBody has net/http discard a request's body and keep the connection, since a client that
// dials again costs more than that. It still closes the connection after a large body.
func (s *Server) skipBody(w http.ResponseWriter, r *http.Request) {
	if !s.connections.Crowded() {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyIdleTimeout)) // a failure shows in the read
		connlimit.KeepAlive(w, r)
	}
}

// turnAway accounts for a request that was not accepted.
func (s *Server) turnAway(r *http.Request, account *account, err error) error {
	answer, level := explain(err), slog.LevelDebug
	if _, own := errors.AsType[*apiError](err); answer.isRefusal() {
		s.countRefusal(account, own && answer.status == http.StatusTooManyRequests)
	}
	if errors.Is(err, model.ErrEngineLost) {
		level = slog.LevelError
	}
	if s.logger.Enabled(r.Context(), level) {
		s.logger.Log(r.Context(), level, "a request was not accepted", "request_id", requestID(r), "key", account.name, "status", answer.status, "error", err)
	}
	return answer
}

// countRefusedByProxy counts what a proxy has refused in this gateway's stead.
func (s *Server) countRefusedByProxy(r *http.Request, account *account) {
	if text := r.Header.Get(resume.RefusedHeader); text != "" {
		count, _ := strconv.Atoi(text) // nonsense counts as none
		for range min(count, resume.MaxRefused) {
			s.countRefusal(account, true)
		}
	}
}

// countRefusal takes whether it was for load, and the gateway has not seen the request.
func (s *Server) countRefusal(account *account, unseen bool) {
	account.refused.Add(1)
	if unseen && account.tier > baton.Batch {
		s.gateway.NoteRefusal()
	}
}

// reportNames tells the client, and once the operator, that the names of messages had no effect.
// Refusing them would shut out load generators, which send a name that means nothing.
func (s *Server) reportNames(w http.ResponseWriter) {
	w.Header().Set("Baton-Ignored", "messages[].name")
	s.namesWarning.Do(func() { s.logger.Warn("clients send messages[].name, which the chat template does not use") })
}

func (c *completion) close(account *account) {
	c.generation.Close()
	c.stopMeter()
	c.stopReading()
	account.live.Add(-1)
	account.tokens.Add(uint64(c.count - len(c.Seen)))
	if c.Cursor == "" {
		account.promptTokens.Add(uint64(c.reply.promptTokens))
		account.cachedTokens.Add(uint64(c.generation.CachedTokens()))
	}
}

// sendWhole answers a request that is not streamed.
func (c *completion) sendWhole(ctx context.Context, w http.ResponseWriter) error {
	var whole piece
	var tokens []model.Token
	hold := func(part []byte) []byte {
		c.hold(whole.size() + cap(tokens)*model.TokenBytes + cap(part))
		return part
	}
	finish, last, err := c.collect(ctx, func(token model.Token, next piece) {
		tokens = append(tokens, token)
		whole.add(next)
		hold(nil)
	})
	if err != nil {
		return err
	}
	whole.add(last)
	writeInParts(w, func(write spill) []byte {
		c.reply.spill = func(part []byte) []byte { return write(hold(part)) }
		return hold(c.reply.appendChoice(nil, whole, tokens, finish, c.count))
	})
	return nil
}

// collect is [completion.advance], until the reply has ended.
func (c *completion) collect(ctx context.Context, emit func(model.Token, piece)) (string, piece, error) {
	for {
		finish, last, err := c.advance(math.MaxInt, emit)
		if err != nil {
			c.noteUnsent(err)
			return "", piece{}, failure(err)
		}
		if finish != "" {
			c.generation.Complete() // after a stop string it is still running, and the write may block
			c.noteEnding(nil)
			return finish, last, nil
		}
		select {
		case <-c.generation.Ready():
		case <-ctx.Done():
			unread, _ := c.generation.Take()
			c.count += len(unread)
			c.noteUnsent(ctx.Err())
			return "", piece{}, ctx.Err()
		}
	}
}
