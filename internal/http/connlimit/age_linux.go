package connlimit

import (
	"time"

	"golang.org/x/sys/unix"
)

// sinceLastSent counts from the handshake until something has been sent.
func sinceLastSent(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_sent) * time.Millisecond
}
