package rawio

// Received is how many packets with data a TCP socket has had, with its [OutOfOrder]. Both counts wrap around.
func Received(fd uintptr) (packets, outOfOrder uint32) {
	info := tcpInfo(fd)
	return info.Data_segs_in, info.Rcv_ooopack
}
