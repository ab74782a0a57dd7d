package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
)

// changeTimeout is how long a change may take, an expiry and a leader's failure included.
const changeTimeout = 20 * time.Second

// churn has names change hands, half by a release and half by an expiry, under one watcher of all names.
type churn struct {
	dir     *etcd.Directory
	cancel  context.CancelFunc
	changes sync.WaitGroup

	mu       sync.Mutex
	awaited  map[string]chan directory.Change
	claims   []time.Duration // from the call to the watcher
	expiries []time.Duration // from the end of Remaining to the watcher
	err      error           // the first
}

func startChurn(ctx context.Context, config etcd.Config, perSecond int) (*churn, error) {
	dir, err := etcd.Open(config)
	if err != nil {
		return nil, err
	}
	c := &churn{dir: dir, awaited: map[string]chan directory.Change{}}
	go dir.Watch(ctx, "", c.observe)
	running, cancel := context.WithCancel(ctx)
	c.cancel = cancel
	if perSecond == 0 {
		return c, nil
	}
	c.changes.Go(func() {
		ticks := time.Tick(time.Second / time.Duration(perSecond))
		for n := 0; running.Err() == nil; n++ {
			<-ticks
			c.changes.Go(func() {
				if err := c.change(ctx, fmt.Sprint("churn/", n), n%2 == 0); err != nil {
					c.note(func() { c.err = err })
				}
			})
		}
	})
	return c, nil
}

func (c *churn) note(update func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	update()
}

func (c *churn) observe(changes []directory.Change) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, change := range changes {
		select {
		case c.awaited[change.Name] <- change:
		default:
		}
	}
}

func (c *churn) change(ctx context.Context, name string, crash bool) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	seen := make(chan directory.Change, 2)
	c.note(func() { c.awaited[name] = seen })
	defer c.note(func() { delete(c.awaited, name) })
	await := func(gone bool) error {
		select {
		case change := <-seen:
			if change.Gone != gone {
				return fmt.Errorf("the watcher saw the changes of %s out of order", name)
			}
			return nil
		case <-ctx.Done():
			return fmt.Errorf("the watcher missed a change of %s", name)
		}
	}

	began := time.Now()
	lease, err := c.dir.Claim(ctx, record(name))
	if err != nil {
		return err
	}
	if err := await(false); err != nil {
		return err
	}
	c.note(func() { c.claims = append(c.claims, time.Since(began)) })
	if !crash {
		return errors.Join(lease.Release(ctx), await(true))
	}
	lease.Abandon()
	end := time.Now().Add(lease.Remaining())
	if err := await(true); err != nil {
		return err
	}
	if lease.Remaining() > 0 {
		return fmt.Errorf("%s was freed before its lease had run out", name)
	}
	c.note(func() { c.expiries = append(c.expiries, time.Since(end)) })
	return nil
}

// stop waits for the changes under way, and sums them all up.
func (c *churn) stop() (string, error) {
	c.cancel()
	c.changes.Wait()
	return fmt.Sprintf("claim to watcher: %s\nend of an abandoned lease to watcher: %s", spread(c.claims), spread(c.expiries)), c.err
}

func spread(times []time.Duration) string {
	if len(times) == 0 {
		return "none"
	}
	slices.Sort(times)
	at := func(percent int) time.Duration { return times[(len(times)-1)*percent/100].Round(time.Millisecond) }
	return fmt.Sprintf("%d, p50 %v, p99 %v, max %v", len(times), at(50), at(99), at(100))
}
