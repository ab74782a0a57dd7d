package resume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/ticket"
)

const (
	// shunTime is how long a gateway that lost a request, or could serve none, comes after its like.
	shunTime = 3 * time.Second
	// leastTries is how often a request may be sent when there are fewer URLs than that. One that
	// lost a request and still answers is likely a load balancer, with other gateways behind it.
	leastTries = 3

	// A refused request goes to another gateway only while the pool has retries left. Each that is
	// refused again costs one, and each accepted request earns a tenth. So an overloaded cluster
	// sees at most one more request for each ten that it serves.
	maxRetries  = 10
	retryEarned = 0.1
)

// search is one pass of a request over the gateways.
type search struct {
	*watch
	request *Request
	cursor  bool        // the request has one, so only gateways of the same version can take it
	lost    *gateway    // where the stream was, if this is a resume
	left    *connection // the one that it lost there
	only    []*gateway  // if any, no others are asked
	known   bool        // some gateway has said that it serves the model
	wants   func(version string) bool
	// choices are the versions that a new request may go to, from the best. doubts counts its tries against their pulses.
	choices []func(version string) bool
	doubts  int
	// cell is where the request would best go, or "". confined means that no try can have started in another.
	cell     string
	confined bool

	tried    []*gateway
	lacking  []*gateway // they answered that they do not have the model
	unable   bool       // some gateway said that it can serve nobody
	refused  bool       // for load
	rejected bool       // by some gateway, whatever the others said
	mute     int        // gateways that said that their tokenizer is lost
	strays   int        // tries that may have been accepted, or may yet be
	sent     bool       // one of those got as far as a connection
	answer   error      // the one that says most so far
}

// newSearch takes the connection that was lost, if the request is a resume.
func (w *watch) newSearch(request *Request, lost *connection) *search {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := &search{watch: w, request: request, cursor: request.Header.Get(CursorHeader) != ""}
	s.known = request.Model != "" && slices.ContainsFunc(w.gateways, func(g *gateway) bool { return g.serves.Model == request.Model })
	if lost == nil {
		versions := w.versionsOf(request.Model)
		shares, ranges := w.sharesFor(request.Route)
		s.choices = append(s.choices, wantedVersions(versions, shares, ranges, request.Conversation), hasShare(shares))
		s.prefer(s.choices...)
		s.confined = !s.cursor && request.Header.Get(ticket.FirstHeader) != ""
	} else {
		s.lost, s.left, s.cell = lost.gateway, lost, lost.cell
		s.prefer(func(version string) bool { return lost.version == "" || version == lost.version })
	}
	return s
}

// prefer takes the first choice of versions that some gateway serves, though it be full. Failing that, any will do.
func (s *search) prefer(choices ...func(version string) bool) {
	for _, choice := range choices {
		s.wants = choice
		if slices.ContainsFunc(s.gateways, func(g *gateway) bool { return s.mayAsk(g) && s.rank(g) < rankOtherVersion }) {
			return
		}
	}
	s.wants = func(string) bool { return true }
}

// mayAsk reports whether a gateway might have the request's model. If none is known to, any one is
// asked: it checks the API key first, and it may be a load balancer with more behind it.
func (s *search) mayAsk(g *gateway) bool {
	if len(s.only) > 0 && !slices.Contains(s.only, g) || slices.Contains(s.lacking, g) {
		return false
	}
	return g.mayHave(s.request.Model) || !s.known && len(s.lacking) == 0
}

func (s *search) resuming() bool { return s.lost != nil }

// rank orders gateways, from the best.
type rank int

const (
	rankReady rank = iota
	rankShunned
	rankFull
	rankOtherProtocol // its stages cannot take the state over, so steps would run again
	rankOtherVersion
	rankUnable
	rankLeaving
	rankSilent
)

func (s *search) rank(g *gateway) rank {
	switch {
	case g.silent() && !s.mayBeSwamped(g):
		return rankSilent
	case g.retired || g.beat.Draining || g == s.lost: // a drain's cut may come before the beat that tells of it
		return rankLeaving
	case g.saysUnable():
		return rankUnable // it is idle, so its load would put it before those that are only full
	case !s.wants(g.serves.Version):
		return rankOtherVersion
	case s.left != nil && s.left.version != "" && g.protocol != s.left.protocol:
		return rankOtherProtocol
	case g.state != unknown && !g.beat.Ready || g.silent():
		return rankFull
	case s.clock < g.shunnedUntil || s.avoids(g) || g.machine.inDoubt():
		return rankShunned
	case g.state == unknown && !s.resuming(): // its version may have no share
		return rankShunned
	}
	return rankReady
}

