package call

import (
	"context"
	"errors"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint"
)

// This file is the new holder's side of a move. notice.go has the protocol.

// lookEvery is how often a server asks the directory about a peer that it does not hear.
const lookEvery = time.Second

// takeOver restores the service and the ledger from the last holder's offer, or from nothing.
func (s *Server) takeOver(ctx context.Context) error {
	if _, err := s.config.Directory.Lookup(ctx, s.noticeName()); !errors.Is(err, directory.ErrNotFound) {
		if err := s.followNotice(ctx); err != nil {
			return err
		}
	}
	if s.ledger == nil {
		if err := s.restore(&handover{}); err != nil {
			return err
		}
	}
	// After a pause, the endpoint may not know yet that it has been replaced.
	if err := s.checkHolder(ctx, s.self.Name(), s.self.Epoch()); errors.Is(err, directory.ErrLost) {
		return err
	}
	return s.self.Err()
}

func (s *Server) restore(h *handover) error {
	s.ledger = newLedger(h.History)
	return s.service.Restore(h.State)
}

// followNotice takes what is on offer, and returns once the notice has gone.
func (s *Server) followNotice(ctx context.Context) error {
	standing, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	gone := make(chan error, 1)
	go func() {
		gone <- s.awaitNoNotice(standing)
		end()
	}()
	// The old holder lets the state go on our word. So ctx can end the start only until we give it.
	ignoreCtx, promised := context.AfterFunc(ctx, end), false
	promise := func() bool {
		promised = promised || ctx.Err() == nil && ignoreCtx()
		return promised
	}
	for again := true; again; again = sleep(standing, pollEvery) {
		if err := s.fetch(standing, promise); err != nil {
			return err
		}
	}
	return <-gone
}

// fetch is one try to restore the state and say so. It returns only errors that another try cannot mend.
func (s *Server) fetch(ctx context.Context, promise func() bool) error {
	link := s.dialGiver(ctx)
	if link == nil {
		return nil
	}
	defer link.Close()
	stream := &messageReader{ctx: ctx, link: link}
	h, err := unpack(stream)
	if cut := stream.failure != nil; cut {
		return nil
	}
	if err == nil && s.ledger == nil {
		err = s.restore(h)
	}
	// A spare that has lost the directory meanwhile would soon lose its name, and with it the only copy.
	if err == nil && s.checkHolder(ctx, s.self.Name(), s.self.Epoch()) == nil && promise() && link.Send(ctx, nil) == nil {
		_, _ = link.Receive(ctx) // until the giver or the notice has gone
	}
	return err
}

// dialGiver returns nil if no giver answers within lookEvery.
func (s *Server) dialGiver(ctx context.Context) (link *endpoint.Link) {
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	if notice, err := s.config.Directory.Lookup(ctx, s.noticeName()); err == nil {
		link, _ = s.self.Dial(ctx, string(notice.Meta))
	}
	return link
}
