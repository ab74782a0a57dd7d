package node

import (
	"errors"

	"fernhollow.example/baton/directory"
)

var errOtherCluster = errors.New("this process has another directory")

// home is a directory's client that knows which cluster it is of. Package etcd documents the methods.
type home interface {
	Location() string
	SharesCluster(location string, incarnation uint64) bool
}

// homeOf returns nil for a directory that is none, and wraps none.
func homeOf(d directory.Directory) home {
	if wrapper, ok := d.(interface{ Unwrap() directory.Directory }); ok {
		return homeOf(wrapper.Unwrap())
	}
	found, _ := d.(home)
	return found
}