// mayBeSwamped reports whether a gateway's pulse may be late only for the failover or the crowd that this resume is
// part of. A draining gateway that has sent the crowd away would keep what came back, and a lost machine is no better.
func (s *search) mayBeSwamped(g *gateway) bool {
	return s.resuming() && (s.lost.beat.Draining || g.machine.answers()) && g.state == beating && g.quiet <= s.freeze
}

// compare puts the better gateway first. Resumes come in a crowd whose clients are all waiting, so
// they join the shortest line, and leave it to later requests to level the load.
func (s *search) compare(a, b *gateway) int {
	line := 0
	if s.resuming() {
		line = cmp.Compare(s.wait(a), s.wait(b))
	}
	switch inCell := s.inCell(a); {
	case inCell == s.inCell(b):
	case inCell:
		return -1
	default:
		return 1
	}
	return cmp.Or(cmp.Compare(s.standing(a), s.standing(b)), line, cmp.Compare(a.load(), b.load()))
}

// best returns the best eligible gateway, or nil. Equals take turns.
func (s *search) best(eligible func(*gateway) bool) (best *gateway) {
	s.turn++
	for i := range s.gateways {
		g := s.gateways[(s.turn+i)%len(s.gateways)]
		if !s.mayAsk(g) || !eligible(g) {
			continue
		}
		if best == nil || s.compare(g, best) < 0 {
			best = g
		}
	}
	return best
}

// send returns the connection to the first gateway that answers 200.
func (s *search) send(ctx context.Context) (*connection, error) {
	for c := s.next(ctx); c != nil; c = s.next(ctx) {
		err := c.send(s.request)
		c.gateway.asking.Add(-1)
		s.dropHeader(RefusedHeader) // one gateway is to count them
		if err == nil {
			s.earnRetry()
			return c, nil
		}
		c.close()
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if s.redirected(c, err) {
			continue
		}
		if kind := classify(err); kind == unanswered || kind == failed { // only a refusal shows that nothing ran
			s.noteStray(c)
			s.sent = s.sent || c.mayBeBilled(err)
		}
		if final := s.note(c.gateway, err); final {
			return nil, err
		}
		if classify(err) == refused {
			s.setHeader(NoQueueHeader, "1")
		}
	}
	return nil, cmp.Or(s.answer, s.answerOfUnasked(), ErrUnreachable)
}

// dropHeader leaves one out of later tries.
func (s *search) dropHeader(name string) { s.setHeader(name, "") }

// setHeader changes one for later tries.
func (s *search) setHeader(name, value string) {
	if s.request.Header.Get(name) == value {
		return
	}
	retry := *s.request // which other searches may share
	retry.Header = retry.Header.Clone()
	if retry.Header.Del(name); value != "" {
		retry.Header.Set(name, value)
	}
	s.request = &retry
}

// next returns an unsent connection to the next gateway that is worth asking, or nil.
func (s *search) next(ctx context.Context) *connection {
	s.mu.Lock()
	defer s.mu.Unlock()
	g := s.choose()
	if g == nil {
		return nil
	}
	g = cmp.Or(s.doubt(g), g)
	s.tried = append(s.tried, g)
	g.asking.Add(1)
	c := s.newConnection(ctx, g)
	c.confinedTo = s.confine(g)
	if s.left != nil && s.cell != "" {
		c.cell = s.cell // its state stays where it is
	}
	return c
}

// choose returns the next gateway that is worth asking, or nil.
func (s *search) choose() *gateway {
	untried := func(g *gateway) bool { return !slices.Contains(s.tried, g) && !s.provedUnable(g) }
	g := s.best(untried)
	switch {
	case s.resuming():
	case len(s.tried) == 0 && g != nil:
		return s.keepHome(g)
	case s.refused:
		if g == nil || s.rank(g) > rankShunned || s.retries < 1 {
			return nil
		}
	case s.unable:
		// A 503 speaks for one gateway only. In an outage the pulses say the same, and end the search.
		g = s.best(func(g *gateway) bool { return untried(g) && s.mayServe(g) })
	}
	if g == nil && !s.refused && len(s.tried) < leastTries {
		return s.best(func(g *gateway) bool {
			return g.alive() && (!s.unable || s.mayServe(g)) && !s.provedUnable(g)
		})
	}
	return g
}

// doubt returns a gateway of a better version than the chosen one's, or nil. A pulse that comes through a
// load balancer speaks for one of its gateways only, so a version is left for its answers, not for its pulse.
// A silent one may be slow to fail, and so is not asked while it is shunned.
func (s *search) doubt(chosen *gateway) *gateway {
	for _, wanted := range s.choices {
		if wanted(chosen.serves.Version) || s.doubts == leastTries {
			break
		}
		worthAsking := func(g *gateway) bool {
			return g.serves.Model == s.request.Model && wanted(g.serves.Version) && !g.retired && (!g.silent() || s.clock >= g.shunnedUntil)
		}
		untried := s.best(func(g *gateway) bool { return worthAsking(g) && !slices.Contains(s.tried, g) })
		if g := cmp.Or(untried, s.best(worthAsking)); g != nil {
			s.doubts++
			return g
		}
	}
	return nil
}

