package resume

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// maxReplyBytes bounds an answer that is not a stream.
const maxReplyBytes = 1 << 20

// Request is an HTTP request that may be sent to several gateways in turn.
type Request struct {
	Method, Path string
	Header       http.Header
	Body         []byte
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
	c, err := w.send(ctx, &request, nil)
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
