package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/transport"
)

// This file tells whoever asked for a drain how it ended. From outside, a process that has crashed
// looks like one that has left, so only its own last word counts.

// farewellTime is how long a node that has left waits for those who asked to hear that.
const farewellTime = time.Second

// farewell is a node's last word.
type farewell struct {
	ready  chan struct{} // closed once reason is set
	reason error
	once   sync.Once
	// Each asker holds a read lock until it has heard.
	askers sync.RWMutex
}

// AskToDrain returns once the holder has begun to drain. outcome then gets the holder's last word,
// which is nil if it has finished its work and left. It is closed without one if the connection breaks
// first. ctx bounds the question, and listening the wait for that word.
func AskToDrain(ctx, listening context.Context, via transport.Transport, holder directory.Record) (outcome <-chan error, err error) {
	wire, err := via.Dial(ctx, holder.Address)
	if err == nil {
		if _, err = put(ctx, wire, Question{Instance: holder.Instance, Topic: TopicDrain, Follow: true}); err != nil {
			_ = wire.Close()
		}
	}
	if err != nil {
		return nil, askError(ctx, holder, err)
	}
	word := make(chan error, 1)
	go func() {
		defer close(word)
		defer func() { _ = wire.Close() }()
		defer context.AfterFunc(listening, func() { _ = wire.Close() })()
		switch reply, err := receiveAnswer(wire); {
		case err != nil:
		case reply.Error != "":
			word <- fmt.Errorf("%s: %s", holder.Name, reply.Error)
		default:
			word <- nil
		}
	}()
	return word, nil
}

// answerAtEnd acknowledges a drain, and sends the node's last word when there is one.
func (n *Node) answerAtEnd(wire transport.Conn) {
	defer context.AfterFunc(n.ctx, func() { _ = wire.Close() })()
	if sendAnswer(wire, nil, nil) != nil {
		return
	}
	hungUp := make(chan struct{})
	go func() {
		defer close(hungUp)
		_, _ = wire.Receive()
	}()
	select {
	case <-hungUp:
	case <-n.farewell.ready:
		reason := n.farewell.reason
		if reason == ErrLeft { //nolint:errorlint // one that wraps it says what went wrong
			reason = nil
		}
		if sendAnswer(wire, nil, reason) == nil {
			<-hungUp
		}
	}
}

// ErrDrainTimedOut is the [ErrLeft] of a node that still had work.
var ErrDrainTimedOut error = drainTimedOutError{}

type drainTimedOutError struct{}

func (drainTimedOutError) Error() string        { return "its drain timed out, and what was left has failed" }
func (drainTimedOutError) Is(target error) bool { return errors.Is(ErrLeft, target) }

func (n *Node) sayFarewell(ctx context.Context, reason error) {
	if n.ctx.Err() != nil { // it was stopped before it could leave
		return
	}
	f := &n.farewell
	f.once.Do(func() {
		f.reason = reason
		close(f.ready)
	})
	heard, setHeard := context.WithTimeout(ctx, farewellTime)
	defer setHeard()
	go func() {
		f.askers.Lock()
		defer f.askers.Unlock()
		setHeard()
	}()
	<-heard.Done()
}
