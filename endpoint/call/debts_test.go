package call

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/endpoint"
)

type silent struct{}

func (silent) Restore([]byte) error                            { return nil }
func (silent) Handle(context.Context, Request) ([]byte, error) { return nil, nil }
func (silent) Snapshot() ([]byte, error)                       { return nil, nil }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestEveryDebtEnds(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := endpoint.Config{Directory: memory.New(0), Logger: slog.New(slog.DiscardHandler)}
	server, self := must(Serve(ctx, "name", config, silent{})), must(endpoint.Claim(ctx, "caller", config))
	defer server.self.Close()
	defer self.Close()
	client := NewClient(self)
	client.ended["name"] = []*conn{newConn(nil, 1)}
	server.ledger.mu.Lock()
	server.ledger.calls["old"] = &entry{ID: "old", old: true}
	server.ledger.inherit(handedDebt{1, caller{self.Name(), self.Epoch()}, []string{"old"}})
	server.ledger.inherit(handedDebt{2, caller{Name: "gone"}, []string{"old"}})
	server.ledger.mu.Unlock()
	go server.forgetLostCallers(ctx)

	must(client.Call(ctx, "name", "new", nil))
	for h := server.ledger.history(); len(h.Debts) > 0 || len(h.Calls) != 1; h = server.ledger.history() {
		if !sleep(ctx, pollEvery) {
			t.Fatalf("the ledger keeps %d replies, and the debts %v", len(h.Calls), h.Debts)
		}
	}
}
