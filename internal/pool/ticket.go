package pool

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
)

// This file has a newcomer choose its stage. An engine may take minutes to load, and only then does a stage claim its
// name. Meanwhile a ticket in the directory tells other newcomers of it. It has a lease, so it ends with its process.

// undecided is the stage of a ticket whose process has yet to choose.
const undecided = -1

// ticketMeta wraps the info, so that nothing else that reads the directory takes a ticket for a stage.
type ticketMeta struct {
	Newcomer *roster.Info `json:"newcomer"`
}

func encodeTicket(info roster.Info) []byte {
	meta, _ := json.Marshal(ticketMeta{&info}) // plain fields cannot fail
	return meta
}

// decode reads a node's record or a ticket. Anything else has no info.
func decode(record directory.Record) (info roster.Info, isTicket bool) {
	info, ok := roster.Decode(record)
	if ok {
		return info, false
	}
	var meta ticketMeta
	if json.Unmarshal(record.Meta, &meta) != nil || meta.Newcomer == nil {
		return roster.Info{}, false
	}
	return *meta.Newcomer, true
}

const (
	// A newcomer that cannot choose yet looks again after lookEvery, and lookPerProcess more for each ticket.
	// So the directory's work for a crowd grows only with its size.
	lookEvery, lookPerProcess = 200 * time.Millisecond, 10 * time.Millisecond
	// gatherTime is how long a newcomer waits for others. Unless it knows their zones, it may become a peer that one of them must repeat.
	gatherTime = time.Second
	// lingerTime is how long a ticket outlasts its stage's start. It keeps the order for earlier newcomers that are slower.
	lingerTime     = time.Minute
	releaseTimeout = 2 * time.Second
	remindEvery    = 10 * time.Second
)

// Ticket is a newcomer's place among those that start together.
type Ticket struct {
	// Stage is the one to run. ID goes in the stage's record.
	Stage int
	ID    uint64

	lease directory.Lease
}

// Take returns once it has chosen a stage for a process with some info. That may wait for other newcomers' engines to load.
func Take(ctx context.Context, d directory.Directory, info roster.Info, logger *slog.Logger) (*Ticket, error) {
	for {
		t, err := tryTake(ctx, d, info, logger)
		if !errors.Is(err, directory.ErrLost) {
			return t, err
		}
	}
}

func tryTake(ctx context.Context, d directory.Directory, info roster.Info, logger *slog.Logger) (_ *Ticket, err error) {
	t := &Ticket{ID: rand.Uint64() | 1}
	info.Stage, info.Ticket = undecided, t.ID
	logger.Info("asking the directory which stage is needed most")
	name := fmt.Sprintf("%s/newcomer/%x", info.ModelName, t.ID)
	if t.lease, err = d.Claim(ctx, directory.Record{Name: name, Instance: t.ID, Meta: encodeTicket(info)}); err != nil {
		return nil, fmt.Errorf("choose a stage: %w", err)
	}
	if t.Stage, err = t.choose(ctx, d, info, logger); err == nil {
		info.Stage = t.Stage
		err = t.lease.SetMeta(ctx, encodeTicket(info))
	}
	if err != nil {
		t.release()
		return nil, fmt.Errorf("choose a stage: %w", err)
	}
	logger.Info("chose the stage that is needed most", "stage", t.Stage)
	return t, nil
}

func (t *Ticket) choose(ctx context.Context, d directory.Directory, info roster.Info, logger *slog.Logger) (int, error) {
	began := time.Now()
	for remindAt := began.Add(remindEvery); ; {
		pause, gathered := lookEvery, time.Since(began) >= gatherTime
		v, err := Read(ctx, d, info)
		if err == nil {
			if stage, ok := v.choose(t.ID, gathered); ok {
				return stage, nil
			}
			pause = max(pause+lookPerProcess*time.Duration(len(v.tickets)), gatherTime-time.Since(began))
			err = errors.New("some stage's first engine is still loading, so its cost is unknown")
		}
		if time.Now().After(remindAt) {
			remindAt = time.Now().Add(remindEvery)
			logger.Info("waiting to choose a stage", "cause", err)
		}
		select {
		case <-time.After(pause):
		case <-t.lease.Lost():
			return 0, directory.ErrLost
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

// Linger follows the stage's start, or its failure. It gives the ticket up after a while, or once the process has ended.
func (t *Ticket) Linger(ended <-chan struct{}) {
	select {
	case <-time.After(lingerTime):
	case <-ended:
	}
	t.release()
}

func (t *Ticket) release() {
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	_ = t.lease.Release(ctx) // or else it expires
}
