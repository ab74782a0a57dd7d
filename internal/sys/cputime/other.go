//go:build !linux

package cputime

import "time"

func readRunQueue(time.Duration) Times { return Times{} }

func firstCore() int { return 0 }

// Idle is known only on Linux.
func Idle() time.Duration { return 0 }
