package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"time"

	"fernhollow.example/baton/internal/http/resume"
)

var (
	errDraining = newError(http.StatusServiceUnavailable, "draining", "the proxy is draining")
	errStopped  = newError(http.StatusInternalServerError, "gateway_stopped", "the proxy stopped before the generation ended")
	errOldHTTP  = newError(http.StatusUpgradeRequired, "http_1_1_required",
		"the proxy streams only over HTTP/1.1, which can tell a cut from an end; in nginx, set proxy_http_version 1.1")
)

func newReply(status int, body []byte) *resume.Reply {
	header := http.Header{"Content-Type": {"application/json"}, "X-Content-Type-Options": {"nosniff"}}
	return &resume.Reply{Status: status, Header: header, Body: append(body, '\n')}
}

// newError returns an error of the proxy's own, in OpenAI's shape.
func newError(status int, code, format string, args ...any) *resume.Reply {
	cause := resume.Cause{Type: "invalid_request_error", Code: code, Message: fmt.Sprintf(format, args...)}
	switch {
	case status == http.StatusTooManyRequests:
		cause.Type = "rate_limit_error"
	case status >= http.StatusInternalServerError:
		cause.Type = "server_error"
	}
	message, _ := json.Marshal(cause.Message) // a string cannot fail
	reply := newReply(status, fmt.Appendf(nil, `{"error":{"message":%s,"type":"%s","param":null,"code":"%s"}}`, message, cause.Type, code))
	reply.Cause = cause
	if reply.IsRefusal() {
		reply.Header.Set("Retry-After", "1")
	}
	return reply
}

// explain returns the reply that tells a client of an error.
func explain(ctx context.Context, err error) *resume.Reply {
	if reply, ok := errors.AsType[*resume.Reply](err); ok {
		return reply
	}
	if failed, ok := errors.AsType[*resume.FailedError](err); ok {
		return failureReply(failed)
	}
	_, lost := errors.AsType[*resume.LostError](err)
	switch {
	case errors.Is(context.Cause(ctx), errStopped):
		return errStopped
	case lost, errors.Is(err, resume.ErrMalformed), errors.Is(err, resume.ErrSuperseded):
		return newError(http.StatusBadGateway, "gateway_lost", "%v", err)
	case errors.Is(err, context.DeadlineExceeded):
		err = resume.ErrUnreachable
	}
	return newError(http.StatusServiceUnavailable, "no_gateway", "%v", err)
}

// failureReply returns what a gateway would have answered, had the request not been streamed.
func failureReply(failed *resume.FailedError) *resume.Reply {
	reply := newReply(http.StatusInternalServerError, failed.Data)
	switch failed.Code {
	case "poisonous_request":
		reply.Status = http.StatusUnprocessableEntity
		reply.Header.Set("X-Should-Retry", "false")
	case "request_too_large_for_stage":
		reply.Status = http.StatusBadRequest
	}
	return reply
}

// writeReply sends a reply, whose body follows any earlier parts.
func writeReply(w http.ResponseWriter, reply *resume.Reply, parts ...[]byte) {
	maps.Copy(w.Header(), endToEnd(reply.Header))
	if reply.Status == http.StatusServiceUnavailable {
		// A load balancer moves only new connections, so a client that kept this one would be refused again.
		w.Header().Set("Connection", "close")
	}
	parts, length := append(parts, reply.Body), 0
	for _, part := range parts {
		length += len(part)
	}
	if length > 0 {
		w.Header().Set("Content-Length", strconv.Itoa(length))
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(stallLimit)) // a failure shows in the write
	w.WriteHeader(reply.Status)
	for _, part := range parts {
		_, _ = w.Write(part) // a client that has left needs no answer
	}
}
