package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
)

const (
	// joinsAtOnce is the number of holders that are starting at any one time.
	joinsAtOnce = 200
	// sampleInterval is the precision of the least time left.
	sampleInterval = 10 * time.Millisecond
	// metaBytes is about the size of a stage's description.
	metaBytes = 130
)

// fleet is the holders that should keep their names throughout.
type fleet struct {
	leases []directory.Lease

	mu    sync.Mutex
	least []time.Duration // by holder
}

type verdict struct {
	Lost, Interrupted int
	Waiting           int // have their names, but no time left just now
	Least             time.Duration
}

func (v verdict) String() string {
	return fmt.Sprintf("%d lost, %d interrupted, least time left %v", v.Lost, v.Interrupted, v.Least.Round(time.Millisecond))
}

func record(name string) directory.Record {
	return directory.Record{Name: name, Address: "10.0.0.1:40000", Meta: make([]byte, metaBytes)}
}

// join claims a name through a client of its own.
func join(ctx context.Context, config etcd.Config, name string) (directory.Lease, error) {
	dir, err := etcd.Open(config)
	if err != nil {
		return nil, err
	}
	return dir.Claim(ctx, record(name))
}

func startFleet(ctx context.Context, config etcd.Config, size int) (*fleet, error) {
	f := &fleet{leases: make([]directory.Lease, size), least: make([]time.Duration, size)}
	joining, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var joins sync.WaitGroup
	for first := range joinsAtOnce {
		joins.Go(func() {
			for i := first; i < size && joining.Err() == nil; i += joinsAtOnce {
				var err error
				if f.leases[i], err = join(joining, config, fmt.Sprint("steady/", os.Getpid(), "/", i)); err != nil {
					fail(err)
				}
				f.least[i] = directory.DefaultLease
			}
		})
	}
	joins.Wait()
	if err := context.Cause(joining); err != nil {
		return nil, err
	}
	go func() {
		for pause(ctx, sampleInterval) == nil {
			f.sample()
		}
	}()
	return f, nil
}

func (f *fleet) sample() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, lease := range f.leases {
		f.least[i] = min(f.least[i], lease.Remaining())
	}
}

func (f *fleet) verdict() verdict {
	f.mu.Lock()
	defer f.mu.Unlock()
	v := verdict{Least: directory.DefaultLease}
	for i, lease := range f.leases {
		v.Least = min(v.Least, f.least[i])
		select {
		case <-lease.Lost():
			v.Lost++
		default:
			if f.least[i] == 0 {
				v.Interrupted++
			}
			if lease.Remaining() == 0 {
				v.Waiting++
			}
		}
	}
	return v
}
