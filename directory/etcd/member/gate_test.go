package member

import (
	"crypto/tls"
	"log/slog"
	"net"
	"testing"
	"time"

	"fernhollow.example/baton/directory/etcd/internal/dial"
	"fernhollow.example/baton/key"
)

func TestOnlyAHolderWithThePassSkipsTheGate(t *testing.T) {
	t.Parallel()
	ours, theirs := key.Generate().TLS(), key.Generate().TLS()
	theirs.VerifyConnection = nil
	gate, err := newGate()
	if err != nil {
		t.Fatal(err)
	}
	defer gate.close()
	for _, full := range []line{gate.handshakes, gate.strangeHandshakes, gate.strangeRenewals} {
		full <- struct{}{}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	lobby := newLobby(listener, 100, ours, gate, slog.New(slog.DiscardHandler))
	defer lobby.Close()
	go lobby.run()

	shake := func(config *tls.Config, patience time.Duration) error {
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: patience}, "tcp", listener.Addr().String(), config)
		if err == nil {
			conn.Close()
		}
		return err
	}
	if err := shake(dial.WithPass(ours, dial.Urgent, dial.GRPC), dial.Patience); err != nil {
		t.Errorf("a holder got %v", err)
	}
	for name, config := range map[string]*tls.Config{"no protocol": theirs, "another pass": dial.WithPass(theirs, dial.Urgent, dial.GRPC)} {
		if shake(config, 300*time.Millisecond) == nil {
			t.Errorf("a stranger with %s was answered while every line was full", name)
		}
	}
}
