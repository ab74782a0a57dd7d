package cursor

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

func TestOnlyTheSameRequestWithARecentTicketGetsTheSameID(t *testing.T) {
	now := time.Now().Unix()
	idOf := func(change func(*Request)) ID {
		r := Request{Prompt: []model.Token{1}, MaxTokens: 9, Resumable: true, Ticket: fmt.Sprint(now, "-a")}
		change(&r)
		place, _, _ := gatewayWithSecret("ours").Start(&r)
		return place.ID
	}
	first := idOf(func(*Request) {})
	if again := idOf(func(*Request) {}); again != first || first.Created().Unix() != now {
		t.Errorf("two tries got %v and %v", first, again)
	}
	for name, change := range map[string]func(*Request){
		"ticket":   func(r *Request) { r.Ticket += "b" },
		"prompt":   func(r *Request) { r.Prompt[0]++ },
		"tenant":   func(r *Request) { r.Tenant = "other" },
		"sampling": func(r *Request) { r.Sampling.Seed++ },
		"format":   func(r *Request) { r.Format = "stop" },
		"length":   func(r *Request) { r.MaxTokens++ },
	} {
		if idOf(change) == first {
			t.Errorf("another %s gets the same id", name)
		}
	}
	for _, ticket := range []string{"", "a", fmt.Sprint(now-600, "-a"), fmt.Sprint(now+600, "-a")} {
		use := func(r *Request) { r.Ticket = ticket }
		if one, other := idOf(use), idOf(use); one == other {
			t.Errorf("the ticket %q counts", ticket)
		}
	}
}

func TestATicketsIDOutlivesAChangeOfTheSecret(t *testing.T) {
	request := Request{Prompt: []model.Token{1}, MaxTokens: 9, Resumable: true, Ticket: fmt.Sprint(time.Now().Unix(), "-a")}
	idAt := func(g *gateway) ID {
		place, _, _ := g.Start(&request)
		return place.ID
	}
	before, after, foreign := gatewayWithSecret("old"), gatewayWithSecret("new"), gatewayWithSecret("old")
	foreign.Cluster = func() uint64 { return 2 }
	if idAt(before) != idAt(after) || idAt(before) == idAt(foreign) {
		t.Errorf("got %v, then %v, and %v at another cluster", idAt(before), idAt(after), idAt(foreign))
	}
}

func TestATicketsIDOutlivesAWipe(t *testing.T) {
	request := Request{Prompt: []model.Token{1}, MaxTokens: 9, Resumable: true, Ticket: fmt.Sprint(time.Now().Unix(), "-a")}
	idAt := func(g *gateway) ID {
		place, _, _ := g.Start(&request)
		return place.ID
	}
	old, later := gatewayWithSecret("ours"), gatewayWithSecret("ours")
	old.Cluster = func() uint64 { return 5 }
	first := idAt(old)
	old.Cluster = later.Cluster
	if idAt(later) == first {
		t.Fatal("a gateway that has not heard of the old directory knows its ids")
	}
	old.OfferSalt(later.Salt())
	later.OfferSalt(old.Salt())
	if idAt(old) != first || idAt(later) != first {
		t.Errorf("the id was %v, and is now %v and %v", first, idAt(old), idAt(later))
	}
}
