//go:build !linux

package rawio

import (
	"time"

	"golang.org/x/sys/unix"
)

// Read takes what a socket has, into a buffer that is not empty.
func Read(fd uintptr, buffer []byte) (int, error) { return unix.Read(int(fd), buffer) }

// Arrived reports whether a socket has bytes to read.
func Arrived(fd uintptr) bool {
	var next [1]byte
	n, _, err := unix.Recvfrom(int(fd), next[:], unix.MSG_PEEK)
	return err == nil && n > 0
}

// Write gives a socket as much of data as it will take.
func Write(fd uintptr, data []byte) (int, error) { return unix.Write(int(fd), data) }

// VectorWriter writes many pieces with one call.
type VectorWriter struct{}

// Write gives a socket as much of the pieces as it will take. There must be at least one.
func (VectorWriter) Write(fd uintptr, pieces [][]byte) (int, error) {
	return unix.Writev(int(fd), pieces)
}

// OutOfOrder is known only on Linux.
func OutOfOrder(uintptr) int { return 0 }

// QueueWait is known only on Linux.
func QueueWait(uintptr) time.Duration { return 0 }

// SetMinRetransmit works only on Linux.
func SetMinRetransmit(uintptr, time.Duration) {}

// RetransmitEvenly works only on Linux.
func RetransmitEvenly(uintptr) {}

// Delivered is known only on Linux.
func Delivered(uintptr) (Delivery, bool) { return Delivery{}, false }

// Unsent is known only on Linux.
func Unsent(uintptr) int { return 0 }

// Unread is known only on Linux.
func Unread(uintptr) bool { return false }

// Unanswered is known only on Linux.
func Unanswered(uintptr) time.Duration { return 0 }

// LimitUnsent works only on Linux.
func LimitUnsent(uintptr, int) {}

// RoundTrip is known only on Linux.
func RoundTrip(uintptr) time.Duration { return 0 }
