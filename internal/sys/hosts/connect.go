package hosts

import (
	"context"
	"net"
	"time"
)

// A dial that has had no answer is made again at these times, beside the first. TCP waits a whole second before it
// repeats a connection's first packet, and a failover opens so many that it often loses one.
// The peer's kernel answers however busy its process is, so an overloaded peer gets no extra work.
const (
	SecondTry = 50 * time.Millisecond
	ThirdTry  = 150 * time.Millisecond
)

// connect dials an IP address and port, and returns the outcome of whichever try ends first.
func connect(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make(chan outcome, 1)
	taken := make(chan struct{}, 1)
	try := func() {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		select {
		case taken <- struct{}{}:
			first <- outcome{conn, err}
		default:
			if err == nil {
				_ = conn.Close() // nothing has been sent on it
			}
		}
	}
	go try()
	defer time.AfterFunc(SecondTry, try).Stop()
	defer time.AfterFunc(ThirdTry, try).Stop()
	o := <-first
	return o.conn, o.err
}
