package resume

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
)

// maxReplyBytes bounds an answer that is read whole.
const maxReplyBytes = 1 << 20

// Request is an HTTP request that may be sent to several gateways in turn.
type Request struct {
	Method, Path string
	Header       http.Header
	Body         []byte
	Route
}

// Reply is a gateway's whole answer. It is an error unless its status is 200.
type Reply struct { //nolint:errname // it is also the good answer
	Status int
	Header http.Header
	Body   []byte
	Cause
}

func (r *Reply) Error() string { return fmt.Sprintf("HTTP %d: %s", r.Status, r.Message) }

// IsRefusal reports whether the request may be sent again later.
func (r *Reply) IsRefusal() bool {
	return r.Status == http.StatusTooManyRequests || r.Status == http.StatusServiceUnavailable
}

// Ask returns the first answer of 200 to a request that is answered at once. The error is a
// [*Reply], [ErrUnreachable] or that of ctx.
func (p *Pool) Ask(ctx context.Context, request Request) (*Reply, error) {
	w := p.acquire()
	defer p.release()
	return w.newSearch(&request, nil).ask(ctx)
}

// Fetch is [Pool.Ask] for an answer of any size, which it gives to read as it arrives.
func (p *Pool) Fetch(ctx context.Context, request Request, read func(http.Header, io.Reader)) error {
	w := p.acquire()
	defer p.release()
	w.awaitFirstPulses(ctx)
	c, err := w.newSearch(&request, nil).send(ctx)
	if err != nil {
		return err
	}
	defer c.close()
	read(c.reply.Header, c)
	return nil
}

// AskEach asks one gateway of each model, and every gateway whose model is unknown. Each place in the
// results has a reply or an error, as from [Pool.Ask]. Silent gateways are not asked, unless all are
// silent, and a model that has no others gets [ErrUnreachable].
func (p *Pool) AskEach(ctx context.Context, request Request) ([]*Reply, []error) {
	return p.askGroups(ctx, request, func(a, b *gateway) bool { return a.serves.Model == b.serves.Model && a.serves.Model != "" })
}

// AskAll is [Pool.AskEach] for every gateway.
func (p *Pool) AskAll(ctx context.Context, request Request) ([]*Reply, []error) {
	return p.askGroups(ctx, request, func(_, _ *gateway) bool { return false })
}

func (p *Pool) askGroups(ctx context.Context, request Request, alike func(a, b *gateway) bool) ([]*Reply, []error) {
	w := p.acquire()
	defer p.release()
	groups, someAbsent := w.groups(alike)
	replies, errs := make([]*Reply, len(groups)), make([]error, len(groups))
	var asking sync.WaitGroup
	for i, group := range groups {
		s := w.newSearch(&request, nil)
		s.only = group
		asking.Go(func() { replies[i], errs[i] = s.ask(ctx) })
	}
	asking.Wait()
	if someAbsent {
		return append(replies, nil), append(errs, ErrUnreachable)
	}
	return replies, errs
}

// groups returns the gateways that are not silent, and whether any model may have none among them.
// If there are none at all, it returns one empty group.
func (w *watch) groups(alike func(a, b *gateway) bool) (groups [][]*gateway, someAbsent bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	heard := slices.DeleteFunc(slices.Clone(w.gateways), (*gateway).silent)
	if len(heard) == 0 {
		return [][]*gateway{nil}, false
	}
	for _, g := range heard {
		if i := slices.IndexFunc(groups, func(group []*gateway) bool { return alike(group[0], g) }); i >= 0 {
			groups[i] = append(groups[i], g)
		} else {
			groups = append(groups, []*gateway{g})
		}
	}
	return groups, slices.ContainsFunc(w.gateways, func(g *gateway) bool {
		return !g.retired && !slices.ContainsFunc(heard, func(other *gateway) bool { return other.serves.Model == g.serves.Model })
	})
}

func (s *search) ask(ctx context.Context) (*Reply, error) {
	c, err := s.send(ctx)
	if err != nil {
		return nil, err
	}
	defer c.close()
	return c.readReply()
}

func (c *connection) readReply() (*Reply, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(c), maxReplyBytes))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	var content struct{ Error Cause }
	if json.Unmarshal(body, &content) != nil || content.Error.Message == "" {
		content.Error.Message = http.StatusText(c.reply.StatusCode) // a load balancer's own page
	}
	return &Reply{c.reply.StatusCode, c.reply.Header, body, content.Error}, nil
}
