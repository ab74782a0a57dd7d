// Package rawio reads and writes sockets that are in non-blocking mode, as all of package net's are.
//
// Such calls never block, so on Linux they skip the runtime's bookkeeping for calls that might. That
// bookkeeping wakes the runtime's monitor thread, which in a process that often sleeps costs more
// than a small write does. Use them within a [syscall.RawConn]. An error is a bare [syscall.Errno].
package rawio

// Delivery is how the bytes that were written to a TCP socket have fared.
type Delivery struct {
	// Resent counts the packets that were ever sent again.
	Resent uint32
	// Held means that bytes have yet to leave, or that TCP has slowed down for a packet that was lost or marked.
	Held bool
}
