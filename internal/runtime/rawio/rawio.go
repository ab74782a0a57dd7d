// Package rawio reads and writes sockets that are in non-blocking mode, as all of package net's are.
//
// Such calls never block, so on Linux they skip the runtime's bookkeeping for calls that might. That
// bookkeeping wakes the runtime's monitor thread, which in a process that often sleeps costs more
// than a small write does. Use them within a [syscall.RawConn]. An error is a bare [syscall.Errno].
package rawio
