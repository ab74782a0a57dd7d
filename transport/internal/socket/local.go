package socket

import (
	"crypto/rand"
	"encoding/hex"
	"runtime"
)

// localID names a listener's Unix socket, or is zero if it has none. It is random and learnt from
// the listener itself, so no process can take the name first, and none on another host has it.
type localID [16]byte

func newLocalID() (id localID) {
	_, _ = rand.Read(id[:]) // documented never to fail
	return id
}

func (id localID) path() string {
	name := "baton-" + hex.EncodeToString(id[:])
	if runtime.GOOS == "linux" {
		// An abstract socket has the same reach as loopback, and leaves no file after a crash.
		return "@" + name
	}
	return "/tmp/" + name
}
