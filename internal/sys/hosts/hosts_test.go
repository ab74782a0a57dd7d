package hosts

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"
)

// server is a name server that gives the answers that a test hands it. An empty one is a failure.
type server chan []string

func (s server) lookUp(ctx context.Context, _ string) ([]string, error) {
	select {
	case ips := <-s:
		if len(ips) == 0 {
			return nil, errors.New("the name server has failed")
		}
		return ips, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// named listens on loopback, and returns a function that dials it by name.
func named(t *testing.T, names server, dialer *net.Dialer) func(patience time.Duration) error {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	b := &book{lookUp: names.lookUp}
	return func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		conn, err := b.dial(ctx, dialer, strings.Replace(listener.Addr().String(), "127.0.0.1", "member.test", 1))
		if err == nil {
			conn.Close()
		}
		return err
	}
}

func TestAKnownNameOutlastsItsNameServer(t *testing.T) {
	names := make(server, 2)
	dial := named(t, names, &net.Dialer{})
	names <- []string{"127.0.0.1"}
	names <- nil
	for _, state := range []string{"works", "fails", "is silent", "stays silent"} {
		if err := dial(5 * time.Second); err != nil {
			t.Errorf("when the name server %s: %v", state, err)
		}
	}
}

func TestAnAnswerThatIsTooLateForOneDialServesTheNext(t *testing.T) {
	names := make(server)
	dial := named(t, names, &net.Dialer{})
	if err := dial(10 * time.Millisecond); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "member.test") {
		t.Fatalf("with no answer, got %v", err)
	}
	names <- []string{"127.0.0.1"}
	if err := dial(5 * time.Second); err != nil {
		t.Error(err)
	}
}

func TestANewAddressReplacesTheOld(t *testing.T) {
	names := make(server, 2)
	b := &book{lookUp: names.lookUp}
	for _, ip := range []string{"127.0.0.1", "127.0.0.2"} {
		names <- []string{ip}
		<-b.refresh("member.test").done
	}
	if got, err := b.addresses(t.Context(), "member.test"); err != nil || len(got) != 1 || got[0] != "127.0.0.2" {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestASilentOrRefusingAddressHoldsUpNoOther(t *testing.T) {
	names := make(server, 1)
	names <- []string{"127.0.0.2", "127.0.0.3", "127.0.0.1"}
	dial := named(t, names, &net.Dialer{ControlContext: func(ctx context.Context, _, address string, _ syscall.RawConn) error {
		switch ip, _, _ := net.SplitHostPort(address); ip {
		case "127.0.0.2":
			<-ctx.Done()
		case "127.0.0.3":
			return syscall.ECONNREFUSED
		}
		return ctx.Err()
	}})
	if err := dial(5 * time.Second); err != nil {
		t.Error(err)
	}
}

func TestTheNameThatHasGoneUnusedForLongestMakesWay(t *testing.T) {
	b := &book{lookUp: func(context.Context, string) ([]string, error) { return []string{"127.0.0.1"}, nil }}
	b.refresh("oldest")
	time.Sleep(time.Millisecond)
	for i := range maxNames {
		b.refresh(fmt.Sprint("host", i))
	}
	if len(b.latest) != maxNames || b.latest["oldest"] != nil {
		t.Errorf("%d names are known, and the oldest is %v", len(b.latest), b.latest["oldest"])
	}
}
