package endpoint

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/internal/sys/clock"
)

// MaxMessage is the largest message that a link carries.
const MaxMessage = 1 << 20

const (
	// window is the bytes that a peer may send ahead of Receive, each message counted as overhead larger.
	window   = 4 << 20
	overhead = 64
	// doubtEvery is how often a waiting call checks that the peer still holds its name.
	doubtEvery = 250 * time.Millisecond
	// lingerEvery is the same for a link that this side has closed, and the peer has not.
	lingerEvery = 2 * time.Second
)

// The first byte of each message of a session.
const (
	kindCredit  = iota // then 4 bytes: how much more the peer may send. Each side opens with one.
	kindMessage        // then the user's bytes
	kindEnd            // the sender has closed its side
)

// Link is a fenced, ordered connection between two holders. It is safe for concurrent use.
type Link struct {
	endpoint *Endpoint
	peer     link.Identity

	// Guarded by the node's lock.
	session      *link.Session
	inbox        [][]byte
	credit, owed int
	buffered     int
	unreceived   fifo.Queue[int] // what each message cost whose credit has not come back
	received     uint64          // the messages before those
	dialed       bool
	confirmed    bool // the dialer's Dial has succeeded
	peerClosed   bool
	err          error
	changed      chan struct{} // closed at the next change; nil if nobody waits
}

func (e *Endpoint) newLink(s *link.Session) *Link {
	l := &Link{endpoint: e, session: s, peer: s.Peer().Identity, owed: window}
	s.User = l
	l.sendCredit()
	return l
}

// PeerName returns the name of the other side.
func (l *Link) PeerName() string { return l.peer.Name }

// PeerEpoch returns the epoch under which the other side holds its name.
func (l *Link) PeerEpoch() directory.Epoch { return l.peer.Epoch }

// Send queues a message, and waits only while the peer is 4 MiB behind. A nil error does not mean
// that the peer got it.
func (l *Link) Send(ctx context.Context, message []byte) error {
	if len(message) > MaxMessage {
		return fmt.Errorf("a message of %d bytes exceeds the limit of %d", len(message), MaxMessage)
	}
	closed := false
	err := l.await(ctx, func(clock.Time) bool {
		if closed = l.peerClosed; closed || l.credit < len(message)+overhead {
			return closed
		}
		if l.owed > 0 { // it shares the message's packet
			l.sendCredit()
		}
		l.credit -= len(message) + overhead
		l.unreceived.Push(len(message) + overhead)
		l.session.Send([]byte{kindMessage}, message)
		return true
	})
	if closed {
		return io.ErrClosedPipe
	}
	return err
}

// Received counts the messages that the peer's Receive is known to have returned. It may lag.
func (l *Link) Received() (count uint64) {
	l.endpoint.node.Inspect(func(clock.Time) { count = l.received })
	return count
}

// Receive returns the next message, at a moment when the peer's name is certain to have no newer
// epoch. After the last message of a peer that closed the link, it returns io.EOF.
func (l *Link) Receive(ctx context.Context) (message []byte, err error) {
	finished, waited := false, false
	err = l.await(ctx, func(now clock.Time) bool {
		if finished = len(l.inbox) == 0 && l.peerClosed; finished {
			l.session.Close()
			l.end(io.EOF)
			return true
		}
		if len(l.inbox) == 0 || !l.session.Proven(now) {
			if waited && l.owed > 0 { // so that an idle link's peer learns what was received
				l.sendCredit()
			}
			waited = true
			return false
		}
		message, l.inbox[0] = l.inbox[0], nil
		l.inbox, l.buffered = l.inbox[1:], l.buffered-len(message)-overhead
		if l.owed += len(message) + overhead; l.owed >= window/4 {
			l.sendCredit()
		}
		return true
	})
	if finished {
		return nil, io.EOF
	}
	return message, err
}

