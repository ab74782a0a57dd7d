package call

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"fernhollow.example/baton/directory"
)

// A leaving holder cannot choose its successor, since any spare may claim the name first. So it posts a
// notice in the directory, where every new holder looks. The notice gives the name under which the old
// holder, on the port that it has just freed, offers its state:
//
//	old holder                                  new holder
//	posts the notice, and releases the name     claims the name, and reads the notice
//	sends the handover                      -->
//	                                        <-- an empty message, once it has restored the state
//	withdraws the notice                        sees that the notice has gone, and serves
//
// The notice's end is the one point of commitment. While it stands nobody serves, so the state on offer
// is the newest, and may go to one spare after another. Once it has gone, the state is offered no more.

const (
	noticeSuffix = "/handover"
	maxName      = 256 // the directory's limit
	pollEvery    = 10 * time.Millisecond
)

func (s *Server) noticeName() string {
	if name := s.self.Name() + noticeSuffix; len(name) <= maxName {
		return name
	}
	return fmt.Sprintf("%x%s", sha256.Sum256([]byte(s.self.Name())), noticeSuffix)
}

// postNotice checks the server's own name afterwards. Then every later holder sees the notice, so none
// can have served between this one and the one that takes the state.
func (s *Server) postNotice(ctx context.Context) (directory.Lease, error) {
	record := directory.Record{Name: s.noticeName(), Meta: []byte("handover/" + rand.Text())}
	notice, err := s.config.Directory.Claim(ctx, record)
	for errors.Is(err, directory.ErrHeld) && sleep(ctx, pollEvery) { // by a replaced holder, and not for long
		notice, err = s.config.Directory.Claim(ctx, record)
	}
	if err != nil {
		return nil, err
	}
	if err := errors.Join(s.checkHolder(ctx, s.self.Name(), s.self.Epoch()), ctx.Err()); err != nil {
		withdraw(ctx, notice)
		return nil, err
	}
	return notice, nil
}

// checkHolder returns directory.ErrLost if an epoch of a name is over.
func (s *Server) checkHolder(ctx context.Context, name string, epoch directory.Epoch) error {
	holder, err := s.config.Directory.Lookup(ctx, name)
	if errors.Is(err, directory.ErrNotFound) || err == nil && holder.Epoch != epoch {
		return directory.ErrLost
	}
	return err
}

func withdraw(ctx context.Context, notice directory.Lease) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), directory.DefaultLease)
	defer cancel()
	_ = notice.Release(ctx) // or else its lease runs out
}

// awaitNoNotice returns nil once the notice has gone, or an error if the server or ctx ends first.
func (s *Server) awaitNoNotice(ctx context.Context) error {
	for {
		if _, err := s.config.Directory.Lookup(ctx, s.noticeName()); errors.Is(err, directory.ErrNotFound) {
			return nil
		}
		// A directory may have no reaper. Only a claim then removes a dead holder's notice.
		if free, err := s.config.Directory.Claim(ctx, directory.Record{Name: s.noticeName()}); err == nil {
			withdraw(ctx, free)
			return nil
		}
		if !sleep(ctx, pollEvery) || s.self.Err() != nil {
			return errors.Join(ctx.Err(), s.self.Err())
		}
	}
}

// sleep reports whether ctx outlasted it.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
