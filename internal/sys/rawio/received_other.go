//go:build !linux

package rawio

// Received is known only on Linux.
func Received(uintptr) (packets, outOfOrder uint32) { return 0, 0 }