// Close ends this side. The peer can still receive what was sent, while this endpoint holds its name.
func (l *Link) Close() {
	l.endpoint.node.Do(func(clock.Time) {
		if l.peerClosed {
			l.session.Close()
		} else if l.err == nil {
			l.session.Send([]byte{kindEnd}, nil) // the session stays, to prove our lease for what is unread
			time.AfterFunc(lingerEvery, l.linger)
		}
		l.end(ErrClosed)
	})
}

// linger ends the session of a closed link if its peer vanishes, since no call is left to notice that.
func (l *Link) linger() {
	ended, settled := true, false
	l.endpoint.node.Do(func(clock.Time) { ended, settled = l.session.Ended(), l.session.Settled() })
	if ended {
		return
	}
	if !settled {
		l.checkPeer(context.Background())
	}
	time.AfterFunc(lingerEvery, l.linger)
}

func (l *Link) abort(err error) {
	l.endpoint.node.Do(func(clock.Time) {
		l.session.Close()
		l.end(err)
	})
}

// confirm reports whether a dialed link has been answered. If so it sends a second message, which tells
// the peer that this side will not give the link up.
func (l *Link) confirm() bool {
	l.confirmed = l.credit > 0
	if l.confirmed {
		l.sendCredit()
	}
	return l.confirmed
}

func (l *Link) sendCredit() {
	l.session.Send(binary.LittleEndian.AppendUint32([]byte{kindCredit}, uint32(l.owed)), nil)
	l.owed = 0
}

// takeCredit relies on the peer to give credit back for whole messages, in their order.
func (l *Link) takeCredit(credit int) {
	l.credit += credit
	for ; credit > 0 && l.unreceived.Len() > 0; l.received++ {
		credit -= l.unreceived.Pop()
	}
}

func (l *Link) take(message []byte) error {
	switch {
	case len(message) == 5 && message[0] == kindCredit:
		l.takeCredit(int(binary.LittleEndian.Uint32(message[1:])))
	case len(message) == 1 && message[0] == kindEnd:
		if l.peerClosed = true; l.err != nil {
			l.session.Close()
		}
	case len(message) == 0 || message[0] != kindMessage || l.buffered > window:
		return codec.ErrMalformed
	case l.err == nil:
		l.inbox, l.buffered = append(l.inbox, slices.Clone(message[1:])), l.buffered+len(message)-1+overhead
	}
	l.notify()
	return nil
}

func (l *Link) end(err error) {
	if l.err == nil {
		if l.err = err; l.peerClosed && len(l.inbox) == 0 && !errors.Is(err, ErrClosed) {
			l.err = io.EOF // it had said all that it meant to
		}
		l.inbox = nil
		l.notify()
	}
}

func (l *Link) notify() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

// await calls try under the lock until it succeeds or the link ends.
func (l *Link) await(ctx context.Context, try func(now clock.Time) bool) error {
	for doubted := false; ; {
		var err error
		var changed chan struct{}
		proven := true
		if !l.endpoint.node.Do(func(now clock.Time) {
			if err = l.err; err != nil || try(now) {
				return
			}
			if l.changed == nil {
				l.changed = make(chan struct{})
			}
			changed, proven = l.changed, l.session.Proven(now)
		}) {
			return l.endpoint.Err()
		}
		if changed == nil {
			return err
		}
		wait := doubtEvery
		if !proven && !doubted {
			wait = redialEvery / 10 // a proof has been asked for, and its arrival changes nothing here
		} else if !proven {
			l.checkPeer(ctx)
		}
		doubted = !proven
		select {
		case <-changed:
		case <-time.After(wait):
		case <-l.endpoint.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// checkPeer ends the link if the directory says that its epoch is over.
func (l *Link) checkPeer(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, doubtEvery)
	defer cancel()
	holder, err := l.endpoint.directory.Lookup(ctx, l.peer.Name)
	if errors.Is(err, directory.ErrNotFound) || err == nil && holder.Epoch != l.peer.Epoch {
		l.abort(ErrFenced)
	}
}
