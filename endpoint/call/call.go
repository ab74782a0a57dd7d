// Package call sends calls to a name, and follows the name from one process to the next.
//
// A [Server] holds a name and answers its calls. Each call has an id, and a server that still has the
// reply for an id repeats it and runs nothing. [Server.Move] hands the service's state and those
// replies to the name's next holder, so callers only wait a moment, and no call runs twice.
//
// A crash takes both with it. Calls that the lost holder may have run then fail with [ErrUnknown]. If
// the caller sends one again, the next holder's service sees the same id, and can look it up in
// whatever it has saved.
//
// Calls travel on [endpoint.Link]s, so no reply is taken from a holder that has been replaced.
//
// During a move, the state is the old holder's until a spare has restored it and said so. It is lost only if the
// process that has it crashes, or loses its lease. If a spare stops, freezes or fails to restore it, that spare's
// [Serve] fails, and the next one gets the state.
package call

import (
	"context"
	"errors"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint"
)

// Limits on sizes, in bytes.
const (
	MaxID = 128
	// MaxBody is for a request, a reply or the text of an error.
	MaxBody = endpoint.MaxMessage - 1024
	// MaxState is for what [Service.Snapshot] returns.
	MaxState = 512 << 20
)

// ErrUnknown means that a call may have run, or may still run. After any other error, except a
// [ServiceError], the service has not seen it.
var ErrUnknown = errors.New("the call's outcome is unknown")

// ErrReusedID means that the holder has a call with the same id and another body.
var ErrReusedID = errors.New("the id belongs to a different call")

// ServiceError is the text of an error that [Service.Handle] returned.
type ServiceError string

func (e ServiceError) Error() string { return string(e) }

// Request is a call as its service sees it.
type Request struct {
	ID   string
	Body []byte
	// From is the caller's name.
	From string
	// Epoch is the server's. Store it with each write to a database, and have older ones refused there:
	// a holder that wakes from a long pause may run a call before it learns that it was replaced.
	Epoch directory.Epoch
}

// Service is what a server runs.
type Service interface {
	// Restore is called once the server has its name, and before any call. The state is the last
	// holder's snapshot, or nil if none was handed over: at the first start, or after a crash.
	Restore(state []byte) error
	// Handle answers a call. Up to 1,024 run at once. ctx ends when the server stops, and not when the
	// caller gives up, since it may come back for the reply.
	Handle(ctx context.Context, request Request) ([]byte, error)
	// Snapshot returns the state for the next holder. No call runs meanwhile.
	Snapshot() ([]byte, error)
}
