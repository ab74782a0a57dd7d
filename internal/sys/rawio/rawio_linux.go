package rawio

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read takes what a socket has, into a buffer that is not empty.
func Read(fd uintptr, buffer []byte) (int, error) {
	n, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Write gives a socket as much of data as it will take.
func Write(fd uintptr, data []byte) (int, error) {
	n, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// VectorWriter writes many pieces with one call.
type VectorWriter struct {
	vectors []unix.Iovec
}

// Write gives a socket as much of the pieces as it will take. There must be at least one.
func (w *VectorWriter) Write(fd uintptr, pieces [][]byte) (int, error) {
	w.vectors = w.vectors[:0]
	for _, piece := range pieces {
		vector := unix.Iovec{Base: unsafe.SliceData(piece)}
		vector.SetLen(len(piece))
		w.vectors = append(w.vectors, vector)
	}
	message := unix.Msghdr{Iov: &w.vectors[0]}
	message.SetIovlen(len(w.vectors))
	n, _, errno := syscall.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
	clear(w.vectors)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// OutOfOrder is how many packets a TCP socket has received ahead of a missing one. Other sockets have none.
func OutOfOrder(fd uintptr) int { return int(tcpInfo(fd).Rcv_ooopack) }

// QueueWait is how much longer a TCP socket's smoothed round trip is than its quickest. It is 0 for other sockets.
func QueueWait(fd uintptr) time.Duration {
	info := tcpInfo(fd)
	return time.Duration(info.Rtt-min(info.Min_rtt, info.Rtt)) * time.Microsecond
}

func tcpInfo(fd uintptr) (info unix.TCPInfo) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := syscall.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return unix.TCPInfo{}
	}
	return info
}

// SetMinRetransmit sets the least time after which a TCP socket sends a lost packet again. The kernel
// shortens its own delayed acknowledgements to match. Linux before 6.15 ignores it.
func SetMinRetransmit(fd uintptr, least time.Duration) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(least.Microseconds()))
}

// RetransmitEvenly has a TCP socket with few packets in flight wait no longer after each of its first losses in a row.
func RetransmitEvenly(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
}

// Delivered reports what the network has done to a socket's writes. It returns false if they say
// nothing of the network, because the peer has stopped reading or has been silent for a second.
func Delivered(fd uintptr) (Delivery, bool) {
	info := tcpInfo(fd)
	if info.State == 0 || info.Snd_wnd < info.Notsent_bytes || info.Unacked > 0 && info.Last_ack_recv > 1000 {
		return Delivery{}, false
	}
	const open = 0 // TCP_CA_Open, the state with no sign of congestion
	return Delivery{Resent: info.Total_retrans, Held: info.Notsent_bytes > 0 || info.Ca_state != open}, true
}

// Unsent returns how many of the bytes that were written to a TCP socket have yet to leave.
func Unsent(fd uintptr) int {
	bytes, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD)
	return bytes
}

// Arrived reports whether a socket has bytes to read.
func Arrived(fd uintptr) bool {
	var next [1]byte
	n, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&next)), 1, unix.MSG_PEEK, 0, 0)
	return errno == 0 && n > 0
}

// Unread reports whether the peer of a Unix socket has yet to read something that was written to it.
func Unread(fd uintptr) bool {
	bytes, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
	return bytes > 0
}

// Unanswered is how long a TCP socket has had no acknowledgement. It is 0 if none is due.
func Unanswered(fd uintptr) time.Duration {
	info := tcpInfo(fd)
	if info.Unacked == 0 && (info.Notsent_bytes == 0 || info.Snd_wnd < info.Snd_mss) { // a peer with a closed window is only behind
		return 0
	}
	return time.Duration(info.Last_ack_recv) * time.Millisecond
}

// LimitUnsent has a TCP socket's buffer grow with its path, even if its size was set, but hold only so many bytes that have yet to leave.
func LimitUnsent(fd uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0) // Linux before 5.14 keeps the size
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
}

// RoundTrip is a TCP socket's quickest. It is 0 for other sockets.
func RoundTrip(fd uintptr) time.Duration {
	return time.Duration(tcpInfo(fd).Min_rtt) * time.Microsecond
}
