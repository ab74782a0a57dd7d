//go:build !linux

package cputime

import "time"

func readRunQueue(time.Duration) Times { return Times{} }

// Idle is known only on Linux.
func Idle() time.Duration { return 0 }
