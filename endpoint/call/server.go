package call

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint"
)

// maxRunning is how many calls run at once, and how many replies may wait for one client to read them.
// Further calls wait in their links.
const maxRunning = 1024

// Server answers the calls to a name that it holds. It is safe for concurrent use.
type Server struct {
	self    *endpoint.Endpoint
	config  endpoint.Config
	service Service
	ledger  *ledger
	// Each addition to the ledger is made with a seat. A move takes all seats, so that nothing comes after
	// what it hands over.
	seats  *semaphore.Weighted
	moving sync.Mutex
}

// Serve waits for a name to be free, claims it, and takes over what its last holder has handed on. It
// returns once calls are being answered. So a second process that calls Serve is a spare.
//
// ctx bounds only the start. Once the last holder has been told that its state is restored, Serve
// finishes even if ctx ends, since no other process may have that state. To stop then, call Move.
func Serve(ctx context.Context, name string, config endpoint.Config, service Service) (*Server, error) {
	self, err := endpoint.Claim(ctx, name, config)
	if err != nil {
		return nil, err
	}
	s := &Server{self: self, config: config, service: service, seats: semaphore.NewWeighted(maxRunning)}
	if err := s.takeOver(ctx); err != nil {
		self.Release(ctx)
		return nil, fmt.Errorf("take over %s: %w", name, err)
	}
	go s.accept()
	return s, nil
}

// Endpoint returns the name's endpoint, for calls to other names. Its Done and Err tell of the server's
// end, and its Close stops the server as a crash would. Leave Accept to the server.
func (s *Server) Endpoint() *endpoint.Endpoint { return s.self }

func (s *Server) accept() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go s.forgetLostCallers(ctx)
	for {
		link, err := s.self.Accept(ctx)
		if err != nil {
			return
		}
		go s.serve(ctx, link)
	}
}

// forgetLostCallers ends the inherited debts to callers that can never come back for them.
func (s *Server) forgetLostCallers(ctx context.Context) {
	for owed := s.ledger.inherited(); len(owed) > 0; owed = s.ledger.inherited() {
		for to, links := range owed {
			if !sleep(ctx, lookEvery) {
				return
			}
			if errors.Is(s.checkHolder(ctx, to.Name, to.Epoch), directory.ErrLost) {
				for _, link := range links {
					s.ledger.settle(link)
				}
			}
		}
	}
}

// serve answers a client until its link ends. The client sees that end too, so errors go unreported.
func (s *Server) serve(ctx context.Context, link *endpoint.Link) {
	defer link.Close()
	if s.seats.Acquire(ctx, 1) != nil {
		return
	}
	from := caller{link.PeerName(), link.PeerEpoch()}
	id := s.ledger.openLink(from, func() uint64 { return max(link.Received(), 1) - 1 }) // less the welcome
	defer s.ledger.closeLink(id)
	s.seats.Release(1)
	if link.Send(ctx, encode(&welcome{version, id, s.ledger.inherited()[from]}, nil)) != nil {
		return
	}
	var replies errgroup.Group
	replies.SetLimit(maxRunning)
	var sending sync.Mutex // so that the ledger learns the replies' order
	for {
		var r request
		body, err := receive(ctx, link, &r)
		if err == nil && r.isReceipt() {
			s.ledger.settle(r.earlier[0].Link)
			continue
		}
		if err != nil || s.seats.Acquire(ctx, 1) != nil {
			return
		}
		e, isNew := s.ledger.take(id, r, body)
		if isNew {
			go s.run(ctx, e, Request{ID: r.id, Body: body, From: link.PeerName(), Epoch: s.self.Epoch()})
		} else {
			s.seats.Release(1)
		}
		// Apart from the run, so that a client that reads nothing holds no seat.
		replies.Go(func() error {
			o := e.await()
			sending.Lock()
			defer sending.Unlock()
			s.ledger.noteSent(id, r.number)
			return link.Send(ctx, encode(&reply{r.number, o.Ending}, o.Body))
		})
	}
}

func (s *Server) run(ctx context.Context, e *entry, r Request) {
	defer s.seats.Release(1)
	body, err := s.service.Handle(ctx, r)
	if err == nil && len(body) > MaxBody {
		err = fmt.Errorf("a reply of %d bytes exceeds the limit of %d", len(body), MaxBody)
	}
	if err != nil {
		text := err.Error()
		s.ledger.finish(e, outcome{failed, []byte(text[:min(len(text), MaxBody)])})
		return
	}
	s.ledger.finish(e, outcome{answered, slices.Clone(body)})
}

func receive(ctx context.Context, link *endpoint.Link, m message) (body []byte, err error) {
	data, err := link.Receive(ctx)
	if err != nil {
		return nil, err
	}
	return decode(data, m)
}
