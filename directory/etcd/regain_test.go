package etcd_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/internal/conformance"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/transport/tcp"
)

// distant is a client whose claims take a while, so that it loses any race.
type distant struct{ *etcd.Directory }

func (d distant) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	time.Sleep(lease / 4)
	return d.Directory.Claim(ctx, record)
}

func TestAStageThatHadNoJuryGetsItsNameBackBeforeASpare(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	path := b.proxy(b.members[0].ClientAddress)
	far := etcd.Config{Endpoints: []string{path.address}}
	results := new(epochs)
	stage, err := node.New(node.Config{
		Stage:     results,
		Directory: distant{b.open(far)}, Transport: tcp.New(tcp.Config{}), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		Load: func() int { return 0 }, MayStartAnew: func(clock.Time) bool { return true }, Reclaim: true,
	}, &idle{})
	b.must(err)
	defer stage.Stop(node.ErrLeft)
	stage.Start()
	b.must(stage.Claim(t.Context(), "a"))
	spare := b.namelessNode(b.open(far))
	var spareHasIt atomic.Bool
	go func() { spareHasIt.Store(spare.Claim(t.Context(), "a") == nil) }()

	mend := path.cut()
	conformance.Eventually(t, "the stage is a guest", func() bool {
		_, err := stage.Visit("a", nil, jury.Invitation{Incarnation: stage.Incarnation(), Lease: lease})
		return err == nil
	})
	mend()
	conformance.Eventually(t, "the name has a holder", func() bool { return stage.Name() == "a" || spareHasIt.Load() })
	if spareHasIt.Load() {
		t.Error("the spare has the name")
	}
	if regained := results.regained.Load(); regained != 1 {
		t.Errorf("the stage was told %d times that its name had no other holder, want once", regained)
	}
}

func TestATradeShowsWhetherAFreedNameHadAnotherHolder(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dir := b.open(etcd.Config{})
	type tradable interface {
		Trade(context.Context) error
		Traded() bool
	}
	others := map[string]func(directory.Lease){
		"nobody": nil,
		"left":   func(other directory.Lease) { b.must(other.Release(t.Context())) },
		"silent": directory.Lease.Abandon,
	}
	claim := func(name string) directory.Lease {
		held, err := dir.Claim(t.Context(), directory.Record{Name: name, Extensible: true, Nominate: func() []uint64 { return []uint64{7} }})
		b.must(err)
		return held
	}
	free := func(names ...string) {
		b.awaitReserved(false, names...)
		_, _, err := dir.FreeReserved(t.Context())
		b.must(err)
	}
	b.claim(dir, "live") // or the reaper would take the silence for its own cut
	first := map[string]directory.Lease{}
	for name := range others {
		first[name] = claim(name)
		first[name].Abandon()
	}
	first["unmarked"] = b.claim(dir, "unmarked") // it has no jury, so the reaper frees it
	first["unmarked"].Abandon()
	free("left", "nobody", "silent")
	for name, end := range others {
		if end != nil {
			end(claim(name))
		}
	}
	free("silent")
	for name, lost := range first {
		b.must(lost.(tradable).Trade(t.Context()))
		if traded := claim(name).(tradable).Traded(); traded != (others[name] == nil) {
			t.Errorf("%s: the claim says %v of having followed its own", name, traded)
		}
	}
}

// epochs is a [jury.Stage].
type epochs struct{ regained atomic.Int32 }

func (*epochs) KeepsResults() bool    { return false }
func (*epochs) LeaveEpoch(clock.Time) {}
func (e *epochs) RegainEpoch()        { e.regained.Add(1) }

func TestAStageKeepsItsEpochIfMembersRestartBeforeTheFirstGateway(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	stage := b.node(etcd.Config{}, "a", nil)
	before := stage.Epoch()
	b.restart(func() { time.Sleep(lease) })
	b.node(etcd.Config{}, "newcomer", nil) // which waits for the quiet time
	time.Sleep(lease)
	b.juror(etcd.Config{}, "gateway", "")
	conformance.Eventually(t, "the stage has a lease", func() bool { return stage.Stats().LeaseLeft > 0 })
	if stage.Epoch() != before {
		t.Errorf("the stage is now %s, under epoch %v", stage.Name(), stage.Epoch())
	}
}