// keepHome returns the conversation's own gateway, unless that is much busier than the best one's equals.
func (s *search) keepHome(best *gateway) *gateway {
	if s.request.Conversation == 0 || s.inCell(best) {
		return best
	}
	equals := slices.DeleteFunc(slices.Clone(s.gateways), func(g *gateway) bool { return !s.mayAsk(g) || s.rank(g) != s.rank(best) })
	own, hasRoom := home(equals, s.request.Conversation)
	if hasRoom {
		return own
	}
	own.counts.Displaced++
	return best
}

// mayServe reports whether nothing is known against a gateway, except that it is full or late.
func (s *search) mayServe(g *gateway) bool {
	return g.state == unknown || g.beat.Serving && (g.state == pulseless || g.quiet <= s.freeze)
}

// note records a gateway's answer, and reports whether the others would give the same.
func (s *search) note(g *gateway, err error) (final bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	kind := classify(err)
	if kind == rejected && !g.mayHave(s.request.Model) && s.someNeverHeard() {
		kind = noModel // Its API keys, too, may be other than the model's.
	}
	if kind == noModel && (s.known || s.someNeverHeard()) {
		err = fmt.Errorf("%w for the model %q", ErrUnreachable, s.request.Model) // it may exist, so its client should try again
	}
	if s.answer == nil || classify(err) >= classify(s.answer) {
		s.answer = err
	}
	switch kind {
	case unanswered, failed, leaving:
		s.noteFailure(g, err)
	case noModel:
		s.lacking = append(s.lacking, g)
	case unable:
		s.noteFailure(g, err)
		s.unable = true
		if reply, _ := errors.AsType[*Reply](err); reply.Code == codeNoTokenizer && !s.cursor {
			s.mute++
			return s.mute == 2 // this prompt may be what ends them
		}
	case rejected:
		s.rejected = true
		return !s.resuming() && !s.cursor // during an upgrade, only some gateways can take a resume
	case refused:
		if s.refused && !s.resuming() {
			s.retries = max(0, s.retries-1)
		}
		s.refused = true
		if i := slices.IndexFunc(s.choices, func(wanted func(string) bool) bool { return wanted(g.serves.Version) }); i >= 0 {
			s.wants = s.choices[i] // A version that is full can serve.
		}
	}
	return errors.Is(err, errAllSilent)
}

// noteFailure shuns a gateway whose pulse does not explain why it could not serve. Any other comes last by its pulse, and
// must be first again as soon as that has changed: its cell's resumes would otherwise go to other cells, and stay relayed.
func (s *search) noteFailure(g *gateway, answer error) {
	if !g.saysUnable() {
		g.shunnedUntil = s.clock + shunTime
	} else if s.resuming() {
		s.budget.noteUnable(g, answer, s.clock)
	}
}

// someNeverHeard reports whether a gateway that does not answer may have any model. It may be starting, and so is
// given the pool's patience. After that it is more likely an address where nothing listens, such as localhost's ::1.
func (w *watch) someNeverHeard() bool {
	return slices.ContainsFunc(w.gateways, func(g *gateway) bool {
		return g.serves.Model == "" && g.silent() && !g.retired && w.clock-g.addedAt < w.config.Patience
	})
}

func (w *watch) earnRetry() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.retries = min(maxRetries, w.retries+retryEarned)
}

func (w *watch) shun(g *gateway) {
	w.mu.Lock()
	defer w.mu.Unlock()
	g.shunnedUntil = w.clock + shunTime
}

// outcome is why a gateway did not take a request. A later one says more to the caller.
type outcome int

const (
	unanswered outcome = iota
	noModel            // it serves another
	failed             // such as a load balancer's 502
	rejected           // the request is at fault
	leaving
	unable  // to serve anybody, as while it starts
	refused // for load
)

func classify(err error) outcome {
	reply, ok := errors.AsType[*Reply](err)
	switch {
	case !ok:
		return unanswered
	case reply.Code == CodeNoModel:
		return noModel
	case reply.Code == "draining":
		return leaving
	case reply.Status == http.StatusServiceUnavailable:
		return unable
	case reply.IsRefusal():
		return refused
	case isFinal(err):
		return rejected
	case reply.Status >= http.StatusInternalServerError && reply.Status != http.StatusLoopDetected,
		reply.Status == http.StatusRequestTimeout:
		return failed
	}
	return rejected
}

// isFinal reports whether a gateway has said that the request must not be sent again, anywhere.
func isFinal(err error) bool {
	reply, ok := errors.AsType[*Reply](err)
	return ok && reply.Header.Get("X-Should-Retry") == "false"
}
