// Package quickexit has a killed process close its connections before its memory is freed.
//
// Linux frees the memory first, which takes about 150 ms for each GiB. Until then the process is only silent,
// and its peers cannot tell that it has exited.
package quickexit

import (
	"os"
	"sync/atomic"
)

var prepared atomic.Bool

// Prepare does what it can. If it fails, an exit is only seen as late as it would have been.
func Prepare() {
	if !prepared.Swap(true) {
		prepare()
	}
}

// Go starts a goroutine that waits for a disk, and uses no other file than one. Not even a kill ends such a wait,
// so an ordinary thread would be the last to exit, with every connection still open.
func Go(file *os.File, work func()) {
	if prepared.Load() {
		goWithOnly(file, work)
	} else {
		go work()
	}
}
