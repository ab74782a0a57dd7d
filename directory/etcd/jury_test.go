package etcd_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/directory/internal/conformance"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/transport/tcp"
)

// idle is a machine that only counts its instances.
type idle struct{ instances atomic.Int32 }

func (m *idle) Start(*link.Table)                             { m.instances.Add(1) }
func (*idle) Stop(clock.Time)                                 {}
func (*idle) Tick(clock.Time)                                 {}
func (*idle) Deadline() clock.Time                            { return clock.Never }
func (*idle) Message(*link.Session, []byte, clock.Time) error { return nil }
func (*idle) Closed(*link.Session, link.Reason, clock.Time)   {}

// juror is a real node that has a jury, and serves on others'.
type juror struct {
	*node.Node
	machine idle
	dropped atomic.Int32 // holders that its watch has reported gone
}

func (b bed) juror(cfg etcd.Config, name, folder string) *juror {
	b.Helper()
	return b.node(cfg, name, &node.JurorConfig{Folder: folder})
}

// node is juror for one that may serve on no jury.
func (b bed) node(cfg etcd.Config, name string, asJuror *node.JurorConfig) *juror {
	b.Helper()
	j := &juror{}
	var err error
	j.Node, err = node.New(node.Config{
		Directory: b.open(cfg), Transport: tcp.New(tcp.Config{}), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		Load: func() int { return 0 }, Reclaim: true, Juror: asJuror,
	}, &j.machine)
	b.must(err)
	b.Cleanup(j.kill)
	j.Start()
	go j.Watch(j.Context(), "", func(changes []directory.Change, _ clock.Time) {
		if slices.ContainsFunc(changes, func(c directory.Change) bool { return c.Gone }) {
			j.dropped.Add(1)
		}
	})
	ctx, cancel := context.WithTimeout(b.Context(), conformance.Patience)
	defer cancel()
	b.must(j.Claim(ctx, name))
	return j
}

func (j *juror) kill() { j.Stop(errors.New("killed")) }

// awaitJuries waits until there are so many live heartbeats, and each names as many jurors and has been renewed.
// Only a renewal shows that its holder has heard of the write, and can rely on that jury.
func (b bed) awaitJuries(size int) {
	b.Helper()
	b.awaitJuriesUnder(etcd.DefaultPrefix, size)
}

func (b bed) awaitJuriesUnder(prefix string, size int) {
	b.Helper()
	store := b.store(b.members[0].ClientAddress)
	conformance.Eventually(b.T, "every jury is full", func() bool {
		reply, err := store.Txn(b.Context(), txn.If().Then(txn.GetAll(prefix+"beats/")))
		if err != nil {
			return false
		}
		full := 0
		for _, beat := range txn.All(reply, 0) {
			if fields := strings.Fields(string(beat.Value)); len(fields) == 4 && strings.Count(fields[3], ",") == size-1 && beat.Version > 1 {
				full++
			}
		}
		return full == size
	})
}

// expectCarried fails the test if a lease lapses, a node starts again or a watch drops one while the faults run.
func (b bed) expectCarried(jurors []*juror, faults func()) {
	b.Helper()
	ctx, cancel := context.WithCancel(b.Context())
	var watching sync.WaitGroup
	for _, j := range jurors {
		watching.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				if left := j.Stats().LeaseLeft; left == 0 || j.machine.instances.Load() > 1 || j.dropped.Load() > 0 {
					b.Errorf("%s has %v of its lease, is instance %d, and has dropped %d holders", j.Name(), left, j.machine.instances.Load(), j.dropped.Load())
					return
				}
			}
		})
	}
	defer watching.Wait()
	defer cancel()
	faults()
}

func (b bed) awaitReserved(wantClosed bool, want ...string) {
	b.Helper()
	dir := b.open(etcd.Config{Observer: true})
	conformance.Eventually(b.T, fmt.Sprintf("%q are reserved, and closed is %v", want, wantClosed), func() bool {
		names, closed, err := dir.Reserved(b.Context())
		return err == nil && slices.Equal(names, want) && closed == wantClosed
	})
}

func (b bed) awaitName(j *juror, name string) {
	b.Helper()
	conformance.Eventually(b.T, "the guest has its name", func() bool { return j.Name() == name })
}

func TestRenewalsGoOnWhileAChangeOfJuryWaitsForAConnection(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	busy := b.proxy(b.members[0].ClientAddress)
	holder := b.juror(etcd.Config{Endpoints: []string{busy.address}}, "holder", "")
	b.awaitJuries(1)
	busy.door.Lock()
	b.must(busy.first.Load().(net.Conn).Close()) // the one for calls. The relay's stays
	b.juror(etcd.Config{}, "newcomer", "")
	for end := time.Now().Add(2 * lease); time.Now().Before(end) && !t.Failed(); time.Sleep(5 * time.Millisecond) {
		if since := holder.Stats().OnJuryFor; since > 0 {
			t.Errorf("the holder has not renewed for %v", since)
		}
	}
	busy.door.Unlock()
	store := b.store(b.members[0].ClientAddress)
	conformance.Eventually(t, "the holder has two jurors", func() bool {
		reply, err := store.Txn(t.Context(), txn.If().Then(txn.GetAll(etcd.DefaultPrefix+"beats/holder")))
		return err == nil && slices.Contains(txn.One(reply, 0).GetValue(), ',')
	})
}

