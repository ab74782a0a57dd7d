// Package quickexit has a killed process close its connections before its memory is freed.
//
// Linux frees the memory first, which takes about 150 ms for each GiB. Until then the process is only silent,
// and its peers cannot tell that it has exited.
package quickexit

import "sync"

var once sync.Once

// Prepare does what it can. If it fails, an exit is only seen as late as it would have been.
func Prepare() { once.Do(prepare) }
