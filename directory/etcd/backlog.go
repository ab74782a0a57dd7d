package etcd

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// This file joins the responses that arrive while a watch's caller is busy. One that paid for each
// call of apply would fall ever further behind when a zone returns, and act on a view of long ago.

// maxJoined bounds the responses that are read ahead. Joining also stops at so many events, which keeps a call of apply short.
const maxJoined = 512

// received is the result of one Recv.
type received struct {
	news *pb.WatchResponse
	err  error
}

// joins reports whether the response says nothing but its events and its revision.
func (r received) joins() bool { return r.err == nil && !r.news.Canceled && !r.news.Created }

// backlog reads a stream ahead.
type backlog struct {
	arrived chan received
	held    *received // taken from arrived, and not joined
}

// readAhead calls receive until that fails or ctx ends.
func readAhead(ctx context.Context, receive func() (*pb.WatchResponse, error)) *backlog {
	b := &backlog{arrived: make(chan received, maxJoined)}
	go func() {
		for r := (received{}); r.err == nil; {
			r.news, r.err = receive()
			select {
			case b.arrived <- r:
			case <-ctx.Done():
				return
			}
		}
	}()
	return b
}

// next waits for a response, and returns it with the events of those behind it.
func (b *backlog) next(ctx context.Context) (*pb.WatchResponse, error) {
	var first received
	if b.held != nil {
		first, b.held = *b.held, nil
	} else {
		select {
		case first = <-b.arrived:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	for first.joins() && len(b.arrived) > 0 && len(first.news.Events) < maxJoined {
		later := <-b.arrived
		if !later.joins() {
			b.held = &later
			break
		}
		first.news.Events, first.news.Header = append(first.news.Events, later.news.Events...), later.news.Header
	}
	return first.news, first.err
}