func TestACutThatHealsUnevenlyEndsNoLease(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	early, late := b.proxy(b.members[0].ClientAddress), b.proxy(b.members[0].ClientAddress)
	jurors := []*juror{b.juror(etcd.Config{Endpoints: []string{early.address}}, "early", ""), b.juror(etcd.Config{Endpoints: []string{late.address}}, "late", "")}
	b.awaitJuries(2)
	before := jurors[1].Epoch()
	b.expectCarried(jurors, func() {
		mendEarly, mendLate := early.cut(), late.cut()
		time.Sleep(lease)
		mendEarly()
		b.awaitReserved(false, "late")
		time.Sleep(lease)
		if _, err := b.open(etcd.Config{}).Claim(t.Context(), directory.Record{Name: "late"}); !errors.Is(err, directory.ErrHeld) {
			t.Errorf("a claim of the marked name got %v", err)
		}
		if stats := jurors[1].Stats(); stats.OnJuryFor < 2*lease || stats.JuryLeft < 5*time.Hour {
			t.Errorf("its figures are %+v", stats)
		}
		mendLate()
		b.awaitJuries(2)
	})
	if record, err := b.open(etcd.Config{}).Lookup(t.Context(), "late"); err != nil || record.Epoch != before {
		t.Errorf("the name was held under %v, and is now %+v: %v", before, record, err)
	}
}

func TestAWipeAfterALongOutageCostsNoLease(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	jurors := []*juror{b.juror(etcd.Config{}, "a", ""), b.juror(etcd.Config{}, "b", "")}
	b.awaitJuries(2)
	before := jurors[0].Epoch()
	b.expectCarried(jurors, func() {
		b.members.Kill()
		b.wipe(b.members...)
		time.Sleep(lease)
		b.must(b.members.Start())
		b.await(b.members)
		b.awaitJuries(2)
		b.awaitName(b.juror(etcd.Config{}, "c", ""), "c")
	})
	if jurors[0].Incarnation() == before.Incarnation {
		t.Error("the holder still goes by its old epoch")
	}
}

func TestDeletingEveryKeyCostsNoLease(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	jurors := []*juror{b.juror(etcd.Config{}, "a", ""), b.juror(etcd.Config{}, "b", "")}
	b.awaitJuries(2)
	b.expectCarried(jurors, func() {
		_, err := b.store(b.members[0].ClientAddress).Txn(t.Context(), txn.If().Then(txn.DeleteAll(etcd.DefaultPrefix)))
		b.must(err)
		b.awaitJuries(2)
		b.must(jurors[0].Amend(t.Context(), func([]byte) []byte { return []byte("new") }))
	})
}

func TestAResetDirectoryGivesNoNameAwayUntilTheFleetHasFoundIt(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	path := b.proxy(b.members[0].ClientAddress)
	old := b.juror(etcd.Config{Endpoints: []string{path.address}}, "a", "")
	b.awaitJuries(1)
	mend := path.cut()
	b.members.Kill()
	b.must(member.Reset.Give(b.members[0].DataDir))
	b.must(b.members.Start())
	b.await(b.members)
	rival, newcomer := b.juror(etcd.Config{}, "a", ""), b.juror(etcd.Config{}, "b", "")
	if rival.Name() == "a" || newcomer.Name() == "b" || old.Stats().LeaseLeft == 0 {
		t.Fatalf("they are %s and %s, while the first holder has %v left", rival.Name(), newcomer.Name(), old.Stats().LeaseLeft)
	}
	mend()
	b.awaitName(newcomer, "b")
	if rival.Name() == "a" || old.machine.instances.Load() > 1 {
		t.Error("the first holder has lost its name")
	}
}

func TestAHolderWhoseNameASecondClusterHasGoesOnAsAGuest(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	path := b.proxy(b.members[0].ClientAddress)
	old := b.juror(etcd.Config{Endpoints: []string{path.address}}, "a", "")
	b.awaitJuries(1)
	mend := path.cut()
	b.members.Kill()
	b.wipe(b.members...)
	b.members[0].NewCluster = true // by mistake
	b.must(b.members.Start())
	twin := b.juror(etcd.Config{}, "a", "")
	mend()
	conformance.Eventually(t, "it has joined", func() bool { return old.Incarnation() == twin.Incarnation() })
	b.must(old.Amend(t.Context(), func([]byte) []byte { return []byte("new") }))
	if record, err := b.open(etcd.Config{}).Lookup(t.Context(), "a"); err != nil || record.Epoch != twin.Epoch() || len(record.Meta) > 0 {
		t.Errorf("the twin's record is %+v: %v", record, err)
	}
	twin.Leave(t.Context())
	b.awaitName(old, "a")
	if old.machine.instances.Load() > 1 {
		t.Error("it has dropped its work")
	}
}

