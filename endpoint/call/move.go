package call

import (
	"context"
	"errors"
	"fmt"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint"
)

// This file is the old holder's side of a move. notice.go has the protocol.

// Move gives up the name, hands the service's state and recent replies to the next process that
// serves it, and stops the server. It first lets running calls end, while new ones wait. If no spare
// is waiting, they wait until one has started.
//
// If ctx ends or Snapshot fails before the name is given up, the server goes on. If ctx ends after, or
// the process freezes past its lease, the move counts as a crash. Endpoint().Err tells which.
func (s *Server) Move(ctx context.Context) error {
	if err := s.move(ctx); err != nil {
		return fmt.Errorf("move %s: %w", s.self.Name(), err)
	}
	return nil
}

func (s *Server) move(ctx context.Context) error {
	if !s.moving.TryLock() {
		return errors.New("it is moving already")
	}
	defer s.moving.Unlock()
	if err := s.self.Err(); err != nil {
		return err
	}
	if err := s.seats.Acquire(ctx, maxRunning); err != nil {
		return err
	}
	messages, err := s.snapshot()
	var notice directory.Lease
	if err == nil {
		notice, err = s.postNotice(ctx)
	}
	if err != nil {
		s.seats.Release(maxRunning)
		return err
	}
	s.self.Release(ctx)
	return s.offer(ctx, notice, messages)
}

func (s *Server) snapshot() ([][]byte, error) {
	state, err := s.service.Snapshot()
	if err != nil {
		return nil, err
	}
	return pack(state, s.ledger.history())
}

// offer has the only copy of the state, so it tries for as long as the notice stands.
func (s *Server) offer(ctx context.Context, notice directory.Lease, messages [][]byte) error {
	standing, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() {
		select {
		case <-notice.Lost():
			end(directory.ErrLost)
		case <-standing.Done():
		}
	}()
	var claimErr error
	for again := true; again; again = sleep(standing, pollEvery) {
		var giver *endpoint.Endpoint
		if giver, claimErr = endpoint.Claim(standing, string(notice.Record().Meta), s.config); claimErr != nil {
			continue
		}
		if s.awaitTaker(standing, giver, messages) {
			withdraw(ctx, notice)
			giver.Release(ctx)
			return nil
		}
		giver.Release(standing)
	}
	err := errors.Join(context.Cause(standing), claimErr)
	withdraw(ctx, notice)
	return fmt.Errorf("no process said that it took the state: %w", err)
}

// awaitTaker reports whether a holder of the name restored the state before the giver or ctx ended.
func (s *Server) awaitTaker(ctx context.Context, giver *endpoint.Endpoint, messages [][]byte) bool {
	for {
		link, err := giver.Accept(ctx)
		if err != nil {
			return false
		}
		if link.PeerName() == s.self.Name() && give(ctx, link, messages) == nil {
			return true
		}
		link.Close()
	}
}

func give(ctx context.Context, link *endpoint.Link, messages [][]byte) error {
	for _, message := range messages {
		if err := link.Send(ctx, message); err != nil {
			return err
		}
	}
	_, err := link.Receive(ctx)
	return err
}
