package etcd

import (
	"slices"
	"strings"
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
