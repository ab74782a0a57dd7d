package chronicle

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/verify/known"
)

func stageOnHost(name string, epoch uint64) directory.Change {
	info := roster.Info{Role: roster.Stage, Host: "a"}
	return directory.Change{Record: directory.Record{Name: name, Epoch: directory.Epoch{Number: epoch}, Meta: info.Encode()}}
}

// restarted returns a gateway that finds a listing, and then the file of a predecessor that had seen some holders.
func restarted(t *testing.T, seen []directory.Change, listing ...directory.Change) gateway {
	t.Helper()
	dir, before, c := t.TempDir(), New(), New()
	before.Apply(seen, at(0))
	g := gateway{NewRecorder(c), c, "gateway/0"}
	err := before.save(dir, g.name)
	now := time.Now().Add(time.Second)
	g.Apply(listing, now)
	if err := errors.Join(err, c.load(dir, now)); err != nil {
		t.Fatal(err)
	}
	return g
}

func (g gateway) seesSoon(changes ...directory.Change) {
	g.sees(g.foundAt.Sub(origin).Seconds()+5, changes...)
}

// After a power loss no gateway has seen the stage fail, and its successor comes while its old name is still listed.
func TestAStageThatIsBackBeforeItsOldLeaseEndsIsNotMissing(t *testing.T) {
	old, successor := stageOnHost("m/r0/s0", 1), stageOnHost("m/r1/s0", 2)
	past := []directory.Change{old}
	restarted(t, past, successor).expectMissing(t)

	g := restarted(t, past, old, successor)
	g.seesSoon(gone(old.Name))
	g.expectMissing(t)

	g = restarted(t, past, old)
	g.seesSoon(successor, gone(old.Name))
	g.expectMissing(t)
}

func TestAStageThatRanBesideAnotherDoesNotStandInForIt(t *testing.T) {
	lost, sibling := stageOnHost("m/r0/s0", 1), stageOnHost("m/r1/s0", 2)
	past := []directory.Change{lost, sibling}
	restarted(t, past, sibling).expectMissing(t, lost.Name)

	g := restarted(t, past, lost, sibling)
	g.seesSoon(gone(lost.Name))
	g.expectMissing(t, lost.Name)

	g = restarted(t, past[:1], lost, sibling)
	g.Watch([]baton.HolderView{{Name: lost.Name, Epoch: 1, State: "serving"}}, g.foundAt)
	g.seesSoon(gone(lost.Name))
	g.expectMissing(t, lost.Name)
}

// With no saved past, a successor looks like a stage that ran beside the old one, whether it is in the first listing or follows it.
func TestKnownAStageThatIsBackBeforeAGatewayWithNoPastStaysMissing(t *testing.T) {
	old, successor := stageOnHost("m/r0/s0", 1), stageOnHost("m/r1/s0", 2)
	before, after := restarted(t, nil, old, successor), restarted(t, nil, old)
	before.seesSoon(gone(old.Name))
	after.seesSoon(successor, gone(old.Name))
	for _, g := range []gateway{before, after} {
		var verdict error
		if lost := g.Missing(); len(lost) > 0 {
			verdict = fmt.Errorf("%s is missing", lost[0].Name)
		}
		known.Fails(t, "page-misses-stages-that-are-back", verdict)
	}
}
