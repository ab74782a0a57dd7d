package resume

import (
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/base/ticket"
)

func TestTicketsGoByTheGatewaysClockAndNotByOurs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		theirs, f := time.Now().Add(time.Hour), newFake()
		f.beat.Time = theirs.Unix()
		w := open(t, newPool(t, direct(f))).watch
		good := ticket.NewAt(theirs)
		if text, isNew := w.ticketFor(good); text != good || isNew {
			t.Errorf("a ticket that the gateway counts became %q", text)
		}
		for _, given := range []string{"", ticket.New()} {
			text, isNew := w.ticketFor(given)
			if date, _ := ticket.Date(text); date.Sub(theirs).Abs() > time.Second || !isNew {
				t.Errorf("the ticket %q became %q", given, text)
			}
		}
	})
}
