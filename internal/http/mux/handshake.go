package mux

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"time"
)

// A session begins as an HTTP request for Path, which is upgraded.
const (
	Path = "/v1/baton/streams"
	// Protocol is the Upgrade header's value. It changes if a side would get frames that it does not know.
	Protocol = "baton-streams/1"
	// AddressHeader is in the pulse of a gateway that takes sessions. It has the address at which the pulse was
	// asked for. Whoever dialled another has a load balancer between, which must see each request.
	AddressHeader = "Baton-Streams-At"

	// Agreement is the answer after which the frames begin.
	Agreement = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + Protocol + "\r\n\r\n"

	maxAnswerBytes = 16 << 10
)

// Upgrade asks the server at base to make a new connection a session's, and returns the status of its answer.
// It waits until the deadline of ctx.
func Upgrade(ctx context.Context, conn net.Conn, base, authorization string) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, base+Path, nil)
	if err != nil {
		return 0, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {Protocol}, "Authorization": {authorization}, HoldHeader: {"1"}}
	deadline, _ := ctx.Deadline()
	_ = conn.SetDeadline(deadline) // a failure shows in the write
	if err := request.Write(conn); err != nil {
		return 0, err
	}
	// The server sends no frame before we do, so the buffer cannot swallow one.
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxAnswerBytes)), request) //nolint:bodyclose // the caller closes conn
	if err != nil {
		return 0, err
	}
	return answer.StatusCode, conn.SetDeadline(time.Time{})
}
