package etcd

// What the reaper does every five minutes.
var (
	Compact   = (*Directory).compact
	Remembers = (*Directory).remembers
	ErrShared = errShared
)