func TestJurorsFreeADeadHoldersName(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dead := b.juror(etcd.Config{}, "a", "")
	b.juror(etcd.Config{}, "b", "")
	b.juror(etcd.Config{}, "c", "")
	b.awaitJuries(3)
	dead.kill()
	began := time.Now()
	b.claim(b.open(etcd.Config{}), "a")
	if took := time.Since(began); took > 2*lease {
		t.Errorf("the name came free after %v", took)
	}
}

func TestANameWhoseJuryDiedWithItComesBack(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	folder := t.TempDir()
	first := b.juror(etcd.Config{}, "a", folder)
	b.awaitJuries(1)
	first.kill()
	second := b.juror(etcd.Config{}, "a", folder)
	b.awaitName(second, "a")
	time.Sleep(lease + lease/4) // any guest's name is released by then
	b.awaitJuries(1)

	second.kill()
	third := b.juror(etcd.Config{}, "a", t.TempDir())
	if time.Sleep(lease + lease/4); third.Name() == "a" {
		t.Fatal("it got the name with no proof that the juror has gone")
	}
	if names, _, err := b.open(etcd.Config{}).FreeReserved(t.Context()); err != nil || !slices.Equal(names, []string{"a"}) {
		t.Errorf("the operator freed %q: %v", names, err)
	}
	b.awaitName(third, "a")
}

func TestAGuestThatStartsAnewStillWantsItsName(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	first := b.juror(etcd.Config{}, "a", "")
	b.awaitJuries(1)
	first.kill()
	guest := b.juror(etcd.Config{}, "a", "")
	guest.Inspect(func(clock.Time) { time.Sleep(2 * lease) }) // which stops its renewals, as a pause would
	conformance.Eventually(t, "it starts anew", func() bool { return guest.machine.instances.Load() > 1 && guest.Stats().LeaseLeft > 0 })
	_, _, err := b.open(etcd.Config{}).FreeReserved(t.Context())
	b.must(err)
	b.awaitName(guest, "a")
}

func TestAJuryThatAClaimNamesReservesTheName(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dir := b.open(etcd.Config{})
	held, err := dir.Claim(t.Context(), directory.Record{Name: "a", Extensible: true, Nominate: func() []uint64 { return []uint64{7} }})
	b.must(err)
	held.Abandon()
	conformance.Eventually(t, "the name is reserved", func() bool {
		_, err := dir.Claim(t.Context(), directory.Record{Name: "a"})
		_, reserved := errors.AsType[*directory.ReservedError](err)
		return reserved
	})
}

func TestAGuestWhoseNameIsTakenJoinsTheDirectory(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	spare := b.node(etcd.Config{}, "a", nil)
	guest := b.namelessNode(b.open(etcd.Config{}))
	_, err := guest.Visit("a", nil, jury.Invitation{Incarnation: 1, Lease: lease})
	b.must(err)
	go func() { _ = guest.Claim(t.Context(), "a") }() // it waits until the test ends
	conformance.Eventually(t, "it is of the same incarnation", func() bool { return guest.Incarnation() == spare.Incarnation() })
}

func TestATakeOverFindsTheGuestOfAReservedName(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	first := b.juror(etcd.Config{}, "a", "")
	b.awaitJuries(1)
	first.kill()
	guest := b.node(etcd.Config{}, "a", nil)
	ctx, cancel := context.WithTimeout(t.Context(), conformance.Patience)
	defer cancel()
	err := b.namelessNode(b.open(etcd.Config{})).TakeOver(ctx, "a", "a/next", func(holder directory.Record) error { return errors.New(holder.Name) })
	if fmt.Sprint(err) != guest.Name() {
		t.Errorf("it found %v", err)
	}
}

func TestATakeOverHearsOfAGuestWhoseNameItFoundFree(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	first := b.juror(etcd.Config{}, "a", "")
	b.awaitJuries(1)
	first.kill()
	path := b.proxy(b.members[0].ClientAddress)
	guest := b.node(etcd.Config{Endpoints: []string{path.address}, Lease: time.Minute}, "a", nil)
	mend := path.cut()
	_, _, err := b.open(etcd.Config{}).FreeReserved(t.Context())
	b.must(err)
	var found atomic.Value
	mover := b.namelessNode(b.open(etcd.Config{}))
	mover.Start()
	b.must(mover.TakeOver(t.Context(), "a", "a/next", func(holder directory.Record) error {
		found.Store(holder.Name)
		return nil
	}))
	mend()
	conformance.Eventually(t, "the move has found the guest", func() bool { return found.Load() == guest.Name() })
}

func TestAJurorServesThoughItsFolderIsOfNoUse(t *testing.T) {
	t.Parallel()
	if name := newBed(t, 1).juror(etcd.Config{}, "a", os.DevNull).Name(); name != "a" {
		t.Errorf("it is %s", name)
	}
}
