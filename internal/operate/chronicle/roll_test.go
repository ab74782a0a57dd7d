package chronicle

import (
	"fmt"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/verify/known"
)

// After a power loss no gateway has seen the stage fail, and its successor comes while its old name is still listed.
func TestKnownAStageThatIsBackBeforeItsOldLeaseEndsStaysMissing(t *testing.T) {
	stage := func(name string, epoch uint64) directory.Change {
		info := roster.Info{Role: roster.Stage, Host: "a"}
		return directory.Change{Record: directory.Record{Name: name, Epoch: directory.Epoch{Number: epoch}, Meta: info.Encode()}}
	}
	missing := func(changes ...directory.Change) error {
		g := newGateway(0)
		for i, change := range changes {
			g.sees(float64(i+1), change)
		}
		g.second(60, 0, 0)
		if lost := g.Missing(); len(lost) > 0 {
			return fmt.Errorf("%s is missing", lost[0].Name)
		}
		return nil
	}
	old, successor := stage("m/r0/s0", 1), stage("m/r1/s0", 2)
	if err := missing(old, gone(old.Name), successor); err != nil {
		t.Error(err)
	}
	known.Fails(t, "page-misses-stages-that-are-back", missing(old, successor, gone(old.Name)))
}
