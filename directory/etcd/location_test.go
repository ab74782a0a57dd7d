package etcd_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/internal/conformance"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/transport/tcp"
)

func (b bed) namelessNode(dir *etcd.Directory) *node.Node {
	b.Helper()
	stage, err := node.New(node.Config{
		Directory: dir, Transport: tcp.New(tcp.Config{}), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		Load: func() int { return 0 }, MayStartAnew: func(clock.Time) bool { return true },
	}, &idle{})
	b.must(err)
	b.Cleanup(func() { stage.Stop(node.ErrLeft) })
	return stage
}

func TestAStageIsAGuestOnlyOfItsOwnCluster(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	member := b.members[0].ClientAddress
	gateways, detour := b.open(etcd.Config{Endpoints: []string{member, "127.0.0.1:1"}}), b.proxy(member).address
	invitation := jury.Invitation{
		From: link.Peer{Instance: 1}, Location: gateways.Location(), Incarnation: b.claim(gateways, "gateway").Record().Epoch.Incarnation, Lease: lease,
	}
	inTouch := b.open(etcd.Config{Endpoints: []string{detour}})
	b.claim(inTouch, "other")
	for name, c := range map[string]struct {
		dir     *etcd.Directory
		accepts bool
	}{
		"an address in common":           {b.open(etcd.Config{}), true},
		"another way to the same member": {inTouch, true},
		"no address in common":           {b.open(etcd.Config{Endpoints: []string{detour}}), false},
		"another prefix":                 {b.open(etcd.Config{Prefix: "other"}), false},
		"a prefix that ends alike":       {b.open(etcd.Config{Prefix: "other,baton"}), false},
	} {
		if _, err := b.namelessNode(c.dir).Visit("a", nil, invitation); (err == nil) != c.accepts {
			t.Errorf("with %s, the invitation got %v", name, err)
		}
	}
}

func TestAFleetFollowsOnlyMembersThatWaitForOne(t *testing.T) {
	t.Parallel()
	old, other := newBed(t, 1), newBed(t, 1)
	stayer := old.juror(etcd.Config{}, "a", "")
	old.awaitJuries(1)
	from := old.open(etcd.Config{})
	record, err := from.Lookup(t.Context(), "a")
	old.must(err)
	old.expectCarried([]*juror{stayer}, func() {
		old.members.Kill()
		if other.open(etcd.Config{}).MayReplace(t.Context(), from.Location()) {
			t.Error("a new cluster would take the fleet")
		}
		other.restart(func() { other.wipe(other.members...) })
		mover := other.juror(etcd.Config{}, "b", "")
		go mover.BringAlong(from.Location(), []directory.Record{record})
		other.awaitName(mover, "b")
	})
}

func TestAFleetWhoseDirectoryLivedOnDoesNotFollowInALaterOutage(t *testing.T) {
	t.Parallel()
	old, other := newBed(t, 1), newBed(t, 1)
	old.juror(etcd.Config{}, "a", "")
	from := old.open(etcd.Config{})
	record, err := from.Lookup(t.Context(), "a")
	old.must(err)
	other.restart(func() { other.wipe(other.members...) })
	mover, ended := other.juror(etcd.Config{}, "b", ""), make(chan struct{})
	go func() {
		defer close(ended)
		mover.BringAlong(from.Location(), []directory.Record{record})
	}()
	select {
	case <-ended:
	case <-time.After(30 * time.Second):
		t.Error("the gateway that was moved goes on asking its old fleet to follow")
	}
}

// Its new members wait for a fleet and the old ones are away, just as when an operator starts the directory again.
func TestKnownAGatewayThatMovesToAnotherClusterTakesItsOldFleetAlong(t *testing.T) {
	t.Parallel()
	old, other := newBed(t, 1), newBed(t, 1)
	old.juror(etcd.Config{}, "a", "")
	old.awaitJuries(1)
	from := old.open(etcd.Config{})
	record, err := from.Lookup(t.Context(), "a")
	old.must(err)
	other.restart(func() { other.wipe(other.members...) })
	old.members.Kill()
	mover := other.juror(etcd.Config{}, "b", "")
	go mover.BringAlong(from.Location(), []directory.Record{record})
	var verdict error
	for names, began := other.open(etcd.Config{}), time.Now(); verdict == nil && time.Since(began) < conformance.Patience; time.Sleep(20 * time.Millisecond) {
		if _, err := names.Lookup(t.Context(), "a"); err == nil {
			verdict = errors.New("a node of the old cluster has joined the other")
		}
	}
	known.Fails(t, "moved-gateway-takes-other-fleet", verdict)
}
