package call

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint"
)

// A leaving holder cannot choose its successor, since any spare may claim the name first. So it posts a
// notice in the directory, where every new holder looks. The notice gives the name under which the old
// holder, on the port that it has just freed, offers its state:
//
//	old holder                                  new holder
//	posts the notice, and releases the name     claims the name, and reads the notice
//	sends the handover, then an empty message -->
//	                                        <-- an empty message, once it has restored the state
//	closes, and offers it to no other         --> serves
const noticeSuffix = "/handover"

const (
	postEvery = 20 * time.Millisecond
	// lookEvery is how often a new holder checks that an offer which it cannot reach still stands.
	lookEvery = time.Second
)

var errNoNotice = errors.New("no state is on offer")

type handover struct {
	Version int
	State   []byte
	History history
}

// Move gives up the name, hands the service's state and recent replies to the next process that
// serves it, and stops the server. It first lets running calls end, while new ones wait. If no spare
// is waiting, they wait until one has started.
//
// If ctx ends or Snapshot fails before the name is given up, the server goes on. If ctx ends after,
// the move counts as a crash. Endpoint().Err tells which.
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
	data, err := s.pack()
	var notice directory.Lease
	if err == nil {
		notice, err = s.postNotice(ctx)
	}
	if err != nil {
		s.seats.Release(maxRunning)
		return err
	}
	defer withdraw(ctx, notice)
	s.self.Release(ctx)
	return s.offer(ctx, string(notice.Record().Meta), data)
}

func (s *Server) offer(ctx context.Context, giverName string, data []byte) error {
	giver, err := endpoint.Claim(ctx, giverName, s.config)
	if err != nil {
		return err
	}
	defer giver.Release(ctx)
	for {
		link, err := giver.Accept(ctx)
		if err != nil {
			return fmt.Errorf("no process took the state: %w", err)
		}
		taken := link.PeerName() == s.self.Name() && give(ctx, link, data) == nil
		link.Close()
		if taken {
			return nil
		}
	}
}

func (s *Server) pack() ([]byte, error) {
	state, err := s.service.Snapshot()
	if err != nil {
		return nil, err
	}
	if len(state) > MaxState {
		return nil, fmt.Errorf("a state of %d bytes exceeds the limit of %d", len(state), MaxState)
	}
	var data bytes.Buffer
	err = gob.NewEncoder(&data).Encode(handover{version, state, s.ledger.history()})
	return data.Bytes(), err
}

// postNotice checks the server's own name afterwards. Then every later holder sees the notice, so none
// can have served between this one and the one that takes the state.
func (s *Server) postNotice(ctx context.Context) (directory.Lease, error) {
	name := s.self.Name() + noticeSuffix
	record := directory.Record{Name: name, Meta: fmt.Appendf(nil, "%s/%v", name, s.self.Epoch())}
	notice, err := s.config.Directory.Claim(ctx, record)
	for errors.Is(err, directory.ErrHeld) && ctx.Err() == nil { // the last holder's is about to go
		time.Sleep(postEvery)
		notice, err = s.config.Directory.Claim(ctx, record)
	}
	if err != nil {
		return nil, err
	}
	holder, err := s.config.Directory.Lookup(ctx, s.self.Name())
	if errors.Is(err, directory.ErrNotFound) || err == nil && holder.Epoch != s.self.Epoch() {
		err = directory.ErrLost
	}
	if err != nil {
		withdraw(ctx, notice)
		return nil, err
	}
	return notice, nil
}

func withdraw(ctx context.Context, notice directory.Lease) {
	_ = notice.Release(ctx) // or else its lease runs out
}

func give(ctx context.Context, link *endpoint.Link, data []byte) error {
	for chunk := range slices.Chunk(data, endpoint.MaxMessage) {
		if err := link.Send(ctx, chunk); err != nil {
			return err
		}
	}
	if err := link.Send(ctx, nil); err != nil {
		return err
	}
	_, err := link.Receive(ctx)
	return err
}

// takeOver restores the service and the ledger from the last holder's offer, or from nothing.
func (s *Server) takeOver(ctx context.Context) error {
	link, data, err := s.fetch(ctx)
	if errors.Is(err, errNoNotice) {
		s.ledger = newLedger(history{})
		return s.service.Restore(nil)
	}
	if err != nil {
		return err
	}
	defer link.Close()
	var h handover
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&h); err != nil {
		return err
	}
	if h.Version != version {
		return fmt.Errorf("its last holder's calls are of version %d, not %d", h.Version, version)
	}
	if h.State == nil {
		h.State = []byte{} // nil would mean a crash
	}
	s.ledger = newLedger(h.History)
	if err := s.service.Restore(h.State); err != nil {
		return err
	}
	// If we served before the offer is withdrawn, and crashed, the next holder would get a stale state.
	if err = link.Send(ctx, nil); err == nil {
		_, err = link.Receive(ctx)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, endpoint.ErrFenced) {
		return nil
	}
	return err
}

// fetch reads the offer. It returns errNoNotice once there is none.
func (s *Server) fetch(ctx context.Context) (*endpoint.Link, []byte, error) {
	for s.self.Err() == nil && ctx.Err() == nil {
		link, err := s.dialGiver(ctx)
		if errors.Is(err, errNoNotice) {
			return nil, nil, err
		}
		if err != nil {
			continue
		}
		if data, err := receiveAll(ctx, link); err == nil {
			return link, data, nil
		}
		link.Close()
	}
	return nil, nil, errors.Join(s.self.Err(), ctx.Err())
}

// dialGiver takes lookEvery to fail, unless there is no notice.
func (s *Server) dialGiver(ctx context.Context) (*endpoint.Link, error) {
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	notice, err := s.config.Directory.Lookup(ctx, s.self.Name()+noticeSuffix)
	if errors.Is(err, directory.ErrNotFound) {
		return nil, errNoNotice
	}
	if err != nil {
		<-ctx.Done()
		return nil, err
	}
	return s.self.Dial(ctx, string(notice.Meta))
}

func receiveAll(ctx context.Context, link *endpoint.Link) ([]byte, error) {
	var chunks [][]byte
	for {
		chunk, err := link.Receive(ctx)
		if err != nil {
			return nil, err
		}
		if len(chunk) == 0 {
			return slices.Concat(chunks...), nil
		}
		chunks = append(chunks, chunk)
	}
}
