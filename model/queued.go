package model

import (
	"context"
	"errors"
	"time"
)

// ErrBusy refuses a call for which a [QueuedTokenizer] has no time. It says nothing about the input.
var ErrBusy = errors.New("the tokenizer has too much to do")

// QueuedTokenizer is a [Tokenizer] whose calls wait in line, as for another process.
type QueuedTokenizer interface {
	// For returns the same tokenizer, with the same interfaces, for one request's calls. Those fail
	// with the error of ctx if it ends while they wait, and may fail with [ErrBusy].
	For(ctx context.Context, asker Asker) Tokenizer
	// Ready returns nil if the tokenizer is running, and otherwise has it started again. It does not block.
	Ready() error
}

// Asker describes a request to a [QueuedTokenizer].
type Asker struct {
	// Client says who asks. Clients take turns, and each one's calls go by when their requests Arrived.
	Client  string
	Arrived time.Time
	// Accepted means that the request resumes a stream, and so goes before new ones.
	Accepted bool
	// Movable means that the stream can go on at another gateway, so its parser waits only briefly for a restart.
	Movable bool
	// Stranded, if set, reports that no other gateway could take the stream now. Its parser then waits on.
	Stranded func() bool
	// Aside, if set, runs each call's wait, so that the server can let go of what others need meanwhile.
	Aside func(wait func())
}
