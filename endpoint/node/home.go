package node

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
)

// This file ties a node to its cluster's directory, also when that has been replaced.

// topicNewHome has a directory's location as its argument.
const topicNewHome = "new-home"

// maxTold is how many nodes BringAlong calls at once.
const maxTold = 64

var errOtherCluster = errors.New("this process has another directory")

// home is a directory's client that knows which cluster it is of. Package etcd documents the methods.
type home interface {
	Location() string
	LeaseLength() time.Duration
	SharesCluster(location string, incarnation uint64) bool
	MayReplace(ctx context.Context, location string) bool
	Follow(ctx context.Context, location string) error
	Note() string
	Recall(exited []uint64, notes []string)
}

// homeOf returns nil for a directory that is none, and wraps none.
func homeOf(d directory.Directory) home {
	found, _ := unwrap(d).(home)
	return found
}

func unwrap(d directory.Directory) directory.Directory {
	if wrapper, ok := d.(interface{ Unwrap() directory.Directory }); ok {
		return unwrap(wrapper.Unwrap())
	}
	return d
}

// BringAlong tells the holders of a directory at another location of this node's, for as long as that waits for
// a fleet. The caller must know that an operator has moved this node from the one to the other.
func (n *Node) BringAlong(from string, holders []directory.Record) {
	began := time.Now()
	for wait := reclaimEvery; len(holders) > 0 && n.home != nil && n.home.MayReplace(n.ctx, from); wait = min(2*wait, maxGuestWait) {
		var renewed bool
		holders, renewed = n.tellOfHome(holders)
		// A lease may outlast its directory for the first rounds. After that, it shows that the directory was not replaced.
		if renewed && time.Since(began) > n.home.LeaseLength() || !n.sleep(n.ctx, wait) {
			return
		}
	}
}

// tellOfHome returns the holders that have not followed, and whether one says that its own directory renews it.
func (n *Node) tellOfHome(holders []directory.Record) (left []directory.Record, renewed bool) {
	var mu sync.Mutex
	for batch := range slices.Chunk(holders, maxTold) {
		var telling sync.WaitGroup
		for _, holder := range batch {
			telling.Go(func() {
				ctx, cancel := context.WithTimeout(n.ctx, askTimeout)
				defer cancel()
				if _, err := Ask(ctx, n.config.Transport, holder, topicNewHome, n.home.Location()); err != nil {
					mu.Lock()
					defer mu.Unlock()
					left, renewed = append(left, holder), renewed || strings.HasSuffix(err.Error(), errOtherCluster.Error())
				}
			})
		}
		telling.Wait()
	}
	return left, renewed
}

// followHome refuses while the node's own directory renews its lease.
func (n *Node) followHome(location string) error {
	if stats := n.Stats(); n.home == nil || stats.LeaseLeft > 0 && stats.OnJuryFor == 0 {
		return errOtherCluster
	}
	return n.home.Follow(n.ctx, location)
}
