package cursor

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/model"
)

// A bill has one line for each id. A gateway takes the directory's new incarnation after a wipe.
func TestKnownATicketGetsAnotherIDAfterAWipe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gatewayWithSecret("ours")
		request := Request{Prompt: []model.Token{1}, MaxTokens: 9, Resumable: true, Ticket: fmt.Sprint(time.Now().Unix(), "-a")}
		first, _, _ := g.Start(&request)
		retry := func() error {
			if again, _, _ := g.Start(&request); again.ID != first.ID {
				return fmt.Errorf("the tries have the ids %v and %v", first.ID, again.ID)
			}
			return nil
		}
		if err := retry(); err != nil {
			t.Fatalf("with no wipe, %v", err)
		}
		g.Cluster = func() uint64 { return 2 }
		known.Fails(t, "wipe-bills-ticket-twice", retry())
	})
}
