package hosts

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func TestADialThatGetsNoAnswerIsMadeAgain(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var tries atomic.Int32
	givenUp := make(chan struct{}, 2)
	loseTwo := net.Dialer{ControlContext: func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		if tries.Add(1) <= 2 {
			<-ctx.Done()
			givenUp <- struct{}{}
		}
		return ctx.Err()
	}}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	conn, err := Dialer{loseTwo}.DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	<-givenUp
	if <-givenUp; ctx.Err() != nil {
		t.Error("the lost tries went on after one had got through")
	}
}
