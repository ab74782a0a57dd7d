package etcd

import (
	"context"
	"errors"
	"slices"
	"strings"

	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// This file tells this client's cluster from others. A key does not, since clusters may share one.

// Location implements [directory.Clerk].
func (d *Directory) Location() string {
	parts := []string{string(d.keys)}
	for _, member := range d.pool.members {
		parts = append(parts, member.address)
	}
	slices.Sort(parts)
	return strings.Join(parts, ",")
}

// addressesIn returns those of another client's Location, or none if it has another prefix.
func (d *Directory) addressesIn(location string) []string {
	before, after, found := strings.Cut(","+location+",", ","+string(d.keys)+",")
	addresses := strings.FieldsFunc(before+","+after, func(r rune) bool { return r == ',' })
	if !found || slices.ContainsFunc(addresses, func(address string) bool { return checkAddress(address) != nil }) {
		return nil // what is no address is part of a longer prefix
	}
	return addresses
}

// SharesCluster reports whether a client with some Location, and a name of some incarnation, is of this one's cluster.
// It may reach the same members at other addresses, but only their incarnation can show that.
func (d *Directory) SharesCluster(location string, incarnation uint64) bool {
	addresses, known := d.addressesIn(location), d.era.Load()
	if len(addresses) > 0 && known != nil && known.Incarnation == incarnation {
		return true
	}
	return slices.ContainsFunc(d.pool.members, func(member *endpoint) bool { return slices.Contains(addresses, member.address) })
}

// MayReplace reports whether this directory waits for a fleet that it has forgotten, which could be that of another
// Location. It retries through outages until ctx ends.
func (d *Directory) MayReplace(ctx context.Context, location string) bool {
	if len(d.addressesIn(location)) == 0 || d.SharesCluster(location, 0) { // then its nodes come by themselves
		return false
	}
	if _, _, err := d.enter(ctx, 0); err != nil {
		return false
	}
	reply, err := d.pool.txn(ctx, txn.If(txn.Exists(d.keys.closed())).Then())
	return err == nil && reply.Succeeded
}

// Follow turns to the members of another client's Location for good, unless its own answer.
func (d *Directory) Follow(ctx context.Context, location string) error {
	addresses := d.addressesIn(location)
	if len(addresses) == 0 {
		return errors.New("that directory has another prefix")
	}
	if _, err := d.read(ctx, statusTimeout); !errors.Is(err, ErrNoQuorum) {
		return errors.Join(errors.New("the present directory still answers"), err)
	}
	d.log.Warn("following the directory to its new addresses; restart this process with them", "addresses", addresses)
	for i, member := range d.pool.members {
		member.target.Store(&addresses[i%len(addresses)])
	}
	return nil
}
